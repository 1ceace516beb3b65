#pragma once

#include "shard/range_index.h"
#include "shard/simd_vector.h"

namespace spantree {

inline constexpr size_t kEntriesPerMask = 64;

// Selects, without a branch per entry, the entries of a RangeIndex that are light enough, have
// their site in a range of offsets of its bucket, and their other site outside a range of
// positions.
struct EntryFilter {
  // Returns one bit for each of at most kEntriesPerMask `entries`. Reads them in multiples of
  // simd::kLaneCount, which the index's lists and padding allow.
  uint64_t SelectEntries(std::span<const RangeIndex::Entry> entries) const {
    const auto* const words = reinterpret_cast<const uint32_t*>(entries.data());
    uint64_t bits = 0;
    for (size_t index = 0; index < entries.size(); index += simd::kLaneCount) {
      const simd::Vector low = simd::LoadVector(words + 2 * index);
      const simd::Vector high = simd::LoadVector(words + 2 * index + simd::kLaneCount);
      const simd::Vector ranks_and_offsets = __builtin_shufflevector(low, high, 0, 2, 4, 6);
      const simd::Vector other_positions = __builtin_shufflevector(low, high, 1, 3, 5, 7);
      const auto is_selected =
          (ranks_and_offsets < rank_and_offset_limit) &
          (((ranks_and_offsets - first_offset) & offset_mask) <= max_offset_distance) &
          (other_positions - first_position > max_position_distance);
      bits |= simd::GetSignBits(reinterpret_cast<simd::Vector>(is_selected)) << index;
    }
    return entries.size() < kEntriesPerMask ? bits & ((uint64_t{1} << entries.size()) - 1) : bits;
  }

  uint32_t rank_and_offset_limit;
  uint32_t offset_mask;
  uint32_t first_offset;
  uint32_t max_offset_distance;
  uint32_t first_position;
  uint32_t max_position_distance;
};

}  // namespace spantree
