#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "security/tls_context.h"

namespace spantree {

// The HTTP address of a node, with the credentials for it.
struct Endpoint {
  std::string host;
  uint16_t port = 0;
  TlsContext tls;     // Null for plain HTTP.
  std::string token;  // Empty for none.
  // The sources of `tls` and `token`. Each may be empty.
  std::filesystem::path ca_file;
  std::filesystem::path token_file;

  // "host:port".
  std::string ToString() const;
  // Throws InputError if a request would carry the token over a network in clear text.
  void CheckTokenIsProtected() const;
  // Each reads its file again, and keeps the credential if the file is invalid. The first affects
  // all copies of `tls`. The second returns whether the token has changed.
  void ReloadCaFile();
  bool ReloadTokenFile();
};

struct ClientCredentials {
  std::filesystem::path ca_file;  // If empty, HTTPS trusts the system's certificates.
  std::string token;
  std::filesystem::path token_file;  // The source of `token`, or empty.
};

// Parses a comma-separated list of "http://host:port", "https://host:port" or "host:port". The last
// means HTTPS if there is a CA file. Throws InputError.
std::vector<Endpoint> ParseEndpoints(std::string_view list,
                                     const ClientCredentials& credentials = {});

}  // namespace spantree
