// The credentials of a node, and the rule that it needs them on any address but loopback.
#pragma once

#include "security/tls_context.h"
#include "security/tokens.h"

namespace spantree {

struct SecurityOptions {
  std::filesystem::path directory;  // Empty for no TLS and no tokens.
  bool is_insecure = false;         // Permits that on any address.
  std::vector<std::string> allowed_hosts;
};

// Either all members are set, or none.
struct NodeCredentials {
  TlsContext peer_tls;
  TlsContext https_tls;
  Reloadable<TokenTable> tokens;
};

// Throws InputError if a file is invalid, or `listen_address` needs credentials.
NodeCredentials LoadNodeCredentials(const SecurityOptions& options,
                                    const std::string& listen_address);
// Replaces the values of all copies of `credentials`, whose members must be set. Throws, and
// replaces none, if a file of `security_directory` is invalid.
void ReloadNodeCredentials(const std::filesystem::path& security_directory,
                           NodeCredentials& credentials);

}  // namespace spantree
