// Runs beside each log replica and acts on the leader: it collects the reports of all services,
// drives the reconciler, truncates the log and answers status requests.
//
// Its state is soft. A new leader starts without reports, and therefore without claims.
#pragma once

#include <map>

#include "cluster/cluster_map.h"
#include "cluster/reconciler.h"

namespace spantree {

class Controller {
 public:
  Controller(Rpc& rpc, LogService& log, NodeContext& context, Reconciler& reconciler);

  void HandleMessage(const Caller& caller, wire::ClusterMessage& message);

 private:
  struct ServiceState {
    wire::ServiceReport report;
    std::optional<TimePoint> report_time;
    TimePoint healthy_time;  // Of the last report without a storage failure, or the term's start.
  };

  // Forgets the reports of earlier terms. Returns false unless this replica is the serving leader.
  bool RefreshLeadership();
  void RunPeriodicTasks();
  // Starts to track the services that have become active, and forgets the inactive ones.
  void RefreshServices();
  ReplicaCondition GetCondition(Address address, Slot slot) const;
  void TruncateLog();
  void UpdatePutRefusal();

  void HandleReport(const Caller& caller, wire::ServiceReport& report);
  wire::StatusReply GetStatus(const wire::StatusRequest& request) const;

  const wire::Placement& GetPlacement() const { return *placement_; }
  bool IsReachable(const ServiceState& state) const;
  // Null unless the service's last report has this replica.
  const wire::ReplicaReport* FindReport(Address address, Slot slot) const;
  // The same, but also null if that report predates the placement: the replica may have been
  // dropped and assigned again since.
  const wire::ReplicaReport* FindClaim(Address address, Slot slot) const;
  bool IsServing(Address address, Slot slot) const;
  // Calls `visit(replicas, service, slot)` for the forest and each slot.
  template <class Visitor>
  void VisitReplicaSets(Visitor visit) const;

  Rpc& rpc_;
  LogService& log_;
  NodeContext& context_;
  Reconciler& reconciler_;
  std::shared_ptr<const wire::Placement> placement_;
  uint64_t term_ = 0;
  Version inherited_version_;  // Linearizable reads wait for it, as it may have been acknowledged.
  std::map<Address, ServiceState> services_;  // The forest and shard services.
};

}  // namespace spantree
