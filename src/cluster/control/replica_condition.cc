#include "cluster/control/replica_condition.h"

#include "cluster/member/progress_monitor.h"
#include "raft/members.h"

namespace spantree {
namespace {

constexpr uint64_t kLogBytesPerHeadroomByte = 4;

bool HasTimedOut(const ControlContext& context, const ReportTable& reports, Address address) {
  return reports.HasTimedOut(reports.services().at(address), context.options.replacement_timeout);
}

// A set whose members have all failed keeps them all, even the dead ones. So a reachable replica
// counts only if another works, and one that still serves only after the dead ones have left.
bool CanReplaceReplica(const ControlContext& context, const ReportTable& reports, Address address,
                       Slot slot, bool is_serving) {
  const wire::ReplicaSet& replicas = GetReplicaSet(reports.placement(), address.service, slot);
  const RestartMonitor& restarts = reports.services().at(address).restarts;
  bool has_working_peer = false;
  bool has_dead_peer = false;
  for (const NodeId node : replicas.nodes()) {
    const Address peer{node, address.service};
    // After an outage of all disks, the first replica to recover must wait for the others' retries.
    const ReportTable::ServiceState& state = reports.services().at(peer);
    const wire::ReplicaReport* peer_report = reports.FindReport(peer, slot);
    has_working_peer |=
        reports.IsHealthy(state) && reports.IsServing(peer, slot) && peer_report->stall_ms() == 0 &&
        !peer_report->has_recent_stall() && !state.restarts.is_in_crash_loop() &&
        (!restarts.is_in_crash_loop() || restarts.HasBootedSinceRecoveryOf(state.restarts));
    has_dead_peer |= HasTimedOut(context, reports, peer) && !reports.IsReachable(state);
  }
  return has_working_peer && !(has_dead_peer && is_serving);
}

// For a replica that is in the report of a reachable service.
bool IsStalledForTimeout(const ControlContext& context, const ReportTable& reports, Address address,
                         const wire::ReplicaReport& report) {
  return report.stall_ms() > 0 &&
         (GetStallDuration(report) > context.options.replacement_timeout ||
          HasTimedOut(context, reports, address)) &&
         CanReplaceReplica(context, reports, address, Slot(report.slot()), report.is_serving());
}

bool AreAllReplicasUnreachable(const ReportTable& reports, ServiceKind service, Slot slot) {
  const auto& nodes = GetReplicaSet(reports.placement(), service, slot).nodes();
  return !nodes.empty() && std::ranges::none_of(nodes, [&](NodeId node) {
    return reports.AwaitsFirstReport({node, service}) || reports.IsNodeReachable({node, service});
  });
}

// A loading replica prevents truncation. The log's headroom takes the writes from the cancellation
// of such a load to the next truncation, and is proportional to what the writes have added so far.
uint64_t GetSpareDiskBytes(const ControlContext& context, const ReportTable& reports, NodeId node,
                           uint64_t free_bytes) {
  const uint64_t spare_bytes = std::min(free_bytes, reports.GetUnreservedDiskBytes(node));
  const uint64_t headroom_bytes =
      IsLogMember(context.members, node) ? context.status.disk_bytes / kLogBytesPerHeadroomByte : 0;
  return spare_bytes - std::min(spare_bytes, headroom_bytes);
}

}  // namespace

bool IsLogNearlyFull(const ControlContext& context, const ReportTable& reports) {
  const auto lacks_space = [&](NodeId node) {
    return GetSpareDiskBytes(context, reports, node, /*free_bytes=*/UINT64_MAX) == 0;
  };
  return lacks_space(context.node) ||
         2 * std::ranges::count_if(context.members.voters(), lacks_space) >=
             context.members.voters_size();
}

ReplicaCondition GetReplicaCondition(const ControlContext& context, const ReportTable& reports,
                                     Address address, Slot slot) {
  const auto entry = reports.services().find(address);
  if (entry == reports.services().end()) return {};
  const ReportTable::ServiceState& state = entry->second;
  const wire::ReplicaReport* report = reports.FindReport(address, slot);
  const wire::ReplicaReport* claim = reports.FindClaim(address, slot);
  const bool is_in_crash_loop = state.restarts.is_in_crash_loop();
  const bool has_timed_out = report != nullptr && reports.IsReachable(state)
                                 ? IsStalledForTimeout(context, reports, address, *report)
                                 : HasTimedOut(context, reports, address);
  const bool is_failed =
      has_timed_out || (is_in_crash_loop &&
                        CanReplaceReplica(context, reports, address, slot, /*is_serving=*/false));
  // A node whose fault may have been repaired is better than none.
  const bool has_recent_fault = state.report.has_recent_stall() || is_in_crash_loop;
  const bool has_outdated_map = state.report.placement_revision() < reports.claim_revision();
  return {.is_failed = is_failed,
          .is_healthy =
              reports.IsHealthy(state) &&
              (!has_recent_fault || AreAllReplicasUnreachable(reports, address.service, slot)),
          .is_stalled = reports.IsReachable(state) &&
                        (state.has_stalled_replica || state.report.has_storage_failure() ||
                         state.report.has_recent_stall()),
          .free_memory_bytes = reports.GetFreeMemoryBytes(address),
          .has_replica = claim != nullptr && reports.IsServing(address, slot) &&
                         Version(claim->checkpoint_version()) >= context.bounds.truncated_version,
          .memory_bytes = report != nullptr ? reports.GetReplicaBytes(address, *report) : 0,
          .is_lost =
              is_failed || (!reports.IsReachable(state) &&
                            reports.HasTimedOut(state, context.options.timeouts.GetJobTimeout())),
          .is_slow = context.is_slow(address.node),
          .proven_capacity = reports.GetProvenCapacity(address),
          .checkpoint_bytes = report != nullptr ? report->checkpoint_bytes() : 0,
          .free_disk_bytes =
              GetSpareDiskBytes(context, reports, address.node, state.report.free_disk_bytes()),
          .is_in_crash_loop = is_in_crash_loop,
          .has_stall_timed_out = report != nullptr && reports.IsReachable(state) &&
                                 GetStallDuration(*report) > context.options.replacement_timeout,
          .has_outdated_map = has_outdated_map,
          .is_serving = reports.IsServing(address, slot),
          .is_waiting = report != nullptr && !report->wait_reason().empty(),
          .has_unreplicated_snapshots = !is_failed && report != nullptr &&
                                        report->has_are_snapshots_replicated() &&
                                        (has_outdated_map || !report->are_snapshots_replicated())};
}

}  // namespace spantree
