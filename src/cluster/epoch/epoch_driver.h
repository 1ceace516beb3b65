// Connects an EpochProtocol to a forest service: it supplies the events and performs the actions.
#pragma once

#include "cluster/epoch/epoch_protocol.h"
#include "cluster/epoch/forest_replica.h"

namespace spantree {

class EpochDriver {
 public:
  EpochDriver(ServiceContext& service, ForestReplica& replica);
  EpochDriver(const EpochDriver&) = delete;
  EpochDriver& operator=(const EpochDriver&) = delete;
  ~EpochDriver() { service_.failure_monitor().SetForestCurrent(false); }

  // The replica has new updates or epochs.
  void HandleProgress();
  void HandleMessage(const Caller& caller, wire::ClusterMessage message);
  // Call it after each reply of the controller.
  void UpdateTopology();

  void FillReport(wire::ServiceReport& report);

 private:
  void ReceiveDelta(Address coordinator, const wire::StreamedDeltaProposal& streamed);
  bool CanStreamDelta(size_t byte_count) const;
  void RunEvent(const Task& event);
  void PerformAction(SendAction action);
  void PerformAction(const BroadcastAction& action);
  void PerformAction(ComputeAction action);
  void PerformAction(PrepareAction action);
  void PerformAction(const CommitAction& action);
  void ScheduleTimer();
  bool IsAvailable(NodeId node) const;
  void UpdateWatches();

  ServiceContext& service_;
  ForestReplica& replica_;
  EpochContext context_;
  EpochProtocol protocol_{context_};
  std::map<NodeId, NodeWatch> watches_;
  std::set<TimePoint> timer_times_;
  std::map<Computation, Duration> computation_durations_;
  uint64_t forwarded_message_count_ = 0;
  uint64_t forwarded_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace spantree
