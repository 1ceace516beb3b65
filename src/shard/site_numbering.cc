#include "shard/site_numbering.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "graph/radix_sort.h"

namespace spantree {
namespace {

// Each round holds the link ends of a part of the sites in memory.
constexpr uint64_t kRoundCount = 4;
// The table of a partition's sites fits the L2 cache, unless the partitions reach their limit.
constexpr size_t kEndsPerPartition = 8192;
constexpr size_t kMaxPartitionCount = 2048;

struct LinkEnd {
  uint64_t site;  // A SiteId, and later its index among the sites of the partition.
  TourPosition* position;
};

UninitializedVector<LinkEnd> ListLinkEnds(std::span<const Segment> segments, uint64_t round) {
  size_t link_count = 0;
  for (const Segment& segment : segments) link_count += segment.links().size();
  UninitializedVector<LinkEnd> ends;
  ends.reserve(2 * link_count / kRoundCount * 17 / 16);
  for (const Segment& segment : segments) {
    const auto get_site = [links = segment.links()](size_t end) {
      return (end % 2 == 0 ? links[end / 2].site_a : links[end / 2].site_b).value;
    };
    AppendSelected(
        2 * segment.links().size(), ends,
        [=](size_t end) { return MixBits(get_site(end)) % kRoundCount == round; },
        [=, labels = segment.labels->data()](size_t end) {
          Label& label = labels[end / 2];
          return LinkEnd{get_site(end), end % 2 == 0 ? &label.position_a : &label.position_b};
        });
  }
  return ends;
}

// Returns the sites of `ends` in the order of their first appearance.
std::vector<SiteId> NumberPartition(std::span<LinkEnd> ends) {
  boost::unordered_flat_map<uint64_t, uint32_t, ClientIdHash> index_by_site;
  // The ends of a hub are all in one partition.
  index_by_site.reserve(std::min(ends.size(), 4 * kEndsPerPartition));
  std::vector<SiteId> sites;
  for (LinkEnd& end : ends) {
    const auto [entry, is_new] = index_by_site.try_emplace(end.site, sites.size());
    if (is_new) sites.emplace_back(end.site);
    end.site = entry->second;
  }
  return sites;
}

void AppendSites(UninitializedVector<LinkEnd> ends, UninitializedVector<SiteId>& sites) {
  const size_t partition_count = std::min(ends.size() / kEndsPerPartition + 1, kMaxPartitionCount);
  UninitializedVector<LinkEnd> partitioned(ends.size());
  const std::vector<uint32_t> starts = PartitionByDigit(
      std::span(ends), IndexRanges(ends.size()), partitioned.data(), partition_count,
      [=](const LinkEnd& end) { return (MixBits(end.site) >> 32) * partition_count >> 32; });
  ends = UninitializedVector<LinkEnd>();
  const auto get_partition = [&](size_t index) {
    return std::span(partitioned).subspan(starts[index], starts[index + 1] - starts[index]);
  };

  std::vector<std::vector<SiteId>> partition_sites(partition_count);
  RunInParallel(partition_count, [&](size_t index) {
    partition_sites[index] = NumberPartition(get_partition(index));
  });
  std::vector<uint32_t> first_indexes = {static_cast<uint32_t>(sites.size())};
  for (const auto& part : partition_sites)
    first_indexes.push_back(first_indexes.back() + part.size());
  AppendParts(partition_sites, sites);
  RunInParallel(partition_count, [&](size_t index) {
    const std::span part = get_partition(index);
    for (size_t end = 0; end < part.size(); ++end) {
      __builtin_prefetch(part[std::min(end + kPrefetchDistance, part.size() - 1)].position, 1);
      *part[end].position = TourPosition(first_indexes[index] + part[end].site);
    }
  });
}

}  // namespace

UninitializedVector<SiteId> NumberSites(std::span<const Segment> segments) {
  UninitializedVector<SiteId> sites;
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    AppendSites(ListLinkEnds(segments, round), sites);
    if (round == 0) sites.reserve(sites.size() * kRoundCount * 33 / 32);
  }
  return sites;
}

}  // namespace spantree
