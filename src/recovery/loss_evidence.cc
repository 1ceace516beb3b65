#include "recovery/loss_evidence.h"

#include <algorithm>
#include <vector>

#include "io/supported_protocols.h"
#include "raft/history.h"
#include "raft/members.h"

namespace spantree {
namespace {

uint64_t GetForcedCount(const wire::History& history) {
  return GetLastTimeline(history).forced_count();
}

// A node's history omits those that have diverged from it, and the checkpoints of other
// generations.
std::vector<const wire::History*> ListCommittedHistories(const wire::DirectorySummary& survivor) {
  const wire::History& history = survivor.history();
  std::vector histories = {&history};
  if (history.has_superseded_by()) histories.push_back(&history.superseded_by());
  for (const wire::SlotCheckpointSummary& checkpoint : survivor.slot_checkpoints()) {
    if (GetForcedCount(checkpoint.history()) > GetForcedCount(history)) {
      histories.push_back(&checkpoint.history());
    }
  }
  return histories;
}

// A forced recovery of release 0.1.0 has discarded such a log, and its positions are not
// comparable.
bool HasMissedRecovery(const wire::History& history, const wire::History& source) {
  return history.first_release_recovery_count() < source.first_release_recovery_count();
}

// True if `log` has another entry than `source` at a position that their histories share.
bool HasConflictingEntry(const wire::StoredLogSummary& log, const wire::StoredLogSummary& source) {
  const wire::History& prefix =
      IsPrefixOfSource(log.history(), source.history()) ? log.history() : log.committed_history();
  if (!IsPrefixOfSource(prefix, source.history())) return false;
  // Within a shared timeline, Raft replaces only uncommitted entries.
  const wire::Timeline& timeline = GetLastTimeline(prefix);
  const LogIndex last_index =
      (timeline.number() > 0 ? timeline.base_position() : prefix.last_position()).index();
  return std::ranges::any_of(log.entry_samples(), [&](const auto& sample) {
    const auto other = std::ranges::find(source.entry_samples(), sample.index(),
                                         &wire::StoredLogSummary::EntrySample::index);
    return sample.index() <= last_index && other != source.entry_samples().end() &&
           other->header_checksum() != sample.header_checksum();
  });
}

// The plan of that generation has already stated what its log had missed.
bool IsOfSameOfflineRecovery(const wire::History& left, const wire::History& right) {
  const auto start =
      std::ranges::find(right.timelines(), GetGenerationId(right), &wire::Timeline::id);
  return start != right.timelines().end() && start->is_offline_recovery() &&
         GetGenerationId(left) == start->id();
}

}  // namespace

uint64_t FindMaxForcedCount(const wire::DirectorySummary& survivor) {
  uint64_t count = GetForcedCount(survivor.log().history());
  for (const wire::History* history : ListCommittedHistories(survivor)) {
    count = std::max(count, GetForcedCount(*history));
  }
  return count;
}

// Outside the log, the releases 0.1.0 and d7e3101 recorded those recoveries only in the revisions,
// which count the recoveries of all kinds.
uint64_t FindMaxFirstReleaseRecoveryCount(const wire::DirectorySummary& survivor) {
  const uint64_t total_count =
      std::max(survivor.max_placement_revision(), survivor.max_members_revision()) >>
      kRevisionBitsPerRecovery;
  return std::max(survivor.history().first_release_recovery_count(),
                  total_count - std::min(total_count, FindMaxForcedCount(survivor)));
}

bool IsPrefixOfSource(const wire::History& history, const wire::History& source) {
  return ContainsHistory(source, history) && !HasMissedRecovery(history, source);
}

bool HasOwnCommittedEntries(const wire::StoredLogSummary& log,
                            const wire::StoredLogSummary& source) {
  const wire::History& committed = log.committed_history();
  // A log with a timeline may have acknowledged entries beyond its proven commit index.
  const bool is_discarded =
      log.history().timelines().empty() && HasMissedRecovery(committed, source.history());
  return (!is_discarded && !IsPrefixOfSource(committed, source.history())) ||
         HasConflictingEntry(log, source);
}

bool HasSeenLostEntries(const wire::DirectorySummary& survivor,
                        const wire::StoredLogSummary& source) {
  const auto is_lost = [&](const wire::History* history) {
    return !ContainsHistory(source.history(), *history);
  };
  return std::ranges::any_of(ListCommittedHistories(survivor), is_lost) ||
         HasSeenDiscardingRecovery(survivor, source) || HasConflictingEntry(survivor.log(), source);
}

bool HasSeenDiscardingRecovery(const wire::DirectorySummary& survivor,
                               const wire::StoredLogSummary& source) {
  const wire::History& log = source.history();
  const auto discards_entries = [&](const wire::History* history) {
    return GetForcedCount(*history) > GetForcedCount(log) && !ContainsHistory(*history, log);
  };
  return std::ranges::any_of(ListCommittedHistories(survivor), discards_entries) ||
         (FindMaxFirstReleaseRecoveryCount(survivor) > log.first_release_recovery_count() &&
          !IsOfSameOfflineRecovery(survivor.history(), log));
}

bool MayHaveReplacedEntries(const wire::History& committed, const wire::History& log) {
  if (GetGenerationId(committed) != GetGenerationId(log)) return false;
  const uint64_t common = FindLastCommonTimeline(committed, log);
  const bool has_last_timeline = common == GetLastTimeline(log).number();
  const LogPosition end = GetTimelineEnd(committed, common);
  const LogPosition last = DecodePosition(log.last_position());
  if (!FindNextTimeline(committed, common)) return has_last_timeline && end.term > last.term;
  return !has_last_timeline || end.term != last.term || end.index < last.index;
}

// Before protocol version 7, a witness can have the false claim of a deposed leader. The history of
// a checkpoint beyond the last delta of `source` includes a later delta, so it is no such claim.
bool HasSeenCommitOfLog(const wire::DirectorySummary& survivor,
                        const wire::StoredLogSummary& source) {
  const wire::History& log = source.history();
  const auto proves_commit = [&](const wire::History& history) {
    return !log.timelines().empty() && GetGenerationId(history) == GetGenerationId(log) &&
           IsPrefixOfSource(log, history) && !MayHaveReplacedEntries(history, log);
  };
  const bool trusts_witnesses = source.placement().protocol_version() >= kProtocolVersion7;
  return (trusts_witnesses && proves_commit(survivor.history())) ||
         std::ranges::any_of(survivor.slot_checkpoints(), [&](const auto& checkpoint) {
           return (trusts_witnesses || checkpoint.version() > source.last_epoch_version()) &&
                  proves_commit(checkpoint.history());
         });
}

}  // namespace spantree
