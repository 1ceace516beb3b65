// A quicksort divides the links into ranges that fit the cache, and a radix sort finishes those.
#include "forest/indexed_link_sort.h"

#include "forest/tree_link.h"
#include "graph/parallel_for.h"
#include "graph/radix_sort.h"

namespace spantree {
namespace {

constexpr size_t kMaxRadixSortSize = 1 << 17;
// Two radix passes, after which few links have equal prefixes.
constexpr int kSortedPrefixBits = 24;
constexpr size_t kPivotSampleSize = 63;
// A range that a pivot divides more unevenly than this is not divided again.
constexpr size_t kMaxImbalance = 16;

constexpr auto kPrecedes = [](const IndexedLink& left, const IndexedLink& right) {
  return left.key == right.key ? left.is_replaced < right.is_replaced : left.key < right.key;
};

void SortByCostPrefix(std::span<IndexedLink> links) {
  if (links.empty()) return;
  const auto get_cost = [](const IndexedLink& link) { return link.key.cost.key(); };
  const auto [lightest, heaviest] = std::ranges::minmax(links, {}, get_cost);
  const auto min_cost = static_cast<uint64_t>(get_cost(lightest));
  const int cost_bits = std::bit_width(static_cast<uint64_t>(get_cost(heaviest)) - min_cost);
  const int shift = std::max(cost_bits - kSortedPrefixBits, 0);
  struct Prefix {
    uint32_t cost_bits;
    uint32_t index;
  };
  std::vector<Prefix> prefixes(links.size());
  for (uint32_t index = 0; index < links.size(); ++index) {
    const uint64_t offset = static_cast<uint64_t>(get_cost(links[index])) - min_cost;
    prefixes[index] = {static_cast<uint32_t>(offset >> shift), index};
  }
  RadixSort(prefixes, [](Prefix prefix) { return prefix.cost_bits; });
  const std::vector<IndexedLink> unsorted(links.begin(), links.end());
  for (size_t begin = 0, end = 1; end <= links.size(); ++end) {
    links[end - 1] = unsorted[prefixes[end - 1].index];
    if (end < links.size() && prefixes[end].cost_bits == prefixes[begin].cost_bits) continue;
    if (end - begin > 1) std::ranges::sort(links.subspan(begin, end - begin), kPrecedes);
    begin = end;
  }
}

// Moves the links below a sample's median to the front, without a branch. Returns their number.
size_t PartitionLinks(std::span<IndexedLink> links) {
  std::array<LinkKey, kPivotSampleSize> sample;
  for (size_t index = 0; index < sample.size(); ++index) {
    sample[index] = links[MixBits(index) % links.size()].key;
  }
  std::ranges::sort(sample);
  const auto pivot = PackKey(sample[sample.size() / 2]);
  size_t light_count = 0;
  for (IndexedLink& link : links) {
    const bool is_light = PackKey(link.key) < pivot;
    std::swap(link, links[light_count]);
    light_count += static_cast<size_t>(is_light);
  }
  return light_count;
}

}  // namespace

// Level by level, since a thread that waited for a nested task would be idle.
void SortIndexedLinks(std::span<IndexedLink> links) {
  using Range = std::span<IndexedLink>;
  for (std::vector<Range> ranges = {links}; !ranges.empty();) {
    std::vector<Range> halves(2 * ranges.size());
    RunInParallel(ranges.size(), [&](size_t index) {
      const Range range = ranges[index];
      const size_t light_count = range.size() > kMaxRadixSortSize ? PartitionLinks(range) : 0;
      if (std::min(light_count, range.size() - light_count) <= range.size() / kMaxImbalance) {
        return SortByCostPrefix(range);
      }
      halves[2 * index] = range.first(light_count);
      halves[2 * index + 1] = range.subspan(light_count);
    });
    std::erase_if(halves, [](Range half) { return half.empty(); });
    ranges = std::move(halves);
  }
}

}  // namespace spantree
