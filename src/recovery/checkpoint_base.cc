#include "recovery/checkpoint_base.h"

#include <ranges>
#include <set>

#include "cluster/topology/slot_table.h"
#include "graph/check.h"
#include "io/supported_protocols.h"
#include "log/log_options.h"
#include "log/lost_versions.h"
#include "log/segment_format.h"
#include "log/segment_store.h"
#include "log/timeline_state.h"
#include "log/version_gap.h"
#include "recovery/log_replay.h"
#include "recovery/loss_evidence.h"

namespace spantree {
namespace {

using Checkpoint = wire::SlotCheckpointSummary;

bool ContainsCheckpoint(const wire::History& history, const Checkpoint& checkpoint) {
  return ContainsState(history, checkpoint.history(), Epoch(checkpoint.epoch()),
                       Version(checkpoint.version()));
}

// A later leader assigns the versions of replaced entries to other writes, so only the committed
// version of `log` is comparable with that of its checkpoints.
bool IsAfterLog(const Checkpoint& checkpoint, const wire::StoredLogSummary& log) {
  const bool may_be_replaced = MayHaveReplacedEntries(checkpoint.history(), log.history());
  return checkpoint.version() > (may_be_replaced ? log.committed_version() : log.last_version());
}

// Returns the checkpoints after `log` or `max_log_version` that their nodes would load.
std::multimap<NodeId, const Checkpoint*> ListLaterCheckpoints(const Survivors& survivors,
                                                              const wire::StoredLogSummary& log,
                                                              uint64_t max_log_version) {
  std::multimap<NodeId, const Checkpoint*> checkpoints;
  for (const auto& [node, summary] : survivors) {
    for (const Checkpoint& checkpoint : summary->slot_checkpoints()) {
      if ((checkpoint.version() > max_log_version || IsAfterLog(checkpoint, log)) &&
          !checkpoint.is_diverged() && ContainsCheckpoint(summary->history(), checkpoint)) {
        checkpoints.emplace(node, &checkpoint);
      }
    }
  }
  return checkpoints;
}

// True if `checkpoint` shows a history that continues `log`. If its last timeline started after its
// version, that history would also contain the later checkpoints of earlier timelines.
bool CanExtendLog(const Checkpoint& checkpoint, const wire::StoredLogSummary& log) {
  const wire::History& history = checkpoint.history();
  const wire::History& prefix =
      MayHaveReplacedEntries(history, log.history()) ? log.committed_history() : log.history();
  return !history.timelines().empty() &&
         GetLastTimeline(history).base_epoch_version() <= checkpoint.version() &&
         (prefix.last_position().index() == 0 || ContainsHistory(history, prefix));
}

// Protocol version 6 does not record a restore, so any checkpoint may supply the evidence.
bool IsWithinRestore(uint64_t version,
                     const std::multimap<NodeId, const Checkpoint*>& checkpoints) {
  return std::ranges::any_of(checkpoints | std::views::values, [&](const Checkpoint* checkpoint) {
    return version < checkpoint->history().restored_version();
  });
}

bool HasAllSlots(const Checkpoint& base,
                 const std::multimap<NodeId, const Checkpoint*>& checkpoints,
                 uint32_t founding_slot_count) {
  std::set<uint32_t> slots;
  for (const auto& [node, checkpoint] : checkpoints) {
    if (checkpoint->version() == base.version() && checkpoint->slot_count() == base.slot_count() &&
        !checkpoint->history().timelines().empty() &&
        ContainsCheckpoint(base.history(), *checkpoint)) {
      slots.insert(checkpoint->slot());
    }
  }
  return slots.size() == (base.slot_count() > 0 ? base.slot_count() : founding_slot_count);
}

auto GetRank(const Checkpoint& checkpoint) {
  return std::tuple(checkpoint.version(), GetLastTimeline(checkpoint.history()).number(),
                    DecodePosition(checkpoint.history().last_position()));
}

// Adds the versions above `log_version` and below `base_version`. A log accepts a restore if each
// lost range starts two versions after the end of the previous one, also in release 0.2.0. So a
// range in that position is split in two, or omitted if its one version cannot be the gap of a
// recovery.
void AddUnreadableVersions(wire::LostVersions& lost_versions, Version log_version,
                           Version base_version) {
  if (const Version gap_end = GetGapEnd(lost_versions); log_version <= gap_end) {
    if (base_version <= gap_end + 2) return;
    AddLostVersions(lost_versions, log_version, gap_end + 2);
    log_version = gap_end + 1;
  }
  AddLostVersions(lost_versions, log_version, base_version);
}

}  // namespace

std::optional<wire::StoredLogSummary> FindCheckpointBase(const wire::DirectorySummary& source,
                                                         const Survivors& survivors,
                                                         uint64_t max_log_version) {
  wire::StoredLogSummary log = source.log();
  const auto checkpoints = ListLaterCheckpoints(survivors, log, max_log_version);
  const Checkpoint* base = nullptr;
  for (const auto& [node, checkpoint] : checkpoints) {
    if ((base == nullptr || GetRank(*checkpoint) > GetRank(*base)) &&
        CanExtendLog(*checkpoint, log) && !IsWithinRestore(checkpoint->version(), checkpoints) &&
        HasAllSlots(*checkpoint, checkpoints, GetFoundingSlotCount(log.placement()))) {
      base = checkpoint;
    }
  }
  if (base == nullptr) return std::nullopt;
  *log.mutable_history() = base->history();
  log.mutable_history()->clear_superseded_by();
  *log.mutable_committed_history() = log.history();
  // The epoch of that version is unknown. Any number is valid that exceeds the known ones.
  uint64_t max_epoch = std::max(log.last_epoch(), GetLastTimeline(log.history()).base_epoch());
  for (const auto& [node, checkpoint] : checkpoints)
    max_epoch = std::max(max_epoch, checkpoint->epoch());
  log.set_last_epoch(max_epoch + 1);
  log.set_last_version(base->version());
  log.set_last_epoch_version(base->version());
  log.set_committed_version(base->version());
  log.set_min_checkpoint_version(base->version());
  log.clear_unbound_delta();
  return log;
}

// Only a cluster without updates accepts a restore. A recovery may have raised its version.
void CheckRestoreWouldBeRecorded(const wire::DirectorySummary& source) {
  const wire::StoredLogSummary& log = source.log();
  const bool may_have_no_update =
      log.last_version() == 0 ||
      std::ranges::any_of(log.history().timelines(), [](const wire::Timeline& timeline) {
        return timeline.forced_count() == 1 && timeline.base_epoch_version() == 0;
      });
  if (!may_have_no_update || log.placement().protocol_version() >= kProtocolVersion7) return;
  throw InputError(fmt::format(
      "the most recent log, of node {}, is readable only through version {}, and the later slot "
      "checkpoints precede protocol version 7, so they do not show whether they are "
      "of an unfinished restore. If `spantree restore` was interrupted in this cluster, restore "
      "the backup into a new cluster. Otherwise continue the checkpoints with --accept-checkpoints",
      source.node().id(), log.last_version()));
}

// The leader of a later term may have replaced the entries that `log` does not show as committed.
uint64_t FindCatalogVersion(const wire::StoredLogSummary& log, const wire::StoredLogSummary& base) {
  const auto get_leader_key = [](const wire::History& history) {
    return std::pair(GetLastTimeline(history).id(), history.last_position().term());
  };
  const bool has_same_leader = get_leader_key(log.history()) == get_leader_key(base.history());
  return std::min(has_same_leader ? log.last_version() : log.committed_version(),
                  base.last_version());
}

void CheckLogReachesCheckpoints(const wire::DirectorySummary& source, const Survivors& survivors,
                                bool is_chosen) {
  const NodeId node = source.node().id();
  const auto checkpoints =
      ListLaterCheckpoints(survivors, source.log(), source.log().last_version());
  const auto is_within_restore = [&](const Checkpoint* checkpoint) {
    return IsWithinRestore(checkpoint->version(), checkpoints);
  };
  if (!is_chosen && !checkpoints.empty() &&
      std::ranges::all_of(checkpoints | std::views::values, is_within_restore)) {
    throw InputError(fmt::format(
        "a log is damaged, and the checkpoints after version {} are of an unfinished restore, so "
        "they have only a part of the backup; add the directory of an intact log member, or "
        "restore the backup into a new cluster",
        source.log().last_version()));
  }
  // A log that has its first segment needs no checkpoint. The replay of a truncated log without its
  // snapshot file also starts at that segment, and reports it as missing.
  const bool is_untruncated = source.log_corruption().starts_with(GetSegmentName(1)) &&
                              !source.log_corruption().ends_with(" is missing");
  if (source.log().history().last_position().index() == 0 &&
      !(is_untruncated && checkpoints.empty())) {
    throw InputError(fmt::format(
        "the log of node {} has no readable entry ({}), and the survivors do not have checkpoints "
        "of all slots at one version; add the directories of further log members or shard nodes, "
        "restore the damaged file, or restore a backup into a new cluster",
        node, source.log_corruption()));
  }
  if (is_chosen || checkpoints.empty()) return;
  const auto& [holder, checkpoint] = *checkpoints.begin();
  throw InputError(fmt::format(
      "a log is damaged, and the most recent one, of node {0}, is readable only through version "
      "{1}. Node {2} has a checkpoint of version {3}, but the survivors do not have checkpoints of "
      "all slots at one such version; add the directories of further log members or shard nodes, "
      "restore the damaged file, or discard the later checkpoints with --source-node {0}",
      node, source.log().last_version(), holder, checkpoint->version()));
}

uint64_t EstimateClockOffset(const wire::RecoveryPlan& plan, uint64_t stored_offset) {
  const int64_t unix_time_ms = GetLastTimeline(plan.history()).start_unix_time_ms();
  const Version version(plan.kept_version());
  if (!plan.has_catalog_version() || version <= GetClockVersion(unix_time_ms, stored_offset)) {
    return stored_offset;
  }
  // The restore followed each timeline that started at version 0, and its base version is at most
  // `version`.
  Version min_clock_version(0);
  for (const wire::Timeline& timeline : plan.history().timelines()) {
    if (timeline.base_epoch_version() > 0) break;
    min_clock_version = GetClockVersion(std::min(timeline.start_unix_time_ms(), unix_time_ms), 0);
  }
  return version - min_clock_version;
}

std::string CreateBaseSnapshot(FileSystem& files, const wire::RecoveryPlan& plan) {
  const LogOwner owner{plan.history().cluster_id(), plan.source_node()};
  StoredLog stored = SegmentStore(files, LogOptions().segment_bytes, owner).ReadLog();
  std::erase_if(stored.entries, [&](const Entry& entry) {
    return ToLogHeader(entry.header).version.value > plan.catalog_version();
  });
  const LogState state = ReplayLogState({std::move(stored.snapshot), std::move(stored.entries)});
  wire::LogSnapshot snapshot;
  SPANTREE_CHECK(snapshot.ParseFromString(state.MakeSnapshot()->encoded), "index={}",
                 state.last_header().index);

  const wire::Timeline& start = GetLastTimeline(plan.history());
  const LogHeader header{.term = start.base_position().term(),
                         .index = start.base_position().index(),
                         .log_time = state.last_header().log_time,
                         .version = Version(plan.kept_version()),
                         .epoch = Epoch(start.base_epoch()),
                         .epoch_version = Version(plan.kept_version())};
  snapshot.mutable_last_header()->assign(GetStructBytes(header));
  snapshot.clear_last_delta_hash();

  wire::History& history = *snapshot.mutable_history();
  const uint64_t previous_forced_count = GetLastTimeline(history).forced_count();
  *history.mutable_timelines() = plan.history().timelines();
  history.mutable_timelines()->RemoveLast();
  snapshot.set_forced_recovery_count(state.forced_recovery_count() - previous_forced_count +
                                     GetLastTimeline(history).forced_count());

  // The unreadable entries may have included a restore or a recovery.
  wire::LostVersions& lost_versions = *snapshot.mutable_restore()->mutable_lost_versions();
  *lost_versions.mutable_ranges() = state.GetBounds().lost_versions().ranges();
  AddUnreadableVersions(lost_versions, state.last_header().epoch_version, header.version);
  lost_versions.set_clock_offset(EstimateClockOffset(plan, lost_versions.clock_offset()));
  return snapshot.SerializeAsString();
}

}  // namespace spantree
