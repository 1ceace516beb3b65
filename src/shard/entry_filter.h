#pragma once

#include "shard/range_index.h"
#include "shard/simd_vector.h"

namespace spantree {

inline constexpr size_t kEntriesPerMask = 64;

// Selects, without a branch per entry, the entries of a RangeIndex that are light enough, have
// their other site outside a range of positions, and their own site within another.
struct EntryFilter {
  // Returns one bit for each of at most kEntriesPerMask `entries` from `begin` on. Reads them in
  // multiples of simd::kLaneCount, which the index's padding allows.
  uint64_t SelectEntries(std::span<const RangeIndex::Entry> entries, size_t begin) const {
    const size_t count = std::min(kEntriesPerMask, entries.size() - begin);
    simd::Vector indexes = simd::Vector{0, 1, 2, 3} + static_cast<uint32_t>(begin);
    uint64_t bits = 0;
    for (size_t index = 0; index < count; index += simd::kLaneCount) {
      const auto [ranks_and_offsets, other_positions] = LoadEntries(&entries[begin + index]);
      const simd::Vector offsets = ranks_and_offsets & offset_mask;
      // The highest bit of a difference is set if it is negative.
      const simd::Vector is_outside = ((indexes - first_bucket_end) & (offsets - first_offset)) |
                                      (~(indexes - last_bucket_begin) & (last_offset - offsets));
      bits |= simd::GetSignBits(SelectLeaving(ranks_and_offsets, other_positions) & ~is_outside)
              << index;
      indexes += simd::kLaneCount;
    }
    return bits & (UINT64_MAX >> (kEntriesPerMask - count));
  }

  // The same for one cache line of a node's list, whose entries all have their own site in range.
  uint64_t SelectNodeEntries(const RangeIndex::Entry* entries) const {
    uint64_t bits = 0;
    for (size_t index = 0; index < RangeIndex::kEntriesPerCacheLine; index += simd::kLaneCount) {
      const auto [ranks_and_offsets, other_positions] = LoadEntries(entries + index);
      bits |= simd::GetSignBits(SelectLeaving(ranks_and_offsets, other_positions)) << index;
    }
    return bits;
  }

  static std::pair<simd::Vector, simd::Vector> LoadEntries(const RangeIndex::Entry* entries) {
    const auto* const words = reinterpret_cast<const uint32_t*>(entries);
    const simd::Vector low = simd::LoadVector(words);
    const simd::Vector high = simd::LoadVector(words + simd::kLaneCount);
    return {__builtin_shufflevector(low, high, 0, 2, 4, 6),
            __builtin_shufflevector(low, high, 1, 3, 5, 7)};
  }

  simd::Vector SelectLeaving(simd::Vector ranks_and_offsets, simd::Vector other_positions) const {
    return reinterpret_cast<simd::Vector>(
        (ranks_and_offsets < rank_and_offset_limit) &
        (other_positions - first_position > max_position_distance));
  }

  uint32_t rank_and_offset_limit;
  // The other site must not be in [first_position, first_position + max_position_distance].
  uint32_t first_position;
  uint32_t max_position_distance;
  // The entries before `first_bucket_end` need `first_offset` or more, and those from
  // `last_bucket_begin` on `last_offset` or less. All five are below 2^31.
  uint32_t offset_mask = 0;
  uint32_t first_bucket_end = 0;
  uint32_t first_offset = 0;
  uint32_t last_bucket_begin = 0;
  uint32_t last_offset = 0;
};

}  // namespace spantree
