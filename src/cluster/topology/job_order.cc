#include "cluster/topology/job_order.h"

#include <algorithm>
#include <ranges>
#include <span>

#include "cluster/topology/cell_layout.h"
#include "rpc/failure_monitor.h"

namespace spantree {
namespace {

// A job itself slows a one-core node, and processors differ by a factor of 2.
constexpr uint64_t kMaxSlowdown = 3;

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

using ForestConditionSource = std::function<ReplicaCondition(NodeId)>;

// Epochs hedge around a starved cell, but each waits for the coordinator.
void ReplaceStarvedCoordinator(wire::Placement& placement, const ClusterOptions& options,
                               const ForestConditionSource& get_forest) {
  const std::span<NodeId> nodes = GetHomeNodes(placement);
  const size_t cell_count = CountCells(placement, options);
  if (nodes.empty()) return;
  const NodeId coordinator =
      nodes[CountEpochJobs(placement, options) > cell_count ? cell_count : 0];
  for (const NodeId node : nodes | std::views::reverse) {
    const ReplicaCondition condition = get_forest(node);
    if (FindReplica(placement.forest(), node) && condition.has_replica && condition.is_healthy &&
        FailureMonitor::IsStarved(options.timeouts, get_forest(coordinator).timer_lateness,
                                  condition.timer_lateness)) {
      return ExchangeJobs(placement, coordinator, node);
    }
  }
}

void MoveJobsToReadReplicas(wire::Placement& placement, const ClusterOptions& options,
                            const ForestConditionSource& get_forest) {
  const std::span<NodeId> nodes = GetHomeNodes(placement);
  const size_t job_count = CountEpochJobs(placement, options);
  std::vector<NodeId> read_replicas;
  std::ranges::copy_if(
      nodes.subspan(job_count), std::back_inserter(read_replicas), [&](NodeId node) {
        return FindReplica(placement.forest(), node) && get_forest(node).has_replica;
      });
  if (read_replicas.empty()) return;
  std::vector<uint64_t> durations;
  for (const NodeId node : nodes) durations.push_back(get_forest(node).apply_ns_per_change);
  std::ranges::sort(durations);
  std::vector<Duration> latenesses;
  for (const NodeId node : nodes) latenesses.push_back(get_forest(node).timer_lateness);
  std::ranges::sort(latenesses);
  const auto is_slow = [&, median = durations.at(durations.size() / 2)](NodeId node) {
    const ReplicaCondition condition = get_forest(node);
    return (median > 0 && condition.apply_ns_per_change > kMaxSlowdown * median) ||
           FailureMonitor::IsStarved(options.timeouts, condition.timer_lateness,
                                     latenesses.at(latenesses.size() / 2));
  };
  for (const NodeId node : nodes.first(job_count)) {
    // The last read replica has all the reads, and would be a slower cell than the remaining ones.
    if (read_replicas.size() <= 1) return;
    const NodeId fastest = std::ranges::min(read_replicas, {}, [&](NodeId replica) {
      const uint64_t duration = get_forest(replica).apply_ns_per_change;
      return std::tuple(is_slow(replica), duration == 0, duration);
    });
    const bool is_lost = !FindReplica(placement.forest(), node) || get_forest(node).is_lost;
    if (!is_lost && (!is_slow(node) || is_slow(fastest))) continue;
    std::erase(read_replicas, fastest);
    ExchangeJobs(placement, node, fastest);
  }
}

}  // namespace

void ReassignFaultyJobs(wire::Placement& placement, const ClusterOptions& options,
                        const ConditionSource& get_condition) {
  const auto get_forest = [&](NodeId node) {
    return get_condition({node, ServiceKind::kForest}, {});
  };
  MoveJobsToReadReplicas(placement, options, get_forest);
  ReplaceStarvedCoordinator(placement, options, get_forest);
}

}  // namespace spantree
