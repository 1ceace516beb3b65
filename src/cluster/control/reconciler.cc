#include "cluster/control/reconciler.h"

#include <bit>

#include "cluster/control/join_protocol.h"
#include "cluster/control/replica_condition.h"
#include "cluster/member/reports.h"
#include "cluster/topology/node_admin.h"
#include "cluster/topology/protocol_upgrade.h"
#include "cluster/topology/slot_resizer.h"
#include "graph/check.h"
#include "raft/members.h"

namespace spantree {
namespace {

constexpr Duration kBlockedChangeWarningInterval = std::chrono::seconds(10);
constexpr Duration kMemoryCheckInterval = std::chrono::seconds(5);
constexpr uint64_t kMemoryChecksPerWarning = 12;
constexpr uint64_t kMaxMemoryChecksPerResizeRequest = 64;
constexpr Duration kRemovalConfirmationTimeout = std::chrono::seconds(2);
// A revision voids the claims. Moves pause until all are back, so that truncation continues.
constexpr int kIntervalsBetweenMoves = 3;

size_t CountForestZones(const wire::Placement& placement) {
  std::set<std::string_view> zones;
  for (const wire::NodeInfo& node : placement.nodes()) {
    if (GetRoles(node).forest) zones.insert(node.zone());
  }
  return zones.size();
}

void LogChanges(ControlContext& context, const wire::Placement& current,
                const wire::Placement& next) {
  for (const wire::NodeInfo& node : next.nodes()) {
    const wire::NodeInfo* previous = FindNode(current, node.id());
    if (previous != nullptr && previous->role_mask() == node.role_mask()) continue;
    context.LogInfo("node {} at {} {} {}", node.id(), FormatAddress(node.address()),
                    previous != nullptr ? "becomes" : "joins as", FormatRoles(GetRoles(node)));
  }
  for (const wire::NodeInfo& node : current.nodes()) {
    if (!FindNode(next, node.id())) context.LogInfo("removing node {}", node.id());
  }
  if (CountForestZones(current) > 1 && CountForestZones(next) == 1) {
    context.LogWarning(
        "all forest nodes are now in one zone, whose loss would stop the service; add a "
        "node with the memory for the forest in another zone");
  }
  const auto log_move = [&](std::string_view name, const auto& from, const auto& to) {
    if (std::ranges::equal(from.nodes(), to.nodes())) return;
    context.LogInfo("moving {} from nodes [{}] to nodes [{}]", name, fmt::join(from.nodes(), " "),
                    fmt::join(to.nodes(), " "));
  };
  log_move("the forest", current.forest(), next.forest());
  if (current.slots_size() != next.slots_size()) {
    return context.LogInfo("the slot count changes from {} to {}", current.slots_size(),
                           next.slots_size());
  }
  if (current.next_slots_size() != next.next_slots_size()) {
    if (next.next_slots().empty()) {
      const std::string& cause = next.resize_backoff().cause();
      context.LogWarning("the change to {} slots is cancelled, because {}",
                         current.next_slots_size(),
                         cause.empty() ? "the shard nodes have changed" : cause);
    } else {
      context.LogInfo("loading {} slots to replace {}", next.next_slots_size(), next.slots_size());
    }
  }
  for (int slot = 0; slot < current.slots_size(); ++slot) {
    log_move(fmt::format("slot {}", slot), current.slots(slot), next.slots(slot));
  }
}

}  // namespace

Reconciler::Reconciler(ControlContext& context, const ReportTable& reports,
                       LogContactTable& log_contacts)
    : context_(context),
      reports_(reports),
      log_contacts_(log_contacts),
      get_condition_(std::bind_front(GetReplicaCondition, std::cref(context), std::cref(reports))) {
}

void Reconciler::Reconcile() {
  const wire::Placement& placement = reports_.placement();
  const uint64_t claim_revision = reports_.claim_revision();
  const LogStatus& status = context_.status;
  if (std::exchange(term_, status.term) != status.term) {
    log_contacts_.StartTerm();
    join_requests_.clear();
    witnesses_ = {};
    blocked_index_.reset();
    unchanged_interval_count_ = 0;
  }
  if (std::exchange(last_revision_, claim_revision) != claim_revision) {
    unchanged_interval_count_ = 0;
  }
  unchanged_interval_count_ = std::min(unchanged_interval_count_ + 1, kIntervalsBetweenMoves);
  log_contacts_.ProbeNodes(placement);

  witnesses_.StartInterval(placement, context_.now + kRemovalConfirmationTimeout);
  const wire::StoredEvidence witnessed =
      witnesses_.ComputeMajorityEvidence(placement, witnesses_.CountSilentRemovals(placement));
  context_.AddAction(SetWitnessedIndexAction{
      witnessed.commit_index(),
      witnesses_.ComputeMajorityEvidence(placement, /*removed_count=*/0).commit_index()});
  wire::Placement next = placement;
  // Only all new nodes together: a census considers no set between the established nodes and all.
  if (witnessed.next_node_id() == next.next_node_id()) next.clear_established_id_limit();
  if (witnessed.placement_revision() >= next.last_removal_revision()) {
    witnesses_.RecordStoredRemovals(placement);
  }
  RecordLogMembers(next, context_.members);
  // A recovery can lose the map that raised the version, whose formats some nodes already use.
  RaiseProtocolVersion(next, context_.active_protocol_version);
  for (const auto& [address, request] : std::exchange(join_requests_, {})) {
    // A delayed request may be that of a node which has joined and left since.
    const bool is_removed = request.has_cluster_id()
                                ? !FindNode(placement, request.node().id())
                                : request.placement_revision() < placement.last_removal_revision();
    // The same request may predate the finalization of an upgrade.
    if (!is_removed && GetProtocols(request.node()).Contains(GetProtocolVersion(next))) {
      AdmitNode(next, request.node());
    }
  }
  // A plan reads each condition dozens of times, which at 4,096 slots would delay the heartbeats.
  const ConditionSource get_cached_condition = CacheSlotConditions(placement, get_condition_);
  ClusterHealth health = GetHealth(placement);
  health.get_condition = std::cref(get_cached_condition);
  ExpireResizeBackoff(next);
  PlanNextMap(next, health, unchanged_interval_count_ == kIntervalsBetweenMoves);
  if (unchanged_interval_count_ == kIntervalsBetweenMoves && CheckMemoryBlock(placement, health)) {
    CancelResizeWithoutMemory(next, get_cached_condition);
  }
  reports_.generations().UpdateMap(
      next, [this](NodeId node) { return reports_.IsNodeReachable({node, ServiceKind::kGateway}); },
      context_.now);
  retained_node_ = FindRetainedNode(next, get_cached_condition);
  // From the committed map, so that every log member can learn the addresses of the new ones.
  const std::vector<NodeId> log_members = ChooseLogMembers(placement, health.get_health);
  const uint32_t max_lost_disk_count = ChooseMaxLostDiskCount(placement, log_members.size());
  ProposeChange(placement, std::move(next));
  if (placement.log_members().revision() > 0 &&
      !IsFinalList(context_.members, log_members, max_lost_disk_count)) {
    context_.AddAction(ChangeMembersAction{log_members, max_lost_disk_count});
  }
  if (!std::ranges::equal(log_members, context_.members.voters()) &&
      witnessed.commit_index() < status.commit_index) {
    ReportBlockedChange(placement, witnessed.commit_index());
  } else {
    blocked_index_.reset();
  }
}

void Reconciler::ExpireResizeBackoff(wire::Placement& placement) {
  const wire::ResizeBackoff& backoff = placement.resize_backoff();
  if (backoff.cause().empty()) return backoff_start_time_.reset();
  if (!backoff_start_time_) backoff_start_time_ = context_.now;
  if (context_.now - *backoff_start_time_ >=
      GetResizeDelay(backoff, context_.options.replacement_timeout)) {
    placement.mutable_resize_backoff()->clear_cause();
  }
}

void Reconciler::RequestFreeMemory(const wire::Placement& placement) {
  memory_request_end_ = context_.now + kIntervalsBetweenMoves * GetReportInterval(placement);
}

bool Reconciler::CheckMemoryBlock(const wire::Placement& placement, const ClusterHealth& health) {
  const TimePoint now = context_.now;
  if (now < next_memory_check_time_) return false;
  next_memory_check_time_ = now + kMemoryCheckInterval;
  ClusterHealth health_without_start = health;
  health_without_start.can_start_resize = false;
  if (!IsBlockedByMemory(placement, health_without_start)) {
    memory_block_count_ = 0;
    CheckResizeMemory(placement, health);
    return false;
  }
  RequestFreeMemory(placement);
  // The first request for free pages may end the block.
  if (memory_block_count_ % kMemoryChecksPerWarning == 1) {
    context_.LogWarning(
        "a replica is not rebuilt or moved, because no suitable node has the free memory for it; "
        "add a node or memory");
  }
  return ++memory_block_count_ > 1;
}

void Reconciler::CheckResizeMemory(const wire::Placement& placement, const ClusterHealth& health) {
  resize_block_count_ = IsBlockedByMemory(placement, health) ? resize_block_count_ + 1 : 0;
  const uint64_t check_interval =
      std::min(std::bit_floor(resize_block_count_), kMaxMemoryChecksPerResizeRequest);
  if (resize_block_count_ == 0 || resize_block_count_ % check_interval != 0) return;
  RequestFreeMemory(placement);
  if (resize_block_count_ > 1) {
    context_.LogWarning(
        "the slots are not split or merged, because the nodes lack the free memory for it; add a "
        "node or memory");
  }
}

void Reconciler::ReportBlockedChange(const wire::Placement& placement, uint64_t witnessed_index) {
  const TimePoint now = context_.now;
  if (blocked_index_ != witnessed_index) blocked_index_.reset();
  if (now < next_blocked_check_time_) return;
  next_blocked_check_time_ = now + kBlockedChangeWarningInterval;
  if (std::exchange(last_witnessed_index_, witnessed_index) != witnessed_index) return;
  blocked_index_ = witnessed_index;
  context_.LogWarning("{}", witnesses_.DescribeMissingWitnesses(placement, witnessed_index));
}

std::string Reconciler::DescribeBlockedChange(const wire::Placement& placement) const {
  if (!HasRunInTerm() || !blocked_index_) return "";
  return witnesses_.DescribeMissingWitnesses(placement, *blocked_index_);
}

ClusterHealth Reconciler::GetHealth(const wire::Placement& placement) const {
  const auto get_health = [this, first_new_id = placement.next_node_id()](NodeId node) {
    if (node >= first_new_id) return NodeHealth::kHealthy;
    // Only a report ends a crash loop, so a node that stays down must still become kFailed.
    const NodeHealth best_health =
        reports_.IsNodeInCrashLoop(node) ? NodeHealth::kInCrashLoop : NodeHealth::kHealthy;
    if (const std::optional<NodeHealth> health = log_contacts_.FindHealth(node))
      return std::max(*health, best_health);
    const ReplicaCondition condition = get_condition_({node, ServiceKind::kForest}, Slot());
    if (condition.is_healthy) return best_health;
    return condition.is_failed ? NodeHealth::kFailed : std::max(NodeHealth::kUnknown, best_health);
  };
  return {get_health, get_condition_, context_.options, IsLogNearlyFull(context_, reports_)};
}

void Reconciler::HandleJoinRequest(const Caller& caller, const wire::JoinRequest& request) {
  if (!context_.is_serving_leader) return context_.RedirectToLeader(caller);
  if (!HasRunInTerm() || join_requests_.size() >= kMaxNodeCount) return;
  join_requests_[GetAddressKey(request.node().address())] = request;
  context_.SendReply(caller);
}

void Reconciler::HandleRemovalConfirmation(const Caller& caller, NodeId node) {
  if (!context_.is_serving_leader) return context_.RedirectToLeader(caller);
  const auto placement = context_.placement;
  if (!FindNode(*placement, node)) witnesses_.ConfirmRemoval(node);
  // The node exits after the reply, so it could not repeat the confirmation to the next leader.
  if (!IsListedOrSilentlyRemoved(*placement, node)) context_.SendReply(caller);
}

ClusterHealth Reconciler::GetHealth(const wire::Placement& placement,
                                    const wire::AdminRequest& request, bool trusts_reports) const {
  ClusterHealth health = GetHealth(placement);
  health.get_health = [this, &placement, &request, trusts_reports,
                       get_reported_health = health.get_health](NodeId node) {
    const bool is_silent = silent_nodes_.contains(node);
    // A node without roles sends no reports.
    if (request.action() == wire::AdminRequest::SET_ROLES &&
        std::ranges::count(request.nodes(), node) > 0 &&
        GetRoles(*FindNode(placement, node)) == NodeRoles()) {
      return is_silent ? NodeHealth::kUnknown : NodeHealth::kHealthy;
    }
    return is_silent && !trusts_reports ? NodeHealth::kUnknown : get_reported_health(node);
  };
  return health;
}

std::optional<Error> Reconciler::CheckAdminRequest(const wire::AdminRequest& request) const {
  SPANTREE_CHECK(HasRunInTerm(), "term={} reconciled_term={}", context_.status.term, term_);
  const auto placement = context_.placement;
  // One missed probe refuses nothing. By the caller's later copies, the node answers or is down.
  const Result<wire::Placement> next = ApplyAdminRequest(
      *placement, request, GetHealth(*placement, request, /*trusts_reports=*/true));
  return next ? std::nullopt : std::optional(next.error());
}

bool Reconciler::AwaitFreeMemory(const wire::AdminRequest& request) {
  const auto placement = context_.placement;
  const ClusterHealth health = GetHealth(*placement, request, /*trusts_reports=*/true);
  if (!ApplyAdminRequest(*placement, request, AssumeUnlimitedMemory(health))) return false;
  const TimePoint now = context_.now;
  if (now > admin_memory_end_ + kMemoryCheckInterval) {
    admin_memory_end_ = now + kIntervalsBetweenMoves * GetReportInterval(*placement);
    memory_request_end_ = admin_memory_end_;
  }
  return now < admin_memory_end_;
}

void Reconciler::HandleAdminRequest(const Caller& caller, const wire::AdminRequest& request,
                                    const wire::HealthReply& probes) {
  if (!HasRunInTerm()) return context_.RedirectToLeader(caller);
  silent_nodes_ = {probes.silent_nodes().begin(), probes.silent_nodes().end()};
  const auto placement = context_.placement;
  const ClusterHealth health = GetHealth(*placement, request, /*trusts_reports=*/false);
  Result<wire::Placement> next = ApplyAdminRequest(*placement, request, health);
  if (!next) return context_.RedirectToLeader(caller);
  if (ProposeChange(*placement, std::move(*next))) return;  // The caller's next copy is answered.
  if (witnesses_.IsRemovalUnstored(*placement)) return;
  // After this reply, the caller may stop the removed nodes or this leader.
  if (witnesses_.IsConfirmationPending(*placement, context_.now)) return;
  wire::Message reply;
  wire::NodeList& list = *AddMembership(reply).mutable_node_list() = ListNodes(*placement, health);
  if (!probes.silent_nodes().empty() || !probes.unready_nodes().empty()) list.set_is_settled(false);
  if (blocked_index_ || !witnesses_.HasRemainingMajority(*placement)) {
    list.set_warning(witnesses_.DescribeMissingWitnesses(*placement, blocked_index_.value_or(0)));
  }
  context_.SendReply(caller, std::move(reply));
}

bool Reconciler::ProposeChange(const wire::Placement& placement, wire::Placement next) {
  const uint64_t log_revision = context_.log_placement_revision;
  const uint64_t min_revision = context_.bounds.forced_recovery_count << kRevisionBitsPerRecovery;
  if (placement.revision() < min_revision) {
    // A forced recovery of an earlier release may have lost node ids that are in use.
    next.set_next_node_id(next.next_node_id() + kMaxNodeCount);
  }
  witnesses_.UpdateSilentRemovals(placement, next, context_.now + kRemovalConfirmationTimeout);
  if (placement.revision() == log_revision &&
      next.SerializeAsString() == placement.SerializeAsString()) {
    return false;
  }
  LogChanges(context_, placement, next);
  next.set_revision(std::max(placement.revision() + 1, min_revision));
  if (std::ranges::any_of(placement.nodes(),
                          [&](const auto& node) { return !FindNode(next, node.id()); })) {
    next.set_last_removal_revision(next.revision());
  }
  context_.AddAction(ProposePlacementAction{std::move(next), log_revision});
  return true;
}

}  // namespace spantree
