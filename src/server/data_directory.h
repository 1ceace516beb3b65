// Guards against two processes in one data directory, and against the directory of another node.
#pragma once

#include <filesystem>

#include "io/file_descriptor.h"
#include "io/runtime.h"

namespace spantree {

struct NodeIdentity {
  std::string cluster_name;
  std::string address;  // The advertised host and peer port.
};

// Creates `directory` if needed, and locks it until the result is closed or the process ends. Waits
// up to `timeout` for the holder, which may have been killed just now. Throws IoError.
FileDescriptor LockDirectory(const std::filesystem::path& directory, Duration timeout);

// Records `identity` in a new directory. Throws InputError if `directory` has another identity or
// format version.
void VerifyIdentity(const std::filesystem::path& directory, const NodeIdentity& identity);

}  // namespace spantree
