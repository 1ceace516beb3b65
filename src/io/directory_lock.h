// Keeps two processes from writing into one directory.
#pragma once

#include <filesystem>

#include "io/file_descriptor.h"
#include "io/runtime.h"

namespace spantree {

inline constexpr const char* kLockFileName = "lock";

// Creates `directory` if needed, and locks it until the result is closed or the process ends. Waits
// up to `timeout` for the holder, which may have been killed just now. Throws IoError.
FileDescriptor LockDirectory(const std::filesystem::path& directory, Duration timeout);

}  // namespace spantree
