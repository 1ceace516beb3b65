// The epoch protocol of one forest replica, as a state machine without I/O: events in, actions out.
// It runs on one thread, and does no work there that grows with the size of an epoch.
//
// An epoch's result counts only if replies to exactly its attempt cover the hash space. Messages
// may be lost, duplicated and reordered.
#pragma once

#include "cluster/epoch/coordinator.h"

namespace spantree {

class EpochProtocol {
 public:
  // The owner sets context.now before each event, and takes context.actions after it. It calls
  // HandleProgress after each change of context.forest, before any other event.
  explicit EpochProtocol(EpochContext& context) : context_(context) {}

  void HandleProgress();
  // Ignores the messages of other protocols.
  void HandleMessage(const Caller& caller, wire::ClusterMessage message);
  void HandleCompletion(const Task& finish);
  void HandleCommitError(const std::shared_ptr<const DeltaRecord>& delta, const Error& error);
  // A node of ListWatchedNodes has failed or restarted.
  void HandleNodeFailure(NodeId node);
  // A node that had failed is reachable again, directly or through a relay.
  void HandleMessageLoss() { coordinator_.HandleMessageLoss(); }
  // Call it at GetDeadline(), after the messages that have arrived by then.
  void HandleTimer() { AdvanceState(); }
  TimePoint GetDeadline() const;

  // The nodes for which context.is_available must be up to date.
  std::vector<NodeId> ListWatchedNodes() const;
  void FillReport(wire::ServiceReport& report) const;

 private:
  void DispatchMessage(const Caller& caller, wire::ClusterMessage& message);
  void AdvanceState();

  EpochContext& context_;
  Cell cell_{context_};
  DeltaRelay relay_{context_};
  Coordinator coordinator_{context_, cell_, relay_};
};

}  // namespace spantree
