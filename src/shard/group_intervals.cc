#include "shard/group_intervals.h"

#include <utility>

#include "graph/parallel_algorithms.h"

namespace spantree {
namespace {

using enum RoundGroups::State;
using Step = StepFunction::Step;

// Estimates from bench/shard. They affect speed, never a result.
constexpr uint64_t kNsPerInterval = 4;
constexpr uint64_t kNsPerTestedInterval = 100;

constexpr uint32_t kRemoved = UINT32_MAX;
constexpr int kFirstRemovalRound = 4;
// With more intervals, large groups are interleaved, and removing some does not repay the tests.
constexpr size_t kMaxTestedIntervalsPerFragment = 16;
constexpr size_t kMaxTestedBucketCount = 4;
constexpr size_t kMaxTestedEntryCount = 128;
constexpr size_t kIntervalsPerTask = 1 << 15;
constexpr size_t kTestedIntervalsPerTask = 1024;
constexpr size_t kIntervalPrefetchDistance = 8;

}  // namespace

GroupRange GroupIntervals::GetRange(size_t interval_index) const {
  const auto [start, group] = intervals_[interval_index];
  return {start, GetLastArgument(intervals_, interval_index), group};
}

// Gives each interval the group get_group(index), which may be kRemoved, and joins equal
// neighbours.
template <class GetGroup>
void GroupIntervals::RegroupIntervals(size_t grain_size, GetGroup get_group) {
  UninitializedVector<Step> kept(intervals_.size());
  const IndexRanges ranges(intervals_.size(), grain_size);
  std::vector<std::span<Step>> parts(ranges.size());
  ranges.VisitRanges([&](size_t range, size_t begin, size_t end) {
    size_t kept_end = begin;
    uint32_t previous_group = kRemoved;
    for (size_t index = begin; index < end; ++index) {
      const uint32_t own_group = get_group(index);
      const uint32_t group = own_group == kRemoved ? previous_group : own_group;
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

// Reads only a few entries, and returns true if the range has more.
bool GroupIntervals::MayHaveCrossingLink(const GroupRange& range, const RoundGroups& groups) const {
  for (const RangeIndex* index : indexes_) {
    const int shift = index->bucket_shift();
    const size_t end_bucket = size_t{std::min(range.last, index->GetLastPosition()) >> shift} + 1;
    if (end_bucket > (range.first >> shift) + kMaxTestedBucketCount) return true;
    for (size_t bucket = range.first >> shift; bucket < end_bucket; ++bucket) {
      const auto entries = index->GetBucketEntries(bucket, bucket + 1);
      if (entries.size() > kMaxTestedEntryCount) return true;
      for (const auto [rank_and_offset, other_position] : entries) {
        if (!range.ContainsPosition(bucket << shift | (rank_and_offset & ((1U << shift) - 1)))) {
          continue;
        }
        const uint32_t other_group = FindGroup(other_position, groups);
        if (other_group != range.group && groups.states[other_group] != kIsolated) return true;
      }
    }
  }
  return false;
}

// Such an interval may split that of another group, whose links between the two parts would all
// force descents.
void GroupIntervals::RemoveIntervalsWithoutCrossingLinks(const RoundGroups& groups) {
  const auto get_start = [&](size_t step) {
    return intervals_[std::min(step, intervals_.size() - 1)].start;
  };
  RegroupIntervals(kTestedIntervalsPerTask, [&](size_t step) {
    for (const RangeIndex* index : indexes_) {
      const uint32_t last = index->GetLastPosition();
      index->PrefetchBucketOffset(std::min(get_start(step + 2 * kIntervalPrefetchDistance), last));
      index->PrefetchBucketEntries(std::min(get_start(step + kIntervalPrefetchDistance), last));
    }
    return MayHaveCrossingLink(GetRange(step), groups) ? intervals_[step].value : kRemoved;
  });
}

std::span<const GroupRange> GroupIntervals::GetSearchedRanges(const RoundGroups& groups,
                                                              SearchBudget& budget) {
  if (std::exchange(round_number_, groups.round_number) == groups.round_number) {
    return searched_ranges_;
  }
  budget.AddCost(kNsPerInterval * intervals_.size());
  RegroupIntervals(kIntervalsPerTask, [&](size_t index) {
    const uint32_t root = groups.roots[intervals_[index].value];
    return groups.states[root] == kIsolated ? kRemoved : root;
  });
  // The first rounds change many small groups. The later ones search the groups that gain.
  const size_t max_tested_count =
      std::max(kMaxTestedIntervalsPerFragment * groups.roots.size(), 4 * kTestedIntervalsPerTask);
  if (round_number_ >= kFirstRemovalRound && intervals_.size() <= max_tested_count &&
      !std::exchange(has_removed_intervals_, true)) {
    budget.AddCost(kNsPerTestedInterval * intervals_.size());
    if (!budget.IsExceeded()) RemoveIntervalsWithoutCrossingLinks(groups);
  }
  searched_ranges_ =
      ConcatenateRanges(intervals_.size(), kIntervalsPerTask, [&](size_t begin, size_t end) {
        UninitializedVector<GroupRange> ranges(end - begin);
        size_t count = 0;
        for (size_t index = begin; index < end; ++index) {
          ranges[count] = GetRange(index);
          count += groups.states[intervals_[index].value] == kSearched;
        }
        ranges.resize(count);
        return ranges;
      });
  return searched_ranges_;
}

}  // namespace spantree
