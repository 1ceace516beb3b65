#include "server/resume_token_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "format/file_streams.h"
#include "io/file_system.h"

namespace spantree {
namespace {

constexpr uint64_t kOwnTokenKey = UINT64_MAX;

// The content of the file. It fits into one page, so a kill cannot interrupt its write.
struct TokenRecord {
  struct Item {
    uint64_t owner = 0;  // A NodeId, or kOwnTokenKey.
    ResumeToken token;
  };
  struct Content {
    uint64_t item_count = 0;
    std::array<Item, 1 + HostTokens::kMaxDepositCount> items{};
  };

  Content content;
  uint64_t checksum = 0;  // Of `content`, with the hash of the kernel's boot id as the seed.
};

[[noreturn]] void ThrowSystemError(std::string_view operation, const std::filesystem::path& path) {
  throw IoError(fmt::format("cannot {} {}: {}", operation, path.native(),
                            std::generic_category().message(errno)));
}

FileDescriptor OpenTokenDirectory(const std::filesystem::path& path) {
  if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) ThrowSystemError("create", path);
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status = {};
  struct statfs file_system = {};
  if (directory.get() < 0 || fstat(directory.get(), &status) != 0 ||
      fstatfs(directory.get(), &file_system) != 0) {
    ThrowSystemError("open", path);
  }
  if (status.st_uid != geteuid() || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    throw IoError(fmt::format("another user can write to {}", path.native()));
  }
  if (file_system.f_type != TMPFS_MAGIC) {
    throw IoError(fmt::format("{} is not on a tmpfs", path.native()));
  }
  return directory;
}

FileDescriptor OpenTokenFile(const std::filesystem::path& path) {
  const FileDescriptor directory = OpenTokenDirectory(path.parent_path());
  FileDescriptor file(openat(directory.get(), path.filename().c_str(), O_RDWR | O_CREAT | O_CLOEXEC,
                             S_IRUSR | S_IWUSR));
  if (file.get() < 0) ThrowSystemError("open", path);
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) ThrowSystemError("lock", path);
  // No later write then fails for lack of space.
  if (fallocate(file.get(), 0, 0, sizeof(TokenRecord)) != 0) ThrowSystemError("allocate", path);
  return file;
}

}  // namespace

std::filesystem::path GetResumeTokenDirectory() {
  const char* directory = std::getenv("RUNTIME_DIRECTORY");
  return directory != nullptr ? directory : fmt::format("/dev/shm/spantree-{}", geteuid());
}

ResumeTokenFile::ResumeTokenFile(const std::filesystem::path& directory, uint64_t cluster_id,
                                 std::string_view peer_address)
    : path_(directory / fmt::format("resume-token-{:016x}-{}", cluster_id, peer_address)),
      file_(OpenTokenFile(path_)),
      boot_id_hash_(ComputeChecksum(ReadTextFile("/proc/sys/kernel/random/boot_id"))) {}

HostTokens ResumeTokenFile::LoadTokens() {
  TokenRecord record;
  if (pread(file_.get(), &record, sizeof(record), 0) != sizeof(record)) {
    ThrowSystemError("read", path_);
  }
  if (record.checksum != ComputeChecksum(GetStructBytes(record.content), boot_id_hash_)) return {};
  HostTokens tokens;
  for (size_t index = 0; index < record.content.item_count; ++index) {
    const auto& [owner, token] = record.content.items.at(index);
    if (owner == kOwnTokenKey) {
      tokens.own_token = token;
    } else {
      tokens.deposits[owner] = token;
    }
  }
  return tokens;
}

void ResumeTokenFile::StoreTokens(const HostTokens& tokens) {
  TokenRecord record;
  auto& [item_count, items] = record.content;
  if (tokens.own_token) items.at(item_count++) = {kOwnTokenKey, *tokens.own_token};
  for (const auto& [owner, token] : tokens.deposits) items.at(item_count++) = {owner, token};
  record.checksum = ComputeChecksum(GetStructBytes(record.content), boot_id_hash_);
  if (pwrite(file_.get(), &record, sizeof(record), 0) != sizeof(record)) {
    ThrowSystemError("write", path_);
  }
}

}  // namespace spantree
