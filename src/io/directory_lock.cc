#include "io/directory_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <thread>

#include "io/posix_file_system.h"

namespace spantree {
namespace {

constexpr Duration kLockRetryInterval = std::chrono::milliseconds(10);

}  // namespace

FileDescriptor LockDirectory(const std::filesystem::path& directory, Duration timeout) {
  OpenPosixFileSystem(directory);  // Creates it.
  SyncDirectoryPath(directory);
  FileDescriptor lock(
      open((directory / kLockFileName).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (lock.get() < 0 || flock(lock.get(), LOCK_EX | LOCK_NB) < 0) {
    if (const int error_number = errno; error_number != EWOULDBLOCK) {
      throw IoError(fmt::format("cannot lock directory {}: {}", directory.native(),
                                std::generic_category().message(error_number)));
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      throw IoError(fmt::format("directory {} is in use by another process; stop that first",
                                directory.native()));
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  return lock;
}

}  // namespace spantree
