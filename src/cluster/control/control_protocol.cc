#include "cluster/control/control_protocol.h"

#include "cluster/control/bulk_version_limit.h"
#include "cluster/control/replica_condition.h"
#include "cluster/topology/cell_layout.h"
#include "cluster/topology/protocol_upgrade.h"
#include "graph/check.h"
#include "log/messages.h"
#include "log/put_admission.h"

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
// Health checks and scrapes then cost the leader O(1) each. In a small cluster a report ends it
// too.
constexpr Duration kMaxHealthAge = std::chrono::milliseconds(250);

Version FindMinSlotVersion(const ReportTable& reports) {
  std::optional<uint64_t> min_version;
  for (const auto& [address, state] : reports.services()) {
    if (address.service != ServiceKind::kShard) continue;
    if (reports.AwaitsFirstReport(address)) return Version(0);
    for (const wire::ReplicaReport& replica : state.report.replicas()) {
      if (!replica.is_serving() || !reports.IsReachable(state)) continue;
      min_version = std::min(min_version.value_or(UINT64_MAX), replica.version());
    }
  }
  return Version(min_version.value_or(0));
}

}  // namespace

ControlProtocol::ControlProtocol(ControlContext& context, const wire::OutageNotice& stored_notice)
    : context_(context) {
  outages_.HandleNotice(stored_notice);
  reports_.capacities().HandleNotice(stored_notice);
  UpdatePutRefusal();
}

bool ControlProtocol::RefreshLeadership() {
  if (!context_.is_serving_leader) return false;
  const uint64_t term = context_.status.term;
  if (reports_.stamp().term() != term) {
    inherited_version_ = context_.bounds.last_version;
    reports_.StartTerm(term);
    speeds_.StartTerm();
    health_.reset();
    leaving_nodes_.clear();
    available_time_ = context_.now;
  }
  reports_.SetPlacement(context_.placement);
  return true;
}

// The claims of another term or map would permit a truncation that loses data.
void ControlProtocol::CheckLeadership() const {
  SPANTREE_CHECK(context_.is_serving_leader && reports_.stamp().term() == context_.status.term &&
                     &reports_.placement() == context_.placement.get(),
                 "is_serving_leader={} term={} report_term={} revision={}",
                 context_.is_serving_leader, context_.status.term, reports_.stamp().term(),
                 context_.placement->revision());
}

void ControlProtocol::HandleInterval() {
  if (!RefreshLeadership()) {
    // A follower needs it for the first writes after its election.
    context_.AddAction(SetPutLimitAction{ComputeFallbackPutLimit(*context_.placement)});
    return ExpireOutages();
  }
  link_count_ = reports_.EstimateLinkCount();
  min_slot_version_ = FindMinSlotVersion(reports_);
  speeds_.UpdateSlowNodes();
  TruncateLog();
  // A capacity counts slots of one size.
  if (!IsChangingSlotCount(reports_.placement())) reports_.UpdateProvenCapacities();
  reconciler_.Reconcile();
  UpdateLeavingNodes();
  UpdatePutLimit();
  UpdateLogRetention();
  RefreshHealth();
  PublishOutages();
  SendRepairPermit();
}

void ControlProtocol::HandlePause(Duration duration) {
  reports_.ShortenOutages(duration);
  log_contacts_.ShortenOutages(duration);
}

wire::ReportReply ControlProtocol::HandleReports(NodeId sender, wire::ReportBatch& batch) {
  CheckLeadership();
  for (const wire::ServiceReport& report : batch.reports()) {
    speeds_.AddReport(report);
    if (!report.has_stored_evidence()) continue;
    reconciler_.witnesses().RecordEvidence(report.node(), report.stored_evidence());
  }
  const LogStatus& status = context_.status;
  reports_.AddReports(sender, batch);
  wire::ReportReply reply;
  *reply.mutable_stamp() = reports_.stamp();
  reply.set_needs_free_memory(reconciler_.NeedsFreeMemory() || status.needs_free_memory);
  const LogBounds& bounds = context_.bounds;
  reply.set_truncated_version(bounds.truncated_version.value);
  reply.set_last_epoch_version(bounds.last_epoch_version.value);
  if (health_ && !health_->wait_reason.empty()) reply.set_wait_reason(health_->wait_reason);
  reply.set_is_log_full(status.is_full);
  Version checkpoint_version =
      status.is_between_bulk_runs ? bounds.last_version : required_checkpoint_version_;
  // A repair copies one log, which costs far less than a checkpoint of every replica.
  if (status.corrupt_version && !CanRepairFromPeers()) {
    checkpoint_version = std::max(checkpoint_version, *status.corrupt_version);
  }
  reply.set_required_checkpoint_version(checkpoint_version.value);
  reply.set_site_name_bytes(status.site_name_bytes);
  reply.set_link_count(link_count_);
  reply.set_min_slot_version(min_slot_version_.value);
  for (const NodeId node : speeds_.slow_nodes()) reply.add_slow_nodes(node);
  reply.set_has_recent_majority(status.majority_time > context_.now - kMaxMajorityAge);
  for (const NodeId node : reports_.placement().forest().nodes()) {
    const Address forest{node, ServiceKind::kForest};
    // A new leader must not send all shards to the first cells that report to it.
    if (reports_.IsServing(forest, Slot()) || reports_.AwaitsFirstReport(forest)) {
      reply.add_serving_forests(node);
      if (!reports_.IsServing(forest, Slot())) reply.add_unreported_forests(node);
      if (const wire::ReplicaReport* report = reports_.FindReport(forest, Slot())) {
        reply.set_serving_site_count(std::max(reply.serving_site_count(), report->site_count()));
      }
    }
  }
  if (health_ && !health_->unserved_sets.empty() &&
      context_.now - available_time_ > kMinReportedUnavailability) {
    reply.set_unavailability_cause(health_->problems.GetTexts(ProblemImpact::kOutage).front());
  }
  return reply;
}

const HealthSummary& ControlProtocol::RefreshHealth() {
  CheckLeadership();
  const wire::Placement& placement = reports_.placement();
  const std::tuple inputs(
      placement.revision(),
      GetTreeDepth(placement, context_.options) > 1 ? 0 : reports_.stamp().batch_number(),
      context_.status.min_slot_version);
  const TimePoint now = context_.now;
  if (health_ && health_inputs_ == inputs && now - health_time_ < kMaxHealthAge) return *health_;
  health_ = SummarizeHealth(context_, reports_, log_contacts_);
  health_inputs_ = inputs;
  health_time_ = now;
  if (health_->unserved_sets.empty()) available_time_ = now;
  // So a client that has seen an available status gets no refusal for an earlier outage.
  std::optional<Error> refusal = outage_monitor_.CheckOutage(reports_, health_->unserved_sets,
                                                             context_.bounds.last_epoch, now);
  if (!health_->wait_reason.empty()) refusal = Error{wire::UNAVAILABLE, health_->wait_reason};
  context_.AddAction(SetOutageRefusalAction{std::move(refusal)});
  return *health_;
}

// Truncation and the limits of writes.

void ControlProtocol::TruncateLog() {
  CheckLeadership();
  const LogBounds& bounds = context_.bounds;
  Version version = bounds.last_epoch_version;
  Epoch epoch = bounds.last_epoch;
  // No replica can replay the only log across a corrupt record. One that has not passed it must
  // download another's checkpoint, as it does after the truncation.
  const Version min_usable_version = context_.members.voters_size() == 1
                                         ? context_.status.corrupt_version.value_or(Version(0))
                                         : Version(0);
  VisitReplicaSets(
      reports_.placement(), [&](const wire::ReplicaSet& replicas, ServiceKind service, Slot slot) {
        const auto get_claim = [&](NodeId node) {
          const wire::ReplicaReport* report = reports_.FindClaim({node, service}, slot);
          return report ? report : &wire::ReplicaReport::default_instance();
        };
        const auto is_usable = [&](NodeId node) {
          return Version(get_claim(node)->checkpoint_version()) >= min_usable_version;
        };
        // A next slot is assembled from the checkpoints of the active ones.
        const bool has_source =
            std::ranges::any_of(replicas.nodes(), is_usable) ||
            (service == ServiceKind::kShard && !IsActiveSlot(reports_.placement(), slot));
        for (const NodeId node : replicas.nodes()) {
          if (has_source && !is_usable(node)) continue;
          version = std::min(version, Version(get_claim(node)->checkpoint_version()));
          if (service == ServiceKind::kForest) {
            epoch = std::min(epoch, Epoch(get_claim(node)->checkpoint_epoch()));
          }
        }
      });
  // A recomputation of the forest commits an epoch without a version. At the base version, new
  // replicas replay all epochs.
  if (version > bounds.base_version && version >= bounds.truncated_version &&
      epoch >= bounds.truncated_epoch &&
      (version > bounds.truncated_version || epoch > bounds.truncated_epoch)) {
    context_.AddAction(ProposeTruncationAction{version, epoch, reports_.placement().revision()});
  }
}

// A truncation would leave the slot with two copies, so a full log refuses writes instead.
void ControlProtocol::UpdateLogRetention() {
  const std::optional<NodeId> retained_node = reconciler_.retained_node();
  context_.AddAction(SetLogRetainedAction{retained_node.has_value()});
  const LogStatus& status = context_.status;
  uint64_t memory_bytes = UINT64_MAX;
  for (const NodeId member : ListLogMembers(context_.members)) {
    const wire::NodeInfo* node = FindNode(reports_.placement(), member);
    if (node) memory_bytes = std::min(memory_bytes, node->memory_bytes());
  }
  const bool lacks_memory = memory_bytes < status.entry_header_bytes * kMemoryPerRetainedByte;
  if (!retained_node || !(status.is_full || lacks_memory)) {
    return context_.AddAction(
        SetWriteRefusalAction{LimitLogMemory(std::max(memory_bytes, kMinLogMemoryBytes))});
  }
  context_.AddAction(SetWriteRefusalAction{Error{
      wire::DISK_FULL,
      fmt::format("the log has reached its {} limit, and is not truncated because no node can "
                  "replace a failed slot replica of node {}; start or repair that node, or add a "
                  "shard node",
                  status.is_full ? "disk" : "memory", *retained_node)}});
}

// Small writes and their effects can fill the memory within one checkpoint interval.
std::optional<Error> ControlProtocol::LimitLogMemory(uint64_t memory_bytes) {
  const uint64_t entry_bytes = context_.status.entry_header_bytes;
  const LogBounds& bounds = context_.bounds;
  // While one replica delays the truncation, the others do not repeat their checkpoints.
  if (entry_bytes > memory_bytes / kMemoryPerRetainedByte &&
      bounds.truncated_version >= required_checkpoint_version_) {
    required_checkpoint_version_ = bounds.last_epoch_version;
  }
  const uint64_t max_bytes = memory_bytes / kMemoryPerUntruncatedByte;
  if (entry_bytes <= max_bytes) return std::nullopt;
  return Error{
      wire::OVERLOADED,
      fmt::format("the log's entries take {} bytes of memory, more than the limit of {}; it "
                  "awaits every replica's checkpoint of version {}",
                  entry_bytes, max_bytes, required_checkpoint_version_)};
}

void ControlProtocol::UpdateLeavingNodes() {
  for (auto& [node, interval_count] : leaving_nodes_) ++interval_count;
  for (const NodeId node :
       FindNodesLosingReplicas(reports_.placement(), !reconciler_.is_blocked_by_memory())) {
    leaving_nodes_[node] = 0;
  }
  std::erase_if(leaving_nodes_,
                [](const auto& entry) { return entry.second > kIntervalsToReleaseReplica; });
}

void ControlProtocol::UpdatePutLimit() {
  const LeavingNodeCheck is_leaving = [this](NodeId node) { return leaving_nodes_.contains(node); };
  PutLimit put_limit = ComputePutLimit(reports_, is_leaving, context_.now);
  if (context_.IsRestoring()) AddRestoreBudgets(reports_, is_leaving, context_.options, put_limit);
  context_.AddAction(SetPutLimitAction{std::move(put_limit)});
}

void ControlProtocol::UpdatePutRefusal() {
  const std::set<Address>& full_services = outages_.full_services();
  if (full_services.empty()) return context_.AddAction(SetPutRefusalAction{std::nullopt});
  const auto staying = std::ranges::find_if(
      full_services, [this](Address address) { return !leaving_nodes_.contains(address.node); });
  if (staying == full_services.end()) {
    return context_.AddAction(
        SetPutRefusalAction{MakeMovingReplicaError(full_services.begin()->node)});
  }
  context_.AddAction(SetPutRefusalAction{Error{
      wire::MEMORY_FULL,
      fmt::format(
          "node {} uses or reserves more than {:.0f}% of its memory (the reserve includes "
          "--history-size), or its forest has {} sites; only deletes and reprices are accepted; "
          "restart that node with more memory, or add shard nodes to take its slots",
          staying->node, 100 * context_.options.max_memory_utilization,
          context_.options.max_site_count),
      /*is_size_refusal=*/false}});
}

// A full service that is down or loading would have to apply the puts later.
bool ControlProtocol::IsMemoryFull(Address address, const ReportTable::ServiceState& state) const {
  const bool is_reachable = reports_.IsReachable(state);
  if (is_reachable && state.report.is_memory_full()) {
    const wire::NodeInfo& node = *FindNode(reports_.placement(), address.node);
    if (!context_.IsRestoring() ||
        GetFreeRestoreMarginBytes(node, state.report, context_.options) == 0)
      return true;
  }
  if (!outages_.full_services().contains(address)) return false;
  if (!is_reachable) return !GetReplicaCondition(context_, reports_, address, Slot()).is_failed;
  // The first report of a boot has no replicas.
  return !state.report.has_last_reply() ||
         !std::ranges::all_of(state.report.replicas(), &wire::ReplicaReport::is_serving);
}

// The outages, which all log members share.

void ControlProtocol::HandleOutageNotice(const wire::OutageNotice& notice) {
  if (notice.term() != context_.status.term) return;
  outages_.HandleNotice(notice);
  reports_.capacities().HandleNotice(notice);
  intervals_without_notice_ = 0;
  ApplyOutages();
}

void ControlProtocol::PublishOutages() {
  OutageTable::Outages outages = log_contacts_.ListOutages();
  std::set<Address> full_services;
  for (const auto& [address, state] : reports_.services()) {
    if (IsMemoryFull(address, state)) full_services.insert(address);
    if (reports_.IsFirstReportInTransit(state) && outages_.GetDuration(address) == Duration(0))
      continue;
    if (!reports_.IsHealthy(state)) outages[address] = context_.now - state.healthy_time;
  }
  // Without memory pressure the estimates fit, so the next leader needs no proven capacities.
  const bool needs_capacities =
      !outages.empty() || !full_services.empty() || reports_.HasMemoryPressure();
  std::optional<wire::Message> notice =
      outages_.PublishOutages(reports_.stamp().term(), std::move(outages),
                              reports_.EncodeRestarts(), std::move(full_services),
                              /*is_notice_required=*/needs_capacities);
  intervals_without_notice_ = 0;
  reports_.capacities().ExpireNotice();
  if (needs_capacities)
    reports_.capacities().FillNotice(*notice->mutable_cluster()->mutable_outage_notice());
  ApplyOutages();
  if (!notice) return;
  for (const NodeId node : ListLogMembers(context_.members)) {
    if (node != context_.node)
      context_.AddAction(SendMessageAction{{node, ServiceKind::kLog}, *notice});
  }
}

// A member that was down or cut off has missed the notice that ended the outages.
void ControlProtocol::ExpireOutages() {
  if (!context_.has_leader) return;
  if (++intervals_without_notice_ < kMaxIntervalsWithoutNotice) return;
  intervals_without_notice_ = 0;
  outages_.HandleNotice({});
  reports_.capacities().ExpireNotice();
  ApplyOutages();
}

void ControlProtocol::ApplyOutages() {
  wire::OutageNotice notice = outages_.MakeStoredNotice(context_.options.replacement_timeout);
  reports_.capacities().FillStoredNotice(notice);
  context_.AddAction(StoreOutagesAction{std::move(notice)});
  UpdatePutRefusal();
}

// A member does not vote during its repair, so only one starts at a time, and only while a majority
// remains without it.
bool ControlProtocol::CanRepairFromPeers() const {
  const auto& voters = context_.members.voters();
  const auto is_active = std::bind_front(&ControlContext::IsActiveMember, &context_);
  return std::cmp_greater_equal(voters.size(), kReplicaCount) &&
         context_.members.target().empty() && context_.status.stalled_members.empty() &&
         std::ranges::all_of(voters, is_active);
}

void ControlProtocol::SendRepairPermit() {
  if (++repair_interval_count_ % kIntervalsPerRepairPermit != 0 || !CanRepairFromPeers()) return;
  const auto& voters = context_.members.voters();
  const auto index =
      static_cast<int>(repair_interval_count_ / kIntervalsPerRepairPermit % voters.size());
  wire::Message message;
  message.mutable_cluster()->mutable_repair_permit()->set_term(context_.status.term);
  context_.AddAction(SendMessageAction{{voters[index], ServiceKind::kLog}, std::move(message)});
}

// The operator's requests.

// Nodes that already count as unreachable are omitted, since each round would wait for them. So
// `health_` must not predate their timeout.
ProbeTargets ControlProtocol::TakeProbeTargets() {
  ProbeTargets targets{.services = std::exchange(requested_targets_, {})};
  for (const NodeId node : log_contacts_.ListRespondingNodes()) {
    targets.services.insert({node, ServiceKind::kLog});
  }
  for (const auto& [address, state] : reports_.services()) {
    if (!reports_.IsReachable(state)) {
      if (health_ && health_->problems.IsHealthy() && health_->is_serving.contains(address))
        health_.reset();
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
bool ControlProtocol::AdmitAdminRequest(const Caller& caller, const wire::AdminRequest& request) {
  CheckLeadership();
  if (request.action() == wire::AdminRequest::LIST) return true;
  if (context_.status.is_quorum_stalled) {
    context_.SendReply(caller, MakeStalledQuorumError(context_.status.stalled_members));
    return false;
  }
  // The guard would otherwise compare the remaining nodes with no running node at all.
  if (!reconciler_.HasRunInTerm() ||
      std::ranges::any_of(reports_.services(), [this](const auto& entry) {
        return reports_.AwaitsFirstReport(entry.first);
      })) {
    context_.RedirectToLeader(caller);
    return false;
  }
  if (const std::optional<Error> refusal = reconciler_.CheckAdminRequest(request)) {
    if (probing_change_count_ > 0 || reconciler_.AwaitFreeMemory(request)) {
      context_.RedirectToLeader(caller);
    } else {
      context_.SendReply(caller, *refusal);
    }
    return false;
  }
  if (const std::optional<Error> refusal = CheckInheritedWrites(request)) {
    context_.SendReply(caller, *refusal);
    return false;
  }
  if (request.action() == wire::AdminRequest::SET_ROLES) {
    for (const NodeId node : request.nodes()) {
      requested_targets_.insert({node, ServiceKind::kGateway});
    }
  }
  ++probing_change_count_;
  return true;
}

// A leader of release 0.2.0 may have revealed these writes, and after the finalization no leader
// raises its read index for them.
std::optional<Error> ControlProtocol::CheckInheritedWrites(
    const wire::AdminRequest& request) const {
  if (request.action() != wire::AdminRequest::FINALIZE_UPGRADE ||
      request.protocol_version() <= GetProtocolVersion(*context_.placement) ||
      context_.bounds.last_epoch_version >= inherited_version_) {
    return std::nullopt;
  }
  return Error{wire::UNAVAILABLE,
               fmt::format("the finalization awaits the epoch of version {}, which precedes the "
                           "last change of the log's leader",
                           inherited_version_)};
}

void ControlProtocol::CompleteAdminRequest(const Caller& caller, const wire::AdminRequest& request,
                                           const wire::HealthReply& probes) {
  if (request.action() != wire::AdminRequest::LIST) {
    SPANTREE_CHECK(probing_change_count_ > 0, "request_id={} was not admitted", caller.request_id);
    --probing_change_count_;
  }
  if (!RefreshLeadership() || CheckInheritedWrites(request))
    return context_.RedirectToLeader(caller);
  reconciler_.HandleAdminRequest(caller, request, probes);
}

void ControlProtocol::HandleStatusRequest(const Caller& caller, const wire::StatusRequest& request,
                                          const std::optional<wire::HealthReply>& probes,
                                          const wire::StatusReply::Service& own_status) {
  const HealthSummary& health = RefreshHealth();
  if (health.awaits_first_report) return;  // A later copy of the request is answered.
  ProblemList problems = health.problems;
  if (std::string problem = reconciler_.DescribeBlockedChange(reports_.placement());
      !problem.empty()) {
    problems.Add(ProblemImpact::kNone, std::move(problem));
  }
  if (context_.bounds.last_epoch_version < inherited_version_) {
    problems.Add(
        ProblemImpact::kDegradation,
        fmt::format("reads wait for the epoch of version {}, which the previous leader may "
                    "have acknowledged; this needs no action",
                    inherited_version_));
  }
  AddProbeProblems(context_, health, probes, problems);
  wire::Message reply;
  *reply.mutable_cluster()->mutable_status_reply() =
      MakeStatusReply(context_, reports_, health, std::move(problems), request, own_status);
  context_.SendReply(caller, std::move(reply));
}

}  // namespace spantree
