#include "cluster/control/health_summary.h"

#include "cluster/member/status_bounds.h"
#include "cluster/topology/cell_layout.h"
#include "cluster/topology/roles.h"
#include "log/messages.h"
#include "log/recovered_nodes.h"

namespace spantree {
namespace {

constexpr size_t kMaxProblemCount = 16;

// Returns an empty string if the service works.
std::string_view DescribeFault(const ReportTable::ServiceState& state) {
  if (state.report.has_storage_failure()) return "cannot write its checkpoints; check its disk";
  if (state.restarts.is_in_crash_loop())
    return "restarts repeatedly; check its memory and messages";
  if (state.has_stalled_replica || state.report.has_recent_stall()) {
    return "has not caught up in time; check its disk, its network and its messages";
  }
  if (state.report.is_memory_full() && !state.report.replicas().empty()) {
    return "is full, so puts are refused; give that node more memory, or add shard nodes";
  }
  return "";
}

// For a set without a serving replica.
std::string DescribeLostSet(const ReportTable& reports, const wire::ReplicaSet& replicas,
                            ReplicaSetId set) {
  std::vector<std::string> states;
  for (const NodeId node : replicas.nodes()) {
    const bool is_reachable = reports.IsNodeReachable({node, set.service});
    states.push_back(
        fmt::format("node {} is {}", node, is_reachable ? "recovering" : "unreachable"));
  }
  return fmt::format(
      "{} has no serving replica ({}); if that lasts, start one of these nodes{}", DescribeSet(set),
      fmt::join(states, ", "),
      set.service == ServiceKind::kShard ? " with its data, or restore a backup" : "");
}

// Requires IsChangingSlotCount(placement).
std::string DescribeSlotCountChange(const wire::Placement& placement) {
  const bool has_switched = placement.next_slots().empty();
  return fmt::format("the slot count is changing from {} to {}; this needs no action",
                     has_switched ? placement.retired_slots_size() : placement.slots_size(),
                     has_switched ? placement.slots_size() : placement.next_slots_size());
}

// Returns nullopt unless shard nodes remain empty until the slots split.
std::optional<std::string> DescribeMissingSplit(const wire::Placement& placement) {
  const size_t shard_count = FindNodes(placement, &NodeRoles::shard).size();
  if (placement.settings().slot_count() > 0 ||
      shard_count <= kReplicaCount * placement.slots_size()) {
    return std::nullopt;
  }
  return fmt::format(
      "{} slots are too few for {} shard nodes; they split once these are healthy and have the "
      "free memory and disk space for a second copy of all replicas; if they lack it, add shard "
      "nodes",
      placement.slots_size(), shard_count);
}

// Appends the superseded nodes, and the services that report but do not work.
void AppendNodeProblems(const ReportTable& reports, std::vector<std::string>& problems) {
  for (const NodeId node : reports.ListSupersededNodes()) {
    problems.push_back(fmt::format(
        "node {} has a superseded history; save its data directory, empty it and restart the node",
        node));
  }
  for (const NodeId node : reports.ListNodesWithGatewayFailure()) {
    problems.push_back(fmt::format(
        "node {} cannot write the files in its directory gateway; check its disk", node));
  }
  for (const auto& [address, state] : reports.services()) {
    const std::string_view fault = DescribeFault(state);
    if (fault.empty() || !reports.IsReachable(state)) continue;
    problems.push_back(fmt::format("the {} service of node {} {}", GetServiceName(address.service),
                                   address.node, fault));
  }
}

std::string FindWaitReason(const ReportTable& reports, const wire::ReplicaSet& replicas,
                           ServiceKind service, Slot slot) {
  for (const NodeId node : replicas.nodes()) {
    const wire::ReplicaReport* report = reports.FindReport({node, service}, slot);
    if (report != nullptr && !report->wait_reason().empty() &&
        reports.IsNodeReachable({node, service})) {
      return report->wait_reason();
    }
  }
  return "";
}

// The state of a reachable service without the forest or an active slot.
std::string_view DescribeUnassignedService(const std::set<Address>& home_services, Address address,
                                           const ReportTable::ServiceState& state) {
  if (home_services.contains(address) || state.restarts.is_in_crash_loop()) return "replaced";
  // It may have the slots of the next count.
  const auto& replicas = state.report.replicas();
  return std::ranges::all_of(replicas, &wire::ReplicaReport::is_serving) ? "idle" : "recovering";
}

// The services that are a home of the forest or of an active slot.
std::set<Address> ListHomeServices(const wire::Placement& placement) {
  std::set<Address> services;
  for (const NodeId node : placement.forest().home_nodes())
    services.insert({node, ServiceKind::kForest});
  for (const wire::ReplicaSet& replicas : placement.slots()) {
    for (const NodeId node : replicas.home_nodes()) services.insert({node, ServiceKind::kShard});
  }
  return services;
}

auto& AddService(wire::StatusReply& status, Address address, std::string_view state) {
  wire::StatusReply::Service& service = *status.add_services();
  service.set_node(address.node);
  service.set_role(std::string(GetServiceName(address.service)));
  service.set_state(std::string(state));
  return *service.mutable_metrics();
}

}  // namespace

std::string DescribeSet(ReplicaSetId set) {
  return set.service == ServiceKind::kForest ? "the forest"
                                             : fmt::format("slot {}", set.slot.index());
}

HealthSummary SummarizeHealth(const ControlContext& context, const ReportTable& reports) {
  HealthSummary health{.is_healthy = HasAllHomeNodes(reports.placement()) &&
                                     reports.ListNodesWithGatewayFailure().empty()};
  // A slot's last report may be older than the bulk run that makes it reload.
  const uint64_t min_slot_version = context.status.min_slot_version.value;
  const auto check_replicas = [&](const wire::ReplicaSet& replicas, ServiceKind service,
                                  Slot slot) {
    if (service == ServiceKind::kShard && !IsActiveSlot(reports.placement(), slot)) return;
    int serving_count = 0;
    for (const NodeId node : replicas.nodes()) {
      const bool is_replica_serving =
          reports.IsServing({node, service}, slot) &&
          (service != ServiceKind::kShard ||
           reports.FindReport({node, service}, slot)->version() >= min_slot_version);
      serving_count += is_replica_serving ? 1 : 0;
      health.is_serving.try_emplace({node, service}, true).first->second &= is_replica_serving;
    }
    if (serving_count == 0) {
      health.unserved_sets.push_back({service, slot});
      if (health.problems.size() < kMaxProblemCount) {
        health.problems.push_back(DescribeLostSet(reports, replicas, {service, slot}));
      }
      if (health.wait_reason.empty()) {
        health.wait_reason = FindWaitReason(reports, replicas, service, slot);
      }
      health.awaits_first_report |= std::ranges::any_of(replicas.nodes(), [&](NodeId node) {
        return reports.AwaitsFirstReport({node, service});
      });
    }
    const size_t required_count = service == ServiceKind::kForest
                                      ? CountRequiredForests(reports.placement(), context.options)
                                      : replicas.home_nodes_size();
    const size_t home_count = std::ranges::count_if(replicas.home_nodes(), [&](NodeId node) {
      return FindReplica(replicas, node).has_value();
    });
    // A larger set is about to lose its substitutes, and with them the exports that they serve.
    if (serving_count < replicas.nodes_size() ||
        std::cmp_not_equal(replicas.nodes_size(), std::max(required_count, home_count))) {
      health.is_healthy = false;
    }
  };
  VisitReplicaSets(reports.placement(), check_replicas);
  for (const auto& [address, state] : reports.services()) {
    if (state.has_stalled_replica && health.is_serving.contains(address)) {
      health.is_healthy = false;
    }
    if (address.service != ServiceKind::kForest || state.report.replicas().empty() ||
        !reports.IsReachable(state)) {
      continue;
    }
    if (state.report.is_coordinator()) health.coordinator = address.node;
    // A dropped forest replica accepts exports until it learns of the new placement.
    if (!health.is_serving.contains(address)) health.is_healthy = false;
  }
  if (const std::optional<Error> refusal = CheckRecoveredNodes(reports.placement())) {
    health.is_healthy = false;
    health.problems.push_back(refusal->message);
  }
  if (const auto problem = reports.generations().DescribeCompetingGeneration(context.now)) {
    health.is_healthy = false;
    health.problems.push_back(*problem);
  }
  if (context.status.has_corrupt_file) {
    health.is_healthy = false;
    health.problems.push_back(fmt::format(
        "the log of node {} has a corrupt file; keep that node running until it has repaired the "
        "file, or until all replicas have written the checkpoints that make it unnecessary",
        context.node));
  }
  AppendNodeProblems(reports, health.problems);
  if (IsChangingSlotCount(reports.placement())) {
    health.is_healthy = false;
    health.problems.push_back(DescribeSlotCountChange(reports.placement()));
  } else if (const std::string& cause = reports.placement().resize_backoff().cause();
             !cause.empty()) {
    health.problems.push_back(fmt::format(
        "a change of the slot count was cancelled because {}; it is retried after a delay", cause));
  } else if (const auto problem = DescribeMissingSplit(reports.placement())) {
    health.problems.push_back(*problem);
  }
  health.problems.resize(std::min(health.problems.size(), kMaxProblemCount));
  return health;
}

wire::StatusReply MakeStatusReply(const ControlContext& context, const ReportTable& reports,
                                  const HealthSummary& health, const wire::StatusRequest& request,
                                  const wire::StatusReply::Service& own_status) {
  wire::StatusReply status;
  const wire::Placement& placement = reports.placement();
  status.set_leader(context.node);
  if (health.coordinator) status.set_coordinator(*health.coordinator);
  status.set_bounds(EncodeStatusBounds(context.bounds));
  status.set_is_healthy(health.is_healthy && HasAllLogMembers(placement, context.members));

  const LogStatus& log_status = context.status;
  if (log_status.is_quorum_stalled) {
    status.set_outage_cause(MakeStalledQuorumError(log_status.stalled_members).message);
    status.add_problems(status.outage_cause());
  } else if (!health.wait_reason.empty()) {
    status.set_outage_cause(health.wait_reason);
  } else if (!health.unserved_sets.empty()) {
    status.set_outage_cause("the forest or a slot has no serving replica");
  }
  status.set_is_available(status.outage_cause().empty());
  status.mutable_problems()->Add(health.problems.begin(), health.problems.end());
  for (const NodeId node : ListLogMembers(context.members)) {
    const bool is_stalled = context.IsStalledMember(node);
    if (is_stalled) status.set_is_healthy(false);
    if (node == status.leader()) {
      *status.add_services() = own_status;
    } else if (context.IsActiveMember(node)) {
      AddService(status, {node, ServiceKind::kLog}, is_stalled ? "stalled" : "follower");
    } else {
      AddService(status, {node, ServiceKind::kLog}, "unreachable");
      status.set_is_healthy(false);
    }
  }

  const std::set<Address> home_services = ListHomeServices(placement);
  const auto& services = reports.services();
  for (const auto& [address, state] :
       std::ranges::subrange(services.lower_bound({request.node()}), services.end())) {
    if (request.has_node() && request.node() != address.node) break;
    const bool is_forest = address.service == ServiceKind::kForest;
    const auto entry = health.is_serving.find(address);
    const bool is_assigned = entry != health.is_serving.end();
    if (is_forest && !is_assigned && !GetRoles(*FindNode(placement, address.node)).forest) continue;
    // The first report of a boot has no replicas, and may be newer than `health`.
    const std::string_view name =
        !reports.IsReachable(state) ? "unreachable"
        : !is_assigned              ? DescribeUnassignedService(home_services, address, state)
        : state.has_stalled_replica ? "stalled"
        : entry->second && !state.report.replicas().empty() ? "serving"
                                                            : "recovering";
    if (is_assigned && name != "serving") status.set_is_healthy(false);
    auto& metrics = AddService(status, address, name);
    if (is_forest || !request.omits_shard_metrics()) metrics = state.report.metrics();
  }
  return status;
}

}  // namespace spantree
