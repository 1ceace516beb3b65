#include "shard/range_index.h"

#include <cmath>
#include <utility>

#include "graph/check.h"
#include "graph/parallel_algorithms.h"
#include "graph/radix_sort.h"

namespace spantree {
namespace {

constexpr uint64_t kMinEntriesPerBucket = 12;
constexpr size_t kMinBlockCount = 16;
constexpr size_t kMaxBlockCount = 1024;
// A bucket within its block must fit in a uint16_t. From about 400M links, that adds blocks.
constexpr int kMaxBucketBitsPerBlock = 16;
constexpr size_t kSampledKeyCount = 256;
constexpr size_t kLinksPerTask = 1 << 15;
constexpr RangeIndex::Entry kUnusedEntry = {UINT32_MAX, 0};

// Calls `visit(rank, position, other position)` for both sites of the live links in [begin, end).
template <class Visit>
void VisitLinkEnds(std::span<const Label> labels, const LinkBitmap& is_live, size_t begin,
                   size_t end, Visit visit) {
  is_live.VisitSetBits(begin, end, [&](size_t rank) {
    const auto [position_a, position_b] = labels[rank];
    if (position_a == position_b) return;
    visit(rank, position_a.value, position_b.value);
    visit(rank, position_b.value, position_a.value);
  });
}

uint32_t FindMaxPosition(std::span<const Label> labels, const LinkBitmap& is_live) {
  return std::ranges::max(
      ConcatenateRanges(labels.size(), kLinksPerTask, [&](size_t begin, size_t end) {
        uint32_t max_position = 0;
        is_live.VisitSetBits(begin, end, [&](size_t rank) {
          max_position = std::max(max_position, labels[rank].GetHigh());
        });
        return std::vector{max_position};
      }));
}

// Preserves the rank order at each position.
void SortByPosition(std::span<RangeIndex::Entry> bucket, int bucket_shift) {
  UninitializedVector<RangeIndex::Entry> entries(bucket.begin(), bucket.end());
  RadixSort(entries, [offset_mask = (1U << bucket_shift) - 1](RangeIndex::Entry entry) {
    return entry.rank_and_offset & offset_mask;
  });
  std::ranges::copy(entries, bucket.begin());
}

}  // namespace

RangeIndex::RangeIndex(std::span<const Link> links, std::span<const Label> labels,
                       const LinkBitmap& is_live)
    : next_rank_shift_(std::bit_width(links.size() / UINT16_MAX)),
      link_count_(links.size()),
      sample_stride_(links.size() / kSampledKeyCount + 1) {
  SPANTREE_CHECK(!links.empty() && links.size() <= INT32_MAX, "link_count={}", links.size());
  for (size_t rank = 0; rank < links.size(); rank += sample_stride_) {
    sampled_keys_.push_back(GetKey(links[rank]));
  }
  ChooseShifts(links.size(), FindMaxPosition(labels, is_live));
  const size_t bucket_count = size_t{block_count_} << (block_shift_ - bucket_shift_);
  bucket_offsets_ = LargeArray<uint32_t>(bucket_count + 1, Contents::kArbitrary);
  for (int level = 1; level < top_level_; ++level) {
    const size_t size = (bucket_count >> (kFanOutBits * level)) * GetCapacity(level);
    levels_.push_back({LargeArray<Entry>(size, Contents::kArbitrary),
                       LargeArray<uint16_t>(size, Contents::kArbitrary)});
  }
  block_lists_.resize(block_count_);
  for (int level = 1; level <= top_level_; ++level) {
    reaches_.emplace_back(size_t{block_count_} << (block_shift_ - GetNodeShift(level)),
                          Contents::kArbitrary);
  }

  // Two stable counting sorts, by block and then by bucket, preserve the rank order.
  LargeArray<uint16_t> buckets;
  const std::vector<uint32_t> offsets = PartitionByBlock(labels, is_live, buckets);
  bucket_offsets_[bucket_count] = offsets.back();
  const size_t thread_count =
      std::min(IndexRanges(links.size(), kLinksPerTask).size(), GetComputeThreadCount());
  RunInParallel(block_count_, thread_count, [&](size_t block) {
    IndexBlock(block, offsets[block],
               {buckets.data() + offsets[block], buckets.data() + offsets[block + 1]});
  });
}

void RangeIndex::ChooseShifts(size_t link_count, uint32_t max_position) {
  const int max_bucket_shift = std::countl_zero(static_cast<uint32_t>(link_count));
  while (bucket_shift_ < max_bucket_shift &&
         (2 * link_count << bucket_shift_) < kMinEntriesPerBucket * max_position) {
    ++bucket_shift_;
  }
  // The lists of the blocks take at most about one byte per link.
  const size_t max_block_count =
      std::clamp(static_cast<size_t>(std::sqrt(link_count) / 3), kMinBlockCount, kMaxBlockCount);
  block_shift_ = bucket_shift_;
  while ((max_position >> block_shift_) >= max_block_count &&
         block_shift_ - bucket_shift_ < kMaxBucketBitsPerBlock) {
    ++block_shift_;
  }
  block_count_ = (max_position >> block_shift_) + 1;
  top_level_ = (block_shift_ - bucket_shift_ + kFanOutBits - 1) / kFanOutBits;
}

std::vector<uint32_t> RangeIndex::PartitionByBlock(std::span<const Label> labels,
                                                   const LinkBitmap& is_live,
                                                   LargeArray<uint16_t>& buckets) {
  const IndexRanges ranges(labels.size(), kLinksPerTask);
  std::vector<uint32_t> cursors(ranges.size() * block_count_);  // By (range, block).
  ranges.VisitRanges([&](size_t range, size_t begin, size_t end) {
    VisitLinkEnds(labels, is_live, begin, end,
                  [counts = &cursors[range * block_count_], shift = block_shift_](
                      uint32_t, uint32_t position, uint32_t) { ++counts[position >> shift]; });
  });
  std::vector<uint32_t> offsets(block_count_ + 1);
  for (uint32_t block = 0, total = 0; block < block_count_; offsets[++block] = total) {
    for (size_t index = block; index < cursors.size(); index += block_count_) {
      total += std::exchange(cursors[index], total);
    }
  }
  entries_ = LargeArray<Entry>(offsets.back() + kPaddingEntryCount, Contents::kArbitrary);
  constexpr size_t kBucketsPerCacheLine = 32;
  buckets = LargeArray<uint16_t>(offsets.back() + kBucketsPerCacheLine, Contents::kArbitrary);
  ranges.VisitRanges([&](size_t range, size_t begin, size_t end) {
    const auto write_entry = [range_cursors = &cursors[range * block_count_],
                              entries = entries_.data(), entry_buckets = buckets.data(),
                              bucket_shift = bucket_shift_, block_shift = block_shift_](
                                 uint32_t rank, uint32_t position, uint32_t other_position) {
      const uint32_t offset = range_cursors[position >> block_shift]++;
      __builtin_prefetch(entries + offset + kPaddingEntryCount, 1);
      __builtin_prefetch(entry_buckets + offset + kBucketsPerCacheLine, 1);
      entries[offset] = {rank << bucket_shift | (position & ((1U << bucket_shift) - 1)),
                         other_position};
      entry_buckets[offset] = (position & ((1U << block_shift) - 1)) >> bucket_shift;
    };
    VisitLinkEnds(labels, is_live, begin, end, write_entry);
  });
  return offsets;
}

void RangeIndex::IndexBlock(uint32_t block, uint32_t offset, std::span<uint16_t> buckets) {
  std::vector<Entry> entries(&entries_[offset], &entries_[offset + buckets.size()]);
  std::vector<uint32_t> cursors(size_t{1} << (block_shift_ - bucket_shift_));
  for (const uint16_t bucket : buckets) ++cursors[bucket];
  uint32_t* const bucket_offsets = &bucket_offsets_[block * cursors.size()];
  std::exclusive_scan(cursors.begin(), cursors.end(), bucket_offsets, offset);
  std::copy_n(bucket_offsets, cursors.size(), cursors.begin());
  for (size_t index = 0; index < entries.size(); ++index) {
    entries_[cursors[buckets[index]]++] = entries[index];
  }
  for (size_t bucket = 0; bucket < cursors.size(); ++bucket) {
    if (cursors[bucket] - bucket_offsets[bucket] <= kMaxRankOrderedBucketSize) continue;
    SortByPosition({&entries_[bucket_offsets[bucket]], &entries_[cursors[bucket]]}, bucket_shift_);
  }
  if (top_level_ == 0) return;
  FillReaches(block, cursors.back());
  FillNodeLists(block, entries, buckets);
}

void RangeIndex::FillReaches(uint32_t block, uint32_t end_offset) {
  for (int level = 1; level <= top_level_; ++level) {
    const int node_bits = block_shift_ - GetNodeShift(level);
    const int child_bits = GetNodeShift(level) - GetNodeShift(level - 1);
    const size_t end_node = (size_t{block} + 1) << node_bits;
    for (size_t node = size_t{block} << node_bits; node < end_node; ++node) {
      const size_t first_child = node << child_bits;
      const size_t end_child = (node + 1) << child_bits;
      Reach reach;
      const auto extend_reach = [&](uint32_t first, uint32_t last) {
        reach = {std::min(reach.first, first), std::max(reach.last, last)};
      };
      if (level == 1) {
        // The next block's offsets belong to another task.
        const size_t end = node + 1 == end_node ? end_offset : bucket_offsets_[end_child];
        for (size_t index = bucket_offsets_[first_child]; index < end; ++index) {
          extend_reach(entries_[index].other_position, entries_[index].other_position);
        }
      } else {
        for (size_t child = first_child; child < end_child; ++child) {
          extend_reach(GetReach(level - 1, child).first, GetReach(level - 1, child).last);
        }
      }
      reaches_[level - 1][node] = reach;
    }
  }
}

void RangeIndex::FillNodeLists(uint32_t block, std::span<Entry> entries,
                               std::span<uint16_t> buckets) {
  for (int level = 1; level < top_level_; ++level) {
    const size_t capacity = GetCapacity(level);
    const size_t offset = capacity * block << (block_shift_ - GetNodeShift(level));
    auto& [lists, next_ranks] = levels_[level - 1];
    entries = entries.first(
        FillLevel(block, level, entries, buckets, capacity, &lists[offset], &next_ranks[offset]));
  }
  // An unused entry follows the last target, and EntryFilter reads beyond it.
  const size_t capacity = block_count_ + kEntriesPerCacheLine;
  std::vector<Entry> list(capacity);
  std::vector<uint16_t> next_ranks(capacity);
  FillLevel(block, top_level_, entries, buckets, capacity, list.data(), next_ranks.data());
  const size_t size =
      std::ranges::find(list, kUnusedEntry.rank_and_offset, &Entry::rank_and_offset) - list.begin();
  const size_t padded_size = (size / kEntriesPerCacheLine + 1) * kEntriesPerCacheLine;
  block_lists_[block] = {{list.begin(), list.begin() + padded_size},
                         {next_ranks.begin(), next_ranks.begin() + size}};
}

size_t RangeIndex::FillLevel(uint32_t block, int level, std::span<Entry> entries,
                             std::span<uint16_t> buckets, size_t capacity, Entry* lists,
                             uint16_t* next_ranks) const {
  const int node_shift = GetNodeShift(level);
  const int bucket_bits = node_shift - bucket_shift_;
  const uint32_t node_count = 1U << (block_shift_ - node_shift);
  const uint32_t first_node = block * node_count;
  std::fill_n(lists, node_count * capacity, kUnusedEntry);
  std::fill_n(next_ranks, node_count * capacity, UINT16_MAX);
  std::vector<uint32_t> sizes(node_count);
  // For each node, a direct-mapped cache of its listed targets.
  struct CachedTarget {
    uint32_t target = UINT32_MAX;
    uint16_t list_index = 0;
    uint16_t has_next_rank = 0;
  };
  const uint32_t cache_size = std::bit_ceil(2 * capacity);
  std::vector<CachedTarget> caches(node_count * cache_size);
  size_t kept_count = 0;
  size_t index = 0;
  for (uint32_t open_count = node_count; index < entries.size() && open_count > 0; ++index) {
    const Entry entry = entries[index];
    const uint16_t bucket = buckets[index];
    const uint32_t node = bucket >> bucket_bits;
    const uint32_t target = entry.other_position >> node_shift;
    CachedTarget& cached = caches[node * cache_size + (target & (cache_size - 1))];
    // No level needs a link within the node, or the third lightest to a target.
    const uint32_t is_kept =
        (target != first_node + node) & ~((cached.target == target) & cached.has_next_rank);
    entries[kept_count] = entry;
    buckets[kept_count] = bucket;
    kept_count += is_kept;
    // One branch, which is seldom taken whether the links are short or long.
    if (sizes[node] >= is_kept * capacity) continue;
    const std::span<Entry> list(lists + node * capacity, sizes[node]);
    if (cached.target != target) {
      const auto get_target = [&](Entry listed) { return listed.other_position >> node_shift; };
      const bool may_be_listed = cached.target != CachedTarget().target;
      const auto found = may_be_listed ? std::ranges::find(list, target, get_target) : list.end();
      cached = {target, static_cast<uint16_t>(found - list.begin())};
    }
    const size_t offset = node * capacity + cached.list_index;
    if (cached.list_index == list.size()) {
      lists[offset] = entry;
      open_count -= ++sizes[node] == capacity ? 1 : 0;
    } else {
      cached.has_next_rank = 1;
      next_ranks[offset] = std::min<uint16_t>(
          next_ranks[offset], entry.rank_and_offset >> bucket_shift_ >> next_rank_shift_);
    }
  }
  if (kept_count < index) {
    std::copy(buckets.begin() + index, buckets.begin() + entries.size(), &buckets[kept_count]);
    std::copy(entries.begin() + index, entries.end(), &entries[kept_count]);
  }
  return kept_count + entries.size() - index;
}

uint32_t RangeIndex::FindRankBound(LinkKey key) const {
  const size_t sample = std::ranges::lower_bound(sampled_keys_, key) - sampled_keys_.begin();
  return std::min(sample * sample_stride_, link_count_);
}

}  // namespace spantree
