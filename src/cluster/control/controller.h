// Runs beside each log replica and acts on the leader: it collects the reports of all services,
// drives the reconciler, truncates the log and answers status requests.
//
// Its state is soft. A new leader starts without reports, and therefore without claims. It
// inherits only the durations of the outages.
#pragma once

#include "cluster/control/outage_table.h"
#include "cluster/control/reconciler.h"
#include "cluster/topology/map_transfer.h"

namespace spantree {

class Controller {
 public:
  Controller(Rpc& rpc, LogService& log, NodeContext& context, Reconciler& reconciler);

  void HandleMessage(const Caller& caller, wire::ClusterMessage& message);

 private:
  struct Health {
    TimePoint time;
    bool is_available = true;
    bool is_healthy = true;  // Apart from the log.
    std::optional<NodeId> coordinator;
    // Of each service that is assigned replicas: whether all of them serve.
    std::map<Address, bool> is_serving;
    std::vector<std::string> problems;  // As in StatusReply.
  };

  // Forgets the reports of earlier terms. Returns false unless this replica is the serving leader.
  bool RefreshLeadership();
  void RunPeriodicTasks();
  ReplicaCondition GetCondition(Address address, Slot slot) const;
  NodeHealth GetNodeHealth(NodeId node) const;
  void ShareOutages();
  void RepairLogInTurn(uint64_t sequence);
  void TruncateLog();
  void UpdatePutRefusal();

  void HandleReports(const Caller& caller, wire::ReportBatch& batch);

  // In controller_status.cc.
  Health ComputeHealth() const;
  const Health& RefreshHealth();
  wire::StatusReply GetStatus(const wire::StatusRequest& request);
  void AddOwnStatus(wire::StatusReply& status) const;
  void PublishOwnStatus();

  Rpc& rpc_;
  LogService& log_;
  NodeContext& context_;
  Reconciler& reconciler_;
  MapTransfer map_transfer_;
  ReportTable reports_;
  OutageTable outages_{context_.options.replacement_timeout};
  Version inherited_version_;  // Linearizable reads wait for it, as it may have been acknowledged.
  std::optional<Health> health_;
  TimePoint available_time_;  // When the cluster was last available, or the term began.
};

}  // namespace spantree
