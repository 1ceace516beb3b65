#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "graph/union_find.h"
#include "workload/region_stream.h"

namespace spantree::workload {
namespace {

std::unique_ptr<SyntheticGraph> CreateMetroGraph(uint64_t site_count, uint64_t seed) {
  return CreateGraph({WorkloadKind::kRegionReprice, site_count, seed});
}

// The new cost of each link, by link index, from one pass of each partition's stream.
std::map<uint64_t, Cost> DrawRepricing(const SyntheticGraph& graph, uint32_t partition_count = 1) {
  std::map<LinkId, Cost> costs_by_id;
  for (uint32_t index = 0; index < partition_count; ++index) {
    RepricingStream stream(graph, {index, partition_count});
    for (uint64_t count = stream.CountLinks(); count > 0; --count) {
      const Update update = stream.DrawUpdate();
      EXPECT_EQ(update.operation, Operation::kReprice);
      EXPECT_TRUE(costs_by_id.emplace(update.link.id, update.link.cost).second);
    }
  }
  std::map<uint64_t, Cost> costs;
  for (uint64_t index = 0; index < graph.link_count(); ++index) {
    const auto entry = costs_by_id.find(graph.GetLinkId(index));
    if (entry != costs_by_id.end()) costs.emplace(index, entry->second);
  }
  return costs;
}

std::vector<bool> MarkRepricedSites(const SyntheticGraph& graph) {
  std::vector<bool> is_repriced(graph.site_count());
  for (const auto& [index, cost] : DrawRepricing(graph)) {
    is_repriced[graph.GetIndexedLink(index).site_a] = true;
  }
  return is_repriced;
}

TEST(RepricingTest, PartitionsRepriceATenthOfTheLinksOnceEach) {
  const auto graph = CreateMetroGraph(30'003, /*seed=*/2);
  const auto costs = DrawRepricing(*graph);
  EXPECT_EQ(costs.size(), graph->link_count() / 10);
  const auto get_index = [](const auto& entry) { return entry.first; };
  EXPECT_TRUE(std::ranges::equal(costs, DrawRepricing(*graph, 3), {}, get_index, get_index));
}

TEST(RepricingTest, TheRegionsLinksConnectItsSitesAndSeldomLeaveIt) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const auto graph = CreateMetroGraph(seed * seed * 2'000, seed);
    const std::vector<bool> is_repriced = MarkRepricedSites(*graph);
    UnionFind sets(graph->site_count());
    int64_t component_count = std::ranges::count(is_repriced, true);
    uint64_t inner_link_count = 0;
    for (const auto& [index, cost] : DrawRepricing(*graph)) {
      const IndexedLink link = graph->GetIndexedLink(index);
      if (!is_repriced[link.site_b]) continue;
      ++inner_link_count;
      component_count -= sets.Unite(link.site_a, link.site_b);
    }
    EXPECT_EQ(component_count, 1) << seed;
    EXPECT_GT(inner_link_count, graph->link_count() / 10 * 3 / 4) << seed;
  }
}

// Cost is proportional to distance, so the most expensive link measures the diameter.
TEST(RepricingTest, TheRegionsCitiesAreNeighbours) {
  size_t max_city_count = 0;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    const auto graph = CreateMetroGraph(200'000, seed);
    const std::vector<bool> is_repriced = MarkRepricedSites(*graph);
    int64_t graph_diameter = 0;
    int64_t region_diameter = 0;
    for (uint64_t index = 0; index < graph->link_count(); ++index) {
      const auto [site_a, site_b, cost_units] = graph->GetIndexedLink(index);
      graph_diameter = std::max(graph_diameter, cost_units);
      if (is_repriced[site_a] && is_repriced[site_b]) {
        region_diameter = std::max(region_diameter, cost_units);
      }
    }
    EXPECT_LT(region_diameter, graph_diameter / 2) << seed;
    max_city_count = std::max(max_city_count, graph->SelectRegion(graph->link_count() / 10).size());
  }
  EXPECT_GE(max_city_count, 5);
}

TEST(RepricingTest, ChangesTheOrderOfTheRegionsLinks) {
  const auto graph = CreateMetroGraph(10'000, /*seed=*/3);
  std::map<LinkKey, Cost> new_costs;
  size_t lowered_count = 0;
  for (const auto& [index, cost] : DrawRepricing(*graph)) {
    new_costs.emplace(GetKey(graph->GetLink(index)), cost);
    lowered_count += cost < graph->GetLink(index).cost;
  }
  // A common factor would invert no pair of successive links, and a shuffle half of them.
  size_t inverted_count = 0;
  for (auto entry = std::next(new_costs.begin()); entry != new_costs.end(); ++entry) {
    inverted_count += entry->second < std::prev(entry)->second;
  }
  EXPECT_GT(inverted_count, new_costs.size() * 45 / 100);
  EXPECT_NEAR(lowered_count, new_costs.size() * 0.5, new_costs.size() * 0.05);
}

}  // namespace
}  // namespace spantree::workload
