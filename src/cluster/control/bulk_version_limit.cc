#include "cluster/control/bulk_version_limit.h"

#include "cluster/control/epoch_budgets.h"
#include "cluster/topology/epoch_memory.h"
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

using Roles = std::map<NodeId, EpochRole>;
using BytesFunction = uint64_t (*)(const EpochRole&, const UpdateCounts&);

// Sets the budgets' compute_bytes, and omits those that one of an equal role implies. Each write is
// compared with the rest, whose number does not grow with the cluster. The smallest come first.
std::vector<PutBudget> CompleteBudgets(std::vector<PutBudget> budgets, const Roles& roles,
                                       BytesFunction compute_bytes) {
  std::ranges::sort(budgets, {}, [](const PutBudget& budget) {
    return std::tuple(budget.accounted_version, budget.byte_count, budget.node);
  });
  std::vector<PutBudget> kept_budgets;
  std::map<EpochRole, uint64_t> min_byte_counts;
  for (PutBudget& budget : budgets) {
    const EpochRole& role = roles.at(budget.node);
    uint64_t& min_byte_count = min_byte_counts.try_emplace(role, UINT64_MAX).first->second;
    if (budget.byte_count >= min_byte_count) continue;
    min_byte_count = budget.byte_count;
    budget.compute_bytes = std::bind_front(compute_bytes, role);
    kept_budgets.push_back(std::move(budget));
  }
  std::ranges::stable_sort(kept_budgets, {}, [&](const PutBudget& budget) {
    const auto batch =
        UpdateCounts::MakeUniform(kUpdatesPerBatch, roles.at(budget.node).slot_count);
    return std::pair(budget.accounted_version,
                     1.0 * budget.byte_count / budget.compute_bytes(batch));
  });
  return kept_budgets;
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

// The report of the node's shard service, or no limit if the node has no slots.
FreeMemory GetFreeMemoryOfSlots(const ReportTable& reports, NodeId node) {
  FreeMemory memory{Version(UINT64_MAX), UINT64_MAX};
  const Address address{node, ServiceKind::kShard};
  VisitAssignedSlots(reports.placement(), [&](const wire::ReplicaSet& replicas, Slot slot) {
    if (!FindReplica(replicas, node)) return;
    const wire::ReplicaReport* report = reports.FindReport(address, slot);
    memory = {std::min(memory.accounted_version, Version(report ? report->accounted_version() : 0)),
              report ? reports.services().at(address).report.free_memory_bytes() : 0};
  });
  return memory;
}

// All forest replicas find the same sites in a bulk run. So one whose jobs are slow is charged what
// a faster one has measured for the puts between them, instead of two new sites per put.
FreeMemory GetFreeMemory(const ReportTable& reports, NodeId node,
                         const wire::ServiceReport& service, const wire::ReplicaReport& replica) {
  FreeMemory memory{Version(replica.accounted_version()), service.free_memory_bytes()};
  const wire::Placement& placement = reports.placement();
  if (static_cast<ServiceKind>(service.service()) != ServiceKind::kForest) return memory;
  const FreeMemory slot_memory = GetFreeMemoryOfSlots(reports, node);
  const uint64_t free_bytes = std::min(memory.byte_count, slot_memory.byte_count);
  const auto get_max_history_bytes = [&](NodeId id) -> double {
    return GetMaxHistoryBytes(FindNode(placement, id)->memory_bytes());
  };
  for (const NodeId peer_node : placement.forest().nodes()) {
    const Address address{peer_node, ServiceKind::kForest};
    const wire::ReplicaReport* peer = reports.FindReport(address, Slot());
    if (peer == nullptr || peer->version() != replica.version()) continue;
    const Version version =
        std::min(Version(peer->accounted_version()), slot_memory.accounted_version);
    if (version <= memory.accounted_version) continue;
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
    const uint64_t put_count = version.value - replica.accounted_version();
    if (growth_bytes >= std::min(free_bytes, put_count * 2 * kMemoryBytesPerNewSite)) continue;
    memory = {version, free_bytes - static_cast<uint64_t>(growth_bytes)};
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

PutLimit ComputePutLimit(const ReportTable& reports, const LeavingNodeCheck& is_leaving,
                         TimePoint now) {
  const wire::Placement& placement = reports.placement();
  const Roles roles = ListEpochRoles(placement);
  const std::set<NodeId> small_nodes = FindSmallForestNodes(placement);
  std::vector<PutBudget> budgets;
  const auto add_budget = [&](NodeId node, const ReportTable::ServiceState& state,
                              const wire::ReplicaReport& report) {
    const bool is_serving = report.is_serving() && reports.IsReachable(state);
    const bool may_be_outgrown = is_leaving(node) || small_nodes.contains(node);
    if (is_serving || (may_be_outgrown && now - state.progress_time < kProgressTimeout)) {
      const FreeMemory memory = GetFreeMemory(reports, node, state.report, report);
      const auto margin_bytes =
          static_cast<uint64_t>(GetUsableMarginBytes(*FindNode(placement, node), is_leaving(node)));
      budgets.push_back({memory.accounted_version, memory.byte_count + margin_bytes, node,
                         is_leaving(node), is_serving});
    }
    return is_serving;
  };
  std::vector<PutBudget> bulk_run_budgets;
  const auto add_bulk_run_budget = [&](NodeId node, const ReportTable::ServiceState& state,
                                       const wire::ReplicaReport& report) {
    if (!reports.IsReachable(state)) return false;
    const FreeMemory memory = GetFreeMemory(reports, node, state.report, report);
    bulk_run_budgets.push_back({memory.accounted_version, memory.byte_count, node});
    return true;
  };
  PutLimit limit = ComputeFallbackPutLimit(placement);
  limit.is_complete = VisitAccountedReplicas(reports, add_budget);
  limit.budgets = CompleteBudgets(std::move(budgets), roles, ComputePendingPutBytes);
  if (VisitAccountedReplicas(reports, add_bulk_run_budget))
    limit.bulk_run_budgets =
        CompleteBudgets(std::move(bulk_run_budgets), roles, ComputeGrowthBytes);
  limit.epoch_budgets = ListEpochBudgets(reports);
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
  const Roles roles = ListEpochRoles(reports.placement());
  std::vector<PutBudget> budgets;
  VisitAccountedReplicas(reports, [&](NodeId node, const ReportTable::ServiceState& state,
                                      const wire::ReplicaReport& report) {
    if (!state.report.is_memory_full() || !reports.IsReachable(state)) return false;
    const auto margin_bytes = static_cast<uint64_t>(
        GetFreeRestoreMarginBytes(*FindNode(reports.placement(), node), state.report, options));
    // A backup is ordered by slot.
    const uint64_t request_bytes =
        ComputePendingPutBytes(roles.at(node), UpdateCounts::MakeWorstCase(kPutsPerRestoreRequest));
    budgets.push_back({Version(report.accounted_version()), std::max(margin_bytes, request_bytes),
                       node, is_leaving(node)});
    return true;
  });
  std::ranges::move(CompleteBudgets(std::move(budgets), roles, ComputePendingPutBytes),
                    std::back_inserter(limit.budgets));
}

PutLimit ComputeFallbackPutLimit(const wire::Placement& placement) {
  const Roles roles = ListEpochRoles(placement);
  std::vector<PutBudget> budgets;
  for (const auto& [node, role] : roles) {
    const double byte_count = kMarginFraction * FindNode(placement, node)->memory_bytes();
    budgets.push_back({.byte_count = static_cast<uint64_t>(byte_count), .node = node});
  }
  return {.fallback_budgets = CompleteBudgets(std::move(budgets), roles, ComputeGrowthBytes),
          .epoch_budgets = ListFallbackEpochBudgets(placement),
          .max_backlog_update_count = FindMaxBacklogUpdateCount(placement),
          .slot_count = static_cast<uint32_t>(std::max(placement.slots_size(), 1))};
}

}  // namespace spantree
