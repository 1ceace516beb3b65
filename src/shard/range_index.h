// An index of the lightest links that leave each aligned range of tour positions. Immutable.
//
// A link's *rank* is its index in its segment, so ranks are in LinkKey order. Each link has one
// entry per site. The ranges form a tree of fan-out 8:
// - A *bucket* (level 0) lists all entries at its positions, about 16.
// - A node of level l has 8^l buckets, and lists the lightest entries whose other site is outside.
//   Of the remaining such entries, it lists the *records*: those whose other position is lower, or
//   higher, than that of all lighter ones. The lightest that leaves any interval around the node is
//   a record.
//
// Every list is in rank order. The positions are also divided into at most 1,024 *blocks*, and a
// sparse matrix has the lowest rank between each pair of them that a link joins.
//
// The entries of removed links stay, so the lists and the matrix remain lower bounds.
#pragma once

#include <vector>

#include "graph/link.h"
#include "shard/label.h"
#include "shard/link_bitmap.h"

namespace spantree {

class RangeIndex {
 public:
  static constexpr int kFanOutBits = 3;
  static constexpr size_t kEntriesPerCacheLine = 8;

  struct Entry {
    uint32_t rank_and_offset;  // The low bucket_shift() bits are those of the site's position.
    uint32_t other_position;
  };

  struct Neighbour {
    uint32_t block;
    uint32_t min_rank;
  };

  // Indexes the `links` whose bit in `is_live` is set, in O(links) on the compute threads. `links`
  // are in LinkKey order and not empty, and `labels` has one element for each.
  RangeIndex(std::span<const Link> links, std::span<const Label> labels, const LinkBitmap& is_live);

  // A bucket has 2^bucket_shift() positions, and a block 2^block_shift().
  int bucket_shift() const { return bucket_shift_; }
  int block_shift() const { return block_shift_; }
  uint32_t block_count() const { return block_count_; }
  size_t link_count() const { return link_count_; }
  // No node is wider than a block.
  int GetTopLevel() const { return (block_shift_ - bucket_shift_) / kFanOutBits; }
  uint32_t GetLastPosition(uint32_t block) const { return ((block + 1) << block_shift_) - 1; }
  uint32_t GetLastPosition() const { return GetLastPosition(block_count_ - 1); }

  // Of the buckets [begin, end), bucket by bucket.
  std::span<const Entry> GetBucketEntries(size_t begin, size_t end) const {
    return {entries_.data() + bucket_offsets_[begin], entries_.data() + bucket_offsets_[end]};
  }
  // `level` is at least 1. The list has GetLightestCount(level) entries, and then the lightest
  // records. If it is not full, it ends with ranks that exceed those of all links.
  std::span<const Entry> GetNodeEntries(int level, size_t node) const {
    return {&node_entries_[level - 1][node * GetCapacity(level)], GetCapacity(level)};
  }
  static size_t GetLightestCount(int level) { return size_t{1} << (2 * level); }
  // The row of the matrix for `block`, in rank order.
  std::span<const Neighbour> GetNeighbours(uint32_t block) const { return neighbours_[block]; }
  // Returns a rank, at most the link count, from which no link is lighter than `key`.
  uint32_t FindRankBound(LinkKey key) const;

  void PrefetchBucketOffset(uint32_t position) const {
    __builtin_prefetch(&bucket_offsets_[position >> bucket_shift_]);
  }

 private:
  static constexpr size_t kPaddingEntryCount = 2 * kEntriesPerCacheLine;

  // n entries in random order have about 2 ln(n) records. All levels take 3 bytes per link.
  static size_t GetCapacity(int level) { return GetLightestCount(level) + (level == 1 ? 12 : 32); }

  void ChooseShifts(size_t link_count, uint32_t max_position);
  // Fills `entries_` in the order of (block, rank), and `buckets` with each entry's bucket within
  // its block. Returns the offset of each block, and then the entry count.
  std::vector<uint32_t> PartitionByBlock(std::span<const Label> labels, const LinkBitmap& is_live,
                                         LargeArray<uint16_t>& buckets);
  // `buckets` has the elements of the block's entries, which start at `offset`.
  void IndexBlock(uint32_t block, uint32_t offset, std::span<const uint16_t> buckets);
  void FillNodeLists(uint32_t block, std::span<const Entry> entries,
                     std::span<const uint16_t> buckets);

  int bucket_shift_ = 0;
  int block_shift_ = 0;
  uint32_t block_count_ = 0;
  LargeArray<Entry> entries_;  // In the order of (bucket, rank).
  LargeArray<uint32_t> bucket_offsets_;
  std::vector<LargeArray<Entry>> node_entries_;     // By level, from 1.
  std::vector<std::vector<Neighbour>> neighbours_;  // By block.
  size_t link_count_;
  size_t sample_stride_;
  std::vector<LinkKey> sampled_keys_;  // Of the ranks that are multiples of `sample_stride_`.
};

}  // namespace spantree
