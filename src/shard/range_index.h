// An index of the lightest links that leave each aligned range of tour positions. Only its
// count of lost time changes.
//
// A link's *rank* is its index in its segment, so ranks are in LinkKey order. Each link has one
// entry per site. The ranges form a tree of fan-out 8:
// - A *bucket* (level 0) lists all entries at its positions, about 16.
// - A *node* of level l has 8^l buckets. Its *targets* are the other nodes of its level that its
//   links reach. It lists the lightest entry for each target, up to a capacity, and
//   bounds the rank of the second lightest. Its *reach* spans the other positions of its entries.
// - The nodes of the top level are the *blocks*. There are at most 1,024, so they may have fewer
//   than 8 children, and they list all of their targets.
//
// Every list is in rank order. The entries of removed links stay, so they remain lower bounds.
#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "graph/link.h"
#include "shard/label.h"
#include "shard/link_bitmap.h"

namespace spantree {

class RangeIndex {
 public:
  static constexpr size_t kEntriesPerCacheLine = 8;
  // A larger bucket, such as that of a hub, is in the order of (position, rank).
  static constexpr size_t kMaxRankOrderedBucketSize = 512;

  struct Entry {
    uint32_t rank_and_offset;  // The low bucket_shift() bits are those of the site's position.
    uint32_t other_position;
  };

  // Without an entry, `first` exceeds `last`.
  struct Reach {
    uint32_t first = UINT32_MAX;
    uint32_t last = 0;
  };

  // Indexes the `links` whose bit in `is_live` is set, in O(links) on the compute threads. `links`
  // are in LinkKey order and not empty, and `labels` has one element for each.
  RangeIndex(std::span<const Link> links, std::span<const Label> labels, const LinkBitmap& is_live);

  // A bucket has 2^bucket_shift() positions, and a block 2^block_shift().
  int bucket_shift() const { return bucket_shift_; }
  int block_shift() const { return block_shift_; }
  uint32_t block_count() const { return block_count_; }
  size_t link_count() const { return link_count_; }
  // The estimated time that searches have lost to dead entries, in all stores that share the index.
  uint64_t dead_entry_cost_ns() const { return dead_entry_cost_ns_; }
  void AddDeadEntryCost(uint64_t cost_ns) const { dead_entry_cost_ns_ += cost_ns; }
  // That of the blocks. It is 0 if they are buckets.
  int top_level() const { return top_level_; }
  // A node of `level` has 2^GetNodeShift(level) positions.
  int GetNodeShift(int level) const {
    return std::min(bucket_shift_ + kFanOutBits * level, block_shift_);
  }
  uint32_t GetLastPosition() const { return (block_count_ << block_shift_) - 1; }

  // Of the buckets [begin, end), bucket by bucket.
  std::span<const Entry> GetBucketEntries(size_t begin, size_t end) const {
    return {entries_.data() + bucket_offsets_[begin], entries_.data() + bucket_offsets_[end]};
  }
  // `level` is at least 1. A list that has all targets ends with ranks that exceed those of all
  // links. Otherwise the links to the omitted targets are heavier than its last entry.
  std::span<const Entry> GetNodeEntries(int level, size_t node) const {
    if (level == top_level_) return block_lists_[node].entries;
    return {&levels_[level - 1].entries[node * GetCapacity(level)], GetCapacity(level)};
  }
  const Reach& GetReach(int level, size_t node) const { return reaches_[level - 1][node]; }
  // A lower bound on the ranks of the node's other links to the target of its entry `index`. It
  // holds for those that are lighter than the last entry.
  const uint16_t& GetPackedNextRank(int level, size_t node, size_t index) const {
    if (level == top_level_) return block_lists_[node].next_ranks[index];
    return levels_[level - 1].next_ranks[node * GetCapacity(level) + index];
  }
  uint32_t UnpackNextRank(uint16_t packed_rank) const {
    return uint32_t{packed_rank} << next_rank_shift_;
  }
  // Returns a rank, at most the link count, from which no link is lighter than `key`.
  uint32_t FindRankBound(LinkKey key) const;

  void PrefetchBucketOffset(uint32_t position) const {
    __builtin_prefetch(&bucket_offsets_[position >> bucket_shift_]);
  }

 private:
  static constexpr int kFanOutBits = 3;
  static constexpr size_t kPaddingEntryCount = 2 * kEntriesPerCacheLine;

  // The lists of one or more nodes. A next rank lacks its low `next_rank_shift_` bits.
  template <template <class...> class Array>
  struct Lists {
    Array<Entry> entries;
    Array<uint16_t> next_ranks;
  };

  // Below the top level. A node has about a dozen targets if the links join nearby sites. All
  // levels take 3 bytes per link.
  static size_t GetCapacity(int level) {
    static constexpr std::array<size_t, 5> kCapacities = {16, 32, 96, 256, 512};
    return kCapacities[level - 1];
  }

  void ChooseShifts(size_t link_count, uint32_t max_position);
  // Fills `entries_` in the order of (block, rank), and `buckets` with each entry's bucket within
  // its block. Returns the offset of each block, and then the entry count.
  std::vector<uint32_t> PartitionByBlock(std::span<const Label> labels, const LinkBitmap& is_live,
                                         LargeArray<uint16_t>& buckets);
  // `buckets` has the elements of the block's entries, which start at `offset`.
  void IndexBlock(uint32_t block, uint32_t offset, std::span<uint16_t> buckets);
  // The block's buckets must be complete. `end_offset` is that of its last one.
  void FillReaches(uint32_t block, uint32_t end_offset);
  // Takes the block's entries in rank order, and overwrites them.
  void FillNodeLists(uint32_t block, std::span<Entry> entries, std::span<uint16_t> buckets);
  // Fills `lists`, of `capacity` entries each, for the block's nodes of `level`. Moves the entries
  // that a higher level may need to the front, and returns their count.
  size_t FillLevel(uint32_t block, int level, std::span<Entry> entries, std::span<uint16_t> buckets,
                   size_t capacity, Entry* lists, uint16_t* next_ranks) const;

  int bucket_shift_ = 0;
  int block_shift_ = 0;
  int top_level_ = 0;
  uint32_t block_count_ = 0;
  LargeArray<Entry> entries_;  // In the order of (bucket, rank).
  LargeArray<uint32_t> bucket_offsets_;
  std::vector<Lists<LargeArray>> levels_;  // From 1 to below the top.
  std::vector<Lists<std::vector>> block_lists_;
  std::vector<LargeArray<Reach>> reaches_;  // By level, from 1.
  int next_rank_shift_;
  size_t link_count_;
  size_t sample_stride_;
  std::vector<LinkKey> sampled_keys_;  // Of the ranks that are multiples of `sample_stride_`.
  mutable std::atomic<uint64_t> dead_entry_cost_ns_ = 0;
};

}  // namespace spantree
