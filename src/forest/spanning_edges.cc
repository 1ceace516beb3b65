#include "forest/spanning_edges.h"

#include <atomic>

#include "graph/parallel_algorithms.h"

namespace spantree {
namespace {

constexpr uint64_t kNoWeight = UINT64_MAX;

template <class Value>
Value LoadValue(Value& value) {
  return std::atomic_ref(value).load(std::memory_order_relaxed);
}

template <class Value>
void StoreValue(Value& target, Value value) {
  std::atomic_ref(target).store(value, std::memory_order_relaxed);
}

// The edges of one task.
struct Part {
  std::span<WeightedEdge> edges;         // Neither selected nor rejected yet.
  std::span<uint32_t> selected_indexes;  // Has room after it for `edges`.
};

// A round calls OfferEdges for all remaining edges, and then ContractEdges. Threads may make
// concurrent calls of the same method.
class Components {
 public:
  Components(uint32_t node_count, const std::function<LinkKey(uint32_t)>& get_key)
      : nodes_(GenerateValues(node_count, [](uint32_t node) { return Node{kNoWeight, node}; })),
        get_key_(get_key) {}

  // Replaces the nodes of `edges` by their roots, and records the lightest edge of each root.
  // Returns the edges between different roots, which it moves to the front.
  std::span<WeightedEdge> OfferEdges(std::span<WeightedEdge> edges) {
    size_t kept_count = 0;
    for (size_t index = 0; index < edges.size(); ++index) {
      PrefetchNodes(edges, index + kPrefetchDistance);
      const auto [weight, nodes] = edges[index];
      const std::array roots = {FindRoot(nodes[0]), FindRoot(nodes[1])};
      if (roots[0] == roots[1]) continue;
      edges[kept_count++] = {weight, roots};
      LowerWeight(nodes_[roots[0]].lightest_weight, weight);
      LowerWeight(nodes_[roots[1]].lightest_weight, weight);
    }
    return edges.first(kept_count);
  }

  // Attaches each root to the other end of its lightest edge, which it selects.
  void ContractEdges(Part& part) {
    const std::span edges = part.edges;
    uint32_t* next_index = std::to_address(part.selected_indexes.end());
    size_t kept_count = 0;
    Node unused_node;
    for (size_t index = 0; index < edges.size(); ++index) {
      PrefetchNodes(edges, index + kPrefetchDistance);
      const WeightedEdge edge = edges[index];
      // Of two roots with the same lightest edge, the lower one remains a root.
      const auto [low, high] = std::ranges::minmax({edge.nodes[0], edge.nodes[1]});
      const size_t is_low_lightest = LoadValue(nodes_[low].lightest_weight) == edge.weight;
      const size_t is_high_lightest = LoadValue(nodes_[high].lightest_weight) == edge.weight;
      // The cases are equally likely, so they select by index and not by branches. Resetting a
      // weight changes the comparison for no other edge.
      const std::array targets = {&unused_node, &nodes_[low], &nodes_[high], &nodes_[high]};
      const std::array remaining_roots = {&unused_node, &nodes_[low]};
      StoreValue(targets[is_low_lightest + 2 * is_high_lightest]->parent,
                 high ^ ((low ^ high) & -static_cast<uint32_t>(is_high_lightest)));
      StoreValue(remaining_roots[is_low_lightest & is_high_lightest]->lightest_weight, kNoWeight);
      *next_index = static_cast<uint32_t>(edge.weight);
      next_index += is_low_lightest | is_high_lightest;
      edges[kept_count] = edge;
      kept_count += 1 - (is_low_lightest | is_high_lightest);
    }
    part = {edges.first(kept_count), {part.selected_indexes.data(), next_index}};
  }

 private:
  struct Node {
    uint64_t lightest_weight;
    uint32_t parent;  // A root is its own.
  };

  [[gnu::always_inline]] void PrefetchNodes(std::span<const WeightedEdge> edges, size_t index) {
    for (const uint32_t node : edges[std::min(index, edges.size() - 1)].nodes) {
      __builtin_prefetch(&nodes_[node]);
    }
  }

  // Halves the path. A concurrent call also writes only an ancestor.
  uint32_t FindRoot(uint32_t node) {
    while (true) {
      const uint32_t parent = LoadValue(nodes_[node].parent);
      const uint32_t grandparent = LoadValue(nodes_[parent].parent);
      if (grandparent == parent) return parent;
      StoreValue(nodes_[node].parent, grandparent);
      node = grandparent;
    }
  }

  bool IsLighter(uint64_t left, uint64_t right) const {
    if ((left ^ right) >> 32 != 0 || right == kNoWeight) [[likely]] {
      return left < right;
    }
    return std::pair(get_key_(left), left) < std::pair(get_key_(right), right);
  }

  void LowerWeight(uint64_t& target, uint64_t weight) const {
    for (uint64_t current = LoadValue(target); IsLighter(weight, current);) {
      if (std::atomic_ref(target).compare_exchange_weak(current, weight, std::memory_order_relaxed))
        return;
    }
  }

  UninitializedVector<Node> nodes_;
  const std::function<LinkKey(uint32_t)>& get_key_;
};

}  // namespace

UninitializedVector<uint32_t> SelectSpanningEdges(uint32_t node_count,
                                                  UninitializedVector<WeightedEdge> edges,
                                                  const std::function<LinkKey(uint32_t)>& get_key) {
  Components components(node_count, get_key);
  const IndexRanges ranges(edges.size());
  std::vector<Part> parts(ranges.size());
  UninitializedVector<uint32_t> part_indexes(edges.size());
  ranges.VisitRanges([&](size_t range, size_t begin, size_t end) {
    parts[range] = {components.OfferEdges(std::span(edges).subspan(begin, end - begin)),
                    std::span(part_indexes).subspan(begin, 0)};
  });
  while (true) {
    size_t edge_count = 0;
    for (const Part& part : parts) edge_count += part.edges.size();
    if (edge_count == 0) break;
    const size_t thread_count = std::min(IndexRanges(edge_count).size(), GetComputeThreadCount());
    RunInParallel(parts.size(), thread_count,
                  [&](size_t index) { components.ContractEdges(parts[index]); });
    RunInParallel(parts.size(), thread_count, [&](size_t index) {
      parts[index].edges = components.OfferEdges(parts[index].edges);
    });
  }
  UninitializedVector<uint32_t> selected_indexes;
  AppendParts(parts, selected_indexes, &Part::selected_indexes);
  return selected_indexes;
}

}  // namespace spantree
