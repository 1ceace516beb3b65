#include "workload/synthetic_graph.h"

#include <algorithm>

#include "graph/check.h"
#include "workload/metro_graph.h"

namespace spantree::workload {
namespace {

constexpr int64_t kMaxRandomCostUnits = 100'000'000;
constexpr int64_t kUnitsPerCost = 10'000;
constexpr uint64_t kBridgesPerPair = 4;
constexpr uint64_t kSitesPerTown = 80;
constexpr uint64_t kMaxHubDegree = 2'000'000;

// Cycle walking restricts the bijection MixBits to the ids outside the reserved range.
uint64_t MakeSparseId(uint64_t index, uint64_t key) {
  uint64_t id = index ^ (MixBits(key) >> 2);
  do {
    id = MixBits(id);
  } while (id - kFirstReservedId < kReservedIdCount);
  return id;
}

int64_t DrawUniformCost(Random& random) { return 1 + random.DrawBelow(kMaxRandomCostUnits); }

class RandomGraph : public SyntheticGraph {
 public:
  RandomGraph(uint64_t site_count, uint64_t hub_degree, uint64_t seed)
      : SyntheticGraph(site_count, hub_degree, seed) {}

  IndexedLink DrawLink(uint64_t link_index, Random& random) const override {
    return {IsHubLink(link_index) ? GetHubSite(link_index) : random.DrawBelow(site_count()),
            random.DrawBelow(site_count()), DrawUniformCost(random)};
  }
};

class ClusteredGraph : public SyntheticGraph {
 public:
  ClusteredGraph(uint64_t site_count, uint64_t cluster_count, uint64_t seed)
      : SyntheticGraph(site_count, 0, seed), cluster_count_(cluster_count) {}

  IndexedLink DrawLink(uint64_t link_index, Random& random) const override {
    const uint64_t cluster = link_index % cluster_count_;
    const bool is_bridge =
        link_index < cluster_count_ * kBridgesPerPair && cluster + 1 < cluster_count_;
    return {DrawSite(cluster, random), DrawSite(cluster + (is_bridge ? 1 : 0), random),
            DrawUniformCost(random) + (is_bridge ? 2 * kMaxRandomCostUnits : 0)};
  }

 private:
  uint64_t DrawSite(uint64_t cluster, Random& random) const {
    const uint64_t first_site = cluster * site_count() / cluster_count_;
    return first_site +
           random.DrawBelow((cluster + 1) * site_count() / cluster_count_ - first_site);
  }

  const uint64_t cluster_count_;
};

class TiedGraph : public SyntheticGraph {
 public:
  TiedGraph(uint64_t site_count, uint64_t seed) : SyntheticGraph(site_count, 0, seed) {}

  IndexedLink DrawLink(uint64_t /*link_index*/, Random& random) const override {
    return {random.DrawBelow(site_count()), random.DrawBelow(site_count()),
            static_cast<int64_t>(1 + random.DrawBelow(kDistinctCostCount)) * kUnitsPerCost};
  }

 private:
  static constexpr uint64_t kDistinctCostCount = 8;
};

// A region is a range of sites. The first link of a site leads to the previous site and costs less
// than 1. In region r, counted from 1, its other links cost between r and r + 1. So a search in
// cost order finds the replacement of a tree link only after the links of all cheaper regions.
class RegionGraph : public SyntheticGraph {
 public:
  RegionGraph(uint64_t site_count, uint64_t region_count, uint64_t seed)
      : SyntheticGraph(site_count, 0, seed), region_count_(region_count) {}

  IndexedLink DrawLink(uint64_t link_index, Random& random) const override {
    const uint64_t site = link_index / kLinksPerSite;
    const uint64_t region_index = site * region_count_ / site_count();
    const bool is_first_site = site == GetFirstSite(region_index);
    if (is_first_site && region_index > 0 && link_index % kLinksPerSite < kBridgesPerPair) {
      return {DrawSite(region_index, random), DrawSite(region_index - 1, random),
              DrawCostUnits(region_count_ + 1, random)};
    }
    if (!is_first_site && link_index % kLinksPerSite == 0) {
      return {site, site - 1, DrawCostUnits(0, random)};
    }
    return {site, DrawSite(region_index, random), DrawCostUnits(region_index + 1, random)};
  }

 private:
  // The cost is strictly between `min_cost` and min_cost + 1.
  static int64_t DrawCostUnits(uint64_t min_cost, Random& random) {
    return static_cast<int64_t>(min_cost * kUnitsPerCost + 1 + random.DrawBelow(kUnitsPerCost - 1));
  }

  uint64_t GetFirstSite(uint64_t region_index) const {
    return (region_index * site_count() + region_count_ - 1) / region_count_;
  }

  uint64_t DrawSite(uint64_t region_index, Random& random) const {
    const uint64_t first_site = GetFirstSite(region_index);
    return first_site + random.DrawBelow(GetFirstSite(region_index + 1) - first_site);
  }

  const uint64_t region_count_;
};

}  // namespace

std::unique_ptr<SyntheticGraph> SyntheticGraph::Create(Topology topology, uint64_t site_count,
                                                       uint64_t seed) {
  if (site_count < kMinSiteCount || site_count > kMaxSiteCount) {
    throw InputError(
        fmt::format("site_count={} is outside [{}, {}]", site_count, kMinSiteCount, kMaxSiteCount));
  }
  if (topology == Topology::kMetro) return std::make_unique<MetroGraph>(site_count, seed);
  if (topology == Topology::kClusters || topology == Topology::kTowns) {
    const uint64_t cluster_count = topology == Topology::kTowns ? site_count / kSitesPerTown : 16;
    return std::make_unique<ClusteredGraph>(site_count, cluster_count, seed);
  }
  if (topology == Topology::kTies) return std::make_unique<TiedGraph>(site_count, seed);
  if (topology == Topology::kTwoRegions || topology == Topology::kSixtyFourRegions) {
    const uint64_t region_count = topology == Topology::kTwoRegions ? 2 : 64;
    return std::make_unique<RegionGraph>(site_count, region_count, seed);
  }
  const uint64_t hub_degree =
      topology == Topology::kHubs ? std::min(kMaxHubDegree, site_count * 2 / 5) : 0;
  return std::make_unique<RandomGraph>(site_count, hub_degree, seed);
}

IndexedLink SyntheticGraph::GetIndexedLink(uint64_t link_index) const {
  Random random(seed_, link_index);
  return DrawLink(link_index, random);
}

LinkId SyntheticGraph::GetLinkId(uint64_t link_index) const {
  return LinkId(MakeSparseId(link_index, 2 * seed_ + 1));
}

SiteId SyntheticGraph::GetSiteId(uint64_t site_index) const {
  return SiteId(MakeSparseId(site_index, 2 * seed_ + 2));
}

Link SyntheticGraph::MakeLink(uint64_t link_index, const IndexedLink& link) const {
  return {GetLinkId(link_index), GetSiteId(link.site_a), GetSiteId(link.site_b),
          MakeCost(link.cost_units)};
}

uint64_t SyntheticGraph::GetLinkIndexOfRow(uint64_t row_index) const {
  // A prime above every link count, so the multiplication is a permutation.
  constexpr uint64_t kStride = 2'654'435'761;
  static_assert(kMaxSiteCount * kLinksPerSite + kMaxSiteCount / 2 < kStride);
  return row_index * kStride % link_count();
}

}  // namespace spantree::workload
