// The controller's answers to status requests and to the operator's requests.
#include <algorithm>

#include "cluster/control/controller.h"
#include "cluster/control/problems.h"
#include "cluster/member/reports.h"
#include "io/logging.h"
#include "io/struct_codec.h"
#include "log/messages.h"

namespace spantree {
namespace {

// Health checks and scrapes then cost the leader O(1) each. In a small cluster a report ends it
// too.
constexpr Duration kMaxHealthAge = std::chrono::milliseconds(250);
constexpr size_t kMaxProblemCount = 16;

auto& AddService(wire::StatusReply& status, Address address, std::string_view state) {
  wire::StatusReply::Service& service = *status.add_services();
  service.set_node(address.node);
  service.set_role(std::string(GetServiceName(address.service)));
  service.set_state(std::string(state));
  return *service.mutable_metrics();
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

}  // namespace

// A leader that has been replaced does not know it yet, and would report an older version and map.
void Controller::ConfirmLeadership(const Caller& caller, Task task) {
  wire::Message request;
  request.mutable_log()->mutable_bounds_request();
  rpc_.Call(rpc_.runtime().GetAddress(), std::move(request), context_.options.timeouts.call_timeout,
            [this, caller, task = std::move(task)](const Result<wire::Message>& reply) {
              if (!reply) return rpc_.ReplyWithError(caller, reply.error());
              if (!reply->log().has_bounds() || !RefreshLeadership()) {
                return log_.RedirectToLeader(caller);
              }
              task();
            });
}

// Nodes that already count as unreachable are omitted, since each round would wait for them. So
// `health_` must not predate their timeout.
ProbeTargets Controller::TakeProbeTargets() {
  ProbeTargets targets{.services = std::exchange(requested_targets_, {})};
  for (const NodeId node : reconciler_.ListRespondingLogNodes()) {
    targets.services.insert({node, ServiceKind::kLog});
  }
  for (const auto& [address, state] : reports_.services()) {
    if (!reports_.IsReachable(state)) {
      if (health_ && health_->is_healthy && health_->is_serving.contains(address)) health_.reset();
    } else if (state.hub) {
      targets.hub_clients[*state.hub].insert(address.node);
    } else {
      targets.services.insert({address.node, ServiceKind::kGateway});
    }
  }
  return targets;
}

// The caller sends a copy every 300 ms, and an error counts only if no other copy is open. So only
// a copy that has not waited for probes gets one. A redirect refuses a copy and asks for another.
void Controller::HandleAdminRequest(const Caller& caller, const wire::AdminRequest& request) {
  const bool is_change = request.action() != wire::AdminRequest::LIST;
  if (is_change) {
    if (const LogStatus status = log_.GetStatus(); status.is_quorum_stalled) {
      return rpc_.ReplyWithError(caller, MakeStalledQuorumError(status.stalled_members));
    }
    // The guard would otherwise compare the remaining nodes with no running node at all.
    if (!reconciler_.HasRunInTerm() ||
        std::ranges::any_of(reports_.services(), [this](const auto& entry) {
          return reports_.AwaitsFirstReport(entry.first);
        })) {
      return log_.RedirectToLeader(caller);
    }
    if (const std::optional<Error> refusal = reconciler_.CheckAdminRequest(request)) {
      if (probing_change_count_ > 0 || reconciler_.AwaitFreeMemory(request))
        return log_.RedirectToLeader(caller);
      return rpc_.ReplyWithError(caller, *refusal);
    }
  }
  if (request.action() == wire::AdminRequest::SET_ROLES) {
    for (const NodeId node : request.nodes()) {
      requested_targets_.insert({node, ServiceKind::kGateway});
    }
  }
  probing_change_count_ += is_change ? 1 : 0;
  prober_.RequestRound([this, caller, request, is_change](const wire::HealthReply& probes) {
    probing_change_count_ -= is_change ? 1 : 0;
    if (!RefreshLeadership()) return log_.RedirectToLeader(caller);
    reconciler_.HandleAdminRequest(caller, request, probes);
  });
}

void Controller::HandleStatusRequest(const Caller& caller, const wire::StatusRequest& request) {
  // Without `probes`, the reports did not show a healthy cluster when the request arrived.
  const auto answer = [this, caller, request](const std::optional<wire::HealthReply>& probes) {
    ConfirmLeadership(caller, [this, caller, request, probes] {
      RefreshHealth();
      if (health_->awaits_first_report) return;  // A later copy of the request is answered.
      wire::Message reply;
      wire::StatusReply& status = *reply.mutable_cluster()->mutable_status_reply() =
          GetStatus(request);
      const auto holds_replica = std::bind_front(&Controller::HoldsReplica, this);
      if (!probes || std::ranges::any_of(probes->silent_nodes(), holds_replica) ||
          std::ranges::any_of(probes->unready_nodes(), holds_replica)) {
        status.set_is_healthy(false);
      }
      rpc_.Reply(caller, std::move(reply));
    });
  };
  if (request.skips_probes()) return answer(wire::HealthReply());
  RefreshHealth();
  if (!health_->is_healthy) return answer(std::nullopt);
  prober_.RequestRound(answer);
}

bool Controller::HoldsReplica(NodeId node) const {
  return IsLogMember(log_.GetMembers(), node) ||
         health_->is_serving.contains({node, ServiceKind::kForest}) ||
         health_->is_serving.contains({node, ServiceKind::kShard});
}

void Controller::RefreshHealth() {
  const wire::Placement& placement = reports_.placement();
  const std::tuple inputs(
      placement.revision(),
      GetTreeDepth(placement, context_.options) > 1 ? 0 : reports_.stamp().batch_number(),
      log_.GetStatus().min_slot_version);
  const TimePoint now = rpc_.runtime().GetTime();
  if (health_ && health_->inputs == inputs && now - health_->time < kMaxHealthAge) return;
  health_ = ComputeHealth();
  health_->inputs = inputs;
  if (health_->unserved_sets.empty()) available_time_ = now;
  // So a client that has seen an available status gets no refusal for an earlier outage.
  std::optional<Error> refusal = outage_monitor_.CheckOutage(reports_, health_->unserved_sets,
                                                             log_.GetBounds().last_epoch, now);
  if (!health_->wait_reason.empty()) refusal = Error{wire::UNAVAILABLE, health_->wait_reason};
  log_.SetOutageRefusal(std::move(refusal));
}

Controller::Health Controller::ComputeHealth() const {
  Health health{.time = rpc_.runtime().GetTime(),
                .is_healthy = HasAllHomeNodes(reports_.placement()) &&
                              reports_.ListNodesWithGatewayFailure().empty()};
  // A slot's last report may be older than the bulk run that makes it reload.
  const uint64_t min_slot_version = log_.GetStatus().min_slot_version.value;
  const auto check_replicas = [&](const wire::ReplicaSet& replicas, ServiceKind service,
                                  Slot slot) {
    if (service == ServiceKind::kShard && !IsActiveSlot(reports_.placement(), slot)) return;
    int serving_count = 0;
    for (const NodeId node : replicas.nodes()) {
      const bool is_replica_serving =
          reports_.IsServing({node, service}, slot) &&
          (service != ServiceKind::kShard ||
           reports_.FindReport({node, service}, slot)->version() >= min_slot_version);
      serving_count += is_replica_serving ? 1 : 0;
      health.is_serving.try_emplace({node, service}, true).first->second &= is_replica_serving;
    }
    if (serving_count == 0) {
      health.unserved_sets.push_back({service, slot});
      if (health.problems.size() < kMaxProblemCount) {
        health.problems.push_back(DescribeLostSet(reports_, replicas, {service, slot}));
      }
      if (health.wait_reason.empty()) {
        health.wait_reason = FindWaitReason(reports_, replicas, service, slot);
      }
      health.awaits_first_report |= std::ranges::any_of(replicas.nodes(), [&](NodeId node) {
        return reports_.AwaitsFirstReport({node, service});
      });
    }
    const size_t required_count = service == ServiceKind::kForest
                                      ? CountRequiredForests(reports_.placement(), context_.options)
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
  VisitReplicaSets(reports_.placement(), check_replicas);
  for (const auto& [address, state] : reports_.services()) {
    if (state.has_stalled_replica && health.is_serving.contains(address)) {
      health.is_healthy = false;
    }
    if (address.service != ServiceKind::kForest || state.report.replicas().empty() ||
        !reports_.IsReachable(state)) {
      continue;
    }
    if (state.report.is_coordinator()) health.coordinator = address.node;
    // A dropped forest replica accepts exports until it learns of the new placement.
    if (!health.is_serving.contains(address)) health.is_healthy = false;
  }
  AppendNodeProblems(reports_, health.problems);
  if (IsChangingSlotCount(reports_.placement())) {
    health.is_healthy = false;
    health.problems.push_back(DescribeSlotCountChange(reports_.placement()));
  }
  health.problems.resize(std::min(health.problems.size(), kMaxProblemCount));
  return health;
}

void Controller::AddOwnStatus(wire::StatusReply& status) const {
  const LogStatus log_status = log_.GetStatus();
  auto& metrics = AddService(status, rpc_.runtime().GetAddress(), log_status.state);
  AddMetric(metrics, "term", log_status.term);
  AddMetric(metrics, "commit_index", log_status.commit_index);
  AddMetric(metrics, "disk_bytes", log_status.disk_bytes);
  AddMetric(metrics, "sessions", log_status.session_count);
  AddMetric(metrics, "has_corrupt_file", log_status.has_corrupt_file ? 1 : 0);
  AddMetric(metrics, "fetched_bytes_total", log_status.fetched_bytes);
  AddResourceMetrics(metrics, rpc_.runtime().GetResourceUsage());
}

void Controller::PublishOwnStatus() {
  wire::StatusReply status;
  AddOwnStatus(status);
  const Address self = rpc_.runtime().GetAddress();
  const bool is_active = IsServiceActive(*context_.map.GetPlacement(), self);
  context_.status.SetServiceStatus(self, is_active ? status.services(0).state() : "",
                                   status.services(0).metrics());
  context_.status.SetEpochLag(log_.GetStatus().epoch_lag);
}

wire::StatusReply Controller::GetStatus(const wire::StatusRequest& request) const {
  wire::StatusReply status;
  const wire::Placement& placement = reports_.placement();
  status.set_leader(rpc_.runtime().GetAddress().node);
  if (health_->coordinator) status.set_coordinator(*health_->coordinator);
  status.set_bounds(std::string(GetStructBytes(log_.GetBounds())));
  status.set_is_healthy(health_->is_healthy && HasAllLogMembers(placement, log_.GetMembers()) &&
                        log_.GetBounds().last_epoch_version >= inherited_version_);

  const LogStatus log_status = log_.GetStatus();
  if (log_status.is_quorum_stalled) {
    status.set_outage_cause(MakeStalledQuorumError(log_status.stalled_members).message);
    status.add_problems(status.outage_cause());
  } else if (!health_->wait_reason.empty()) {
    status.set_outage_cause(health_->wait_reason);
  } else if (!health_->unserved_sets.empty()) {
    status.set_outage_cause("the forest or a slot has no serving replica");
  }
  status.set_is_available(status.outage_cause().empty());
  status.mutable_problems()->Add(health_->problems.begin(), health_->problems.end());
  if (std::string problem = reconciler_.DescribeBlockedChange(placement); !problem.empty()) {
    status.add_problems(std::move(problem));
  }
  for (const NodeId node : ListLogMembers(log_.GetMembers())) {
    const bool is_stalled = std::ranges::count(log_status.stalled_members, node) > 0;
    if (is_stalled) status.set_is_healthy(false);
    if (node == status.leader()) {
      AddOwnStatus(status);
    } else if (std::ranges::count(log_status.active_members, node) > 0) {
      AddService(status, {node, ServiceKind::kLog}, is_stalled ? "stalled" : "follower");
    } else {
      AddService(status, {node, ServiceKind::kLog}, "unreachable");
      status.set_is_healthy(false);
    }
  }

  const auto& services = reports_.services();
  for (const auto& [address, state] :
       std::ranges::subrange(services.lower_bound({request.node()}), services.end())) {
    if (request.has_node() && request.node() != address.node) break;
    const bool is_forest = address.service == ServiceKind::kForest;
    const auto entry = health_->is_serving.find(address);
    const bool is_assigned = entry != health_->is_serving.end();
    if (is_forest && !is_assigned && !GetRoles(*FindNode(placement, address.node)).forest) continue;
    // The first report of a boot has no replicas, and may be newer than `health_`.
    const std::string_view name = !reports_.IsReachable(state) ? "unreachable"
                                  : !is_assigned               ? "replaced"
                                  : state.has_stalled_replica  ? "stalled"
                                  : entry->second && !state.report.replicas().empty()
                                      ? "serving"
                                      : "recovering";
    if (is_assigned && name != "serving") status.set_is_healthy(false);
    auto& metrics = AddService(status, address, name);
    if (is_forest || !request.omits_shard_metrics()) metrics = state.report.metrics();
  }
  return status;
}

}  // namespace spantree
