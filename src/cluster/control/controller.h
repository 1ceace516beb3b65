// Drives the ControlProtocol of one log member with timers, messages and probes, and performs its
// actions. It makes no decision about health or replicas.
//
// Invariant: it answers a status or admin request only after a majority has confirmed this leader.
// Ownership: the log role owns it, and it does not outlive the LogService.
// Threading: the log's thread only.
#pragma once

#include "cluster/control/control_protocol.h"
#include "cluster/topology/map_transfer.h"

namespace spantree {

class Controller {
 public:
  Controller(Rpc& rpc, LogService& log, NodeContext& node_context);

  void HandleMessage(const Caller& caller, wire::ClusterMessage& message);

 private:
  // Returns `protocol_`, after updating its context. Call PerformActions after the event.
  ControlProtocol& StartEvent();
  // The same, but the leader first takes the cluster map from its log.
  ControlProtocol& StartLeaderEvent();
  void PerformActions();

  void RunPeriodicTasks();
  void HandleReports(const Caller& caller, wire::ReportBatch& batch);
  void HandleAdminRequest(const Caller& caller, const wire::AdminRequest& request);
  void HandleStatusRequest(const Caller& caller, const wire::StatusRequest& request);
  // Runs `task` as an event if a majority confirms this leader after the call, and otherwise
  // redirects `caller`.
  void ConfirmLeadership(const Caller& caller, Task task);
  wire::StatusReply::Service MakeOwnStatus(const LogStatus& log_status) const;
  void PublishOwnStatus();

  Rpc& rpc_;
  LogService& log_;
  NodeContext& node_context_;
  MapTransfer map_transfer_{node_context_.map};
  ControlContext context_;
  ControlProtocol protocol_;
  HealthProber prober_{rpc_, [this] { return StartEvent().TakeProbeTargets(); }};
};

}  // namespace spantree
