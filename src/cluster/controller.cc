#include "cluster/controller.h"

#include <algorithm>

#include "cluster/member.h"
#include "io/logging.h"
#include "io/struct_codec.h"

namespace spantree {

Controller::Controller(Rpc& rpc, LogService& log, NodeContext& context, Reconciler& reconciler)
    : rpc_(rpc),
      log_(log),
      context_(context),
      reconciler_(reconciler),
      placement_(context.map.GetPlacement()) {
  RunPeriodicTasks();
}

template <class Visitor>
void Controller::VisitReplicaSets(Visitor visit) const {
  const wire::Placement& placement = GetPlacement();
  visit(placement.forest(), ServiceKind::kForest, Slot{0});
  for (int slot = 0; slot < placement.slots_size(); ++slot) {
    visit(placement.slots(slot), ServiceKind::kShard, static_cast<Slot>(slot));
  }
}

void Controller::HandleMessage(const Caller& caller, wire::ClusterMessage& message) {
  if (!RefreshLeadership()) return log_.RedirectToLeader(caller);
  if (message.has_service_report()) {
    HandleReport(caller, *message.mutable_service_report());
  } else if (message.has_status_request()) {
    wire::Message reply;
    *reply.mutable_cluster()->mutable_status_reply() = GetStatus(message.status_request());
    rpc_.Reply(caller, std::move(reply));
  }
}

bool Controller::RefreshLeadership() {
  if (!log_.IsServingLeader()) return false;
  const uint64_t term = log_.GetStatus().term;
  const bool is_new_term = std::exchange(term_, term) != term;
  if (is_new_term) {
    inherited_version_ = log_.GetBounds().last_version;
    services_.clear();
  }
  context_.map.Update(rpc_.runtime(), log_.GetPlacement());
  const auto placement = context_.map.GetPlacement();
  if (std::exchange(placement_, placement) != placement || is_new_term) RefreshServices();
  return true;
}

void Controller::RefreshServices() {
  std::erase_if(services_,
                [&](const auto& entry) { return !IsServiceActive(*placement_, entry.first); });
  for (const wire::NodeInfo& node : placement_->nodes()) {
    for (const ServiceKind kind : {ServiceKind::kForest, ServiceKind::kShard}) {
      if (!IsServiceActive(*placement_, {node.id(), kind})) continue;
      services_.try_emplace({node.id(), kind},
                            ServiceState{.healthy_time = rpc_.runtime().GetTime()});
    }
  }
}

void Controller::HandleReport(const Caller& caller, wire::ServiceReport& report) {
  wire::Message message;
  wire::ReportReply& reply = *message.mutable_cluster()->mutable_report_reply();
  const wire::Placement& placement = GetPlacement();
  if (report.placement_revision() < placement.revision()) *reply.mutable_placement() = placement;
  const LogBounds bounds = log_.GetBounds();
  reply.set_truncated_version(bounds.truncated_version.value);
  reply.set_forced_recovery_count(bounds.forced_recovery_count);

  if (const auto entry = services_.find(caller.address); entry != services_.end()) {
    ServiceState& state = entry->second;
    state.report = std::move(report);
    state.report_time = rpc_.runtime().GetTime();
    if (!state.report.has_storage_failure()) state.healthy_time = *state.report_time;
  }
  for (const NodeId node : placement.forest().nodes()) {
    if (IsServing({node, ServiceKind::kForest}, 0)) reply.add_serving_forests(node);
  }
  rpc_.Reply(caller, std::move(message));
}

void Controller::RunPeriodicTasks() {
  rpc_.runtime().Schedule(GetReportInterval(placement_->nodes_size()),
                          [this] { RunPeriodicTasks(); });
  if (!RefreshLeadership()) return;
  UpdatePutRefusal();
  TruncateLog();
  reconciler_.Reconcile(*placement_, std::bind_front(&Controller::GetCondition, this));
}

void Controller::UpdatePutRefusal() {
  for (const auto& [address, state] : services_) {
    if (!IsReachable(state) || !state.report.is_memory_full()) continue;
    return log_.SetPutRefusal(
        Error{wire::MEMORY_FULL,
              fmt::format("node {} uses more than {:.0f}% of its memory; only deletes and reprices "
                          "are accepted",
                          address.node, 100 * context_.options.max_memory_utilization)});
  }
  log_.SetPutRefusal(std::nullopt);
}

void Controller::TruncateLog() {
  const LogBounds bounds = log_.GetBounds();
  Version version = bounds.last_epoch_version;
  Epoch epoch = bounds.last_epoch;
  VisitReplicaSets([&](const wire::ReplicaSet& replicas, ServiceKind service, Slot slot) {
    for (const NodeId node : replicas.nodes()) {
      const wire::ReplicaReport* report = FindClaim({node, service}, slot);
      if (report == nullptr) report = &wire::ReplicaReport::default_instance();
      version = std::min(version, Version(report->checkpoint_version()));
      if (service == ServiceKind::kForest) {
        epoch = std::min(epoch, Epoch(report->checkpoint_epoch()));
      }
    }
  });
  if (version > bounds.truncated_version && epoch >= bounds.truncated_epoch) {
    log_.ProposeTruncation(version, epoch, GetPlacement().revision());
  }
}

ReplicaCondition Controller::GetCondition(Address address, Slot slot) const {
  const auto entry = services_.find(address);
  if (entry == services_.end()) return {};
  const ServiceState& state = entry->second;
  const wire::ReplicaReport* report = FindReport(address, slot);
  const wire::ReplicaReport* claim = FindClaim(address, slot);
  return {.is_failed =
              rpc_.runtime().GetTime() - state.healthy_time > context_.options.replacement_timeout,
          .is_healthy = IsReachable(state) && !state.report.has_storage_failure(),
          .free_memory_bytes = state.report.free_memory_bytes(),
          .has_replica = claim != nullptr && IsServing(address, slot) &&
                         Version(claim->checkpoint_version()) >= log_.GetBounds().truncated_version,
          .memory_bytes = report != nullptr ? report->memory_bytes() : 0};
}

wire::StatusReply Controller::GetStatus(const wire::StatusRequest& request) const {
  wire::StatusReply status;
  const NodeId self = rpc_.runtime().GetAddress().node;
  status.set_leader(self);
  status.set_bounds(std::string(GetStructBytes(log_.GetBounds())));
  status.set_is_available(true);
  status.set_is_healthy(log_.GetBounds().last_epoch_version >= inherited_version_);
  const auto add_service = [&](NodeId node, const char* role, const char* state) -> auto& {
    wire::StatusReply::Service& service = *status.add_services();
    service.set_node(node);
    service.set_role(role);
    service.set_state(state);
    return *service.mutable_metrics();
  };

  const LogStatus log_status = log_.GetStatus();
  for (const NodeId node : GetLogMembers(*placement_)) {
    if (node == self) {
      auto& metrics = add_service(node, "log", "leader");
      AddMetric(metrics, "term", log_status.term);
      AddMetric(metrics, "commit_index", log_status.commit_index);
      AddMetric(metrics, "disk_bytes", log_status.disk_bytes);
      AddMetric(metrics, "sessions", log_status.session_count);
      AddResourceMetrics(metrics, rpc_.runtime().GetResourceUsage());
    } else if (std::ranges::count(log_status.active_members, node) > 0) {
      add_service(node, "log", "follower");
    } else {
      add_service(node, "log", "unreachable");
      status.set_is_healthy(false);
    }
  }

  std::map<Address, bool> is_serving;  // Of each service that has replicas: all of them.
  VisitReplicaSets([&](const wire::ReplicaSet& replicas, ServiceKind service, Slot slot) {
    int serving_count = 0;
    for (const NodeId node : replicas.nodes()) {
      const bool is_replica_serving = IsServing({node, service}, slot);
      serving_count += is_replica_serving ? 1 : 0;
      is_serving.try_emplace({node, service}, true).first->second &= is_replica_serving;
    }
    if (serving_count == 0) status.set_is_available(false);
    // A larger set is about to lose its substitutes, and with them the exports that they serve.
    if (serving_count < replicas.nodes_size() ||
        replicas.nodes_size() != replicas.home_nodes_size()) {
      status.set_is_healthy(false);
    }
  });
  for (const auto& [address, state] : services_) {
    if (IsReachable(state) && state.report.is_coordinator()) status.set_coordinator(address.node);
    const bool is_forest = address.service == ServiceKind::kForest;
    const auto entry = is_serving.find(address);
    // A dropped forest replica accepts exports until it learns of the new placement.
    if (is_forest && entry == is_serving.end() && IsReachable(state) &&
        !state.report.replicas().empty()) {
      status.set_is_healthy(false);
    }
    if (request.has_node() && request.node() != address.node) continue;
    if (entry == is_serving.end() && is_forest &&
        !GetRoles(*FindNode(*placement_, address.node)).forest)
      continue;
    const char* name = !IsReachable(state)         ? "unreachable"
                       : entry == is_serving.end() ? "replaced"
                       : entry->second             ? "serving"
                                                   : "recovering";
    add_service(address.node, is_forest ? "forest" : "shard", name) = state.report.metrics();
  }
  return status;
}

bool Controller::IsReachable(const ServiceState& state) const {
  return state.report_time &&
         rpc_.runtime().GetTime() - *state.report_time <
             GetReportTimeout(placement_->nodes_size(), !state.report.replicas().empty());
}

const wire::ReplicaReport* Controller::FindReport(Address address, Slot slot) const {
  const wire::ServiceReport& report = services_.at(address).report;
  const auto found = std::ranges::find(report.replicas(), slot, &wire::ReplicaReport::slot);
  return found == report.replicas().end() ? nullptr : &*found;
}

const wire::ReplicaReport* Controller::FindClaim(Address address, Slot slot) const {
  const bool is_current =
      services_.at(address).report.placement_revision() == GetPlacement().revision();
  return is_current ? FindReport(address, slot) : nullptr;
}

bool Controller::IsServing(Address address, Slot slot) const {
  const wire::ReplicaReport* report = FindReport(address, slot);
  return report != nullptr && report->is_serving() && IsReachable(services_.at(address));
}

}  // namespace spantree
