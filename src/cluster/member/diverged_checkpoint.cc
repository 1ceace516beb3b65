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
    const CheckpointHeader& header = reader.header();
    if (!IsAtLeast(header, minimum)) return false;
    if (reader.history().timelines().empty()) {
      // A forced recovery of release 0.1.0 may have discarded the history of such a file.
      return history.first_release_recovery_count() == 0 &&
             ContainsState(history, reader.history(), header.epoch, header.version);
    }
    return reader.history().cluster_id() == history.cluster_id() &&
           ContainsHistory(history, reader.history());
  } catch (const IoError&) {
    return false;
  }
}

}  // namespace

bool PrecedesForcedRecovery(const CheckpointReader& checkpoint, const wire::History& history) {
  return GetLastTimeline(checkpoint.history()).forced_count() <
         GetLastTimeline(history).forced_count();
}

void KeepCheckpointBeforeForcedRecovery(FileSystem& file_system, const std::string& name,
                                        const wire::History& history) {
  if (GetLastTimeline(history).forced_count() == 0) return;
  try {
    const auto reader = CheckpointReader::Open(file_system, name);
    if (!reader || !PrecedesForcedRecovery(*reader, history)) return;
  } catch (const IoError&) {
    return;  // An unreadable file must not prevent its replacement.
  }
  LinkDivergedFile(file_system, name);
}

bool RestoreDivergedCheckpoint(FileSystem& file_system, const std::string& name,
                               const Witness& witness, const CheckpointHeader& minimum) {
  std::vector<std::string> file_names = file_system.ListFiles();
  std::ranges::sort(file_names);
  for (const std::string& diverged_name : file_names) {
    if (!diverged_name.starts_with(name + '.') || !diverged_name.ends_with(kDivergedSuffix))
      continue;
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
