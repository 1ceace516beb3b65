#include "cluster/topology/primary_choice.h"

#include <algorithm>

namespace spantree {

std::map<Slot, NodeId> ChooseSubstitutePrimaries(const wire::Placement& placement,
                                                 const std::set<NodeId>& slow_nodes) {
  if (slow_nodes.empty()) return {};
  std::map<NodeId, int> free_counts;  // Of further slots that each node may take.
  std::vector<std::pair<Slot, std::vector<NodeId>>> candidates;
  for (const Slot slot : ListSlots(placement)) {
    const auto& nodes = FindSlotReplicas(placement, slot).nodes();
    if (nodes.empty()) continue;
    ++free_counts[nodes[0]];
    if (!slow_nodes.contains(nodes[0])) continue;
    std::vector<NodeId> fast_nodes(nodes.begin(), nodes.end());
    std::erase_if(fast_nodes, [&](NodeId node) { return slow_nodes.contains(node); });
    if (!fast_nodes.empty()) candidates.emplace_back(slot, std::move(fast_nodes));
  }
  // The slots with the fewest candidates choose first.
  std::ranges::stable_sort(candidates, {}, [](const auto& entry) { return entry.second.size(); });
  std::map<Slot, NodeId> primaries;
  for (const auto& [slot, nodes] : candidates) {
    const NodeId node = std::ranges::max(
        nodes, {}, [&](NodeId each) { return free_counts.try_emplace(each, 1).first->second; });
    if (int& free_count = free_counts.try_emplace(node, 1).first->second; free_count > 0) {
      --free_count;
      primaries[slot] = node;
    }
  }
  return primaries;
}

}  // namespace spantree
