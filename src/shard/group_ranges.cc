#include "shard/group_ranges.h"

#include <utility>

namespace spantree {

using enum GroupRange::Kind;

GroupRanges::GroupRanges(std::span<const GroupRange> ranges, size_t fragment_count,
                         const RangeIndex& index)
    : block_shift_(index.block_shift()) {
  std::vector<uint32_t> roots;
  std::vector<uint32_t> large_roots;
  const int node_shift = index.GetNodeShift(1);
  for (const GroupRange& range : ranges) {
    if (range.GetLength() >> node_shift == 0 || range.kind == kOutside) continue;
    groups_.resize(fragment_count);
    Group& group = groups_[range.group];
    if (std::exchange(group.begin, 0) == kAbsent) roots.push_back(range.group);
    if (range.GetLength() >> block_shift_ != 0 && group.block_offset == kAbsent) {
      group.block_offset = large_roots.size() * index.block_count();
      large_roots.push_back(range.group);
    }
  }
  if (roots.empty()) return;
  // A counting sort by group.
  for (const GroupRange& range : ranges) groups_[range.group].count += range.kind != kOutside;
  uint32_t range_count = 0;
  for (const uint32_t root : roots) {
    groups_[root].begin = range_count;
    range_count += std::exchange(groups_[root].count, 0);
  }
  ranges_.resize(range_count);
  for (const GroupRange& range : ranges) {
    Group& group = groups_[range.group];
    if (group.begin == kAbsent || range.kind == kOutside) continue;
    ranges_[group.begin + group.count++] = range;
  }
  block_coverages_.resize(large_roots.size() * index.block_count(), Coverage::kOuter);
  for (const uint32_t root : large_roots) FillBlockCoverages(root, index);
}

void GroupRanges::FillBlockCoverages(uint32_t group, const RangeIndex& index) {
  Coverage* const coverages = &block_coverages_[groups_[group].block_offset];
  const uint32_t offset_mask = (1U << block_shift_) - 1;
  for (const GroupRange& range : GetRanges(group)) {
    const uint32_t last_block = std::min(range.last, index.GetLastPosition()) >> block_shift_;
    for (uint32_t block = range.first >> block_shift_; block <= last_block; ++block) {
      const uint32_t first = block << block_shift_;
      const bool is_inner = range.first <= first && (first | offset_mask) <= range.last;
      coverages[block] = is_inner ? Coverage::kInner : Coverage::kMixed;
    }
  }
}

}  // namespace spantree
