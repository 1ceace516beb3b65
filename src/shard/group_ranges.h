// Tells which nodes of a RangeIndex the ranges of a searched group cover.
#pragma once

#include "shard/group_intervals.h"
#include "shard/range_index.h"

namespace spantree {

enum class Coverage : uint8_t {
  kOuter,  // No position of the node is in a range of the group.
  kMixed,
  kInner,  // The node is within one range of the group.
};

// Holds only the groups with a range as long as a node of level 1, since no other reads a node.
class GroupRanges {
 public:
  // `ranges` are those of GroupIntervals::GetSearchedRanges.
  GroupRanges(std::span<const GroupRange> ranges, size_t fragment_count, const RangeIndex& index);

  // In order, without those of Kind::kOutside.
  std::span<const GroupRange> GetRanges(uint32_t group) const {
    const Group& entry = groups_[group];
    return {&ranges_[entry.begin], entry.count};
  }
  // Returns the group's ranges from the first one on that does not end before `position`.
  std::span<const GroupRange> GetRangesFrom(uint32_t group, uint32_t position) const {
    const auto ranges = GetRanges(group);
    return {std::ranges::lower_bound(ranges, position, {}, &GroupRange::last), ranges.end()};
  }

  // Of the node with the positions [first, last].
  Coverage GetCoverage(uint32_t group, uint32_t first, uint32_t last) const {
    if (const uint32_t offset = groups_[group].block_offset; offset != kAbsent) {
      const Coverage coverage = block_coverages_[offset + (first >> block_shift_)];
      if (coverage != Coverage::kMixed || (last - first + 1) >> block_shift_ != 0) return coverage;
    }
    const auto ranges = GetRangesFrom(group, first);
    if (ranges.empty() || last < ranges.front().first) return Coverage::kOuter;
    const bool is_inner = ranges.front().first <= first && last <= ranges.front().last;
    return is_inner ? Coverage::kInner : Coverage::kMixed;
  }

 private:
  static constexpr uint32_t kAbsent = UINT32_MAX;

  struct Group {
    uint32_t begin = kAbsent;  // In `ranges_`.
    uint32_t count = 0;
    uint32_t block_offset = kAbsent;  // In `block_coverages_`.
  };

  void FillBlockCoverages(uint32_t group, const RangeIndex& index);

  int block_shift_;
  std::vector<Group> groups_;  // By root. Empty if no group has a long range.
  UninitializedVector<GroupRange> ranges_;
  // By (group, block), for the groups with a range as long as a block, whose lists are long.
  std::vector<Coverage> block_coverages_;
};

}  // namespace spantree
