// The updates of `tree-raises`, which follow the tree without maintaining a dynamic one.
//
// A round raises or deletes each link of the tree that the earlier rounds left, once and in random
// order. No link becomes cheaper, so by the cut rule each stays in the tree until its own update.
// That holds for any order within a round, so concurrent streams need no coordination.
#pragma once

#include <deque>
#include <mutex>
#include <span>
#include <vector>

#include "workload/synthetic_graph.h"

namespace spantree::workload {

// Thread-safe. Stores 16 bytes per update, and from the second round on 8 bytes per link.
class RaiseRounds {
 public:
  static constexpr int64_t kDeletedCostUnits = -1;

  struct LinkChange {
    uint32_t link_index;
    int64_t cost_units;  // The new cost, or kDeletedCostUnits.
  };

  RaiseRounds(const SyntheticGraph& graph, std::span<const uint32_t> initial_tree,
              size_t thread_count);

  // Computes the missing rounds up to `round_index`, each by one run of Kruskal's algorithm. The
  // result is valid as long as this object.
  std::span<const LinkChange> GetRound(size_t round_index);

 private:
  // A graph after changes. A deleted link appears as a self-loop, which no tree contains.
  class ChangedGraph : public SyntheticGraph {
   public:
    explicit ChangedGraph(const SyntheticGraph& initial_graph)
        : SyntheticGraph(initial_graph), initial_graph_(initial_graph) {}

    IndexedLink DrawLink(uint64_t link_index, Random& random) const override;
    void ApplyChanges(std::span<const LinkChange> changes);

   private:
    const SyntheticGraph& initial_graph_;
    std::vector<int64_t> cost_units_;  // By link index; 0 for an unchanged link.
  };

  void AppendRound(std::span<const uint32_t> tree);

  const size_t thread_count_;
  std::mutex mutex_;
  ChangedGraph graph_;  // Before the last of `rounds_`.
  std::deque<std::vector<LinkChange>> rounds_;
};

}  // namespace spantree::workload
