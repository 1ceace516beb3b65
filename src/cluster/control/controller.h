// Runs beside each log replica and acts on the leader: it collects the reports of all services,
// drives the reconciler, truncates the log and answers status requests.
//
// Its state is soft. A new leader starts without reports, and therefore without claims.
#pragma once

#include "cluster/control/reconciler.h"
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
    bool is_available = true;
    bool is_healthy = true;  // Apart from the log.
    std::optional<NodeId> coordinator;
    // Of each service that is assigned replicas: whether all of them serve.
    std::map<Address, bool> is_serving;
  };

  // Forgets the reports of earlier terms. Returns false unless this replica is the serving leader.
  bool RefreshLeadership();
  void RunPeriodicTasks();
  ReplicaCondition GetCondition(Address address, Slot slot) const;
  void TruncateLog();
  void UpdatePutRefusal();

  void HandleReports(const Caller& caller, wire::ReportBatch& batch);

  // In controller_status.cc.
  Health ComputeHealth() const;
  wire::StatusReply GetStatus(const wire::StatusRequest& request);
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
};

}  // namespace spantree
