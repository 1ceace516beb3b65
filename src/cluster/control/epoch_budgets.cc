#include "cluster/control/epoch_budgets.h"

#include "cluster/topology/epoch_memory.h"
#include "cluster/topology/sizing.h"

namespace spantree {
namespace {

// `free_bytes` exclude the node's reserve for an epoch. A report from during an epoch includes that
// epoch's memory, so the reserve always counts.
EpochBudget MakeBudget(const wire::NodeInfo& node, const EpochRole& role, GraphCounts graph,
                       uint64_t free_bytes, std::optional<Version> accounted_version) {
  const uint64_t reserve_bytes = GetEpochReserveBytes(role, node.memory_bytes());
  const uint64_t full_node_bytes = GetFullNodeEpochBytes(role, node.memory_bytes());
  const auto limit_update_count = [=](uint64_t update_count, PendingUpdates pending) {
    // Each put may add a link between two new sites.
    const GraphCounts growth{2 * pending.put_count, pending.put_count};
    const uint64_t pending_bytes =
        ComputeBacklogBytes(role, pending.update_count) +
        (role.has_forest ? growth.site_count * kMemoryBytesPerNewSite : 0) +
        growth.link_count * role.replica_count * kMemoryBytesPerLink / role.slot_count;
    const GraphCounts grown_graph{graph.site_count + growth.site_count,
                                  graph.link_count + growth.link_count};
    const uint64_t max_count = FindMaxEpochUpdateCount(
        role, grown_graph, reserve_bytes + free_bytes - std::min(free_bytes, pending_bytes),
        update_count);
    if (role.has_forest) return max_count;
    // Deletes are the remedy for a full node. After an import, the reserves of a shard node for its
    // rebuilds can cover the margin above the threshold, which a batch may use nevertheless.
    return std::max(max_count,
                    FindMaxEpochUpdateCount(role, grown_graph, full_node_bytes,
                                            std::min<uint64_t>(update_count, kUpdatesPerBatch)));
  };
  return {node.id(), accounted_version, role.has_forest, limit_update_count};
}

EpochBudget MakeFullNodeBudget(const wire::NodeInfo& node, const EpochRole& role) {
  return MakeBudget(node, role, GraphCounts(),
                    GetFullNodeEpochBytes(role, node.memory_bytes()) -
                        GetEpochReserveBytes(role, node.memory_bytes()),
                    /*accounted_version=*/std::nullopt);
}

// Also returns the lowest version that the counts include, unless the forest has no serving
// replica.
std::pair<GraphCounts, std::optional<Version>> FindGraphCounts(const ReportTable& reports) {
  GraphCounts graph;
  if (const uint64_t link_count = reports.EstimateLinkCount()) graph.link_count = link_count;
  std::optional<Version> version;
  for (const NodeId node : reports.placement().forest().nodes()) {
    if (!reports.IsServing({node, ServiceKind::kForest}, Slot())) continue;
    const wire::ReplicaReport& report = *reports.FindReport({node, ServiceKind::kForest}, Slot());
    if (version > Version(report.accounted_version())) continue;
    version = Version(report.accounted_version());
    graph.site_count = report.site_count();
  }
  return {graph, version};
}

}  // namespace

std::vector<EpochBudget> ListEpochBudgets(const ReportTable& reports) {
  const auto [graph, graph_version] = FindGraphCounts(reports);
  std::vector<EpochBudget> budgets;
  for (const auto& [id, role] : ListEpochRoles(reports.placement())) {
    const wire::NodeInfo& node = *FindNode(reports.placement(), id);
    // Each service reports the memory of the whole node.
    const Address address{id, role.has_forest ? ServiceKind::kForest : ServiceKind::kShard};
    const ReportTable::ServiceState& state = reports.services().at(address);
    if (reports.AwaitsFirstReport(address)) {
      budgets.push_back(MakeFullNodeBudget(node, role));
      continue;
    }
    std::optional<Version> version;
    for (const wire::ReplicaReport& replica : state.report.replicas()) {
      if (!replica.is_serving() || !reports.IsReachable(state)) continue;
      version = std::min(Version(replica.accounted_version()),
                         version.value_or(graph_version.value_or(Version(UINT64_MAX))));
    }
    if (!state.report_time || (!version && role.replica_count == 0)) continue;
    const uint64_t free_bytes =
        node.memory_bytes() - std::min(node.memory_bytes(), state.report.required_memory_bytes());
    budgets.push_back(MakeBudget(node, role, graph, free_bytes, version));
  }
  return budgets;
}

std::vector<EpochBudget> ListFallbackEpochBudgets(const wire::Placement& placement) {
  std::vector<EpochBudget> budgets;
  for (const auto& [id, role] : ListEpochRoles(placement)) {
    budgets.push_back(MakeFullNodeBudget(*FindNode(placement, id), role));
  }
  return budgets;
}

}  // namespace spantree
