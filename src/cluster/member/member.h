// The base of the gateway, forest and shard services: it dispatches their messages, and sends the
// periodic report to the controller, whose reply carries the placement.
//
// Invariant: at most one report is outstanding.
// Ownership: only derived classes use it. Their components get the ServiceContext, and replicas
// also the CheckpointStore.
// Threading: the service's thread only.
#pragma once

#include "cluster/member/checkpoint_store.h"
#include "cluster/member/progress_monitor.h"

namespace spantree {

// The memory that a service will need for the data that it has already accepted.
struct MemoryReserve {
  uint64_t peak_array_bytes = 0;  // Its large arrays during a rebuild.
  uint64_t staged_bytes = 0;      // The growth when the puts of a bulk run are loaded.
};

class Member : public Service, public ServiceContext {
 public:
  void HandleMessage(Address sender, wire::Message message) override;

 protected:
  Member(Runtime& runtime, NodeContext& context);

  CheckpointStore& checkpoints() { return checkpoints_; }
  TimePoint report_send_time() const { return report_send_time_; }

  virtual void HandleClusterMessage(const Caller& caller, wire::ClusterMessage& message) = 0;
  virtual void FillReport(wire::ServiceReport& report) = 0;
  virtual MemoryReserve GetMemoryReserve() const { return {}; }
  // Called after each reply of the controller; placement() is already updated.
  virtual void HandleReportReply(const wire::ReportReply& reply) = 0;

 private:
  bool IsGateway() const { return runtime().GetAddress().service == ServiceKind::kGateway; }
  void PublishStatus(const wire::ServiceReport& report);
  void FillResourceState(wire::ServiceReport& report) const;
  void FillStorageState(wire::ServiceReport& report);
  void UpdateLogMembers();
  void SendReport();
  void CompleteReport(const ReplicaReports& replicas, const Result<wire::Message>& result);
  // `replicas` are those of a report that the leader has answered.
  void UpdateCatchUp(const ReplicaReports& replicas, Version truncated_version);

  NodeStatusStore& node_status_;
  CheckpointStore checkpoints_{*this};
  wire::ReportStamp last_reply_stamp_;
  bool has_reported_ = false;
  TimePoint report_send_time_;
  // An inactive service then reports too, since the replies tell it when to delete them.
  bool has_started_with_files_ = false;
  ProgressMonitor progress_monitor_{options().replacement_timeout};
  // When a replica had last been stalled for the replacement timeout, or at all soon after that.
  std::optional<TimePoint> stall_time_;
};

}  // namespace spantree
