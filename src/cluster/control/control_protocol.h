// Health and replica replacement as a state machine without I/O: time, reports and requests go in,
// and actions come out (control_context.h). Each log member has one. The leader's replaces failed
// replicas, truncates the log and limits writes; a follower's only remembers the leader's outages.
//
// Invariants:
//  - Its state is soft. A term starts without reports, so it truncates only behind checkpoints that
//    replicas have claimed in this term.
//  - The duration of an outage continues across terms, and excludes the time without a leader.
// Ownership: the driver owns `context`, updates it before each call, and then performs its actions.
// Threading: single-threaded.
#pragma once

#include "cluster/control/health_prober.h"
#include "cluster/control/reconciler.h"
#include "cluster/control/replica_outage_monitor.h"
#include "cluster/control/slow_node_table.h"

namespace spantree {

class ControlProtocol {
 public:
  // `stored_notice` is that of the last StoreOutagesAction before the node's start.
  ControlProtocol(ControlContext& context, const wire::OutageNotice& stored_notice);

  // Call it once per report interval.
  void HandleInterval();
  // This process has not run for `duration`. Without a working leader, no outage grows.
  void HandlePause(Duration duration);
  void HandleOutageNotice(const wire::OutageNotice& notice);
  void HandleLogProbeResult(NodeId node, bool is_responding) {
    log_contacts_.RecordContact(node, is_responding);
  }
  void HandleJoinRequest(const Caller& caller, const wire::JoinRequest& request) {
    reconciler_.HandleJoinRequest(caller, request);
  }
  void HandleRemovalConfirmation(const Caller& caller, NodeId node) {
    reconciler_.HandleRemovalConfirmation(caller, node);
  }
  // Returns the services to probe for the admitted admin and status requests.
  ProbeTargets TakeProbeTargets();

  // Forgets the reports of earlier terms. Returns false unless this member is the serving leader.
  // The calls below require that it has returned true for the current context.
  bool RefreshLeadership();
  // Returns the reply, without the cluster map.
  wire::ReportReply HandleReports(NodeId sender, wire::ReportBatch& batch);
  // Returns false if it has answered `caller`. Otherwise call CompleteAdminRequest with the result
  // of a later round of probes, also if the leadership has ended.
  bool AdmitAdminRequest(const Caller& caller, const wire::AdminRequest& request);
  void CompleteAdminRequest(const Caller& caller, const wire::AdminRequest& request,
                            const wire::HealthReply& probes);
  // The result is valid until the next call.
  const HealthSummary& RefreshHealth();
  // Without `probes`, the reports did not show a healthy cluster when the request arrived.
  // `own_status` is as for MakeStatusReply.
  void HandleStatusRequest(const Caller& caller, const wire::StatusRequest& request,
                           const std::optional<wire::HealthReply>& probes,
                           const wire::StatusReply::Service& own_status);

 private:
  void CheckLeadership() const;
  std::optional<Error> CheckInheritedWrites(const wire::AdminRequest& request) const;
  void TruncateLog();
  void UpdateLeavingNodes();
  void UpdatePutLimit();
  void UpdatePutRefusal();
  void UpdateLogRetention();
  // Returns the refusal of writes.
  std::optional<Error> LimitLogMemory(uint64_t memory_bytes);
  bool IsMemoryFull(Address address, const ReportTable::ServiceState& state) const;
  void PublishOutages();
  void ExpireOutages();
  // Call it after each change of `outages_`.
  void ApplyOutages();
  bool CanRepairFromPeers() const;
  void SendRepairPermit();

  ControlContext& context_;
  OutageTable outages_;
  ReportTable reports_{context_, outages_};
  LogContactTable log_contacts_{context_, outages_};
  Reconciler reconciler_{context_, reports_, log_contacts_};
  ReplicaOutageMonitor outage_monitor_{context_.options.timeouts};
  SlowNodeTable speeds_{context_};

  std::optional<HealthSummary> health_;
  TimePoint health_time_;
  // Of `health_`: the map's revision, the last report batch, and LogStatus::min_slot_version.
  std::tuple<uint64_t, uint64_t, Version> health_inputs_;
  TimePoint available_time_;   // When `health_` last had no unserved set, or the term began.
  Version inherited_version_;  // Linearizable reads wait for it, as it may have been acknowledged.
  Version required_checkpoint_version_;  // Of LimitLogMemory.
  Version min_slot_version_;             // For ReportReply, as of the last interval.
  uint64_t link_count_ = 0;              // For ReportReply, as of the last interval.
  // The report intervals since FindNodesLosingReplicas last returned each node.
  std::map<NodeId, int> leaving_nodes_;
  std::set<Address> requested_targets_;  // Further ones, for the next round of probes.
  size_t probing_change_count_ = 0;
  uint64_t repair_interval_count_ = 0;
  int intervals_without_notice_ = 0;  // While another member leads.
};

}  // namespace spantree
