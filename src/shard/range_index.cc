#include "shard/range_index.h"

#include <cmath>
#include <utility>

#include "graph/check.h"
#include "graph/parallel_algorithms.h"

namespace spantree {
namespace {

constexpr uint64_t kMinEntriesPerBucket = 12;
constexpr size_t kMinBlockCount = 16;
constexpr size_t kMaxBlockCount = 1024;
// A bucket within its block must fit in a uint16_t. From about 400M links, that adds blocks.
constexpr int kMaxBucketBitsPerBlock = 16;
constexpr size_t kSampledKeyCount = 256;
constexpr size_t kLinksPerTask = 1 << 15;

// The other positions for which a node's list takes no further entry.
struct ClosedRange {
  bool ContainsPosition(uint32_t position) const { return position - first <= max_distance; }
  void AddPosition(uint32_t position) {
    const uint32_t last = std::max(first + max_distance, position);
    first = std::min(first, position);
    max_distance = last - first;
  }

  uint32_t first;
  uint32_t max_distance;
};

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

}  // namespace

RangeIndex::RangeIndex(std::span<const Link> links, std::span<const Label> labels,
                       const LinkBitmap& is_live)
    : link_count_(links.size()), sample_stride_(links.size() / kSampledKeyCount + 1) {
  SPANTREE_CHECK(!links.empty() && links.size() <= INT32_MAX, "link_count={}", links.size());
  for (size_t rank = 0; rank < links.size(); rank += sample_stride_) {
    sampled_keys_.push_back(GetKey(links[rank]));
  }
  ChooseShifts(links.size(), FindMaxPosition(labels, is_live));
  const size_t bucket_count = size_t{block_count_} << (block_shift_ - bucket_shift_);
  bucket_offsets_ = LargeArray<uint32_t>(bucket_count + 1, Contents::kArbitrary);
  for (int level = 1; level <= GetTopLevel(); ++level) {
    node_entries_.emplace_back((bucket_count >> (kFanOutBits * level)) * GetCapacity(level),
                               Contents::kArbitrary);
  }
  neighbours_.resize(block_count_);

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
  // The matrix takes at most one byte per link.
  const size_t max_block_count =
      std::clamp(static_cast<size_t>(std::sqrt(link_count) / 3), kMinBlockCount, kMaxBlockCount);
  block_shift_ = bucket_shift_;
  while ((max_position >> block_shift_) >= max_block_count &&
         block_shift_ - bucket_shift_ < kMaxBucketBitsPerBlock) {
    ++block_shift_;
  }
  block_count_ = (max_position >> block_shift_) + 1;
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

void RangeIndex::IndexBlock(uint32_t block, uint32_t offset, std::span<const uint16_t> buckets) {
  const std::vector<Entry> entries(&entries_[offset], &entries_[offset + buckets.size()]);
  std::vector<uint32_t> cursors(size_t{1} << (block_shift_ - bucket_shift_));
  std::vector<uint8_t> is_neighbour(block_count_);
  std::vector<Neighbour> neighbours(block_count_);
  size_t neighbour_count = 0;
  const int bucket_shift = bucket_shift_;
  const int block_shift = block_shift_;
  for (size_t index = 0; index < entries.size(); ++index) {
    ++cursors[buckets[index]];
    const uint32_t other_block = entries[index].other_position >> block_shift;
    if (is_neighbour[other_block] != 0) continue;
    is_neighbour[other_block] = 1;
    neighbours[neighbour_count++] = {other_block, entries[index].rank_and_offset >> bucket_shift};
  }
  neighbours_[block].assign(neighbours.begin(), neighbours.begin() + neighbour_count);
  uint32_t* const bucket_offsets = &bucket_offsets_[block * cursors.size()];
  std::exclusive_scan(cursors.begin(), cursors.end(), bucket_offsets, offset);
  std::copy_n(bucket_offsets, cursors.size(), cursors.begin());
  for (size_t index = 0; index < entries.size(); ++index) {
    entries_[cursors[buckets[index]]++] = entries[index];
  }
  FillNodeLists(block, entries, buckets);
}

void RangeIndex::FillNodeLists(uint32_t block, std::span<const Entry> entries,
                               std::span<const uint16_t> buckets) {
  for (int level = 1; level <= GetTopLevel(); ++level) {
    const int bucket_bits = kFanOutBits * level;
    const int node_shift = bucket_shift_ + bucket_bits;
    const uint32_t node_count = 1U << (block_shift_ - node_shift);
    const uint32_t first_node = block * node_count;
    const size_t capacity = GetCapacity(level);
    Entry* const lists = &node_entries_[level - 1][first_node * capacity];
    std::fill_n(lists, node_count * capacity, Entry{UINT32_MAX, 0});
    const size_t lightest_count = GetLightestCount(level);
    std::vector<uint32_t> sizes(node_count);
    std::vector<ClosedRange> closed_ranges(node_count);
    for (uint32_t node = 0; node < node_count; ++node) {
      closed_ranges[node] = {(first_node + node) << node_shift, (1U << node_shift) - 1};
    }
    // The ranges only grow, so a batch can be filtered without a branch before it changes them.
    constexpr size_t kBatchSize = 256;
    std::array<uint32_t, kBatchSize> indexes;
    for (size_t begin = 0; begin < entries.size(); begin += kBatchSize) {
      size_t count = 0;
      for (size_t index = begin; index < std::min(begin + kBatchSize, entries.size()); ++index) {
        indexes[count] = index;
        const ClosedRange range = closed_ranges[buckets[index] >> bucket_bits];
        count += range.ContainsPosition(entries[index].other_position) ? 0 : 1;
      }
      for (const uint32_t index : std::span(indexes).first(count)) {
        const size_t node = buckets[index] >> bucket_bits;
        ClosedRange& range = closed_ranges[node];
        if (range.ContainsPosition(entries[index].other_position)) continue;
        const uint32_t size = ++sizes[node];
        lists[node * capacity + size - 1] = entries[index];
        if (size > lightest_count) range.AddPosition(entries[index].other_position);
        if (size == capacity) range = {0, UINT32_MAX};
      }
    }
  }
}

uint32_t RangeIndex::FindRankBound(LinkKey key) const {
  const size_t sample = std::ranges::lower_bound(sampled_keys_, key) - sampled_keys_.begin();
  return std::min(sample * sample_stride_, link_count_);
}

}  // namespace spantree
