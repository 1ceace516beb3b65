#include "cluster/topology/job_order.h"

#include <algorithm>
#include <span>

#include "cluster/topology/cell_layout.h"

namespace spantree {
namespace {

std::span<NodeId> GetHomeNodes(wire::Placement& placement) {
  auto& nodes = *placement.mutable_forest()->mutable_home_nodes();
  return {nodes.mutable_data(), static_cast<size_t>(nodes.size())};
}

void ExchangeJobs(wire::Placement& placement, NodeId node, NodeId serving_node) {
  wire::ReplicaSet& forest = *placement.mutable_forest();
  for (auto* list : {forest.mutable_home_nodes(), forest.mutable_nodes()}) {
    const auto position = std::ranges::find(*list, node);
    if (position != list->end()) std::iter_swap(position, std::ranges::find(*list, serving_node));
  }
}

}  // namespace

void ReassignFaultyJobs(wire::Placement& placement, const ClusterOptions& options,
                        const ConditionSource& get_condition) {
  const auto get_forest = [&](NodeId node) {
    return get_condition({node, ServiceKind::kForest}, {});
  };
  const std::span<NodeId> nodes = GetHomeNodes(placement);
  const size_t job_count = CountEpochJobs(placement, options);
  std::vector<NodeId> read_replicas;
  std::ranges::copy_if(
      nodes.subspan(job_count), std::back_inserter(read_replicas), [&](NodeId node) {
        return FindReplica(placement.forest(), node) && get_forest(node).has_replica;
      });
  for (const NodeId node : nodes.first(job_count)) {
    // The last read replica has all the reads, and would be a slower cell than the remaining ones.
    if (read_replicas.size() <= 1) return;
    if (FindReplica(placement.forest(), node) && !get_forest(node).is_lost) continue;
    const NodeId successor = std::ranges::min(
        read_replicas, {}, [&](NodeId replica) { return get_forest(replica).is_slow; });
    std::erase(read_replicas, successor);
    ExchangeJobs(placement, node, successor);
  }
}

}  // namespace spantree
