#include "io/temporary_file.h"

namespace spantree {
namespace {

constexpr size_t kSyncIntervalBytes = 2 << 20;

}  // namespace

TemporaryFile::TemporaryFile(FileSystem& file_system, const std::string& stem)
    : file_system_(file_system), name_(stem + std::string(kSuffix)) {}

void TemporaryFile::Write(uint64_t offset, std::string_view bytes) {
  if (!file_) file_ = file_system_.CreateFile(name_);
  while (!bytes.empty()) {
    const std::string_view prefix = bytes.substr(0, kSyncIntervalBytes - unsynced_bytes_);
    file_->Write(offset, prefix);
    offset += prefix.size();
    unsynced_bytes_ += prefix.size();
    bytes.remove_prefix(prefix.size());
    if (unsynced_bytes_ == kSyncIntervalBytes) {
      unsynced_bytes_ = 0;
      file_->Sync();
    }
  }
}

void TemporaryFile::Commit(const std::string& name) {
  file_->Sync();
  file_system_.RenameFile(name_, name);
  file_system_.SyncDirectory();
}

void TemporaryFile::Discard() {
  file_.reset();
  try {
    file_system_.RemoveFile(name_);
  } catch (const IoError&) {  // NOLINT(bugprone-empty-catch): the caller reports the first error.
  }
}

void ReplaceFile(FileSystem& file_system, const std::string& name, std::string_view contents) {
  TemporaryFile file(file_system, name);
  file.Write(0, contents);
  file.Commit(name);
}

}  // namespace spantree
