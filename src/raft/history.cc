#include "raft/history.h"

#include <algorithm>
#include <utility>

namespace spantree {
namespace {

// Returns the first timeline of the last generation.
const wire::Timeline& GetGenerationStart(const wire::History& history) {
  const uint64_t forced_count = GetLastTimeline(history).forced_count();
  if (forced_count == 0) return wire::Timeline::default_instance();
  return *std::ranges::find(history.timelines(), forced_count, &wire::Timeline::forced_count);
}

// Returns the number before the first timeline of `left` that `right` contradicts or lacks.
uint64_t FindLastUncontradictedTimeline(const wire::History& left, const wire::History& right) {
  auto other = right.timelines().begin();
  uint64_t forced_count = 0;  // Of the timeline before `other`, and so of the omitted ones.
  for (const wire::Timeline& timeline : left.timelines()) {
    for (; other != right.timelines().end() && other->number() < timeline.number(); ++other) {
      forced_count = other->forced_count();
    }
    if (other == right.timelines().end()) return GetLastTimeline(right).number();
    const bool is_omitted = other->number() > timeline.number();
    if (is_omitted ? forced_count != timeline.forced_count() : other->id() != timeline.id()) {
      return timeline.number() - 1;
    }
  }
  return GetLastTimeline(left).number();
}

// True if `history` has an entry of the timeline `common` that `other` lacks, and whose commit was
// known before an election ended that timeline. An election also commits the entries of its winner.
bool HasOwnCommits(const wire::History& history, const wire::History& other, uint64_t common) {
  const wire::Timeline* next = FindNextTimeline(history, common);
  return !IsWithin(DecodePosition(next ? next->committed_position() : history.last_position()),
                   GetTimelineEnd(other, common));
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

// A forced recovery of release 0.1.0 left no timeline, so the positions of a history that has
// missed it cannot be compared with those of the recovered one.
bool HasMissedFirstReleaseRecovery(const wire::History& history, const wire::History& recovered) {
  return history.timelines().empty() &&
         history.first_release_recovery_count() < recovered.first_release_recovery_count();
}

// Removes the evidence in `history` that such a recovery of `other` may have discarded.
void MergeFirstReleaseRecoveries(wire::History& history, const wire::History& other) {
  if (HasMissedFirstReleaseRecovery(history, other)) {
    history.clear_last_position();
    history.clear_members_revision();
  }
  if (HasMissedFirstReleaseRecovery(history.superseded_by(), other)) history.clear_superseded_by();
  history.set_first_release_recovery_count(
      std::max(history.first_release_recovery_count(), other.first_release_recovery_count()));
}

bool IsSameGeneration(const wire::History& left, const wire::History& right) {
  return GetGenerationId(left) == GetGenerationId(right);
}

// Earlier releases started a generation while the nodes ran, and a node stored it up to 500 ms
// after it had taken part. So a node still follows such a generation if it loses nothing by that.
bool ContinuesByForcedRecovery(const wire::History& other, const wire::History& history) {
  const wire::Timeline& start = GetGenerationStart(other);
  return !start.is_offline_recovery() && !other.has_superseded_by() &&
         start.forced_count() > GetLastTimeline(history).forced_count() &&
         (ContainsHistory(other, history) || HasMissedFirstReleaseRecovery(history, other));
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

const wire::Timeline& GetLastTimeline(const wire::History& history) {
  const auto& timelines = history.timelines();
  return timelines.empty() ? wire::Timeline::default_instance() : *timelines.rbegin();
}

uint64_t GetGenerationId(const wire::History& history) { return GetGenerationStart(history).id(); }

const wire::Timeline* FindNextTimeline(const wire::History& history, uint64_t number) {
  const auto& timelines = history.timelines();
  const auto next =
      std::partition_point(timelines.begin(), timelines.end(),
                           [number](const auto& each) { return each.number() <= number; });
  return next == timelines.end() ? nullptr : &*next;
}

uint64_t FindLastCommonTimeline(const wire::History& left, const wire::History& right) {
  return std::min(FindLastUncontradictedTimeline(left, right),
                  FindLastUncontradictedTimeline(right, left));
}

void AppendTimeline(wire::History& history, const wire::Timeline& timeline) {
  auto& timelines = *history.mutable_timelines();
  if (timelines.size() >= kMaxTimelineCount) {
    const auto previous = std::ranges::adjacent_find(timelines, {}, &wire::Timeline::forced_count);
    if (previous != timelines.end()) timelines.erase(std::next(previous));
  }
  *timelines.Add() = timeline;
}

LogPosition GetTimelineEnd(const wire::History& history, uint64_t number) {
  const wire::Timeline* next = FindNextTimeline(history, number);
  return DecodePosition(next ? next->base_position() : history.last_position());
}

bool ContainsHistory(const wire::History& history, const wire::History& prefix) {
  const uint64_t number = GetLastTimeline(prefix).number();
  return FindLastCommonTimeline(history, prefix) == number &&
         IsWithin(DecodePosition(prefix.last_position()), GetTimelineEnd(history, number));
}

LogIndex FindLastCompatibleIndex(const wire::History& log, const wire::History& committed) {
  const uint64_t common = FindLastCommonTimeline(log, committed);
  const LogIndex log_end = GetTimelineEnd(log, common).index;
  const LogIndex committed_end = GetTimelineEnd(committed, common).index;
  const bool is_decided = FindNextTimeline(committed, common) || committed_end > log_end;
  return is_decided ? std::min(log_end, committed_end) : log.last_position().index();
}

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
