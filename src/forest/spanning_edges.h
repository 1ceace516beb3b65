// The minimum spanning forest of an unsorted edge list, by Borůvka's algorithm on the compute
// threads. The forest is unique, so the result does not depend on their number.
#pragma once

#include <array>
#include <functional>

#include "forest/tree_link.h"

namespace spantree {

struct WeightedEdge {
  // GetCostBits of its key, then its index. The cost bits decide most comparisons.
  uint64_t weight;
  std::array<uint32_t, 2> nodes;
};

constexpr WeightedEdge MakeWeightedEdge(uint32_t index, Cost cost, std::array<uint32_t, 2> nodes) {
  return {uint64_t{GetCostBits(cost)} << 32 | index, nodes};
}

// Returns the indexes of the forest's edges, in an unspecified order. Edges are ordered by
// get_key(index), and then by index. Their nodes are below `node_count`. The threads divide `edges`
// into ranges, so it is fastest if neighbouring edges have neighbouring nodes.
UninitializedVector<uint32_t> SelectSpanningEdges(uint32_t node_count,
                                                  UninitializedVector<WeightedEdge> edges,
                                                  const std::function<LinkKey(uint32_t)>& get_key);

}  // namespace spantree
