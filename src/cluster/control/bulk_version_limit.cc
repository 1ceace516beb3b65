#include "cluster/control/bulk_version_limit.h"

#include "cluster/control/epoch_budgets.h"
#include "cluster/topology/sizing.h"

namespace spantree {
namespace {

// The part of a node's memory above the default max_memory_utilization.
constexpr double kMarginFraction = 0.1;
// A service may report no progress for this long because it is busy with a backlog. A dead or
// stalled one delays puts no longer.
constexpr Duration kProgressTimeout = std::chrono::seconds(10);
constexpr uint64_t kPutsPerRestoreRequest = 30'000;  // The client's kRowsPerBulkRequest.
// A node of up to this size needs all of its reserves to load a bulk run.
constexpr double kMaxNodeBytesWithoutRestoreMargin = 128 << 20;
// One of up to this size needs its reserve for an epoch for that.
constexpr double kMaxNodeBytesWithoutLentReserve = 256 << 20;

// A node releases its free pages only when it is short of memory, so one with room may report
// little. Half of the margin therefore counts as free, or more if the largest request needs it. A
// leaving node keeps the memory of that request, since it may be loading other replicas.
double GetUsableMarginBytes(const wire::NodeInfo& node, bool is_leaving) {
  const double margin_bytes = kMarginFraction * node.memory_bytes();
  if (is_leaving) return std::clamp(margin_bytes - kMaxRequestMemoryBytes, 0.0, margin_bytes / 2);
  const double epoch_bytes =
      GetRoles(node).forest ? GetEpochReserveBytes(ServiceKind::kForest, node.memory_bytes()) : 0;
  return std::clamp<double>(kMaxRequestMemoryBytes, margin_bytes / 2, margin_bytes + epoch_bytes);
}

std::map<NodeId, double> ComputeBytesPerPut(const wire::Placement& placement,
                                            double extra_forest_bytes) {
  std::map<NodeId, double> bytes_per_put;
  VisitReplicaSets(
      placement, [&](const wire::ReplicaSet& replicas, ServiceKind service, Slot slot) {
        for (const NodeId node : replicas.nodes()) {
          bytes_per_put[node] += service == ServiceKind::kForest
                                     ? 2.0 * kMemoryBytesPerNewSite + extra_forest_bytes
                                     : 1.0 * kMemoryBytesPerLink / slot.count();
        }
      });
  return bytes_per_put;
}

// The budgets of the other forest nodes say nothing about these.
std::set<NodeId> FindSmallForestNodes(const wire::Placement& placement) {
  const auto get_bytes = [&](NodeId node) { return FindNode(placement, node)->memory_bytes(); };
  std::set<NodeId> nodes(placement.forest().nodes().begin(), placement.forest().nodes().end());
  uint64_t max_bytes = 0;
  for (const NodeId node : nodes) max_bytes = std::max(max_bytes, get_bytes(node));
  std::erase_if(nodes, [&](NodeId node) { return get_bytes(node) >= max_bytes / 4 * 3; });
  return nodes;
}

// The free memory of a node that has allowed for the puts through `accounted_version`.
struct FreeMemory {
  Version accounted_version;
  uint64_t byte_count;
};

// All forest replicas find the same sites in a bulk run. So one whose jobs are slow is charged what
// a faster one has measured for the puts between them, instead of two new sites per put. This
// excludes a node with slots, whose free memory must also hold the links of those puts.
FreeMemory GetFreeMemory(const ReportTable& reports, NodeId node,
                         const wire::ServiceReport& service, const wire::ReplicaReport& replica) {
  FreeMemory memory{Version(replica.accounted_version()), service.free_memory_bytes()};
  const wire::Placement& placement = reports.placement();
  if (static_cast<ServiceKind>(service.service()) != ServiceKind::kForest ||
      GetRoles(*FindNode(placement, node)).shard) {
    return memory;
  }
  const auto get_max_history_bytes = [&](NodeId id) -> double {
    return GetMaxHistoryBytes(FindNode(placement, id)->memory_bytes());
  };
  for (const NodeId peer_node : placement.forest().nodes()) {
    const Address address{peer_node, ServiceKind::kForest};
    const wire::ReplicaReport* peer = reports.FindReport(address, Slot());
    if (peer == nullptr || peer->version() != replica.version() ||
        peer->accounted_version() <= memory.accounted_version.value) {
      continue;
    }
    const ReportTable::ServiceState& peer_state = reports.services().at(address);
    if (!reports.IsReachable(peer_state)) continue;
    // memory_bytes includes the history, which may be smaller on a smaller node.
    const double site_bytes =
        1.0 * peer->memory_bytes() - replica.memory_bytes() +
        std::max(get_max_history_bytes(node) - get_max_history_bytes(peer_node), 0.0);
    const double growth_bytes = std::max(
        {0.0, site_bytes / kMemoryBytesPerSite * kMemoryBytesPerNewSite,
         1.0 * peer_state.report.required_memory_bytes() - service.required_memory_bytes()});
    // Otherwise the worst case is the better bound.
    const uint64_t put_count = peer->accounted_version() - replica.accounted_version();
    if (growth_bytes >=
        std::min(service.free_memory_bytes(), put_count * 2 * kMemoryBytesPerNewSite))
      continue;
    memory = {Version(peer->accounted_version()),
              service.free_memory_bytes() - static_cast<uint64_t>(growth_bytes)};
  }
  return memory;
}

// Calls `visit(node, state, report)` for each replica that has reported an accounted version.
// Returns true if that has returned true for a replica of the forest and of each active slot.
template <class Visitor>
bool VisitAccountedReplicas(const ReportTable& reports, Visitor visit) {
  bool is_complete = true;
  VisitReplicaSets(reports.placement(), [&](const wire::ReplicaSet& replicas, ServiceKind service,
                                            Slot slot) {
    bool has_report = service == ServiceKind::kShard && !IsActiveSlot(reports.placement(), slot);
    for (const NodeId node : replicas.nodes()) {
      const wire::ReplicaReport* report = reports.FindReport({node, service}, slot);
      if (report == nullptr || !report->has_accounted_version()) continue;
      has_report |= visit(node, reports.services().at({node, service}), *report);
    }
    is_complete &= has_report;
  });
  return is_complete;
}

}  // namespace

Version ComputeBulkVersionLimit(const ReportTable& reports) {
  const std::map<NodeId, double> bytes_per_put =
      ComputeBytesPerPut(reports.placement(), /*extra_forest_bytes=*/0);
  Version limit(UINT64_MAX);
  const auto lower_limit = [&](NodeId node, const ReportTable::ServiceState& state,
                               const wire::ReplicaReport& report) {
    if (!reports.IsReachable(state)) return false;
    const FreeMemory memory = GetFreeMemory(reports, node, state.report, report);
    const auto put_count = static_cast<uint64_t>(memory.byte_count / bytes_per_put.at(node));
    limit = std::min(limit, memory.accounted_version + put_count);
    return true;
  };
  return VisitAccountedReplicas(reports, lower_limit) ? limit : Version(0);
}

PutLimit ComputePutLimit(const ReportTable& reports, const LeavingNodeCheck& is_leaving,
                         TimePoint now) {
  const wire::Placement& placement = reports.placement();
  const std::map<NodeId, double> bytes_per_put = ComputeBytesPerPut(placement, kEpochBytesPerPut);
  const std::set<NodeId> small_nodes = FindSmallForestNodes(placement);
  std::vector<PutBudget> budgets;
  const auto add_budget = [&](NodeId node, const ReportTable::ServiceState& state,
                              const wire::ReplicaReport& report) {
    const bool is_serving = report.is_serving() && reports.IsReachable(state);
    const bool may_be_outgrown = is_leaving(node) || small_nodes.contains(node);
    if (is_serving || (may_be_outgrown && now - state.progress_time < kProgressTimeout)) {
      const FreeMemory memory = GetFreeMemory(reports, node, state.report, report);
      const double byte_count =
          memory.byte_count + GetUsableMarginBytes(*FindNode(placement, node), is_leaving(node));
      budgets.push_back({memory.accounted_version,
                         static_cast<uint64_t>(byte_count / bytes_per_put.at(node)), node,
                         is_leaving(node), is_serving});
    }
    return is_serving;
  };
  PutLimit limit = ComputeFallbackPutLimit(placement);
  limit.is_complete = VisitAccountedReplicas(reports, add_budget);
  limit.epoch_budgets = ListEpochBudgets(reports);
  std::ranges::sort(budgets, {}, [](const PutBudget& budget) {
    return std::pair(budget.accounted_version, budget.put_count);
  });
  for (const PutBudget& budget : budgets) {
    if (limit.budgets.empty() || budget.put_count < limit.budgets.back().put_count) {
      limit.budgets.push_back(budget);
    }
  }
  return limit;
}

double GetFreeRestoreMarginBytes(const wire::NodeInfo& node, const wire::ServiceReport& report,
                                 const ClusterOptions& options) {
  const double excess_bytes =
      report.required_memory_bytes() - options.max_memory_utilization * node.memory_bytes();
  const bool has_max_site_count =
      static_cast<ServiceKind>(report.service()) == ServiceKind::kForest &&
      !report.replicas().empty() &&
      report.replicas(0).memory_bytes() / kMemoryBytesPerSite >= options.max_site_count;
  // Without excess_bytes, the node has a lower limit than `options`.
  if (has_max_site_count || excess_bytes <= 0) return 0;
  // The usable_bytes of a small forest node include a part of its epoch reserve. The puts keep
  // only half of them, since the other half is for their epoch.
  const double usable_bytes = GetUsableMarginBytes(node, /*is_leaving=*/false);
  const double margin_bytes =
      std::clamp(kMarginFraction * node.memory_bytes(), usable_bytes / 2, usable_bytes);
  const double max_margin_bytes = (node.memory_bytes() - kMaxNodeBytesWithoutRestoreMargin) / 3;
  const double lent_bytes = std::clamp<double>(
      node.memory_bytes() - kMaxNodeBytesWithoutLentReserve, 0,
      GetEpochReserveBytes(GetRoles(node).forest ? ServiceKind::kForest : ServiceKind::kShard,
                           node.memory_bytes()));
  return std::max(std::min(margin_bytes, max_margin_bytes) + lent_bytes - excess_bytes, 0.0);
}

void AddRestoreBudgets(const ReportTable& reports, const LeavingNodeCheck& is_leaving,
                       const ClusterOptions& options, PutLimit& limit) {
  const std::map<NodeId, double> bytes_per_put =
      ComputeBytesPerPut(reports.placement(), kEpochBytesPerPut);
  VisitAccountedReplicas(reports, [&](NodeId node, const ReportTable::ServiceState& state,
                                      const wire::ReplicaReport& report) {
    if (!state.report.is_memory_full() || !reports.IsReachable(state)) return false;
    const double byte_count =
        GetFreeRestoreMarginBytes(*FindNode(reports.placement(), node), state.report, options);
    const auto put_count = static_cast<uint64_t>(byte_count / bytes_per_put.at(node));
    limit.budgets.push_back({Version(report.accounted_version()),
                             std::max(put_count, kPutsPerRestoreRequest), node, is_leaving(node)});
    return true;
  });
}

PutLimit ComputeFallbackPutLimit(const wire::Placement& placement) {
  PutLimit limit{.epoch_budgets = ListFallbackEpochBudgets(placement)};
  for (const auto& [node, bytes_per_put] :
       ComputeBytesPerPut(placement, /*extra_forest_bytes=*/0)) {
    const double byte_count = kMarginFraction * FindNode(placement, node)->memory_bytes();
    const auto put_count = static_cast<uint64_t>(byte_count / bytes_per_put);
    if (put_count >= limit.fallback_put_count) continue;
    limit.fallback_put_count = put_count;
    limit.fallback_node = node;
  }
  return limit;
}

}  // namespace spantree
