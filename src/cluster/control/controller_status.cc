// The controller's answers to status requests.
#include <algorithm>

#include "cluster/control/controller.h"
#include "cluster/member/member.h"
#include "io/logging.h"
#include "io/struct_codec.h"

namespace spantree {
namespace {

// In a large cluster, every node's health checks and scrapes then cost the leader O(1) each.
constexpr Duration kMaxHealthAge = std::chrono::milliseconds(250);

auto& AddService(wire::StatusReply& status, Address address, std::string_view state) {
  wire::StatusReply::Service& service = *status.add_services();
  service.set_node(address.node);
  service.set_role(std::string(GetServiceName(address.service)));
  service.set_state(std::string(state));
  return *service.mutable_metrics();
}

}  // namespace

Controller::Health Controller::ComputeHealth() const {
  Health health{rpc_.runtime().GetTime()};
  // A slot's last report may be older than the bulk run that makes it reload.
  const uint64_t min_slot_version = log_.GetStatus().min_slot_version.value;
  const auto check_replicas = [&](const wire::ReplicaSet& replicas, ServiceKind service,
                                  Slot slot) {
    int serving_count = 0;
    for (const NodeId node : replicas.nodes()) {
      const bool is_replica_serving =
          reports_.IsServing({node, service}, slot) &&
          (service != ServiceKind::kShard ||
           reports_.FindReport({node, service}, slot)->version() >= min_slot_version);
      serving_count += is_replica_serving ? 1 : 0;
      health.is_serving.try_emplace({node, service}, true).first->second &= is_replica_serving;
    }
    if (serving_count == 0) health.is_available = false;
    // A larger set is about to lose its substitutes, and with them the exports that they serve.
    if (serving_count < replicas.nodes_size() ||
        replicas.nodes_size() != replicas.home_nodes_size()) {
      health.is_healthy = false;
    }
  };
  VisitReplicaSets(reports_.placement(), check_replicas);
  for (const auto& [address, state] : reports_.services()) {
    if (address.service != ServiceKind::kForest || state.report.replicas().empty() ||
        !reports_.IsReachable(state)) {
      continue;
    }
    if (state.report.is_coordinator()) health.coordinator = address.node;
    // A dropped forest replica accepts exports until it learns of the new placement.
    if (!health.is_serving.contains(address)) health.is_healthy = false;
  }
  return health;
}

void Controller::AddOwnStatus(wire::StatusReply& status) const {
  const LogStatus log_status = log_.GetStatus();
  auto& metrics = AddService(status, rpc_.runtime().GetAddress(), log_status.state);
  AddMetric(metrics, "term", log_status.term);
  AddMetric(metrics, "commit_index", log_status.commit_index);
  AddMetric(metrics, "disk_bytes", log_status.disk_bytes);
  AddMetric(metrics, "sessions", log_status.session_count);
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

wire::StatusReply Controller::GetStatus(const wire::StatusRequest& request) {
  wire::StatusReply status;
  const wire::Placement& placement = reports_.placement();
  if (!health_ || !IsLargeCluster(placement, context_.options) ||
      rpc_.runtime().GetTime() - health_->time > kMaxHealthAge) {
    health_ = ComputeHealth();
  }
  status.set_leader(rpc_.runtime().GetAddress().node);
  if (health_->coordinator) status.set_coordinator(*health_->coordinator);
  status.set_bounds(std::string(GetStructBytes(log_.GetBounds())));
  status.set_is_available(health_->is_available);
  status.set_is_healthy(health_->is_healthy &&
                        log_.GetBounds().last_epoch_version >= inherited_version_);

  const std::vector<NodeId> active_members = log_.GetStatus().active_members;
  for (const NodeId node : ListLogMembers(log_.GetMembers())) {
    if (node == status.leader()) {
      AddOwnStatus(status);
    } else if (std::ranges::count(active_members, node) > 0) {
      AddService(status, {node, ServiceKind::kLog}, "follower");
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
    const char* name = !reports_.IsReachable(state)                        ? "unreachable"
                       : !is_assigned                                      ? "replaced"
                       : entry->second && !state.report.replicas().empty() ? "serving"
                                                                           : "recovering";
    auto& metrics = AddService(status, address, name);
    if (is_forest || !request.omits_shard_metrics()) metrics = state.report.metrics();
  }
  return status;
}

}  // namespace spantree
