#pragma once

#include <filesystem>

#include "io/file_system.h"

namespace spantree {

// Opens `directory`, after creating it and its missing parents durably. Throws IoError.
std::unique_ptr<FileSystem> OpenPosixFileSystem(const std::filesystem::path& directory);
// Makes the path of the existing `directory` durable, whoever created it. Throws IoError.
void SyncDirectoryPath(const std::filesystem::path& directory);
// Throws IoError, also if the file does not exist.
std::shared_ptr<File> OpenReadOnlyFile(const std::filesystem::path& file_path);

}  // namespace spantree
