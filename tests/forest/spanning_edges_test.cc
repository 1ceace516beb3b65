#include "forest/spanning_edges.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "graph/parallel_algorithms.h"
#include "graph/small_tasks.h"
#include "graph/union_find.h"

namespace spantree {
namespace {

using Edge = CompressedPaths::Edge;

UninitializedVector<uint32_t> SelectByKruskal(uint32_t node_count, const std::vector<Edge>& edges) {
  std::vector<uint32_t> order(edges.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](uint32_t index) { return edges[index].key; });
  UnionFind components(node_count);
  UninitializedVector<uint32_t> selected;
  for (const uint32_t index : order) {
    if (components.Unite(edges[index].node_a, edges[index].node_b)) selected.push_back(index);
  }
  std::ranges::sort(selected);
  return selected;
}

void ExpectKruskalResult(uint32_t node_count, const std::vector<Edge>& edges) {
  for (const size_t thread_count : {1, 4}) {
    const SmallTasks small_tasks(thread_count, 8);
    auto weighted_edges = GenerateValues(edges.size(), [&](uint32_t index) {
      const auto& [key, node_a, node_b] = edges[index];
      return MakeWeightedEdge(index, key.cost, {node_a, node_b});
    });
    auto selected = SelectSpanningEdges(node_count, std::move(weighted_edges),
                                        [&](uint32_t index) { return edges[index].key; });
    std::ranges::sort(selected);
    EXPECT_EQ(selected, SelectByKruskal(node_count, edges)) << "thread_count=" << thread_count;
  }
}

// With self-loops, parallel edges, equal keys, and different costs that have equal cost bits.
TEST(SpanningEdgesTest, EqualsKruskalOnRandomMultigraphs) {
  std::mt19937_64 random(1);
  const std::array costs = {kEmptyPathKey.cost, Cost::FromDecimal(-3), Cost::FromKey(1),
                            Cost::FromKey(2),   Cost::FromDecimal(5),  Cost::FromDecimal(7),
                            kVirtualCost};
  for (int round = 0; round < 200; ++round) {
    SCOPED_TRACE(round);
    const uint32_t node_count = 1 + random() % 200;
    const uint64_t id_count = 1 + random() % 100;
    std::vector<Edge> edges(round == 0 ? 0 : random() % 500);
    for (Edge& edge : edges) {
      edge = {{costs[random() % costs.size()], LinkId(random() % id_count)},
              static_cast<uint32_t>(random() % node_count),
              static_cast<uint32_t>(random() % node_count)};
    }
    ExpectKruskalResult(node_count, edges);
  }
}

// Increasing costs chain all nodes in one round. With the others, each round unites only pairs.
TEST(SpanningEdgesTest, EqualsKruskalOnLongCycles) {
  constexpr uint32_t kNodeCount = 4096;
  for (const bool is_increasing : {true, false}) {
    std::vector<Edge> edges;
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      const int64_t cost = is_increasing ? node : std::countr_zero(node + 1);
      edges.push_back({{Cost::FromDecimal(cost), LinkId(node)}, node, (node + 1) % kNodeCount});
    }
    ExpectKruskalResult(kNodeCount, edges);
  }
}

}  // namespace
}  // namespace spantree
