#include "log/history.h"

#include <algorithm>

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

// Of two diverged histories, the one that left their common timeline first has lost committed
// entries. If both left it at the same position, the one with the older list has former members.
bool Outranks(const wire::History& left, const wire::History& right) {
  const auto get_rank = [common = FindLastCommonTimeline(left, right)](const wire::History& each) {
    return std::tuple(GetLastTimeline(each).forced_count(), GetTimelineEnd(each, common),
                      each.members_revision());
  };
  return get_rank(left) > get_rank(right);
}

// Ignores other.superseded_by().
void MergePrefix(wire::History& history, const wire::History& other) {
  const bool is_replaced =
      GetLastTimeline(other).forced_count() > GetLastTimeline(history).forced_count();
  if (is_replaced || ContainsHistory(other, history)) {
    *history.mutable_timelines() = other.timelines();
    *history.mutable_last_position() = other.last_position();
  }
  const bool has_diverged = !ContainsHistory(history, other);
  if (!has_diverged) {
    history.set_members_revision(std::max(history.members_revision(), other.members_revision()));
  }
  if (history.has_superseded_by() && Outranks(history, history.superseded_by())) {
    history.clear_superseded_by();
  }
  if (has_diverged && !history.has_superseded_by() && !Outranks(history, other)) {
    (*history.mutable_superseded_by() = other).clear_superseded_by();
  }
}

}  // namespace

const wire::Timeline& GetLastTimeline(const wire::History& history) {
  const auto& timelines = history.timelines();
  return timelines.empty() ? wire::Timeline::default_instance() : *timelines.rbegin();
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
  if (GetLastTimeline(log).forced_count() > GetLastTimeline(committed).forced_count()) {
    return log.last_position().index();
  }
  const uint64_t common = FindLastCommonTimeline(log, committed);
  const LogIndex log_end = GetTimelineEnd(log, common).index;
  const LogIndex committed_end = GetTimelineEnd(committed, common).index;
  const bool is_decided = FindNextTimeline(committed, common) || committed_end > log_end;
  return is_decided ? std::min(log_end, committed_end) : log.last_position().index();
}

void MergeHistory(wire::History& history, const wire::History& other) {
  // In this order, a common prefix of both is extended to the one that is not superseded.
  if (other.has_superseded_by()) MergePrefix(history, other.superseded_by());
  MergePrefix(history, other);
}

}  // namespace spantree
