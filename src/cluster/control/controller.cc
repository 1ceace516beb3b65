#include "cluster/control/controller.h"

#include <algorithm>

#include "cluster/control/bulk_version_limit.h"
#include "cluster/member/checkpointer.h"
#include "io/logging.h"
#include "log/put_admission.h"
#include "raft/members.h"

namespace spantree {
namespace {

// The entries of a retained log stay within the memory that a node keeps free.
constexpr uint64_t kMemoryPerRetainedByte = 32;
// Until a requested truncation, they may also use the reserve for an epoch.
constexpr uint64_t kMemoryPerUntruncatedByte = 8;
// No process runs in less, so a lower limit would only cause needless checkpoints.
constexpr uint64_t kMinLogMemoryBytes = 64 << 20;
// A leader with outages sends a notice in every report interval.
constexpr int kMaxIntervalsWithoutNotice = 8;
// Above the round trip and the silence after which a running leader steps down.
constexpr Duration kMaxMajorityAge = std::chrono::seconds(1);
// Until a node has received the map, freed a dropped replica and reported its memory.
constexpr int kIntervalsToReleaseReplica = 6;
// Every replica looks unavailable to a new leader until it has reported.
constexpr Duration kMinReportedUnavailability = std::chrono::seconds(2);
// The outage of a member that has begun its repair is known by the next permit.
constexpr uint64_t kIntervalsPerRepairPermit = 4;

bool IsRestoring(const LogService& log) {
  const LogBounds bounds = log.GetBounds();
  return bounds.last_version < bounds.restored_version;
}

const wire::ReplicaSet& GetReplicaSet(const wire::Placement& placement, ServiceKind service,
                                      Slot slot) {
  return service == ServiceKind::kForest ? placement.forest() : FindSlotReplicas(placement, slot);
}

}  // namespace

Controller::Controller(Rpc& rpc, LogService& log, NodeContext& context, Reconciler& reconciler)
    : rpc_(rpc),
      log_(log),
      context_(context),
      reconciler_(reconciler),
      map_transfer_(context.map),
      reports_(rpc.runtime(), reconciler.outages()) {
  if (wire::OutageNotice notice; notice.ParseFromString(context.status.GetOutages())) {
    reconciler.outages().HandleNotice(notice);
    reports_.capacities().HandleNotice(notice);
  }
  UpdatePutRefusal();
  RunPeriodicTasks();
}

void Controller::HandleMessage(const Caller& caller, wire::ClusterMessage& message) {
  if (message.has_outage_notice()) {
    const wire::OutageNotice& notice = message.outage_notice();
    if (notice.term() != log_.GetStatus().term) return;
    reconciler_.outages().HandleNotice(notice);
    reports_.capacities().HandleNotice(notice);
    intervals_without_notice_ = 0;
    return ApplyOutages();
  }
  if (message.has_repair_permit()) {
    if (message.repair_permit().term() == log_.GetStatus().term) log_.RepairScrubbedFiles();
    return;
  }
  if (!RefreshLeadership()) return log_.RedirectToLeader(caller);
  if (message.has_report_batch()) {
    HandleReports(caller, *message.mutable_report_batch());
  } else if (message.has_status_request()) {
    HandleStatusRequest(caller, message.status_request());
  } else if (message.membership().has_admin_request()) {
    ConfirmLeadership(caller, [this, caller, request = message.membership().admin_request()] {
      HandleAdminRequest(caller, request);
    });
  }
}

bool Controller::RefreshLeadership() {
  if (!log_.IsServingLeader()) return false;
  const uint64_t term = log_.GetStatus().term;
  if (reports_.stamp().term() != term) {
    inherited_version_ = log_.GetBounds().last_version;
    reports_.StartTerm(term);
    health_.reset();
    leaving_nodes_.clear();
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
  const LogStatus status = log_.GetStatus();
  reports_.AddReports(caller.address.node, batch, context_.options,
                      status.is_full || status.is_between_bulk_runs);
  wire::Message message;
  wire::ReportReply& reply = *message.mutable_cluster()->mutable_report_reply();
  map_transfer_.FillReply(batch, reply);
  *reply.mutable_stamp() = reports_.stamp();
  reply.set_needs_free_memory(reconciler_.NeedsFreeMemory() || status.needs_free_memory);
  const LogBounds bounds = log_.GetBounds();
  reply.set_truncated_version(bounds.truncated_version.value);
  reply.set_last_epoch_version(bounds.last_epoch_version.value);
  if (health_ && !health_->wait_reason.empty()) reply.set_wait_reason(health_->wait_reason);
  reply.set_is_log_full(status.is_full);
  reply.set_required_checkpoint_version(
      (status.is_between_bulk_runs ? bounds.last_version : required_checkpoint_version_).value);
  reply.set_site_name_bytes(status.site_name_bytes);
  reply.set_has_recent_majority(status.majority_time > rpc_.runtime().GetTime() - kMaxMajorityAge);
  for (const NodeId node : reports_.placement().forest().nodes()) {
    const Address forest{node, ServiceKind::kForest};
    // A new leader must not send all shards to the first cells that report to it.
    if (reports_.IsServing(forest, Slot()) || reports_.AwaitsFirstReport(forest)) {
      reply.add_serving_forests(node);
    }
  }
  if (health_ && !health_->unserved_sets.empty() &&
      rpc_.runtime().GetTime() - available_time_ > kMinReportedUnavailability) {
    reply.set_unavailability_cause(health_->problems.front());
  }
  rpc_.Reply(caller, std::move(message));
}

void Controller::RunPeriodicTasks() {
  const Duration interval = GetReportInterval(*context_.map.GetPlacement());
  rpc_.runtime().Schedule(
      interval, [this, interval, due_time = rpc_.runtime().GetTime() + interval] {
        // While this process is paused the cluster has no working leader, and no outage grows.
        if (const Duration delay = rpc_.runtime().GetTime() - due_time; delay > interval) {
          reports_.ShortenOutages(delay);
          reconciler_.ShortenOutages(delay);
        }
        RunPeriodicTasks();
      });
  PublishOwnStatus();
  const bool is_leader = RefreshLeadership();
  if (!is_leader) {
    // A follower needs it for the first writes after its election.
    log_.SetPutLimit(ComputeFallbackPutLimit(*context_.map.GetPlacement()));
    return ExpireOutages();
  }
  log_.SetBulkVersionLimit(ComputeBulkVersionLimit(reports_));
  TruncateLog();
  // A capacity counts slots of one size.
  if (!IsChangingSlotCount(reports_.placement())) reports_.UpdateProvenCapacities();
  reconciler_.Reconcile(reports_.placement(), reports_.claim_revision(),
                        std::bind_front(&Controller::GetCondition, this));
  UpdateLeavingNodes();
  const LeavingNodeCheck is_leaving = [this](NodeId node) { return leaving_nodes_.contains(node); };
  PutLimit put_limit = ComputePutLimit(reports_, is_leaving, rpc_.runtime().GetTime());
  if (IsRestoring(log_)) AddRestoreBudgets(reports_, is_leaving, context_.options, put_limit);
  log_.SetPutLimit(std::move(put_limit));
  UpdateLogRetention();
  RefreshHealth();
  PublishOutages();
  SendRepairPermit();
}

// A member does not vote during its repair, so only one starts at a time, and only while a majority
// remains without it.
void Controller::SendRepairPermit() {
  if (++repair_interval_count_ % kIntervalsPerRepairPermit != 0) return;
  const LogStatus status = log_.GetStatus();
  const auto& voters = log_.GetMembers().voters();
  const auto is_active = [&](NodeId node) {
    return std::ranges::count(status.active_members, node) > 0;
  };
  if (std::cmp_less(voters.size(), kReplicaCount) || !log_.GetMembers().target().empty() ||
      !status.stalled_members.empty() || !std::ranges::all_of(voters, is_active)) {
    return;
  }
  const auto index =
      static_cast<int>(repair_interval_count_ / kIntervalsPerRepairPermit % voters.size());
  wire::Message message;
  message.mutable_cluster()->mutable_repair_permit()->set_term(status.term);
  rpc_.Send({voters[index], ServiceKind::kLog}, std::move(message));
}

void Controller::PublishOutages() {
  OutageTable& table = reconciler_.outages();
  OutageTable::Outages outages = reconciler_.ListLogOutages();
  std::set<Address> full_services;
  for (const auto& [address, state] : reports_.services()) {
    if (IsMemoryFull(address, state)) full_services.insert(address);
    if (reports_.IsFirstReportInTransit(state) && table.GetDuration(address) == Duration(0))
      continue;
    if (!reports_.IsHealthy(state))
      outages[address] = rpc_.runtime().GetTime() - state.healthy_time;
  }
  // Without memory pressure the estimates fit, so the next leader needs no proven capacities.
  std::optional<wire::Message> notice =
      table.PublishOutages(reports_.stamp().term(), std::move(outages), std::move(full_services),
                           /*is_notice_required=*/reports_.HasMemoryPressure());
  intervals_without_notice_ = 0;
  reports_.capacities().ExpireNotice();
  if (notice) reports_.capacities().FillNotice(*notice->mutable_cluster()->mutable_outage_notice());
  ApplyOutages();
  if (!notice) return;
  for (const NodeId node : ListLogMembers(log_.GetMembers())) {
    if (node != rpc_.runtime().GetAddress().node) rpc_.Send({node, ServiceKind::kLog}, *notice);
  }
}

// A member that was down or cut off has missed the notice that ended the outages.
void Controller::ExpireOutages() {
  if (!context_.witness.HasLeader(rpc_.runtime().GetTime())) return;
  if (++intervals_without_notice_ < kMaxIntervalsWithoutNotice) return;
  intervals_without_notice_ = 0;
  reconciler_.outages().HandleNotice({});
  reports_.capacities().ExpireNotice();
  ApplyOutages();
}

void Controller::ApplyOutages() {
  wire::OutageNotice notice =
      reconciler_.outages().MakeStoredNotice(context_.options.replacement_timeout);
  reports_.capacities().FillStoredNotice(notice);
  context_.status.SetOutages(notice.SerializeAsString());
  UpdatePutRefusal();
}

// A full service that is down or loading would have to apply the puts later.
bool Controller::IsMemoryFull(Address address, const ReportTable::ServiceState& state) const {
  const bool is_reachable = reports_.IsReachable(state);
  if (is_reachable && state.report.is_memory_full()) {
    const wire::NodeInfo& node = *FindNode(reports_.placement(), address.node);
    if (!IsRestoring(log_) || GetFreeRestoreMarginBytes(node, state.report, context_.options) == 0)
      return true;
  }
  if (!reconciler_.outages().full_services().contains(address)) return false;
  if (!is_reachable) return !GetCondition(address, Slot()).is_failed;
  // The first report of a boot has no replicas.
  return !state.report.has_last_reply() ||
         !std::ranges::all_of(state.report.replicas(), &wire::ReplicaReport::is_serving);
}

// A truncation would leave the slot with two copies, so a full log refuses writes instead.
void Controller::UpdateLogRetention() {
  const std::optional<NodeId> retained_node = reconciler_.retained_node();
  log_.SetLogRetained(retained_node.has_value());
  const LogStatus status = log_.GetStatus();
  uint64_t memory_bytes = UINT64_MAX;
  for (const NodeId member : ListLogMembers(log_.GetMembers())) {
    const wire::NodeInfo* node = FindNode(reports_.placement(), member);
    if (node) memory_bytes = std::min(memory_bytes, node->memory_bytes());
  }
  const bool lacks_memory = memory_bytes < status.entry_header_bytes * kMemoryPerRetainedByte;
  if (!retained_node || !(status.is_full || lacks_memory)) {
    return LimitLogMemory(status.entry_header_bytes, std::max(memory_bytes, kMinLogMemoryBytes));
  }
  log_.SetWriteRefusal(Error{
      wire::DISK_FULL,
      fmt::format("the log has reached its {} limit, and is not truncated because no node can "
                  "replace a failed slot replica of node {}; start or repair that node, or add a "
                  "shard node",
                  status.is_full ? "disk" : "memory", *retained_node)});
}

// Small writes and their effects can fill the memory within one checkpoint interval.
void Controller::LimitLogMemory(uint64_t entry_bytes, uint64_t memory_bytes) {
  const LogBounds bounds = log_.GetBounds();
  // While one replica delays the truncation, the others do not repeat their checkpoints.
  if (entry_bytes > memory_bytes / kMemoryPerRetainedByte &&
      bounds.truncated_version >= required_checkpoint_version_) {
    required_checkpoint_version_ = bounds.last_epoch_version;
  }
  const uint64_t max_bytes = memory_bytes / kMemoryPerUntruncatedByte;
  if (entry_bytes <= max_bytes) return log_.SetWriteRefusal(std::nullopt);
  log_.SetWriteRefusal(
      Error{wire::OVERLOADED,
            fmt::format("the log's entries take {} bytes of memory, more than the limit of {}; it "
                        "awaits every replica's checkpoint of version {}",
                        entry_bytes, max_bytes, required_checkpoint_version_)});
}

void Controller::UpdateLeavingNodes() {
  for (auto& [node, interval_count] : leaving_nodes_) ++interval_count;
  for (const NodeId node :
       FindNodesLosingReplicas(reports_.placement(), !reconciler_.is_blocked_by_memory())) {
    leaving_nodes_[node] = 0;
  }
  std::erase_if(leaving_nodes_,
                [](const auto& entry) { return entry.second > kIntervalsToReleaseReplica; });
}

void Controller::UpdatePutRefusal() {
  const std::set<Address>& full_services = reconciler_.outages().full_services();
  if (full_services.empty()) return log_.SetPutRefusal(std::nullopt);
  const auto staying = std::ranges::find_if(
      full_services, [this](Address address) { return !leaving_nodes_.contains(address.node); });
  if (staying == full_services.end()) {
    return log_.SetPutRefusal(MakeMovingReplicaError(full_services.begin()->node));
  }
  log_.SetPutRefusal(Error{
      wire::MEMORY_FULL,
      fmt::format(
          "node {} uses or reserves more than {:.0f}% of its memory (the reserve includes "
          "--history-size), or its forest has {} sites; only deletes and reprices are accepted; "
          "restart that node with more memory, or add shard nodes to take its slots",
          staying->node, 100 * context_.options.max_memory_utilization,
          context_.options.max_site_count)});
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

bool Controller::HasTimedOut(Address address) const {
  return reports_.HasTimedOut(reports_.services().at(address),
                              context_.options.replacement_timeout);
}

bool Controller::IsStalledForTimeout(Address address, const wire::ReplicaReport& report) const {
  return report.stall_ms() > 0 &&
         (GetStallDuration(report) > context_.options.replacement_timeout ||
          HasTimedOut(address)) &&
         CanReplaceReplica(address, Slot(report.slot()), report.is_serving());
}

// A set whose members have all failed keeps them all, even the dead ones. So a reachable replica
// counts only if another works, and one that still serves only after the dead ones have left.
bool Controller::CanReplaceReplica(Address address, Slot slot, bool is_serving) const {
  const wire::ReplicaSet& replicas = GetReplicaSet(reports_.placement(), address.service, slot);
  const RestartMonitor& restarts = reports_.services().at(address).restarts;
  bool has_working_peer = false;
  bool has_dead_peer = false;
  for (const Address peer : GetAddresses(replicas, address.service)) {
    // After an outage of all disks, the first replica to recover must wait for the others' retries.
    const ReportTable::ServiceState& state = reports_.services().at(peer);
    const wire::ReplicaReport* peer_report = reports_.FindReport(peer, slot);
    has_working_peer |=
        reports_.IsHealthy(state) && reports_.IsServing(peer, slot) &&
        peer_report->stall_ms() == 0 && !peer_report->has_recent_stall() &&
        !state.restarts.is_in_crash_loop() &&
        (!restarts.is_in_crash_loop() || restarts.HasBootedSinceRecoveryOf(state.restarts));
    has_dead_peer |= HasTimedOut(peer) && !reports_.IsReachable(state);
  }
  return has_working_peer && !(has_dead_peer && is_serving);
}

bool Controller::AreAllReplicasUnreachable(ServiceKind service, Slot slot) const {
  const auto& nodes = GetReplicaSet(reports_.placement(), service, slot).nodes();
  return !nodes.empty() && std::ranges::none_of(nodes, [&](NodeId node) {
    return reports_.AwaitsFirstReport({node, service}) || reports_.IsNodeReachable({node, service});
  });
}

ReplicaCondition Controller::GetCondition(Address address, Slot slot) const {
  const auto entry = reports_.services().find(address);
  if (entry == reports_.services().end()) return {};
  const ReportTable::ServiceState& state = entry->second;
  const wire::ReplicaReport* report = reports_.FindReport(address, slot);
  const wire::ReplicaReport* claim = reports_.FindClaim(address, slot);
  const bool is_in_crash_loop = state.restarts.is_in_crash_loop();
  const bool has_timed_out = report != nullptr && reports_.IsReachable(state)
                                 ? IsStalledForTimeout(address, *report)
                                 : HasTimedOut(address);
  const bool is_failed =
      has_timed_out || (is_in_crash_loop && CanReplaceReplica(address, slot, /*is_serving=*/false));
  // A node whose fault may have been repaired is better than none.
  const bool has_recent_fault = state.report.has_recent_stall() || is_in_crash_loop;
  return {.is_failed = is_failed,
          .is_healthy = reports_.IsHealthy(state) &&
                        (!has_recent_fault || AreAllReplicasUnreachable(address.service, slot)),
          .is_stalled = reports_.IsReachable(state) &&
                        (state.has_stalled_replica || state.report.has_storage_failure() ||
                         state.report.has_recent_stall()),
          .free_memory_bytes = reports_.GetFreeMemoryBytes(address),
          .has_replica = claim != nullptr && reports_.IsServing(address, slot) &&
                         Version(claim->checkpoint_version()) >= log_.GetBounds().truncated_version,
          .memory_bytes = report != nullptr
                              ? reports_.GetReplicaBytes(address, *report,
                                                         context_.options.max_memory_utilization)
                              : 0,
          .is_lost =
              is_failed || (!reports_.IsReachable(state) &&
                            reports_.HasTimedOut(state, context_.options.timeouts.GetJobTimeout())),
          .apply_ns_per_change = report != nullptr ? report->apply_ns_per_change() : 0,
          .timer_lateness = context_.failure_monitor.GetTimerLateness(address.node),
          .proven_capacity = reports_.GetProvenCapacity(address),
          .checkpoint_bytes = report != nullptr ? report->checkpoint_bytes() : 0,
          .free_disk_bytes = state.report.free_disk_bytes(),
          .is_in_crash_loop = is_in_crash_loop};
}

}  // namespace spantree
