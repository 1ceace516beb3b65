#include "security/node_security.h"

#include "format/file_streams.h"
#include "security/hosts.h"

namespace spantree {
namespace {

NodeCredentials ReadSecurityDirectory(const std::filesystem::path& directory) {
  return {
      LoadPeerTlsContext(directory), LoadHttpsTlsContext(directory),
      Reloadable(std::make_shared<TokenTable>(ReadTextFile(directory / kTokenDigestsFileName)))};
}

}  // namespace

NodeCredentials LoadNodeCredentials(const SecurityOptions& options,
                                    const std::string& listen_address) {
  if (!options.directory.empty()) return ReadSecurityDirectory(options.directory);
  if (options.is_insecure || IsLoopbackHost(listen_address)) return {};
  throw InputError(fmt::format(
      "{} is not a loopback address, so it needs --security-dir (see `spantree security init`); "
      "with --insecure, anyone who can reach the node can read and change its data",
      listen_address));
}

void ReloadNodeCredentials(const std::filesystem::path& security_directory,
                           NodeCredentials& credentials) {
  const NodeCredentials loaded = ReadSecurityDirectory(security_directory);
  credentials.peer_tls.SetValue(loaded.peer_tls.GetValue());
  credentials.https_tls.SetValue(loaded.https_tls.GetValue());
  credentials.tokens.SetValue(loaded.tokens.GetValue());
}

}  // namespace spantree
