// The forced recoveries of earlier releases, which an operator started with a flag on running
// nodes.
//
// One of release 0.1.0 (a "first-release recovery") left no timeline and reused terms. So a log or
// checkpoint that has missed it can have other entries at equal positions, and only the counts of
// such recoveries tell the two apart. Later releases started a generation, but without a plan.
#pragma once

#include <atomic>
#include <optional>

#include "raft/raft_log.h"

namespace spantree {

uint64_t CountFirstReleaseRecoveries(const RaftLog& log);
// True if `log`, which has `log_recovery_count` first-release recoveries, has missed one of
// `witnessed`, and no later release has appended to it.
bool IsDiscardedLog(const RaftLog& log, uint64_t log_recovery_count,
                    const wire::History& witnessed);

// True if the positions of `history` cannot be compared with those of `recovered`.
bool HasMissedFirstReleaseRecovery(const wire::History& history, const wire::History& recovered);
// True if `history` may be extended to a position in `timeline_id` of a log that has
// `recovery_count` first-release recoveries.
bool IsComparablePosition(const wire::History& history, uint64_t timeline_id,
                          uint64_t recovery_count);
// Raises the count of `history` to that of `other`, and removes the evidence in `history` that
// those recoveries may have discarded.
void MergeFirstReleaseRecoveries(wire::History& history, const wire::History& other);
// True if a node of `history` joins `other`, a later generation, without a recovery plan.
bool ContinuesByForcedRecovery(const wire::History& other, const wire::History& history);

// Which first-release recoveries a data directory had seen when release 0.1.0 last used it.
// Thread-safe.
class FirstReleaseEvidence {
 public:
  // `map_revision` is that of the last map that release 0.1.0 stored, if it stored one.
  FirstReleaseEvidence(std::optional<uint64_t> map_revision, const wire::History& stored_history)
      : map_revision_(map_revision), had_timeline_(!stored_history.timelines().empty()) {}

  // `log` is the node's own, as read at the start, and has `recovery_count` such recoveries.
  void RecordLog(const RaftLog& log, uint64_t recovery_count);
  // Returns the `map_revision` for the next start.
  std::optional<uint64_t> GetMapRevision() const;
  // Of the first-release recoveries in `history`.
  uint64_t CountMissedRecoveries(const wire::History& history) const;

 private:
  const std::optional<uint64_t> map_revision_;
  const bool had_timeline_;
  std::atomic<uint64_t> log_recovery_count_ = 0;
};

}  // namespace spantree
