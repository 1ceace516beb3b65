#include "cluster/control/controller.h"

#include <algorithm>

#include "cluster/member/member.h"
#include "io/logging.h"
#include "raft/members.h"

namespace spantree {
namespace {

// Every replica looks unavailable to a new leader until it has reported.
constexpr Duration kMinReportedUnavailability = std::chrono::seconds(2);
// The outage of a member that has begun its repair is known by the next turn.
constexpr uint64_t kIntervalsPerRepairTurn = 4;

}  // namespace

Controller::Controller(Rpc& rpc, LogService& log, NodeContext& context, Reconciler& reconciler)
    : rpc_(rpc),
      log_(log),
      context_(context),
      reconciler_(reconciler),
      map_transfer_(context.map),
      reports_(rpc.runtime()) {
  RunPeriodicTasks();
}

void Controller::HandleMessage(const Caller& caller, wire::ClusterMessage& message) {
  if (message.has_outage_list()) {
    const wire::OutageList& list = message.outage_list();
    if (outages_.AdoptOutages(list, rpc_.runtime().GetTime())) RepairLogInTurn(list.sequence());
    return;
  }
  if (!RefreshLeadership()) return log_.RedirectToLeader(caller);
  if (message.has_report_batch()) {
    HandleReports(caller, *message.mutable_report_batch());
  } else if (message.has_status_request()) {
    wire::Message reply;
    *reply.mutable_cluster()->mutable_status_reply() = GetStatus(message.status_request());
    rpc_.Reply(caller, std::move(reply));
  }
}

bool Controller::RefreshLeadership() {
  if (!log_.IsServingLeader()) return false;
  const uint64_t term = log_.GetStatus().term;
  if (reports_.stamp().term() != term) {
    inherited_version_ = log_.GetBounds().last_version;
    reports_.StartTerm(term);
    health_.reset();
    available_time_ = rpc_.runtime().GetTime();
  }
  context_.map.Update(rpc_.runtime(), log_.GetPlacement());
  reports_.SetPlacement(context_.map.GetPlacement());
  return true;
}

void Controller::HandleReports(const Caller& caller, wire::ReportBatch& batch) {
  for (const wire::ServiceReport& report : batch.reports()) {
    if (!report.has_stored_evidence()) continue;
    reconciler_.witnesses().RecordEvidence(report.node(), report.stored_evidence());
  }
  reports_.AddReports(caller.address.node, batch);
  wire::Message message;
  wire::ReportReply& reply = *message.mutable_cluster()->mutable_report_reply();
  map_transfer_.FillReply(batch, reply);
  *reply.mutable_stamp() = reports_.stamp();
  const LogBounds bounds = log_.GetBounds();
  reply.set_truncated_version(bounds.truncated_version.value);
  for (const NodeId node : reports_.placement().forest().nodes()) {
    const Address forest{node, ServiceKind::kForest};
    // A new leader must not send all shards to the first cells that report to it.
    if (reports_.IsServing(forest, Slot()) || reports_.AwaitsFirstReport(forest)) {
      reply.add_serving_forests(node);
    }
  }
  if (rpc_.runtime().GetTime() - available_time_ > kMinReportedUnavailability &&
      !RefreshHealth().is_available) {
    reply.set_unavailability_cause(health_->problems.front());
  }
  rpc_.Reply(caller, std::move(message));
}

void Controller::RunPeriodicTasks() {
  rpc_.runtime().Schedule(GetReportInterval(*context_.map.GetPlacement()),
                          [this] { RunPeriodicTasks(); });
  PublishOwnStatus();
  outages_.RecordLogProgress(log_.GetBounds().last_epoch_version, log_.GetStatus().commit_index,
                             rpc_.runtime().GetTime());
  if (!RefreshLeadership()) return;
  if (RefreshHealth().is_available) available_time_ = rpc_.runtime().GetTime();
  UpdatePutRefusal();
  TruncateLog();
  ShareOutages();
  reconciler_.Reconcile(reports_.placement(), {std::bind_front(&Controller::GetNodeHealth, this),
                                               std::bind_front(&Controller::GetCondition, this)});
}

void Controller::ShareOutages() {
  Runtime& runtime = rpc_.runtime();
  wire::Message message;
  const wire::OutageList& list = *message.mutable_cluster()->mutable_outage_list() =
      outages_.UpdateOutages(reports_, log_.GetStatus(), runtime.GetTime());
  for (const NodeId node : log_.GetMembers().voters()) {
    if (node != runtime.GetAddress().node) runtime.Send({node, ServiceKind::kLog}, message);
  }
  RepairLogInTurn(list.sequence());
}

// A member does not vote during its repair, so only one starts at a time, and only while a majority
// remains without it.
void Controller::RepairLogInTurn(uint64_t sequence) {
  const auto& voters = log_.GetMembers().voters();
  if (std::cmp_less(voters.size(), kReplicaCount) || sequence % kIntervalsPerRepairTurn != 0 ||
      outages_.HasLogOutage())
    return;
  const auto index = static_cast<int>(sequence / kIntervalsPerRepairTurn % voters.size());
  if (voters[index] == rpc_.runtime().GetAddress().node) log_.RepairScrubbedFiles();
}

void Controller::UpdatePutRefusal() {
  for (const auto& [address, state] : reports_.services()) {
    if (!reports_.IsReachable(state) || !state.report.is_memory_full()) continue;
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
  VisitReplicaSets(
      reports_.placement(), [&](const wire::ReplicaSet& replicas, ServiceKind service, Slot slot) {
        for (const NodeId node : replicas.nodes()) {
          const wire::ReplicaReport* report = reports_.FindClaim({node, service}, slot);
          if (report == nullptr) report = &wire::ReplicaReport::default_instance();
          version = std::min(version, Version(report->checkpoint_version()));
          if (service == ServiceKind::kForest) {
            epoch = std::min(epoch, Epoch(report->checkpoint_epoch()));
          }
        }
      });
  if (version > bounds.truncated_version && epoch >= bounds.truncated_epoch) {
    log_.ProposeTruncation(version, epoch, reports_.placement().revision());
  }
}

ReplicaCondition Controller::GetCondition(Address address, Slot slot) const {
  const auto entry = reports_.services().find(address);
  if (entry == reports_.services().end()) return {};
  const ReportTable::ServiceState& state = entry->second;
  const wire::ReplicaReport* report = reports_.FindReport(address, slot);
  const wire::ReplicaReport* claim = reports_.FindClaim(address, slot);
  const bool is_replica_failed = outages_.IsReplicaFailed(address, slot);
  const bool is_healthy = reports_.IsHealthy(address);
  return {.is_failed = is_replica_failed || (!is_healthy && outages_.IsServiceFailed(address)),
          .is_healthy = is_healthy && !is_replica_failed,
          .free_memory_bytes = state.report.free_memory_bytes(),
          .has_replica = claim != nullptr && reports_.IsServing(address, slot) &&
                         Version(claim->checkpoint_version()) >= log_.GetBounds().truncated_version,
          .memory_bytes = report != nullptr ? report->memory_bytes() : 0,
          .is_lost = is_replica_failed ||
                     (!reports_.IsReachable(state) &&
                      outages_.GetDownTime(address) > context_.options.timeouts.GetJobTimeout()),
          .apply_ns_per_change = report != nullptr ? report->apply_ns_per_change() : 0};
}

NodeHealth Controller::GetNodeHealth(NodeId node) const {
  const Address log{node, ServiceKind::kLog};
  const bool is_log_behind = outages_.IsReplicaFailed(log, Slot());
  ReplicaCondition condition = GetCondition({node, ServiceKind::kForest}, Slot());
  const wire::NodeInfo* info = FindNode(reports_.placement(), node);
  if (info != nullptr && GetRoles(*info).log) {
    condition.is_healthy = std::ranges::count(log_.GetStatus().active_members, node) > 0 ||
                           reports_.IsHealthy({node, ServiceKind::kGateway});
    condition.is_failed = is_log_behind || outages_.IsServiceFailed(log);
  }
  if (condition.is_healthy && !is_log_behind) return NodeHealth::kHealthy;
  return condition.is_failed ? NodeHealth::kFailed : NodeHealth::kUnknown;
}

}  // namespace spantree
