#include "server/directory_recovery.h"

#include <random>

#include "cluster/topology/node_table.h"
#include "cluster/topology/protocol_upgrade.h"
#include "graph/check.h"
#include "io/logging.h"
#include "io/posix_file_system.h"
#include "io/temporary_file.h"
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
  FileDescriptor lock = LockDirectory(directory, kLockTimeout);
  ReadProtocolVersion(directory);  // Refuses a later format.
  return lock;
}

// The log writes its segments in place, and `cp -al` shares them with another data directory.
void CopyHardLinkedFiles(const path& directory) {
  const std::unique_ptr<FileSystem> files = OpenPosixFileSystem(directory);
  for (const std::string& name : files->ListFiles()) {
    if (name.ends_with(TemporaryFile::kSuffix) || hard_link_count(directory / name) == 1) continue;
    const std::shared_ptr<File> file = files->OpenFile(name);
    ReplaceFile(*files, name, file->Read(0, file->GetSize()));
  }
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
  return CallWithServiceDirectories(directory, ReadDirectorySummary);
}

void CheckDataDirectory(const path& directory, const wire::RecoveryPlan& plan) {
  CheckProtocolSupport("the plan", GetProtocolVersion(plan.placement()));
  const wire::DirectorySummary summary = SummarizeDataDirectory(directory);
  CallWithServiceDirectories(directory, [&](const auto&) { CheckRecoveryPlan(summary, plan); });
}

ApplyResult RecoverDataDirectory(const path& directory, const wire::RecoveryPlan& plan) {
  CheckProtocolSupport("the plan", GetProtocolVersion(plan.placement()));
  const FileDescriptor lock = LockMemberDirectory(directory);
  const auto prepare_directory = [&] {
    // An earlier release would ignore an interrupted recovery.
    if (const auto identity = ReadIdentity(directory)) VerifyIdentity(directory, *identity);
    CopyHardLinkedFiles(directory / GetServiceName(ServiceKind::kLog));
  };
  const ApplyResult result = CallWithServiceDirectories(directory, [&](const auto& directories) {
    return ApplyRecoveryPlan(directories, plan, prepare_directory);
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
