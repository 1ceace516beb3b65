#include "cluster/member/diverged_checkpoint.h"

#include <algorithm>

#include "io/diverged_file.h"

namespace spantree {
namespace {

// `file` has been written as `name`.
bool IsUsable(std::shared_ptr<File> file, const std::string& name, const wire::History& history,
              const CheckpointHeader& minimum) {
  try {
    const CheckpointReader reader(std::move(file), name);
    return IsAtLeast(reader.header(), minimum) &&
           CanRestoreCheckpoint(history, reader.history(), reader.header());
  } catch (const IoError&) {
    return false;
  }
}

}  // namespace

bool CanRestoreCheckpoint(const wire::History& history, const wire::History& origin,
                          const CheckpointHeader& header) {
  if (origin.timelines().empty()) {
    // A forced recovery of release 0.1.0 may have discarded the history of such a file.
    return history.first_release_recovery_count() == 0 &&
           ContainsState(history, origin, header.epoch, header.version);
  }
  return origin.cluster_id() == history.cluster_id() && ContainsHistory(history, origin);
}

bool RestoreDivergedCheckpoint(FileSystem& file_system, const std::string& name,
                               const Witness& witness, const CheckpointHeader& minimum) {
  std::vector<std::string> file_names = file_system.ListFiles();
  std::ranges::sort(file_names);
  for (const std::string& diverged_name : file_names) {
    if (!IsDivergedName(diverged_name, name)) continue;
    std::shared_ptr<File> file = file_system.OpenFile(diverged_name);
    if (!file || !IsUsable(std::move(file), name, witness.GetHistory(), minimum)) continue;
    if (file_system.OpenFile(name)) RenameDivergedFile(file_system, name);
    file_system.RenameFile(diverged_name, name);
    file_system.SyncDirectory();
    return true;
  }
  return false;
}

}  // namespace spantree
