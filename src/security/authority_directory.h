// The directory of `spantree security init` (docs/security.md). It holds the CA's key and the
// tokens, and stays off the nodes; each of those gets only its own directory under hosts/.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace spantree {

// Creates the CA and the tokens unless they exist, and writes a new key and certificate for each of
// `hosts`: comma-separated names and IP addresses, of which the first names its directory. Returns
// those directories. Throws InputError, before any write, for a malformed host or an incomplete CA.
std::vector<std::filesystem::path> InitializeAuthority(const std::filesystem::path& directory,
                                                       const std::vector<std::string>& hosts);

}  // namespace spantree
