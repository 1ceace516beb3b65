#include "log/history_merge.h"

#include <algorithm>
#include <utility>
#include "upgrade/forced_recovery.h"

namespace spantree {
namespace {

// True if `history` has an entry of the timeline `common` that `other` lacks, and whose commit was
// known before an election ended that timeline. An election also commits the entries of its winner.
bool HasOwnCommits(const wire::History& history, const wire::History& other, uint64_t common) {
  const wire::Timeline* next = FindNextTimeline(history, common);
  return !ContainsPosition(
      other, common, DecodePosition(next ? next->committed_position() : history.last_position()));
}

// Of two diverged histories, one that lacks a known commit of the other is the fork, and otherwise
// the one that started later. The last two criteria are for the timelines of earlier releases.
bool Outranks(const wire::History& left, const wire::History& right) {
  const uint64_t common = FindLastCommonTimeline(left, right);
  const auto get_rank = [common](const wire::History& history, const wire::History& other) {
    const wire::Timeline* next = FindNextTimeline(history, common);
    return std::tuple(HasOwnCommits(history, other, common), next ? -next->start_unix_time_ms() : 0,
                      GetTimelineEnd(history, common), history.members_revision());
  };
  return get_rank(left, right) > get_rank(right, left);
}

bool IsSameGeneration(const wire::History& left, const wire::History& right) {
  return GetGenerationId(left) == GetGenerationId(right);
}

// Ignores other.superseded_by().
void MergePrefix(wire::History& history, const wire::History& other) {
  if (HasMissedFirstReleaseRecovery(other, history)) return;
  MergeFirstReleaseRecoveries(history, other);
  if (ContainsHistory(other, history)) {
    *history.mutable_timelines() = other.timelines();
    *history.mutable_last_position() = other.last_position();
  }
  const bool has_diverged = !ContainsHistory(history, other);
  if (!has_diverged) {
    history.set_members_revision(std::max(history.members_revision(), other.members_revision()));
  }
  if (history.has_superseded_by() && IsSameGeneration(history, history.superseded_by()) &&
      (ContainsHistory(history, history.superseded_by()) ||
       Outranks(history, history.superseded_by()))) {
    history.clear_superseded_by();
  }
  if (has_diverged && ContainsHistory(other, history.superseded_by()) &&
      !Outranks(history, other)) {
    (*history.mutable_superseded_by() = other).clear_superseded_by();
  }
}

}  // namespace

bool IsSuccessor(const wire::History& other, const wire::History& history) {
  const wire::Timeline& start = GetGenerationStart(history);
  return GetLastTimeline(other).forced_count() > start.forced_count() &&
         (start.forced_count() == 0 ||
          std::ranges::count(other.timelines(), start.id(), &wire::Timeline::id) > 0);
}

void MergeHistory(wire::History& history, const wire::History& other) {
  if (!IsSameGeneration(history, other) && !ContinuesByForcedRecovery(other, history)) return;
  // In this order, a common prefix of both is extended to the one that is not superseded.
  if (other.has_superseded_by() && IsSameGeneration(other, other.superseded_by())) {
    MergePrefix(history, other.superseded_by());
  } else if (other.has_superseded_by()) {
    // An earlier release has stopped this whole generation.
    *history.mutable_superseded_by() = other.superseded_by();
  }
  MergePrefix(history, other);
}

void MergeOwnHistory(wire::History& history, const wire::History& other) {
  MergeHistory(history, other);
  if (GetLastTimeline(other).forced_count() <= GetLastTimeline(history).forced_count()) return;
  const wire::History previous = std::exchange(history, other);
  MergeFirstReleaseRecoveries(history, previous);
}

}  // namespace spantree
