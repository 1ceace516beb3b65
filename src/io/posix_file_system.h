#pragma once

#include <filesystem>
#include <functional>

#include "io/file_system.h"

namespace spantree {

// Runs within each call that creates or writes a file, before the change. It may block, and may
// throw IoError, which fails that call.
using WriteBarrier = std::function<void()>;

// Opens `directory`, after creating it and its missing parents durably. Throws IoError.
std::unique_ptr<FileSystem> OpenPosixFileSystem(const std::filesystem::path& directory,
                                                WriteBarrier write_barrier = nullptr);
// Makes the path of the existing `directory` durable, whoever created it. Throws IoError.
void SyncDirectoryPath(const std::filesystem::path& directory);
// Throws IoError, also if the file does not exist.
std::shared_ptr<File> OpenReadOnlyFile(const std::filesystem::path& file_path);

}  // namespace spantree
