// Blocking access to one flat directory. All methods are thread-safe and throw IoError.
//
// After a power loss, data written since File::Sync may be lost or torn, and each creation, rename
// and removal since SyncDirectory may be undone.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace spantree {

class IoError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Stored bytes failed validation.
class CorruptionError : public IoError {
 public:
  using IoError::IoError;
};

struct InodeIdentity {
  uint64_t inode_number = 0;
  uint64_t birth_time_ns = 0;  // 0 if the file system does not report it.

  // The birth time has precedence, because file systems reuse inode numbers.
  bool Matches(const InodeIdentity& other) const {
    return birth_time_ns != 0 && other.birth_time_ns != 0 ? birth_time_ns == other.birth_time_ns
                                                          : inode_number == other.inode_number;
  }
};

// A file keeps it through renames and restarts. A copy has another inode, a hard link in a copy of
// the directory has another directory, and a file in a btrfs snapshot has another subvolume.
struct FileIdentity {
  InodeIdentity file;
  InodeIdentity directory;
  uint64_t subvolume_id = 0;  // 0 outside btrfs, and in the files of earlier releases.

  bool Matches(const FileIdentity& other) const {
    return file.Matches(other.file) && directory.Matches(other.directory) &&
           (subvolume_id == 0 || other.subvolume_id == 0 || subvolume_id == other.subvolume_id);
  }
};

// An open file stays readable after it is removed or replaced.
class File {
 public:
  virtual ~File() = default;

  // Returns fewer than `byte_count` bytes only at the end of the file.
  virtual std::string Read(uint64_t offset, size_t byte_count) = 0;
  virtual void Write(uint64_t offset, std::string_view bytes) = 0;
  virtual void Truncate(uint64_t byte_count) = 0;
  virtual uint64_t GetSize() = 0;
  virtual FileIdentity GetIdentity() = 0;
  // After a failure the unsynced data may be gone, even if a later call succeeds.
  virtual void Sync() = 0;
};

// Of the calls to one FileSystem and its files. A slow disk is busy, and a hung one is stalled.
struct DiskActivity {
  static constexpr std::chrono::seconds kStallTimeout{3};

  bool IsStalled() const { return stall_duration >= kStallTimeout; }

  std::chrono::microseconds stall_duration{};  // Of the oldest call in progress.
  std::chrono::microseconds busy_duration{};   // The total of the completed calls.
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Creates an empty file, replacing any file of that name.
  virtual std::shared_ptr<File> CreateFile(const std::string& name) = 0;
  // Opens for reading and writing. Returns null if the file does not exist.
  virtual std::shared_ptr<File> OpenFile(const std::string& name) = 0;
  // Atomically replaces `to`.
  virtual void RenameFile(const std::string& from, const std::string& to) = 0;
  // Does nothing if the file does not exist.
  virtual void RemoveFile(const std::string& name) = 0;
  // In ascending order.
  virtual std::vector<std::string> ListFiles() = 0;
  virtual void SyncDirectory() = 0;
  virtual uint64_t GetFreeBytes() = 0;
  // Never blocks on the disk.
  virtual DiskActivity GetActivity() const { return {}; }
};

}  // namespace spantree
