#include "server/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <array>
#include <thread>

#include "cluster/control/membership_file.h"
#include "cluster/topology/node_table.h"
#include "graph/check.h"
#include "io/checkpoint_file.h"
#include "io/logging.h"
#include "io/posix_file_system.h"

namespace spantree {
namespace {

constexpr const char* kLockFileName = "lock";
constexpr const char* kIdentityFileName = "identity";
// A program of version 1 would copy the origin of one file into all files that it writes.
constexpr const char* kFormatField = "format version 2";
constexpr const char* kPreviousFormatField = "format version 1";
constexpr Duration kLockRetryInterval = std::chrono::milliseconds(10);

// Returns no fields if the file is absent or damaged.
std::vector<std::string> ReadIdentityFields(FileSystem& file_system) {
  std::vector<std::string> fields;
  try {
    if (const auto reader = CheckpointReader::Open(file_system, kIdentityFileName)) {
      while (auto field = reader->ReadBlock()) fields.push_back(std::move(*field));
    }
  } catch (const IoError& error) {
    // A node with a damaged disk must start, so that it can be repaired from its peers.
    WriteLogLine(Severity::kWarning, {kFirstTemporaryId, ServiceKind::kGateway},
                 fmt::format("rewriting the identity file: {}", error.what()));
    fields.clear();
  }
  return fields;
}

// A wrong address must not become the identity of a directory that has lost its own.
void CheckStoredAddress(const std::filesystem::path& directory, const std::string& address) {
  const std::filesystem::path path = directory / GetServiceName(ServiceKind::kGateway);
  if (!std::filesystem::exists(path)) return;
  const std::optional<Membership> membership = ReadMembership(*OpenPosixFileSystem(path));
  const wire::NodeInfo* entry =
      membership ? FindNode(membership->placement, membership->node) : nullptr;
  if (entry == nullptr || FormatAddress(entry->address()) == address) return;
  throw InputError(fmt::format("data directory {} has address {}, but this process has address {}",
                               directory.native(), FormatAddress(entry->address()), address));
}

}  // namespace

FileDescriptor LockDirectory(const std::filesystem::path& directory, Duration timeout) {
  OpenPosixFileSystem(directory);  // Creates it.
  SyncDirectoryPath(directory);
  FileDescriptor lock(
      open((directory / kLockFileName).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (lock.get() < 0 || flock(lock.get(), LOCK_EX | LOCK_NB) < 0) {
    if (const int error_number = errno; error_number != EWOULDBLOCK) {
      throw IoError(fmt::format("cannot lock data directory {}: {}", directory.native(),
                                std::generic_category().message(error_number)));
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      throw IoError(
          fmt::format("data directory {} is in use by another process", directory.native()));
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  return lock;
}

void VerifyIdentity(const std::filesystem::path& directory, const NodeIdentity& identity) {
  const std::array expected_fields = {std::string(kFormatField),
                                      fmt::format("cluster name {}", identity.cluster_name),
                                      fmt::format("address {}", identity.address)};
  const std::unique_ptr<FileSystem> file_system = OpenPosixFileSystem(directory);
  std::vector<std::string> fields = ReadIdentityFields(*file_system);
  const auto write_identity = [&] {
    WriteCheckpoint(*file_system, kIdentityFileName, {}, [&](const BlockSink& sink) {
      for (const std::string& field : expected_fields) sink(field);
    });
  };
  if (fields.empty()) {
    CheckStoredAddress(directory, identity.address);
    return write_identity();
  }
  const bool is_upgrade = fields.front() == kPreviousFormatField;
  if (is_upgrade) fields.front() = kFormatField;
  fields.resize(expected_fields.size());
  const auto [field, expected_field] = std::ranges::mismatch(fields, expected_fields);
  if (field != fields.end()) {
    throw InputError(fmt::format("data directory {} has {}, but this process has {}",
                                 directory.native(), *field, *expected_field));
  }
  if (is_upgrade) write_identity();
}

}  // namespace spantree
