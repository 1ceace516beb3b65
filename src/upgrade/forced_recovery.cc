#include "upgrade/forced_recovery.h"

#include "raft/history.h"
#include "raft/members.h"
#include "wire/log.pb.h"

namespace spantree {

uint64_t CountFirstReleaseRecoveries(const RaftLog& log) {
  wire::LogSnapshot state;
  uint64_t count =
      state.ParseFromString(log.snapshot().encoded) ? state.forced_recovery_count() : 0;
  count -= std::min(count, GetLastTimeline(log.snapshot().history).forced_count());
  for (LogIndex index = log.GetSnapshotIndex() + 1; index <= log.GetLastIndex(); ++index) {
    const Entry& entry = log.GetEntry(index);
    if (entry.header.kind != EntryKind::kCommand) continue;
    wire::LogCommand command;
    count += command.ParseFromString(*entry.payload) && command.has_forced_recovery();
  }
  return count;
}

bool IsDiscardedLog(const RaftLog& log, uint64_t log_recovery_count,
                    const wire::History& witnessed) {
  return log.GetLastIndex() > 0 && log.GetTimeline(log.GetLastIndex()).number() == 0 &&
         witnessed.first_release_recovery_count() > log_recovery_count;
}

bool HasMissedFirstReleaseRecovery(const wire::History& history, const wire::History& recovered) {
  return history.timelines().empty() &&
         history.first_release_recovery_count() < recovered.first_release_recovery_count();
}

// Only MergeFirstReleaseRecoveries raises the count. With a lower one, timeline 0 can have other
// entries.
bool IsComparablePosition(const wire::History& history, uint64_t timeline_id,
                          uint64_t recovery_count) {
  const uint64_t known_count = history.first_release_recovery_count();
  return recovery_count == known_count || (recovery_count < known_count && timeline_id != 0);
}

void MergeFirstReleaseRecoveries(wire::History& history, const wire::History& other) {
  if (HasMissedFirstReleaseRecovery(history, other)) {
    history.clear_last_position();
    history.clear_members_revision();
  }
  if (HasMissedFirstReleaseRecovery(history.superseded_by(), other)) history.clear_superseded_by();
  history.set_first_release_recovery_count(
      std::max(history.first_release_recovery_count(), other.first_release_recovery_count()));
}

// Earlier releases started a generation while the nodes ran, and a node stored it up to 500 ms
// after it had taken part. So a node still follows such a generation if it loses nothing by that.
bool ContinuesByForcedRecovery(const wire::History& other, const wire::History& history) {
  const wire::Timeline& start = GetGenerationStart(other);
  return !start.is_offline_recovery() && !other.has_superseded_by() &&
         start.forced_count() > GetLastTimeline(history).forced_count() &&
         (ContainsHistory(other, history) || HasMissedFirstReleaseRecovery(history, other));
}

void FirstReleaseEvidence::RecordLog(const RaftLog& log, uint64_t recovery_count) {
  if (had_timeline_ || log.GetTimeline(log.GetLastIndex()).number() > 0) return;
  log_recovery_count_ = std::max(log_recovery_count_.load(), recovery_count);
}

// Release 0.1.0 stored the map of a forced recovery up to a second after the log's entry.
std::optional<uint64_t> FirstReleaseEvidence::GetMapRevision() const {
  if (!map_revision_) return std::nullopt;
  return std::max(*map_revision_, log_recovery_count_ << kRevisionBitsPerRecovery);
}

uint64_t FirstReleaseEvidence::CountMissedRecoveries(const wire::History& history) const {
  const std::optional<uint64_t> revision = GetMapRevision();
  if (!revision) return 0;
  const uint64_t recovery_count = history.first_release_recovery_count();
  return recovery_count - std::min(recovery_count, *revision >> kRevisionBitsPerRecovery);
}

}  // namespace spantree
