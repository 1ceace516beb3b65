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
  const auto has_memory_for = [=](const UpdateCounts& request, const UpdateCounts& pending) {
    // Each put may add a link between two new sites.
    const GraphCounts grown_graph{graph.site_count + 2 * pending.put_count,
                                  graph.slot_link_count + pending.slot_put_count};
    uint64_t byte_count =
        reserve_bytes + free_bytes - std::min(free_bytes, ComputeBacklogBytes(role, pending));
    // Deletes are the remedy for a full node. After an import, the reserves of a shard node for its
    // rebuilds can cover the margin above the threshold, which a batch may use nevertheless. Puts
    // are admitted only while a node has that margin.
    if (request.update_count <= kUpdatesPerBatch &&
        (!role.has_forest || request.put_count == request.update_count)) {
      byte_count = std::max(byte_count, full_node_bytes);
    }
    return ComputeEpochBytes(role, grown_graph, request) <= byte_count;
  };
  return {node.id(), accounted_version, has_memory_for};
}

EpochBudget MakeFullNodeBudget(const wire::NodeInfo& node, const EpochRole& role) {
  return MakeBudget(node, role, GraphCounts(),
                    GetFullNodeEpochBytes(role, node.memory_bytes()) -
                        GetEpochReserveBytes(role, node.memory_bytes()),
                    /*accounted_version=*/std::nullopt);
}

// Returns nullopt if no slot has a serving replica.
std::optional<uint64_t> FindMaxSlotLinkCount(const ReportTable& reports) {
  std::optional<uint64_t> max_count;
  for (const auto& [address, state] : reports.services()) {
    if (address.service != ServiceKind::kShard) continue;
    for (const wire::ReplicaReport& replica : state.report.replicas()) {
      if (!replica.is_serving()) continue;
      max_count = std::max(max_count.value_or(0), replica.memory_bytes() / kMemoryBytesPerLink);
    }
  }
  return max_count;
}

// Also returns the lowest version that the counts include, unless the forest has no serving
// replica.
std::pair<GraphCounts, std::optional<Version>> FindGraphCounts(const ReportTable& reports) {
  GraphCounts graph;
  if (const auto link_count = FindMaxSlotLinkCount(reports)) graph.slot_link_count = *link_count;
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
  const uint64_t forest_count =
      std::ranges::count_if(reports.placement().forest().nodes(), [&](NodeId node) {
        const Address address{node, ServiceKind::kForest};
        return reports.IsServing(address, Slot()) || reports.AwaitsFirstReport(address);
      });
  for (auto [id, role] : ListEpochRoles(reports.placement())) {
    // The remaining replicas get the certificates of the cells that have already failed.
    role.cell_count = std::clamp<uint64_t>(forest_count, 1, role.cell_count);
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
