#include "security/node_security.h"

#include "format/file_streams.h"
#include "security/hosts.h"

namespace spantree {

NodeCredentials LoadNodeCredentials(const SecurityOptions& options,
                                    const std::string& listen_address) {
  if (const std::filesystem::path& directory = options.directory; !directory.empty()) {
    return {LoadPeerTlsContext(directory), LoadHttpsTlsContext(directory),
            TokenTable(ReadTextFile(directory / kTokenDigestsFileName))};
  }
  if (options.is_insecure || IsLoopbackHost(listen_address)) return {};
  throw InputError(fmt::format(
      "{} is not a loopback address, so it needs --security-dir (see `spantree security init`); "
      "with --insecure, anyone who can reach the node can read and change its data",
      listen_address));
}

}  // namespace spantree
