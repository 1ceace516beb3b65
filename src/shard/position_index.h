// An index of a segment's links by tour position, for searches with few cuts. Immutable.
//
// It has one entry per link. The entries are partitioned into runs, one for each span class and
// cost level. A run is stored in the order of its links' lower positions, and has a second list in
// the order of their higher positions. Both orders are by bucket only: a bucket is an aligned range
// of positions. Runs of the first span class need no second list: their links start just before the
// position where they end.
#pragma once

#include <bit>
#include <vector>

#include "graph/link.h"
#include "shard/link_bitmap.h"
#include "shard/occupancy.h"

namespace spantree {

struct Run {
  uint32_t begin = 0;  // Range of entries.
  uint32_t end = 0;
  LinkKey min_key;
  uint32_t max_span = 0;  // The span of a link is its higher position minus its lower position.
  uint32_t min_position = 0;
  uint32_t max_position = 0;
  uint32_t bucket_shift = 0;
  uint32_t first_bucket = 0;
  bool has_high_ends = false;

  uint32_t GetLinkCount() const { return end - begin; }
  // The low bits of a high end, which hold its entry index minus `begin`.
  int GetIndexBitCount() const { return std::bit_width(GetLinkCount()); }
  // `position` must be in [min_position, max_position].
  uint32_t GetBucket(uint32_t position) const {
    return first_bucket + ((position - min_position) >> bucket_shift);
  }
};

struct PositionIndex {
  std::vector<Run> runs;              // None is empty.
  LargeArray<Label> labels;           // By entry.
  LargeArray<uint32_t> link_indexes;  // By entry.
  // Each is (higher position << Run::GetIndexBitCount()) + entry index - Run::begin, modulo 2^32.
  LargeArray<uint32_t> high_ends;
  // Bucket b is [offsets[b], offsets[b + 1]) of the entries and of `high_ends`, respectively.
  LargeArray<uint32_t> low_offsets;
  LargeArray<uint32_t> high_offsets;
  Occupancy occupancy;
};

// Indexes the `links` whose bit in `is_live` is set, at least one, in O(links). `links` are in
// LinkKey order, and `labels` has one element for each.
PositionIndex BuildPositionIndex(std::span<const Link> links, std::span<const Label> labels,
                                 const LinkBitmap& is_live);

}  // namespace spantree
