#include <bit>

#include <regex>

#include "cluster/control/membership_file.h"
#include "cluster/member/checkpointer.h"
#include "cluster/topology/slot_table.h"
#include "graph/check.h"
#include "io/diverged_file.h"
#include "io/slot_checkpoint.h"
#include "log/diverged_log.h"
#include "log/history_guard.h"
#include "log/history_merge.h"
#include "log/log_header.h"
#include "log/segment_store.h"
#include "recovery/log_replay.h"
#include "recovery/recovery.h"
#include "upgrade/forced_recovery.h"

namespace spantree {
namespace {

constexpr LogIndex kSamplesPerStride = 32;

void RecordVersion(wire::DirectorySummary& summary, Version version) {
  summary.set_max_version(std::max(summary.max_version(), version.value));
}

void RecordPlacement(wire::DirectorySummary& summary, const wire::Placement& placement) {
  summary.set_max_placement_revision(
      std::max(summary.max_placement_revision(), placement.revision()));
  summary.set_max_members_revision(
      std::max(summary.max_members_revision(), placement.log_members().revision()));
  summary.set_next_node_id(std::max(summary.next_node_id(), placement.next_node_id()));
}

// Logs of earlier releases can have different entries at one position. A header has the log time,
// so all their later headers differ too. The stride doubles with the distance from the end, and
// divides the index, so two logs of any lengths share a sample near the end of the shorter one.
void SampleEntries(const RaftLog& log, wire::StoredLogSummary& summary) {
  for (LogIndex index = log.GetLastIndex(); index > log.GetSnapshotIndex(); --index) {
    const LogIndex stride = std::bit_floor((log.GetLastIndex() - index) / kSamplesPerStride + 1);
    if (index % stride != 0) continue;
    wire::StoredLogSummary::EntrySample& sample = *summary.add_entry_samples();
    sample.set_index(index);
    sample.set_header_checksum(ComputeChecksum(GetStructBytes(log.GetHeader(index))));
  }
}

// A leader of a later term has only valid deltas. Timeline 0 is of a release without witnesses, so
// nothing could ever confirm its deltas.
void SummarizeUnboundDelta(const RaftLog& log, wire::StoredLogSummary& summary) {
  const std::optional<LogHeader> delta = FindLastDelta(log);
  if (!delta || GetDeltaCommitIndex(*delta) > 0 || delta->term < log.GetLastHeader().term ||
      delta->index <= log.recorded_commit_index() || log.GetTimeline(delta->index).number() == 0) {
    return;
  }
  const LogIndex recorded_index = std::max(log.recorded_commit_index(), log.GetSnapshotIndex());
  summary.mutable_unbound_delta()->set_index(delta->index);
  summary.mutable_unbound_delta()->set_committed_version(
      std::max(GetLogHeader(log, delta->index - 1).epoch_version,
               GetLogHeader(log, recorded_index).version)
          .value);
}

void SummarizeLog(FileSystem& files, const Membership& membership,
                  wire::DirectorySummary& summary) {
  const uint64_t cluster_id = membership.placement.cluster_id();
  StoredLog stored =
      SegmentStore(files, LogOptions().segment_bytes, {cluster_id, membership.node}).ReadLog();
  const LogHeader last = ToLogHeader(stored.GetLastHeader());
  summary.set_log_corruption(stored.corruption);
  summary.set_max_term(std::max({summary.max_term(), last.term, stored.hard_state.term,
                                 stored.hard_state.lost_position.term}));
  if (last.index == 0 && stored.corruption.empty()) return;

  const RaftLog log(std::move(stored.snapshot), std::move(stored.entries));
  const LogState state = ReplayLogState(log);
  const wire::Placement& placement = state.placement();
  CheckLogCluster(placement, cluster_id);
  const auto get_history = [&, recovery_count = CountFirstReleaseRecoveries(log)](LogIndex index) {
    wire::History history = log.GetHistory(index);
    history.set_cluster_id(cluster_id);
    history.set_first_release_recovery_count(recovery_count);
    return history;
  };
  wire::StoredLogSummary& result = *summary.mutable_log();
  *result.mutable_history() = get_history(last.index);
  const LogIndex commit_index = FindProvenCommitIndex(log);
  result.set_committed_version(GetLogHeader(log, commit_index).version.value);
  *result.mutable_committed_history() = get_history(commit_index);
  SampleEntries(log, result);
  SummarizeUnboundDelta(log, result);
  result.set_last_version(last.version.value);
  result.set_last_epoch(last.epoch.value);
  result.set_last_epoch_version(last.epoch_version.value);
  result.set_clock_offset(state.restore().lost_versions().clock_offset());
  if (state.truncated_version().value != state.restore().base_version()) {
    result.set_min_checkpoint_version(state.truncated_version().value);
  }
  *result.mutable_placement() =
      placement.revision() > membership.placement.revision() ? placement : membership.placement;
  if (log.GetMembers(last.index).revision() > result.placement().log_members().revision()) {
    *result.mutable_placement()->mutable_log_members() = log.GetMembers(last.index);
  }
  RecordPlacement(summary, result.placement());
  RecordVersion(summary, last.version);
  MergeOwnHistory(*summary.mutable_history(), result.committed_history());
}

// Omits a damaged file.
void SummarizeSlotCheckpoint(FileSystem& files, const std::string& file_name, Slot slot,
                             uint32_t founding_slot_count, wire::DirectorySummary& summary) {
  try {
    CheckpointReader reader(files.OpenFile(file_name),
                            FormatSlotCheckpointName(slot, founding_slot_count));
    const wire::History& origin = reader.history();
    if (!origin.timelines().empty() && origin.cluster_id() != summary.history().cluster_id())
      return;
    const bool is_unnamed_and_empty = reader.IsUnnamedAndEmpty();
    while (const auto block = reader.ReadBlock()) CheckSlotBlock(slot, *block);
    wire::SlotCheckpointSummary& checkpoint = *summary.add_slot_checkpoints();
    checkpoint.set_slot(slot.index());
    if (slot.count() != founding_slot_count) checkpoint.set_slot_count(slot.count());
    checkpoint.set_epoch(reader.header().epoch.value);
    checkpoint.set_version(reader.header().version.value);
    *checkpoint.mutable_history() = origin;
    checkpoint.set_is_diverged(file_name.ends_with(kDivergedSuffix));
    checkpoint.set_is_unnamed_and_empty(is_unnamed_and_empty);
    if (!checkpoint.is_diverged()) RecordVersion(summary, reader.header().version);
  } catch (const CorruptionError&) {
    return;
  }
}

// The plan may use a log with another slot count than `placement`, so the names give the slots.
void SummarizeSlotCheckpoints(FileSystem& files, const wire::Placement& placement,
                              wire::DirectorySummary& summary) {
  const uint32_t founding_count = GetFoundingSlotCount(placement);
  const std::regex pattern(R"(slot-(\d{1,4})(?:-of-(\d{1,4}))?\.checkpoint.*)");
  for (const std::string& file_name : files.ListFiles()) {
    std::smatch match;
    if (!std::regex_match(file_name, match, pattern)) continue;
    const Slot slot(std::stoul(match[1]), match[2].matched ? std::stoul(match[2]) : founding_count);
    const std::string name = FormatSlotCheckpointName(slot, founding_count);
    if (slot.IsValid() && (file_name == name || IsDivergedName(file_name, name))) {
      SummarizeSlotCheckpoint(files, file_name, slot, founding_count, summary);
    }
  }
}

// `files` is not empty.
uint64_t ReadDirectoryIdentity(FileSystem& files) {
  const FileIdentity identity = files.OpenFile(files.ListFiles().front())->GetIdentity();
  return MixBits(identity.directory.birth_time_ns + identity.subvolume_id) +
         identity.directory.inode_number;
}

}  // namespace

wire::DirectorySummary ReadDirectorySummary(const ServiceDirectories& directories) {
  FinishRecovery(directories);
  std::optional<Membership> membership = ReadMembership(directories.gateway);
  if (!membership) {
    throw InputError(
        "the directory has no valid file gateway/membership, so it is not a survivor; omit it, and "
        "start its node with a new data directory after the recovery");
  }
  const wire::NodeInfo* node = FindNode(membership->placement, membership->node);
  if (node == nullptr) {
    throw InputError(fmt::format("node {} has been removed from the cluster; omit its directory",
                                 membership->node));
  }
  for (FileSystem* files : {&directories.gateway, &directories.forest, &directories.shard}) {
    MergeStoredHistories(*files, *membership);
  }
  wire::DirectorySummary summary;
  *summary.mutable_node() = *node;
  *summary.mutable_history() = membership->history;
  summary.mutable_history()->set_cluster_id(membership->placement.cluster_id());
  summary.set_max_term(membership->history.last_position().term());
  summary.set_directory_identity(ReadDirectoryIdentity(directories.gateway));
  summary.set_is_restored_copy(membership->is_restored_copy);
  RecordPlacement(summary, membership->placement);
  FinishLogRenames(directories.log);
  SummarizeLog(directories.log, *membership, summary);
  SummarizeSlotCheckpoints(directories.shard, membership->placement, summary);
  return summary;
}

}  // namespace spantree
