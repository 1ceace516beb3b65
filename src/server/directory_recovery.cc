#include "server/directory_recovery.h"

#include <random>

#include "cluster/topology/node_table.h"
#include "graph/check.h"
#include "io/logging.h"
#include "io/posix_file_system.h"
#include "server/data_directory.h"

namespace spantree {
namespace {

using std::filesystem::path;

constexpr Duration kLockTimeout = std::chrono::seconds(1);

// Creates the subdirectories that `directory` lacks.
template <class Function>
auto CallWithServiceDirectories(const path& directory, const Function& function) try {
  const auto open_directory = [&](ServiceKind kind) {
    return OpenPosixFileSystem(directory / GetServiceName(kind));
  };
  return function(ServiceDirectories{
      *open_directory(ServiceKind::kGateway), *open_directory(ServiceKind::kLog),
      *open_directory(ServiceKind::kForest), *open_directory(ServiceKind::kShard)});
} catch (const InputError& error) {
  throw InputError(fmt::format("data directory {}: {}", directory.native(), error.what()));
}

// A mistyped path must not get a lock file and subdirectories.
FileDescriptor LockMemberDirectory(const path& directory) {
  if (!ReadStoredMembership(directory)) {
    throw InputError(fmt::format(
        "{} has no valid gateway/membership file, so it is not the data directory of a surviving "
        "node. A node that has lost its data joins after the recovery, with an empty directory",
        directory.native()));
  }
  return LockDirectory(directory, kLockTimeout);
}

}  // namespace

RecoveryOptions CreateRecoveryOptions() {
  std::random_device random;
  return {.generation_id = std::uniform_int_distribution<uint64_t>(1)(random),
          .unix_time_ms =
              std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1)};
}

wire::DirectorySummary SummarizeDataDirectory(const path& directory) {
  const FileDescriptor lock = LockMemberDirectory(directory);
  ReadIdentity(directory);  // Refuses a later format.
  return CallWithServiceDirectories(directory, ReadDirectorySummary);
}

ApplyResult RecoverDataDirectory(const path& directory, const wire::RecoveryPlan& plan) {
  const FileDescriptor lock = LockMemberDirectory(directory);
  // An earlier release would ignore an interrupted recovery.
  const auto raise_format_version = [&] {
    if (const auto identity = ReadIdentity(directory)) VerifyIdentity(directory, *identity);
  };
  const ApplyResult result = CallWithServiceDirectories(directory, [&](const auto& directories) {
    return ApplyRecoveryPlan(directories, plan, raise_format_version);
  });
  if (const std::optional<std::string> address = ReadStoredAddress(directory)) {
    ChangeAddress(directory, *address);
  }
  return result;
}

void FinishInterruptedRecovery(const path& directory) {
  // A node that has not joined must have no subdirectory but the gateway's.
  if (ReadStoredMembership(directory)) CallWithServiceDirectories(directory, FinishRecovery);
}

}  // namespace spantree
