#include "cluster/control/controller.h"

#include "cluster/member/reports.h"

namespace spantree {
namespace {

constexpr Duration kLogProbeTimeout = std::chrono::seconds(1);

template <class... Functions>
struct OverloadSet : Functions... {
  using Functions::operator()...;
};

wire::OutageNotice ParseStoredNotice(const NodeContext& node_context) {
  wire::OutageNotice notice;
  return notice.ParseFromString(node_context.status.GetOutages()) ? notice : wire::OutageNotice();
}

}  // namespace

Controller::Controller(Rpc& rpc, LogService& log, NodeContext& node_context)
    : rpc_(rpc),
      log_(log),
      node_context_(node_context),
      context_{rpc.runtime().GetAddress().node, node_context.options,
               std::bind_front(&FailureMonitor::IsSlow, &node_context.failure_monitor)},
      protocol_(context_, ParseStoredNotice(node_context)) {
  PerformActions();
  RunPeriodicTasks();
}

ControlProtocol& Controller::StartEvent() {
  context_.now = rpc_.runtime().GetTime();
  context_.placement = node_context_.map.GetPlacement();
  context_.active_protocol_version = node_context_.map.protocol().active_version();
  context_.has_leader = node_context_.witness.HasLeader(context_.now);
  context_.is_serving_leader = log_.IsServingLeader();
  context_.status = log_.GetStatus();
  context_.bounds = log_.GetBounds();
  context_.members = log_.GetMembers();
  context_.log_placement_revision = log_.GetPlacement().revision();
  return protocol_;
}

ControlProtocol& Controller::StartLeaderEvent() {
  if (log_.IsServingLeader()) node_context_.map.Update(rpc_.runtime(), log_.GetPlacement());
  return StartEvent();
}

void Controller::PerformActions() {
  const auto probe_log_node = [this](const ProbeLogNodeAction& action) {
    wire::Message probe;
    probe.mutable_cluster()->mutable_health_probe();
    rpc_.Call({action.node, ServiceKind::kLog}, std::move(probe), kLogProbeTimeout,
              [this, node = action.node](const Result<wire::Message>& reply) {
                StartEvent().HandleLogProbeResult(node, static_cast<bool>(reply));
                PerformActions();
              });
  };
  const OverloadSet perform_action{
      probe_log_node,
      [this](SendMessageAction& action) {
        rpc_.Send(action.destination, std::move(action.message));
      },
      [this](SendReplyAction& action) {
        if (!action.reply) return rpc_.ReplyWithError(action.caller, action.reply.error());
        rpc_.Reply(action.caller, std::move(*action.reply));
      },
      [this](RedirectToLeaderAction& action) { log_.RedirectToLeader(action.caller); },
      [this](StoreOutagesAction& action) {
        node_context_.status.SetOutages(action.notice.SerializeAsString());
      },
      [this](WriteMessageAction& action) {
        WriteLogLine(action.severity, rpc_.runtime().GetAddress(), action.text);
      },
      [this](ProposePlacementAction& action) {
        log_.ProposePlacement(std::move(action.placement), action.base_revision);
      },
      [this](ProposeTruncationAction& action) {
        log_.ProposeTruncation(action.version, action.epoch, action.placement_revision);
      },
      [this](ChangeMembersAction& action) {
        log_.ChangeMembers(action.target, action.max_lost_disk_count);
      },
      [this](TransferLeadershipAction& action) { log_.TransferLeadership(action.successor); },
      [this](SetWitnessedIndexAction& action) {
        log_.SetWitnessedIndex(action.index, action.majority_index);
      },
      [this](SetPutLimitAction& action) { log_.SetPutLimit(std::move(action.limit)); },
      [this](SetLogRetainedAction& action) { log_.SetLogRetained(action.is_retained); },
      [this](SetWriteRefusalAction& action) { log_.SetWriteRefusal(std::move(action.refusal)); },
      [this](SetOutageRefusalAction& action) { log_.SetOutageRefusal(std::move(action.refusal)); },
      [this](SetPutRefusalAction& action) { log_.SetPutRefusal(std::move(action.refusal)); }};
  for (ControlAction& action : std::exchange(context_.actions, {}))
    std::visit(perform_action, action);
}

void Controller::HandleMessage(const Caller& caller, wire::ClusterMessage& message) {
  const wire::MembershipMessage& membership = message.membership();
  if (membership.has_join_request()) {
    StartEvent().HandleJoinRequest(caller, membership.join_request());
  } else if (membership.has_removal_confirmation()) {
    StartEvent().HandleRemovalConfirmation(caller, membership.removal_confirmation().node());
  } else if (message.has_outage_notice()) {
    StartEvent().HandleOutageNotice(message.outage_notice());
  } else if (message.has_repair_permit()) {
    if (message.repair_permit().term() == log_.GetStatus().term) log_.RepairScrubbedFiles();
  } else if (!StartLeaderEvent().RefreshLeadership()) {
    log_.RedirectToLeader(caller);
  } else if (message.has_report_batch()) {
    HandleReports(caller, *message.mutable_report_batch());
  } else if (message.has_status_request()) {
    HandleStatusRequest(caller, message.status_request());
  } else if (membership.has_admin_request()) {
    HandleAdminRequest(caller, membership.admin_request());
  }
  PerformActions();
}

void Controller::RunPeriodicTasks() {
  Runtime& runtime = rpc_.runtime();
  const Duration interval = GetReportInterval(*node_context_.map.GetPlacement());
  runtime.Schedule(interval, [this, &runtime, interval, due_time = runtime.GetTime() + interval] {
    const Duration delay = runtime.GetTime() - due_time;
    if (delay > interval) StartEvent().HandlePause(delay);
    RunPeriodicTasks();
  });
  PublishOwnStatus();
  StartLeaderEvent().HandleInterval();
  PerformActions();
}

void Controller::HandleReports(const Caller& caller, wire::ReportBatch& batch) {
  wire::Message message;
  wire::ReportReply& reply = *message.mutable_cluster()->mutable_report_reply() =
      protocol_.HandleReports(caller.address.node, batch);
  map_transfer_.FillReply(batch, reply);
  rpc_.Reply(caller, std::move(message));
}

void Controller::HandleAdminRequest(const Caller& caller, const wire::AdminRequest& request) {
  ConfirmLeadership(caller, [this, caller, request] {
    if (!protocol_.AdmitAdminRequest(caller, request)) return;
    prober_.RequestRound([this, caller, request](const wire::HealthReply& probes) {
      StartLeaderEvent().CompleteAdminRequest(caller, request, probes);
      PerformActions();
    });
  });
}

void Controller::HandleStatusRequest(const Caller& caller, const wire::StatusRequest& request) {
  const auto answer = [this, caller, request](const std::optional<wire::HealthReply>& probes) {
    ConfirmLeadership(caller, [this, caller, request, probes] {
      protocol_.HandleStatusRequest(caller, request, probes, MakeOwnStatus(context_.status));
    });
  };
  if (request.skips_probes()) return answer(wire::HealthReply());
  const bool is_healthy = protocol_.RefreshHealth().problems.IsHealthy();
  PerformActions();
  if (!is_healthy) return answer(std::nullopt);
  prober_.RequestRound(answer);
}

// A leader that has been replaced does not know it yet, and would report an older version and map.
void Controller::ConfirmLeadership(const Caller& caller, Task task) {
  wire::Message request;
  request.mutable_log()->mutable_bounds_request();
  rpc_.Call(rpc_.runtime().GetAddress(), std::move(request), context_.options.timeouts.call_timeout,
            [this, caller, task = std::move(task)](const Result<wire::Message>& reply) {
              if (!reply) return rpc_.ReplyWithError(caller, reply.error());
              if (!reply->log().has_bounds() || !StartLeaderEvent().RefreshLeadership()) {
                return log_.RedirectToLeader(caller);
              }
              task();
              PerformActions();
            });
}

wire::StatusReply::Service Controller::MakeOwnStatus(const LogStatus& log_status) const {
  wire::StatusReply::Service status;
  status.set_node(context_.node);
  status.set_role(std::string(GetServiceName(ServiceKind::kLog)));
  status.set_state(log_status.state);
  auto& metrics = *status.mutable_metrics();
  AddMetric(metrics, "term", log_status.term);
  AddMetric(metrics, "commit_index", log_status.commit_index);
  AddMetric(metrics, "disk_bytes", log_status.disk_bytes);
  AddMetric(metrics, "sessions", log_status.session_count);
  AddMetric(metrics, "has_corrupt_file", log_status.has_corrupt_file ? 1 : 0);
  AddMetric(metrics, "fetched_bytes_total", log_status.fetched_bytes);
  AddResourceMetrics(metrics, rpc_.runtime().GetResourceUsage());
  return status;
}

void Controller::PublishOwnStatus() {
  const LogStatus log_status = log_.GetStatus();
  const wire::StatusReply::Service status = MakeOwnStatus(log_status);
  const Address self = rpc_.runtime().GetAddress();
  const bool is_active = IsServiceActive(*node_context_.map.GetPlacement(), self);
  node_context_.status.SetServiceStatus(self, is_active ? status.state() : "", status.metrics());
  node_context_.status.SetEpochLag(log_status.epoch_lag);
  node_context_.status.SetHasCorruptLog(log_status.has_corrupt_file);
}

}  // namespace spantree
