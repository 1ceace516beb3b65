#include "raft/history.h"

#include <algorithm>

namespace spantree {
namespace {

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

}  // namespace

const wire::Timeline& GetLastTimeline(const wire::History& history) {
  const auto& timelines = history.timelines();
  return timelines.empty() ? wire::Timeline::default_instance() : *timelines.rbegin();
}

const wire::Timeline& GetGenerationStart(const wire::History& history) {
  const uint64_t forced_count = GetLastTimeline(history).forced_count();
  if (forced_count == 0) return wire::Timeline::default_instance();
  return *std::ranges::find(history.timelines(), forced_count, &wire::Timeline::forced_count);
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

bool ContainsPosition(const wire::History& history, uint64_t number, LogPosition committed) {
  const LogPosition end = GetTimelineEnd(history, number);
  if (IsWithin(committed, end)) return true;
  // Terms are comparable only within one timeline. Timeline 0 can span forced recoveries, and `end`
  // is in another timeline if the next one is omitted.
  const wire::Timeline* next = FindNextTimeline(history, number);
  return committed.term < end.term && (!next || next->number() == number + 1) &&
         std::ranges::count(history.timelines(), number, &wire::Timeline::number) > 0;
}

bool ContainsHistory(const wire::History& history, const wire::History& prefix) {
  const uint64_t number = GetLastTimeline(prefix).number();
  return FindLastCommonTimeline(history, prefix) == number &&
         ContainsPosition(history, number, DecodePosition(prefix.last_position()));
}

LogIndex FindLastCompatibleIndex(const wire::History& log, const wire::History& committed) {
  const uint64_t common = FindLastCommonTimeline(log, committed);
  const LogIndex log_end = GetTimelineEnd(log, common).index;
  const LogIndex committed_end = GetTimelineEnd(committed, common).index;
  const bool is_decided = FindNextTimeline(committed, common) || committed_end > log_end;
  return is_decided ? std::min(log_end, committed_end) : log.last_position().index();
}

}  // namespace spantree
