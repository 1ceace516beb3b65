#include "shard/group_intervals.h"

#include <utility>

#include "graph/parallel_algorithms.h"

namespace spantree {
namespace {

using enum RoundGroups::State;
using enum GroupRange::Kind;
using Step = StepFunction::Step;

// An estimate from bench/shard. It affects speed, never a result.
constexpr uint64_t kNsPerInterval = 4;

constexpr uint32_t kAbsent = UINT32_MAX;
constexpr size_t kIntervalsPerTask = 1 << 14;

// A hole costs the entries of all its positions. The two ends of ranges that it saves cost several
// lists for each level of the index.
bool ShouldSpanHole(uint64_t previous_length, uint64_t hole_length, uint64_t next_length) {
  constexpr uint64_t kMinLongRangeLength = 256;
  constexpr uint64_t kMaxHoleLength = 1024;
  constexpr uint64_t kMinLengthRatio = 4;
  return previous_length >= std::max(kMinLongRangeLength, kMinLengthRatio * hole_length) &&
         hole_length <= std::clamp(next_length, kMinLongRangeLength, kMaxHoleLength);
}

}  // namespace

// Joins the adjacent intervals of each group.
void GroupIntervals::RegroupIntervals(const RoundGroups& groups) {
  UninitializedVector<Step> kept(intervals_.size());
  const IndexRanges ranges(intervals_.size(), kIntervalsPerTask);
  std::vector<std::span<Step>> parts(ranges.size());
  ranges.VisitRanges([&](size_t range, size_t begin, size_t end) {
    size_t kept_end = begin;
    uint32_t previous_group = kAbsent;
    for (size_t index = begin; index < end; ++index) {
      const uint32_t group = groups.roots[intervals_[index].value];
      kept[kept_end] = {intervals_[index].start, group};
      kept_end += group != std::exchange(previous_group, group);
    }
    parts[range] = {&kept[begin], kept_end - begin};
  });
  size_t count = 0;
  for (std::span<Step> part : parts) {
    if (count > 0 && !part.empty() && part.front().value == kept[count - 1].value) {
      part = part.subspan(1);
    }
    if (part.data() != kept.data() + count) std::ranges::copy(part, kept.begin() + count);
    count += part.size();
  }
  kept.resize(count);
  intervals_ = interval_storage_ = std::move(kept);
}

// Of the intervals [begin, end).
UninitializedVector<GroupRange> GroupIntervals::ListRanges(const RoundGroups& groups, size_t begin,
                                                           size_t end) const {
  // Listing the searched intervals first avoids a mispredicted branch for each interval.
  UninitializedVector<uint32_t> indexes(end - begin);
  size_t count = 0;
  for (size_t index = begin; index < end; ++index) {
    indexes[count] = index;
    count += groups.states[intervals_[index].value] == kSearched;
  }
  UninitializedVector<GroupRange> ranges(count);
  size_t range_count = 0;
  std::vector<uint32_t> last_range_indexes(groups.roots.size(), kAbsent);  // By root.
  for (const uint32_t index : std::span(indexes).first(count)) {
    const auto [first, group] = intervals_[index];
    const GroupRange range = {first, GetLastArgument(intervals_, index), group, kInside};
    if (uint32_t& last_index = last_range_indexes[group];
        last_index != kAbsent &&
        ShouldSpanHole(ranges[last_index].GetLength(), first - ranges[last_index].last - 1,
                       range.GetLength())) {
      const uint32_t hole_first = std::exchange(ranges[last_index].last, range.last) + 1;
      ranges[last_index].kind = kHasHoles;
      ranges[range_count++] = {hole_first, first - 1, group, kOutside};
    } else {
      last_index = range_count;
      ranges[range_count++] = range;
    }
  }
  return ranges;
}

std::span<const GroupRange> GroupIntervals::GetSearchedRanges(const RoundGroups& groups,
                                                              SearchBudget& budget) {
  if (std::exchange(round_number_, groups.round_number) == groups.round_number) {
    return searched_ranges_;
  }
  budget.AddCost(kNsPerInterval * intervals_.size());
  RegroupIntervals(groups);
  searched_ranges_ =
      ConcatenateRanges(intervals_.size(), kIntervalsPerTask,
                        [&](size_t begin, size_t end) { return ListRanges(groups, begin, end); });
  return searched_ranges_;
}

}  // namespace spantree
