#include "cluster/query/relay_tree.h"

#include <algorithm>

#include "cluster/topology/node_table.h"
#include "graph/ids.h"

namespace spantree {
namespace {

// Two levels below the first shard node then hold a cell of 13.
constexpr size_t kFanOut = 3;

}  // namespace

std::map<NodeId, NodeId> ChooseNextHops(const wire::Placement& placement, NodeId relay,
                                        const wire::SlotRequest& request) {
  std::map<NodeId, NodeId> next_hops;
  std::vector<NodeId> subtree_nodes;
  for (const wire::SlotRequest::Target& target : request.targets()) {
    const NodeId node = target.node();
    if (!next_hops.emplace(node, node).second || !request.uses_relay_tree() || node == relay)
      continue;
    const wire::NodeInfo* entry = FindNode(placement, node);
    if (entry != nullptr && !GetRoles(*entry).forest) subtree_nodes.push_back(node);
  }
  // Concurrent calls have different relays.
  std::ranges::sort(subtree_nodes, {},
                    [&](NodeId node) { return MixBits(request.call_id() + node); });
  const size_t child_count = request.is_from_relay() ? kFanOut : 1;
  for (size_t index = 0; index < subtree_nodes.size(); ++index) {
    next_hops[subtree_nodes[index]] = subtree_nodes[index % child_count];
  }
  return next_hops;
}

}  // namespace spantree
