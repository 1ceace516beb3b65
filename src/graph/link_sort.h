// Sorts many links in place, on the compute threads. A quicksort divides them into ranges that fit
// the cache, and a radix sort finishes those.
#pragma once

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "graph/packed_key.h"
#include "graph/radix_sort.h"

namespace spantree {
namespace link_sort_internal {

inline constexpr size_t kMaxRadixSortBytes = 1 << 20;
// Two radix passes, after which few links have equal prefixes.
inline constexpr int kSortedPrefixBits = 22;
inline constexpr size_t kPivotSampleSize = 63;
// A range that a pivot divides more unevenly than this is not divided again.
inline constexpr size_t kMaxImbalance = 16;

template <class Value, class GetLinkKey, class Precedes>
void SortByCostPrefix(std::span<Value> links, GetLinkKey get_key, Precedes precedes) {
  if (links.empty()) return;
  const auto get_cost = [&](const Value& link) { return get_key(link).cost.key(); };
  int64_t min_cost = INT64_MAX;
  int64_t max_cost = INT64_MIN;
  for (const Value& link : links) {
    min_cost = std::min(min_cost, get_cost(link));
    max_cost = std::max(max_cost, get_cost(link));
  }
  const auto get_offset = [&](uint64_t cost) { return cost - static_cast<uint64_t>(min_cost); };
  const int shift = std::max<int>(std::bit_width(get_offset(max_cost)) - kSortedPrefixBits, 0);
  struct Prefix {
    uint32_t cost_bits;
    uint32_t index;
  };
  std::vector<Prefix> prefixes(links.size());
  for (uint32_t index = 0; index < links.size(); ++index) {
    prefixes[index] = {static_cast<uint32_t>(get_offset(get_cost(links[index])) >> shift), index};
  }
  const ComputeThreadLimit limit(1);
  RadixSort(prefixes, [](Prefix prefix) { return prefix.cost_bits; });
  const std::vector<Value> unsorted(links.begin(), links.end());
  for (size_t begin = 0, end = 1; end <= links.size(); ++end) {
    links[end - 1] = unsorted[prefixes[end - 1].index];
    if (end < links.size() && prefixes[end].cost_bits == prefixes[begin].cost_bits) continue;
    if (end - begin > 1) boost::sort::pdqsort(links.data() + begin, links.data() + end, precedes);
    begin = end;
  }
}

// Moves the links below a sample's median to the front, without a branch. Returns their number.
template <class Value, class GetLinkKey>
size_t PartitionLinks(std::span<Value> links, GetLinkKey get_key) {
  std::array<LinkKey, kPivotSampleSize> sample;
  for (size_t index = 0; index < sample.size(); ++index) {
    sample[index] = get_key(links[MixBits(index) % links.size()]);
  }
  std::ranges::sort(sample);
  const PackedKey pivot = PackKey(sample[sample.size() / 2]);
  size_t light_count = 0;
  for (Value& link : links) {
    const bool is_light = PackKey(get_key(link)) < pivot;
    std::swap(link, links[light_count]);
    light_count += static_cast<size_t>(is_light);
  }
  return light_count;
}

}  // namespace link_sort_internal

// `precedes` orders by the LinkKey `get_key(link)`, and may also order links with equal keys.
template <class Value, class GetLinkKey, class Precedes>
void SortLinksInPlace(std::span<Value> links, GetLinkKey get_key, Precedes precedes) {
  namespace internal = link_sort_internal;
  using Range = std::span<Value>;
  // Level by level, since a thread that waited for a nested task would be idle.
  for (std::vector<Range> ranges = {links}; !ranges.empty();) {
    std::vector<Range> halves(2 * ranges.size());
    RunInParallel(ranges.size(), [&](size_t index) {
      const Range range = ranges[index];
      const size_t light_count = range.size_bytes() > internal::kMaxRadixSortBytes
                                     ? internal::PartitionLinks(range, get_key)
                                     : 0;
      if (std::min(light_count, range.size() - light_count) <=
          range.size() / internal::kMaxImbalance) {
        return internal::SortByCostPrefix(range, get_key, precedes);
      }
      halves[2 * index] = range.first(light_count);
      halves[2 * index + 1] = range.subspan(light_count);
    });
    std::erase_if(halves, [](Range half) { return half.empty(); });
    ranges = std::move(halves);
  }
}

}  // namespace spantree
