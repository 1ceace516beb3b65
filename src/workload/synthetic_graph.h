// Seeded graphs that are never stored: a link is an O(1) function of the seed and its index, so
// any number of threads or machines see the same graph. All methods are thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "graph/link.h"
#include "workload/random.h"

namespace spantree::workload {

enum class Topology : uint8_t {
  kMetro,     // Cities of Zipf size, nearest-neighbour links, 5% long-haul links, four hubs.
  kRandom,    // Uniform sites and costs.
  kClusters,  // A chain of random clusters, neighbours joined by four expensive links.
  kHubs,      // kRandom, plus four hubs of up to 2 million links each.
  kTies,      // kRandom with 8 distinct costs.
  // A chain of regions with disjoint cost ranges, each spanned by a path of light links.
  kTwoRegions,
  kSixtyFourRegions,
  kTowns,  // kClusters with 80 sites in each cluster.
};

inline constexpr uint64_t kMinSiteCount = 1'000;
// Link indexes have 32 bits, and must be below the stride of the rows.
inline constexpr uint64_t kMaxSiteCount = 250'000'000;
inline constexpr uint64_t kLinksPerSite = 10;
// Generated link and site ids avoid [kFirstReservedId, kFirstReservedId + kReservedIdCount), which
// is left to other writers.
inline constexpr uint64_t kFirstReservedId = uint64_t{1} << 63;
inline constexpr uint64_t kReservedIdCount = uint64_t{1} << 32;

// A link between dense site indexes. Indexes from site_count() on denote new sites.
struct IndexedLink {
  uint64_t site_a = 0;
  uint64_t site_b = 0;
  int64_t cost_units = 0;  // In units of 1e-4.
};

// The indexes from `begin` to `end` - 1.
struct IndexRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

class SyntheticGraph {
 public:
  // Throws InputError unless kMinSiteCount <= site_count <= kMaxSiteCount.
  static std::unique_ptr<SyntheticGraph> Create(Topology topology, uint64_t site_count,
                                                uint64_t seed);
  virtual ~SyntheticGraph() = default;

  uint64_t seed() const { return seed_; }
  uint64_t site_count() const { return site_count_; }
  uint64_t link_count() const { return site_count_ * kLinksPerSite + hub_link_count_; }
  // The last hub_link_count() link indexes have a hub as site_a.
  uint64_t hub_link_count() const { return hub_link_count_; }

  IndexedLink GetIndexedLink(uint64_t link_index) const;
  // A further link of the same kind and neighbourhood as the link at `link_index`.
  virtual IndexedLink DrawLink(uint64_t link_index, Random& random) const = 0;
  // The link indexes of one contiguous region with `region_link_count` links, which is at most
  // kLinksPerSite per site. In a graph of random sites, any links are as contiguous as any others.
  virtual std::vector<IndexRange> SelectRegion(uint64_t region_link_count) const {
    return {{0, region_link_count}};
  }

  // Both are injective on indexes below 2^62.
  LinkId GetLinkId(uint64_t link_index) const;
  SiteId GetSiteId(uint64_t site_index) const;
  Link MakeLink(uint64_t link_index, const IndexedLink& link) const;
  Link GetLink(uint64_t link_index) const {
    return MakeLink(link_index, GetIndexedLink(link_index));
  }
  // The link in row `row_index` of graph.csv. Consecutive rows have no spatial locality.
  Link GetRow(uint64_t row_index) const { return GetLink(GetLinkIndexOfRow(row_index)); }
  uint64_t GetLinkIndexOfRow(uint64_t row_index) const;

 protected:
  static constexpr uint64_t kHubCount = 4;

  SyntheticGraph(uint64_t site_count, uint64_t hub_degree, uint64_t seed)
      : seed_(seed), site_count_(site_count), hub_link_count_(kHubCount * hub_degree) {}

  bool IsHubLink(uint64_t link_index) const { return link_index >= site_count_ * kLinksPerSite; }
  uint64_t GetHubSite(uint64_t link_index) const {
    return link_index % kHubCount * (site_count_ / kHubCount);
  }

 private:
  uint64_t seed_;
  uint64_t site_count_;
  uint64_t hub_link_count_;
};

inline Cost MakeCost(int64_t cost_units) { return Cost::FromDecimal(cost_units, -4); }

}  // namespace spantree::workload
