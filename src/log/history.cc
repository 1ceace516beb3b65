#include "log/history.h"

#include <algorithm>
#include <utility>

namespace spantree {
namespace {

// Returns null if `number` is the last timeline.
const wire::Timeline* FindNextTimeline(const wire::History& history, uint64_t number) {
  const auto& timelines = history.timelines();
  const auto next =
      std::partition_point(timelines.begin(), timelines.end(),
                           [number](const auto& each) { return each.number() <= number; });
  return next == timelines.end() ? nullptr : &*next;
}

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

uint64_t FindLastCommonTimeline(const wire::History& left, const wire::History& right) {
  return std::min(FindLastUncontradictedTimeline(left, right),
                  FindLastUncontradictedTimeline(right, left));
}

// True if `history` has an entry of the timeline `common` that `other` lacks, and whose commit was
// known before an election ended that timeline. An election also commits the entries of its winner.
bool HasOwnCommits(const wire::History& history, const wire::History& other, uint64_t common) {
  const wire::Timeline* next = FindNextTimeline(history, common);
  return !IsWithin(DecodePosition(next ? next->committed_position() : history.last_position()),
                   GetTimelineEnd(other, common));
}

bool IsAbandoned(const wire::History& history, const wire::Timeline& forced) {
  return std::ranges::any_of(forced.abandoned_ends(), [&](const wire::TimelineEnd& end) {
    return end.timeline_id() == GetLastTimeline(history).id() &&
           IsWithin(DecodePosition(history.last_position()), DecodePosition(end.position()));
  });
}

// True if a forced recovery of `forced` has given up the diverged `other`. That needs evidence that
// `other` commits nothing more, or that the forcing node knew all of it. In both cases no leader of
// `other` must have reached a majority after they met.
bool ReplacesHistory(const wire::History& forced, const wire::History& other) {
  const wire::Timeline& other_last = GetLastTimeline(other);
  if (GetLastTimeline(forced).forced_count() <= other_last.forced_count()) return false;
  const uint64_t common = FindLastCommonTimeline(forced, other);
  uint64_t previous_count = 0;
  for (const wire::Timeline& timeline : forced.timelines()) {
    const uint64_t base_count = std::exchange(previous_count, timeline.forced_count());
    if (timeline.number() <= common || timeline.forced_count() == base_count) continue;
    // A recovery of an earlier release has replaced every history with a lower count.
    if (timeline.start_unix_time_ms() == 0 && timeline.forced_count() > other_last.forced_count()) {
      return true;
    }
    if (timeline.forced_count() <= other.rejected_forced_count()) continue;
    // The election has taken a majority of the list under which `other` would commit, unless an
    // elector was an empty replacement of a voter that still ran. A leader or a later commit shows
    // that.
    const bool has_lost_majority =
        timeline.number() == common + 1 && other_last.forced_count() == base_count &&
        other.members_revision() <= timeline.base_members_revision() &&
        other.commit_unix_time_ms() <= timeline.start_unix_time_ms() &&
        (other_last.number() == common ||
         (other_last.start_unix_time_ms() < timeline.start_unix_time_ms() &&
          !HasOwnCommits(forced, other, common)));
    if (has_lost_majority || IsAbandoned(other, timeline)) return true;
  }
  return false;
}

// Of two diverged histories, one that lacks a known commit of the other is the fork, and otherwise
// the one that started later. The last two criteria are for the timelines of earlier releases.
bool Outranks(const wire::History& left, const wire::History& right) {
  const uint64_t common = FindLastCommonTimeline(left, right);
  const auto get_rank = [common](const wire::History& history, const wire::History& other) {
    const wire::Timeline* next = FindNextTimeline(history, common);
    return std::tuple(ReplacesHistory(history, other), HasOwnCommits(history, other, common),
                      next ? -next->start_unix_time_ms() : 0, GetTimelineEnd(history, common),
                      history.members_revision());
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

// Ignores other.superseded_by().
void MergePrefix(wire::History& history, const wire::History& other) {
  if (HasMissedFirstReleaseRecovery(other, history)) return;
  MergeFirstReleaseRecoveries(history, other);
  const bool is_extended = ContainsHistory(other, history);
  const bool is_replaced = !is_extended && ReplacesHistory(other, history);
  if (is_replaced) {
    history.clear_members_revision();
    history.clear_commit_unix_time_ms();
  }
  if (is_replaced || is_extended) {
    *history.mutable_timelines() = other.timelines();
    *history.mutable_last_position() = other.last_position();
  }
  const bool has_diverged = !ContainsHistory(history, other);
  if (!has_diverged) {
    history.set_members_revision(std::max(history.members_revision(), other.members_revision()));
    history.set_commit_unix_time_ms(
        std::max(history.commit_unix_time_ms(), other.commit_unix_time_ms()));
    history.set_rejected_forced_count(
        std::max(history.rejected_forced_count(), other.rejected_forced_count()));
  }
  if (history.has_superseded_by() && (ContainsHistory(history, history.superseded_by()) ||
                                      Outranks(history, history.superseded_by()))) {
    history.clear_superseded_by();
  }
  // The longest known form is kept, since a forced recovery can abandon only that.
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

bool ContainsState(const wire::History& history, const wire::History& origin, Epoch epoch,
                   Version version) {
  const uint64_t common = FindLastCommonTimeline(history, origin);
  return std::ranges::all_of(std::array{&history, &origin}, [&](const wire::History* each) {
    const wire::Timeline* next = FindNextTimeline(*each, common);
    return !next ||
           (epoch.value <= next->base_epoch() && version.value <= next->base_epoch_version());
  });
}

LogIndex FindLastCompatibleIndex(const wire::History& log, const wire::History& committed) {
  const uint64_t common = FindLastCommonTimeline(log, committed);
  const LogIndex log_end = GetTimelineEnd(log, common).index;
  const LogIndex committed_end = GetTimelineEnd(committed, common).index;
  const bool is_decided = FindNextTimeline(committed, common) || committed_end > log_end;
  return is_decided ? std::min(log_end, committed_end) : log.last_position().index();
}

void AbandonHistory(wire::Timeline& forced, const wire::History& log, const wire::History& known) {
  if (ContainsHistory(log, known)) return;
  const auto add_end = [&](const wire::Timeline& timeline) {
    wire::TimelineEnd& end = *forced.add_abandoned_ends();
    end.set_timeline_id(timeline.id());
    *end.mutable_position() = EncodePosition(GetTimelineEnd(known, timeline.number()));
  };
  const uint64_t common = FindLastCommonTimeline(log, known);
  if (common == 0) add_end({});
  for (const wire::Timeline& timeline : known.timelines()) {
    if (timeline.number() >= common) add_end(timeline);
    // Nodes of `known` can still have files of the histories that it has replaced.
    if (timeline.number() > common) {
      forced.mutable_abandoned_ends()->MergeFrom(timeline.abandoned_ends());
    }
  }
}

void MergeHistory(wire::History& history, const wire::History& other) {
  // In this order, a common prefix of both is extended to the one that is not superseded.
  if (other.has_superseded_by()) MergePrefix(history, other.superseded_by());
  MergePrefix(history, other);
}

}  // namespace spantree
