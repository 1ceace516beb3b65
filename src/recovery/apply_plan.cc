// The rename that creates gateway/recovery commits a plan. Each step after it can be repeated, and
// the last one removes that file, so a node runs either with none of the changes or with all.
#include "cluster/control/membership_file.h"
#include "cluster/member/checkpointer.h"
#include "graph/check.h"
#include "io/diverged_file.h"
#include "log/diverged_log.h"
#include "log/segment_store.h"
#include "log/version_gap.h"
#include "raft/members.h"
#include "recovery/checkpoint_base.h"
#include "recovery/recovery.h"

namespace spantree {
namespace {

constexpr const char* kRecoveryFileName = "recovery";

Entry MakeRecoveryEntry(const EntryHeader& previous, const wire::RecoveryPlan& plan) {
  wire::LogCommand command;
  *command.mutable_timeline() = GetLastTimeline(plan.history());
  *command.mutable_members() = plan.placement().log_members();
  *command.mutable_placement() = plan.placement();
  Entry entry = MakeEntry(previous, EntryKind::kCommand, command.SerializeAsString());
  LogHeader header = ToLogHeader(entry.header);
  header.term = plan.history().last_position().term();
  // The versions after this one count as lost.
  header.epoch_version =
      std::max(header.epoch_version, Version(command.timeline().base_epoch_version()));
  SkipVersions(header, Version(plan.first_version()));
  entry.header = ToEntryHeader(header);
  return entry;
}

// The next entry truncates this epoch, so no replica reads its empty delta, or loads a forest
// checkpoint of an earlier epoch.
Entry MakeEpochEntry(const EntryHeader& recovery_header) {
  Entry entry = MakeEntry(recovery_header, kDeltaEntry, "");
  LogHeader header = ToLogHeader(entry.header);
  header.epoch = header.epoch + 1;
  SetDeltaCommitIndex(header, recovery_header.index);
  entry.header = ToEntryHeader(header);
  return entry;
}

Entry MakeEpochTruncationEntry(const EntryHeader& previous) {
  wire::LogCommand command;
  command.mutable_truncation()->set_epoch(ToLogHeader(previous).epoch.value);
  return MakeEntry(previous, EntryKind::kCommand, command.SerializeAsString());
}

// Every voter counts as intact: the generation has committed nothing that it could have lost.
void UpdateLog(FileSystem& files, const wire::PendingRecovery& recovery) {
  const wire::RecoveryPlan& plan = recovery.plan();
  const NodeId node = recovery.survivor().node();
  const auto create_store = [&] {
    return SegmentStore(files, LogOptions().segment_bytes, {plan.history().cluster_id(), node});
  };
  FinishLogRenames(files);
  if (recovery.survivor().renames_log()) {
    const StoredLog log = create_store().ReadLog();
    const bool is_replaced =
        log.snapshot->last_header.index > 0 && log.snapshot->encoded == recovery.base_snapshot();
    if (!is_replaced && (log.GetLastHeader().index > 0 || !log.corruption.empty()))
      RenameDivergedLog(files);
  }
  SegmentStore store = create_store();
  EntryHeader last = store.Recover().GetLastHeader();
  const LogPosition position = DecodePosition(plan.history().last_position());
  WriteBatch batch{.hard_state = HardState{.term = position.term, .has_joined = true},
                   .is_only_copy = true};
  const bool is_source = node == plan.source_node();
  if (is_source && last.term != position.term) {
    if (plan.has_catalog_version()) {
      batch.snapshot = DecodeSnapshot(recovery.base_snapshot());
      batch.discards_entries = true;
      last = batch.snapshot->last_header;
    }
    const LogPosition base = DecodePosition(GetLastTimeline(plan.history()).base_position());
    if (last.GetPosition() != base) {
      throw IoError(
          fmt::format("the recovery continues the log after index {}, but it now ends at index {}; "
                      "restore the log's files, or remove gateway/{} and make a new plan",
                      base.index, last.index, kRecoveryFileName));
    }
    batch.entries.push_back(MakeRecoveryEntry(last, plan));
  }
  if (is_source && plan.rebuilds_forest()) {
    // A crash may have interrupted the write after any of these entries.
    if (!batch.entries.empty()) last = batch.entries.back().header;
    if (last.index == position.index)
      last = batch.entries.emplace_back(MakeEpochEntry(last)).header;
    if (last.index == position.index + 1) batch.entries.push_back(MakeEpochTruncationEntry(last));
  }
  if (!store.Write(batch, /*reserved_bytes=*/0)) {
    throw IoError(
        "the disk is too full to finish the recovery; free space, and repeat the command");
  }
}

// The last epochs of the source's log may be uncommitted, and a later leader may have ended epochs
// with the same numbers at other versions. Only the forest depends on that.
void RenameLaterForestCheckpoint(FileSystem& files, const wire::History& history) {
  const std::string name(kForestCheckpointName);
  try {
    const auto reader = CheckpointReader::Open(files, name);
    if (reader && !ContainsHistory(history, reader->history())) RenameDivergedFile(files, name);
  } catch (const CorruptionError&) {
    return;  // The replica replaces a damaged file.
  }
}

bool IsApplied(const wire::DirectorySummary& summary, const wire::RecoveryPlan& plan) {
  return GetGenerationId(summary.history()) == plan.generation_id();
}

}  // namespace

void CheckRecoveryPlan(const wire::DirectorySummary& summary, const wire::RecoveryPlan& plan) {
  const NodeId node = summary.node().id();
  if (summary.history().cluster_id() != plan.history().cluster_id()) {
    throw InputError(fmt::format("the plan is for cluster {}, but the directory is of cluster {}",
                                 plan.history().cluster_id(), summary.history().cluster_id()));
  }
  if (IsApplied(summary, plan)) return;
  const auto survivor =
      std::ranges::find(plan.survivors(), node, &wire::RecoveryPlan::Survivor::node);
  if (survivor == plan.survivors().end()) {
    throw InputError(
        fmt::format("the plan does not list node {}; make a new plan with its summary, or start it "
                    "with a new data directory after the recovery",
                    node));
  }
  if (survivor->summary_checksum() != ComputeChecksum(summary.SerializeAsString())) {
    throw InputError(fmt::format(
        "the directory of node {} has changed since its summary, or is a copy of the summarized "
        "one; keep the nodes stopped, and make a new plan from new summaries",
        node));
  }
}

ApplyResult ApplyRecoveryPlan(const ServiceDirectories& directories, const wire::RecoveryPlan& plan,
                              const Task& before_change) {
  const wire::DirectorySummary summary = ReadDirectorySummary(directories);
  CheckRecoveryPlan(summary, plan);
  if (IsApplied(summary, plan)) return ApplyResult::kAlreadyApplied;
  const NodeId node = summary.node().id();
  if (before_change) before_change();
  // The summary may include records that a killed process has not synced.
  if (summary.has_log()) {
    SegmentStore(directories.log, LogOptions().segment_bytes, {plan.history().cluster_id(), node})
        .Recover();
  }
  wire::PendingRecovery recovery;
  *recovery.mutable_plan() = plan;
  *recovery.mutable_survivor() =
      *std::ranges::find(plan.survivors(), node, &wire::RecoveryPlan::Survivor::node);
  if (summary.history().timelines().empty() && summary.log().history().timelines().empty())
    recovery.set_own_recovery_count(summary.log().history().first_release_recovery_count());
  if (plan.has_catalog_version() && node == plan.source_node())
    recovery.set_base_snapshot(CreateBaseSnapshot(directories.log, plan));
  WriteCheckpoint(directories.gateway, kRecoveryFileName, {}, [&](const BlockSink& sink) {
    // Release 0.2.0 reads only the first block, and refuses to start if that has no plan.
    if (NeedsCurrentRelease(plan)) {
      wire::PendingRecovery without_plan;
      without_plan.mutable_survivor()->set_node(node);
      sink(without_plan.SerializeAsString());
    }
    sink(recovery.SerializeAsString());
  });
  FinishRecovery(directories);
  return ApplyResult::kApplied;
}

void FinishRecovery(const ServiceDirectories& directories) {
  // A killed process may have removed the file, and a power loss must not bring it back.
  directories.gateway.SyncDirectory();
  const auto reader = CheckpointReader::Open(directories.gateway, kRecoveryFileName);
  if (!reader) return;
  wire::PendingRecovery recovery;
  bool is_parsed = false;
  while (const auto block = reader->ReadBlock()) is_parsed = recovery.ParseFromString(*block);
  if (!is_parsed || !recovery.has_plan()) {
    throw CorruptionError(fmt::format("gateway/{} holds no recovery plan", kRecoveryFileName));
  }
  const wire::RecoveryPlan& plan = recovery.plan();
  const NodeId node = recovery.survivor().node();
  if (IsVoter(plan.placement().log_members(), node)) UpdateLog(directories.log, recovery);
  RenameLaterForestCheckpoint(directories.forest, plan.history());

  Membership membership = ReadMembership(directories.gateway).value_or(Membership{.node = node});
  membership.placement = plan.placement();
  membership.history = plan.history();
  // As in FirstReleaseEvidence::GetMapRevision, which ignores a log that has a timeline.
  if (std::optional<uint64_t>& revision = membership.first_release_revision)
    revision = std::max(*revision, recovery.own_recovery_count() << kRevisionBitsPerRecovery);
  WriteMembership(directories.gateway, membership);
  // The plan confirms only the directory in which it was committed.
  WriteHistoryFile(directories.gateway, plan.history(), reader->is_copy());
  WriteOutageFile(directories.gateway, "");
  directories.gateway.RemoveFile(kRecoveryFileName);
  directories.gateway.SyncDirectory();
}

}  // namespace spantree
