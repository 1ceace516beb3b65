#include "cluster/control/health_summary.h"

#include "cluster/member/status_bounds.h"
#include "cluster/topology/cell_layout.h"
#include "cluster/topology/node_table.h"
#include "cluster/topology/roles.h"
#include "log/messages.h"
#include "log/version_gap.h"

namespace spantree {
namespace {

using enum ProblemImpact;

// The other entries of the list remain for the causes.
constexpr size_t kMaxLostSetCount = ProblemList::kMaxCount / 2;
constexpr std::string_view kCatchUpRemedy = "if that lasts, check the node and its messages";

// Returns an empty string unless the service has a fault for which its replicas are replaced.
std::string_view DescribeFault(const ReportTable::ServiceState& state) {
  if (state.report.has_storage_failure()) return "cannot write its checkpoints; check its disk";
  if (state.restarts.is_in_crash_loop())
    return "restarts repeatedly; check its memory and messages";
  if (state.has_stalled_replica || state.report.has_recent_stall()) {
    return "has not caught up in time; check its disk, its network and its messages";
  }
  return "";
}

// One problem names all `nodes`, so that the loss of a zone does not displace the other problems.
void AddNodeProblem(const wire::Placement& placement, const std::set<NodeId>& nodes,
                    ProblemImpact impact, std::string_view condition, std::string_view remedy,
                    ProblemList& problems) {
  if (nodes.empty()) return;
  const std::vector<NodeId> node_list(nodes.begin(), nodes.end());
  problems.Add(impact,
               fmt::format("{}: {}; {}", condition, DescribeNodes(placement, node_list), remedy));
}

bool HoldsReplica(const ControlContext& context, const HealthSummary& health, NodeId node) {
  return IsLogMember(context.members, node) ||
         health.is_serving.contains({node, ServiceKind::kForest}) ||
         health.is_serving.contains({node, ServiceKind::kShard});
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

// Without `set`, some set has too few home nodes.
std::string DescribeIncompleteSet(const wire::Placement& placement,
                                  std::optional<ReplicaSetId> set) {
  const std::string text = fmt::format("{} has too few replicas; if that lasts, ",
                                       set ? DescribeSet(*set) : "the forest or a slot");
  if (set) {
    const wire::ReplicaSet& replicas = GetReplicaSet(placement, set->service, set->slot);
    for (const NodeId node : replicas.home_nodes()) {
      if (FindReplica(replicas, node)) continue;
      return fmt::format(
          "{}start node {} with enough memory and disk space for one, add a node, or take the role "
          "from node {} with `spantree nodes set-role`",
          text, node, node);
    }
  }
  return text + "add a node, or give the nodes more memory or disk space";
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
  // A new node can be a home before it gets a replica.
  if ((home_services.contains(address) && !DescribeFault(state).empty()) ||
      state.restarts.is_in_crash_loop()) {
    return "replaced";
  }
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

// Fills the members of `health` that describe the replica sets.
void CheckReplicaSets(const ControlContext& context, const ReportTable& reports,
                      HealthSummary& health) {
  std::optional<ReplicaSetId> incomplete_set;
  bool is_moving = false;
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
      if (health.unserved_sets.size() <= kMaxLostSetCount) {
        health.problems.Add(kOutage, DescribeLostSet(reports, replicas, {service, slot}));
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
    const size_t expected_count = std::max(required_count, home_count);
    if (std::cmp_less(replicas.nodes_size(), expected_count) && !incomplete_set) {
      incomplete_set = {service, slot};
    }
    // A larger set is about to lose its substitutes, and with them the exports that they serve.
    is_moving |= std::cmp_greater(replicas.nodes_size(), expected_count);
  };
  VisitReplicaSets(reports.placement(), check_replicas);
  for (const auto& [address, state] : reports.services()) {
    if (address.service != ServiceKind::kForest || state.report.replicas().empty() ||
        !reports.IsReachable(state)) {
      continue;
    }
    if (state.report.is_coordinator()) health.coordinator = address.node;
    // A dropped forest replica accepts exports until it learns of the new placement.
    is_moving |= !health.is_serving.contains(address);
  }
  if (incomplete_set || !HasAllHomeNodes(reports.placement())) {
    health.problems.Add(kDegradation, DescribeIncompleteSet(reports.placement(), incomplete_set));
  }
  if (is_moving) health.problems.Add(kDegradation, "replicas are moving; this needs no action");
}

// A node without roles sends no reports, so it is never listed.
void AddUnreachableNodes(const ControlContext& context, const ReportTable& reports,
                         const LogContactTable& log_contacts, HealthSummary& health) {
  std::set<NodeId>& nodes = health.unreachable_nodes;
  for (const auto& [address, state] : reports.services()) {
    if (!reports.IsNodeReachable(address) && !reports.AwaitsFirstReport(address)) {
      nodes.insert(address.node);
    }
  }
  for (const auto& [address, duration] : log_contacts.ListOutages()) {
    if (IsServiceActive(reports.placement(), address) && !reports.IsNodeReachable(address) &&
        !context.IsActiveMember(address.node)) {
      nodes.insert(address.node);
    }
  }
  const auto get_impact = [&](NodeId node) {
    return HoldsReplica(context, health, node) ? kDegradation : kNone;
  };
  std::map<ProblemImpact, std::set<NodeId>> nodes_by_impact;
  for (const NodeId node : nodes) nodes_by_impact[get_impact(node)].insert(node);
  for (const NodeId node : reports.ListSupersededNodes()) {
    const ProblemImpact impact = nodes.contains(node) ? get_impact(node) : kNone;
    nodes_by_impact[impact].erase(node);
    health.problems.Add(impact, fmt::format("node {} has a superseded history; save its data "
                                            "directory, empty it and restart the node",
                                            node));
  }
  for (const auto& [impact, impact_nodes] : nodes_by_impact) {
    AddNodeProblem(reports.placement(), impact_nodes, impact,
                   impact == kNone ? "unreachable, and without replicas" : "unreachable",
                   "start such a node or check its network, and replace it if it is lost",
                   health.problems);
  }
}

void AddServiceProblems(const ReportTable& reports, HealthSummary& health) {
  std::set<NodeId> recovering_nodes;
  for (const auto& [address, state] : reports.services()) {
    const auto entry = health.is_serving.find(address);
    const bool is_assigned = entry != health.is_serving.end();
    if (is_assigned && !entry->second && !health.unreachable_nodes.contains(address.node)) {
      recovering_nodes.insert(address.node);
    }
    if (!reports.IsReachable(state)) continue;
    std::string_view fault = DescribeFault(state);
    if (fault.empty() && state.report.is_memory_full() && !state.report.replicas().empty()) {
      fault = "is full; give that node more memory, or add shard nodes";
    }
    if (fault.empty()) continue;
    health.problems.Add(is_assigned && state.has_stalled_replica ? kDegradation : kNone,
                        fmt::format("the {} service of node {} {}", GetServiceName(address.service),
                                    address.node, fault));
  }
  AddNodeProblem(reports.placement(), recovering_nodes, kDegradation,
                 "a replica does not serve yet", kCatchUpRemedy, health.problems);
}

void AddDiskProblems(const ControlContext& context, const ReportTable& reports,
                     ProblemList& problems) {
  for (const NodeId node : reports.ListNodesWithGatewayFailure()) {
    problems.Add(
        kDegradation,
        fmt::format("node {} cannot write the files in its directory gateway; check its disk",
                    node));
  }
  // The leader's own report would come later than its status.
  std::vector<NodeId> corrupt_nodes = reports.ListNodesWithCorruptLog();
  std::erase(corrupt_nodes, context.node);
  if (context.status.has_corrupt_file) corrupt_nodes.push_back(context.node);
  for (const NodeId node : corrupt_nodes) {
    problems.Add(
        kDegradation,
        fmt::format(
            "the log of node {} has a corrupt file; keep that node running until it has repaired "
            "the "
            "file, or until all replicas have written the checkpoints that make it unnecessary",
            node));
  }
  const std::vector<NodeId> full_nodes = reports.ListNodesWithFullDisk();
  AddNodeProblem(
      reports.placement(), {full_nodes.begin(), full_nodes.end()}, kNone,
      "the free disk space is below --min-free-disk plus the size of the next checkpoints",
      "free space there", problems);
}

void AddResizeProblem(const wire::Placement& placement, ProblemList& problems) {
  if (IsChangingSlotCount(placement)) {
    problems.Add(kDegradation, DescribeSlotCountChange(placement));
  } else if (const std::string& cause = placement.resize_backoff().cause(); !cause.empty()) {
    problems.Add(kNone, fmt::format("a change of the slot count was cancelled because {}; it is "
                                    "retried after a delay",
                                    cause));
  } else if (const auto problem = DescribeMissingSplit(placement)) {
    problems.Add(kNone, *problem);
  }
}

// Lists the errors that clients get. Sets the fields of `status` that explain an outage.
void AddRefusals(const ControlContext& context, const HealthSummary& health,
                 wire::StatusReply& status, ProblemList& problems) {
  const auto add_outage = [&](const std::string& cause) {
    if (status.outage_cause().empty()) status.set_outage_cause(cause);
    problems.Add(kOutage, cause);
  };
  const LogStatus& log_status = context.status;
  if (log_status.is_quorum_stalled) {
    add_outage(MakeStalledQuorumError(log_status.stalled_members).message);
  }
  if (!health.wait_reason.empty()) add_outage(health.wait_reason);
  if (!health.unserved_sets.empty() && status.outage_cause().empty()) {
    status.set_outage_cause("the forest or a slot has no serving replica");
  }
  if (const LogBounds& bounds = context.bounds;
      bounds.last_epoch_version < bounds.restored_version) {
    status.set_awaits_only_restore(problems.IsAvailable() && context.IsRestoring());
    add_outage(MakeRestoreError(GetVisibleVersion(bounds), bounds.restored_version).message);
  }
  if (const auto& refusal = log_status.write_refusal;
      refusal && refusal->message != status.outage_cause()) {
    // OVERLOADED is flow control, which only delays a client.
    problems.Add(refusal->code == wire::OVERLOADED ? kNone : kDegradation,
                 "writes are refused: " + refusal->message);
  }
  // The remedy is to restart the nodes with more memory, and each restart awaits a healthy status.
  if (log_status.put_refusal) {
    problems.Add(kNone, "puts are refused: " + log_status.put_refusal->message);
  }
}

void AddLogMembers(const ControlContext& context, const wire::Placement& placement,
                   const HealthSummary& health, const wire::StatusReply::Service& own_status,
                   wire::StatusReply& status, ProblemList& problems) {
  std::set<NodeId> stalled_members;
  std::set<NodeId> inactive_members;
  for (const NodeId node : ListLogMembers(context.members)) {
    const bool is_stalled = context.IsStalledMember(node);
    if (is_stalled) stalled_members.insert(node);
    if (node == context.node) {
      *status.add_services() = own_status;
    } else if (context.IsActiveMember(node)) {
      AddService(status, {node, ServiceKind::kLog}, is_stalled ? "stalled" : "follower");
    } else {
      AddService(status, {node, ServiceKind::kLog}, "unreachable");
      // `health` may predate the node's membership.
      if (!is_stalled && (!health.unreachable_nodes.contains(node) || problems.IsHealthy())) {
        inactive_members.insert(node);
      }
    }
  }
  AddNodeProblem(placement, stalled_members, kDegradation,
                 "the disk of a log member is hung or full",
                 "repair it, free space on it, or drain the node", problems);
  AddNodeProblem(placement, inactive_members, kDegradation,
                 "a log member is silent or has not caught up", kCatchUpRemedy, problems);
  if (!HasAllLogMembers(placement, context.members)) {
    problems.Add(kDegradation,
                 "the log is adding or replacing members; if that lasts, start the nodes that are "
                 "down");
  }
}

void AddReplicaServices(const ReportTable& reports, const HealthSummary& health,
                        const wire::StatusRequest& request, wire::StatusReply& status,
                        ProblemList& problems) {
  const wire::Placement& placement = reports.placement();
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
    if (is_assigned && name != "serving" && problems.IsHealthy()) {
      problems.Add(kDegradation, fmt::format("the {} service of node {} is {}; {}",
                                             GetServiceName(address.service), address.node, name,
                                             kCatchUpRemedy));
    }
    auto& metrics = AddService(status, address, name);
    if (is_forest || !request.omits_shard_metrics()) metrics = state.report.metrics();
  }
}

}  // namespace

std::string DescribeSet(ReplicaSetId set) {
  return set.service == ServiceKind::kForest ? "the forest"
                                             : fmt::format("slot {}", set.slot.index());
}

HealthSummary SummarizeHealth(const ControlContext& context, const ReportTable& reports,
                              const LogContactTable& log_contacts) {
  HealthSummary health;
  CheckReplicaSets(context, reports, health);
  AddUnreachableNodes(context, reports, log_contacts, health);
  if (const auto problem = reports.generations().DescribeCompetingGeneration(context.now)) {
    health.problems.Add(kDegradation, *problem);
  }
  AddDiskProblems(context, reports, health.problems);
  AddResizeProblem(reports.placement(), health.problems);
  AddServiceProblems(reports, health);
  return health;
}

void AddProbeProblems(const ControlContext& context, const HealthSummary& health,
                      const std::optional<wire::HealthReply>& probes, ProblemList& problems) {
  if (!probes) {
    if (!problems.IsHealthy()) return;
    return problems.Add(kDegradation,
                        "the cluster was not healthy when this request arrived; repeat it");
  }
  std::set<NodeId> nodes(probes->silent_nodes().begin(), probes->silent_nodes().end());
  nodes.insert(probes->unready_nodes().begin(), probes->unready_nodes().end());
  std::erase_if(nodes, [&](NodeId node) { return !HoldsReplica(context, health, node); });
  AddNodeProblem(*context.placement, nodes, kDegradation,
                 "a node has missed the leader's probe, or has not caught up", kCatchUpRemedy,
                 problems);
}

wire::StatusReply MakeStatusReply(const ControlContext& context, const ReportTable& reports,
                                  const HealthSummary& health, ProblemList problems,
                                  const wire::StatusRequest& request,
                                  const wire::StatusReply::Service& own_status) {
  wire::StatusReply status;
  status.set_leader(context.node);
  if (health.coordinator) status.set_coordinator(*health.coordinator);
  status.set_bounds(EncodeStatusBounds(context.bounds));
  AddRefusals(context, health, status, problems);
  AddLogMembers(context, reports.placement(), health, own_status, status, problems);
  AddReplicaServices(reports, health, request, status, problems);
  status.set_is_available(problems.IsAvailable());
  status.set_is_healthy(problems.IsHealthy());
  for (std::string& text : problems.ListTexts()) status.add_problems(std::move(text));
  return status;
}

}  // namespace spantree
