#include "io/posix_file_system.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/btrfs.h>
#include <linux/btrfs_tree.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

#include "io/disk_call_timer.h"
#include "io/file_descriptor.h"

namespace spantree {
namespace {

using std::filesystem::path;

[[noreturn]] void ThrowIoError(std::string_view operation, const path& file_path,
                               int error_number) {
  throw IoError(fmt::format("cannot {} {}: {}", operation, file_path.native(),
                            std::generic_category().message(error_number)));
}

// Returns the result of a system call, or throws if it reports failure.
template <class Integer>
Integer CheckResult(Integer result, std::string_view operation, const path& file_path) {
  if (result < 0) ThrowIoError(operation, file_path, errno);
  return result;
}

FileDescriptor OpenDirectory(const path& directory) {
  return FileDescriptor(CheckResult(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                                    "open directory", directory));
}

// fsync needs permission to read the parent. Without it, the whole file system of
// `file_system_descriptor` is synced.
void SyncParent(const path& directory, const FileDescriptor& file_system_descriptor) {
  const path parent = directory.parent_path();
  const FileDescriptor descriptor(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  CheckResult(
      descriptor.get() >= 0 ? fsync(descriptor.get()) : syncfs(file_system_descriptor.get()),
      "sync", parent);
}

void CreateDirectories(const path& directory) {
  if (access(directory.c_str(), F_OK) == 0) return;
  CreateDirectories(directory.parent_path());
  if (mkdir(directory.c_str(), S_IRWXU) < 0 && errno != EEXIST) {
    ThrowIoError("create directory", directory, errno);
  }
  SyncParent(directory, OpenDirectory(directory));
}

dev_t GetDevice(const path& file_path) {
  struct stat status = {};
  CheckResult(stat(file_path.c_str(), &status), "get the status of", file_path);
  return status.st_dev;
}

InodeIdentity GetInodeIdentity(int descriptor, const path& file_path) {
  struct statx status = {};
  CheckResult(statx(descriptor, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status),
              "get the status of", file_path);
  const statx_timestamp birth_time =
      (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : statx_timestamp();
  return {status.stx_ino, birth_time.tv_sec * uint64_t{1'000'000'000} + birth_time.tv_nsec};
}

// Returns 0 outside btrfs. Unlike st_dev and f_fsid, the id is stored on disk, so no mount changes
// it.
uint64_t GetSubvolumeId(int descriptor, const path& file_path) {
  struct statfs status = {};
  CheckResult(fstatfs(descriptor, &status), "get the file system of", file_path);
  if (status.f_type != BTRFS_SUPER_MAGIC) return 0;
  // With these arguments the call needs no privilege.
  btrfs_ioctl_ino_lookup_args arguments = {.treeid = 0, .objectid = BTRFS_FIRST_FREE_OBJECTID};
  CheckResult(ioctl(descriptor, BTRFS_IOC_INO_LOOKUP, &arguments), "get the subvolume of",
              file_path);
  return arguments.treeid;
}

// The kernel grants a write lease only if no other descriptor, of any process, has the file open.
bool IsOnlyDescriptor(int descriptor) {
  // An open during the lease raises a signal. The default one would end the process.
  return fcntl(descriptor, F_SETSIG, SIGURG) == 0 && fcntl(descriptor, F_SETLEASE, F_WRLCK) == 0 &&
         fcntl(descriptor, F_SETLEASE, F_UNLCK) == 0;
}

// The last close of a removed file frees all its blocks, and every sync on that disk waits for
// their discard. This frees them in steps, during about a quarter of the time. After a failure the
// close frees the rest.
void ShrinkRemovedFile(int descriptor, const path& directory, DiskCallTimer& timer) {
  using Clock = DiskCallTimer::Clock;
  constexpr off_t kStepBytes = 8 << 20;
  // A file system with a journal discards the blocks after the call has returned.
  constexpr Clock::duration kMinPause = std::chrono::milliseconds(4);
  constexpr Clock::duration kMaxPause = std::chrono::milliseconds(50);
  struct stat status = {};
  if (fstat(descriptor, &status) != 0 || status.st_nlink > 0 || status.st_size <= kStepBytes ||
      !IsOnlyDescriptor(descriptor)) {
    return;
  }
  // A power loss must not bring back the name of a shortened file.
  const FileDescriptor parent(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (const DiskCallTimer::Call call(timer); fsync(parent.get()) != 0) return;
  for (off_t byte_count = status.st_size; byte_count > 0;) {
    byte_count = std::max<off_t>(byte_count - kStepBytes, 0);
    const Clock::time_point start_time = Clock::now();
    if (const DiskCallTimer::Call call(timer); ftruncate(descriptor, byte_count) != 0) return;
    std::this_thread::sleep_for(std::clamp(3 * (Clock::now() - start_time), kMinPause, kMaxPause));
  }
}

// Files are written and read sequentially, and their users cache what they need again. So the pages
// behind the last access leave the page cache, and the kernel reuses the same few. Otherwise
// removing a file would free them all at once, which stalls a virtual machine that returns free
// pages to its host (journal/early-stall.md).
class PosixFile final : public File {
 public:
  PosixFile(int descriptor, path file_path, std::shared_ptr<DiskCallTimer> timer,
            InodeIdentity directory_identity = {}, WriteBarrier write_barrier = nullptr)
      : descriptor_(descriptor),
        path_(std::move(file_path)),
        timer_(std::move(timer)),
        directory_identity_(directory_identity),
        write_barrier_(std::move(write_barrier)) {}
  ~PosixFile() override { ShrinkRemovedFile(descriptor_.get(), path_.parent_path(), *timer_); }

  std::string Read(uint64_t offset, size_t byte_count) override {
    const DiskCallTimer::Call call(*timer_);
    std::string bytes(byte_count, '\0');
    size_t total_bytes = 0;
    while (total_bytes < byte_count) {
      const ssize_t read_bytes =
          TEMP_FAILURE_RETRY(pread(descriptor_.get(), bytes.data() + total_bytes,
                                   byte_count - total_bytes, offset + total_bytes));
      if (CheckResult(read_bytes, "read", path_) == 0) break;
      total_bytes += read_bytes;
    }
    bytes.resize(total_bytes);
    EvictPages(offset, offset + total_bytes);
    return bytes;
  }

  void Write(uint64_t offset, std::string_view bytes) override {
    const DiskCallTimer::Call call(*timer_);
    if (write_barrier_) write_barrier_();
    write_offset_ = offset;
    while (!bytes.empty()) {
      const ssize_t written_bytes =
          TEMP_FAILURE_RETRY(pwrite(descriptor_.get(), bytes.data(), bytes.size(), offset));
      bytes.remove_prefix(CheckResult(written_bytes, "write", path_));
      offset += written_bytes;
    }
  }

  void Truncate(uint64_t byte_count) override {
    const DiskCallTimer::Call call(*timer_);
    CheckResult(TEMP_FAILURE_RETRY(ftruncate(descriptor_.get(), byte_count)), "truncate", path_);
    write_offset_ = INT64_MAX;  // The file is usually complete, so Sync evicts all of it.
  }

  uint64_t GetSize() override {
    const DiskCallTimer::Call call(*timer_);
    struct stat status = {};
    CheckResult(fstat(descriptor_.get(), &status), "get the size of", path_);
    return status.st_size;
  }

  FileIdentity GetIdentity() override {
    return {GetInodeIdentity(descriptor_.get(), path_), directory_identity_,
            GetSubvolumeId(descriptor_.get(), path_)};
  }

  // fdatasync also flushes the file size.
  void Sync() override {
    const DiskCallTimer::Call call(*timer_);
    CheckResult(fdatasync(descriptor_.get()), "sync", path_);
    EvictPages(synced_offset_.exchange(write_offset_), write_offset_);
  }

 private:
  static constexpr uint64_t kEvictionBytes = 256 << 10;

  // Evicts the clean pages before `offset`, once per kEvictionBytes. A failure leaves them cached.
  void EvictPages(uint64_t previous_offset, uint64_t offset) {
    const uint64_t end_offset = offset - offset % kEvictionBytes;
    if (end_offset <= previous_offset) return;
    posix_fadvise(descriptor_.get(), 0, static_cast<off_t>(end_offset), POSIX_FADV_DONTNEED);
  }

  FileDescriptor descriptor_;
  path path_;
  std::shared_ptr<DiskCallTimer> timer_;
  InodeIdentity directory_identity_;
  const WriteBarrier write_barrier_;
  std::atomic<uint64_t> write_offset_ = 0;   // Where the last write began.
  std::atomic<uint64_t> synced_offset_ = 0;  // `write_offset_` at the last Sync.
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(path directory, WriteBarrier write_barrier)
      : directory_(std::move(directory)),
        descriptor_(OpenDirectory(directory_)),
        write_barrier_(std::move(write_barrier)) {}

  std::shared_ptr<File> CreateFile(const std::string& name) override {
    // O_TRUNC would destroy the contents for those who have the previous file open.
    RemoveFile(name);
    const DiskCallTimer::Call call(*timer_);
    if (write_barrier_) write_barrier_();
    const path file_path = GetPath(name);
    const int descriptor =
        openat(descriptor_.get(), name.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    return std::make_shared<PosixFile>(CheckResult(descriptor, "create", file_path), file_path,
                                       timer_, identity_, write_barrier_);
  }

  std::shared_ptr<File> OpenFile(const std::string& name) override {
    const DiskCallTimer::Call call(*timer_);
    const path file_path = GetPath(name);
    const int descriptor = openat(descriptor_.get(), name.c_str(), O_RDWR | O_CLOEXEC);
    if (descriptor < 0 && errno == ENOENT) return nullptr;
    return std::make_shared<PosixFile>(CheckResult(descriptor, "open", file_path), file_path,
                                       timer_, identity_, write_barrier_);
  }

  void RenameFile(const std::string& from, const std::string& to) override {
    const DiskCallTimer::Call call(*timer_);
    const std::string operation = fmt::format("rename {} to", GetPath(from).native());
    const path new_path = GetPath(to);
    CheckResult(renameat(descriptor_.get(), from.c_str(), descriptor_.get(), to.c_str()), operation,
                new_path);
  }

  void RemoveFile(const std::string& name) override {
    const DiskCallTimer::Call call(*timer_);
    const path file_path = GetPath(name);
    if (unlinkat(descriptor_.get(), name.c_str(), 0) < 0 && errno != ENOENT) {
      ThrowIoError("remove", file_path, errno);
    }
  }

  std::vector<std::string> ListFiles() override {
    const DiskCallTimer::Call call(*timer_);
    std::vector<std::string> names;
    try {
      for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
        names.push_back(entry.path().filename());
      }
    } catch (const std::filesystem::filesystem_error& error) {
      ThrowIoError("list", directory_, error.code().value());
    }
    std::ranges::sort(names);
    return names;
  }

  void SyncDirectory() override {
    const DiskCallTimer::Call call(*timer_);
    CheckResult(fsync(descriptor_.get()), "sync", directory_);
  }

  uint64_t GetFreeBytes() override {
    struct statvfs status = {};
    CheckResult(fstatvfs(descriptor_.get(), &status), "get the free space of", directory_);
    return status.f_bavail * status.f_frsize;
  }

  DiskActivity GetActivity() const override { return timer_->GetActivity(); }

 private:
  // Validates `name`, which may come from another node.
  path GetPath(const std::string& name) const {
    if (name.find('/') != std::string::npos) {
      throw IoError(fmt::format("file name \"{}\" contains a slash", name));
    }
    return directory_ / name;
  }

  path directory_;
  FileDescriptor descriptor_;
  const WriteBarrier write_barrier_;
  const InodeIdentity identity_ = GetInodeIdentity(descriptor_.get(), directory_);
  const std::shared_ptr<DiskCallTimer> timer_ = std::make_shared<DiskCallTimer>();
};

}  // namespace

std::unique_ptr<FileSystem> OpenPosixFileSystem(const path& directory, WriteBarrier write_barrier) {
  const path absolute_directory = std::filesystem::absolute(directory);
  CreateDirectories(absolute_directory);
  return std::make_unique<PosixFileSystem>(absolute_directory, std::move(write_barrier));
}

void SyncDirectoryPath(const path& directory) {
  const FileDescriptor descriptor = OpenDirectory(directory);
  std::error_code error;
  path ancestor = std::filesystem::canonical(directory, error);
  if (error) ThrowIoError("resolve", directory, error.value());
  // The file systems above its mount point hold none of its data, and may not support fsync.
  const dev_t device = GetDevice(ancestor);
  while (ancestor.has_relative_path() && GetDevice(ancestor.parent_path()) == device) {
    SyncParent(ancestor, descriptor);
    ancestor = ancestor.parent_path();
  }
}

std::shared_ptr<File> OpenReadOnlyFile(const path& file_path) {
  const int descriptor = open(file_path.c_str(), O_RDONLY | O_CLOEXEC);
  return std::make_shared<PosixFile>(CheckResult(descriptor, "open", file_path), file_path,
                                     std::make_shared<DiskCallTimer>());
}

}  // namespace spantree
