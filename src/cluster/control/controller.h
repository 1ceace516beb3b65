// Runs beside each log replica and acts on the leader: it collects the reports of all services,
// drives the reconciler, truncates the log and answers status requests.
//
// Its state is soft. A new leader starts without reports, and therefore without claims.
#pragma once

#include "cluster/control/health_prober.h"
#include "cluster/control/reconciler.h"
#include "cluster/control/replica_outage_monitor.h"
#include "cluster/control/report_table.h"
#include "cluster/topology/map_transfer.h"

namespace spantree {

class Controller {
 public:
  Controller(Rpc& rpc, LogService& log, NodeContext& context, Reconciler& reconciler);

  void HandleMessage(const Caller& caller, wire::ClusterMessage& message);

 private:
  struct Health {
    TimePoint time;
    // The map's revision, the last report batch, and LogStatus::min_slot_version.
    std::tuple<uint64_t, uint64_t, Version> inputs;
    std::vector<ReplicaSetId> unserved_sets;
    bool awaits_first_report = false;  // Of a replica whose set has no serving one so far.
    bool is_healthy = true;            // Apart from the log.
    std::string wait_reason;           // Of the first unserved set for which a replica reports one.
    std::optional<NodeId> coordinator;
    // Of each service that is assigned replicas: whether all of them serve.
    std::map<Address, bool> is_serving;
    std::vector<std::string> problems;  // Begins with those of `unserved_sets`.
  };

  // Forgets the reports of earlier terms. Returns false unless this replica is the serving leader.
  bool RefreshLeadership();
  void RunPeriodicTasks();
  ReplicaCondition GetCondition(Address address, Slot slot) const;
  // Unreachable, or with a storage failure, for the replacement timeout.
  bool HasTimedOut(Address address) const;
  // For a replica that is in the report of a reachable service.
  bool IsStalledForTimeout(Address address, const wire::ReplicaReport& report) const;
  bool AreAllReplicasUnreachable(ServiceKind service, Slot slot) const;
  bool CanReplaceReplica(Address address, Slot slot, bool is_serving) const;
  void TruncateLog();
  void UpdateLeavingNodes();
  void UpdatePutRefusal();
  void PublishOutages();
  void ExpireOutages();
  // Call it after each change of the OutageTable.
  void ApplyOutages();
  bool IsMemoryFull(Address address, const ReportTable::ServiceState& state) const;
  void UpdateLogRetention();
  void LimitLogMemory(uint64_t entry_bytes, uint64_t memory_bytes);
  void SendRepairPermit();

  void HandleReports(const Caller& caller, wire::ReportBatch& batch);

  // In controller_status.cc.
  // Runs `task` if a majority confirms this leader after the call, and otherwise redirects
  // `caller`.
  void ConfirmLeadership(const Caller& caller, Task task);
  ProbeTargets TakeProbeTargets();
  void HandleAdminRequest(const Caller& caller, const wire::AdminRequest& request);
  void HandleStatusRequest(const Caller& caller, const wire::StatusRequest& request);
  Health ComputeHealth() const;
  void RefreshHealth();
  // These two use `health_`.
  wire::StatusReply GetStatus(const wire::StatusRequest& request) const;
  bool HoldsReplica(NodeId node) const;
  void AddOwnStatus(wire::StatusReply& status) const;
  void PublishOwnStatus();

  Rpc& rpc_;
  LogService& log_;
  NodeContext& context_;
  Reconciler& reconciler_;
  MapTransfer map_transfer_;
  ReportTable reports_;
  Version inherited_version_;  // Linearizable reads wait for it, as it may have been acknowledged.
  std::optional<Health> health_;
  TimePoint available_time_;  // When `health_` last had no unserved set, or the term began.
  uint64_t repair_interval_count_ = 0;
  Version required_checkpoint_version_;  // Of LimitLogMemory.
  ReplicaOutageMonitor outage_monitor_{context_.options.timeouts};
  std::set<Address> requested_targets_;  // Further ones, for the next round of probes.
  // The report intervals since FindNodesLosingReplicas last returned each node.
  std::map<NodeId, int> leaving_nodes_;
  size_t probing_change_count_ = 0;
  int intervals_without_notice_ = 0;  // While another member leads.
  HealthProber prober_{rpc_, [this] { return TakeProbeTargets(); }};
};

}  // namespace spantree
