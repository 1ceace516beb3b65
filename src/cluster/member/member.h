// The base of the gateway, forest and shard services: message dispatch, access to the log, and the
// periodic report to the controller, whose reply carries the placement.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/member/metrics.h"
#include "cluster/member/progress_monitor.h"
#include "cluster/topology/cell_layout.h"
#include "cluster/topology/cluster_map.h"
#include "cluster/topology/slot_table.h"
#include "io/checkpoint_transfer.h"
#include "io/rpc.h"
#include "log/log_client.h"

namespace spantree {

// Grows with the cluster, from 250 ms to 1 s.
Duration GetReportInterval(const wire::Placement& placement);

void AddResourceMetrics(google::protobuf::RepeatedPtrField<wire::Metric>& metrics,
                        const ResourceUsage& usage);

wire::Message MakeBootProbe();
void ReplyToBootProbe(Rpc& rpc, const Caller& caller, bool is_known_to_leader);

// `replicas` is in ascending order of slot. Returns null if it lacks `slot`.
const wire::ReplicaReport* FindReplicaReport(const ReplicaReports& replicas, Slot slot);

// The memory that a service will need for the data that it has already accepted.
struct MemoryReserve {
  uint64_t peak_array_bytes = 0;  // Its large arrays during a rebuild.
  uint64_t staged_bytes = 0;      // The growth when the puts of a bulk run are loaded.
};

// Scales the configured chunk cache to the memory of `node`.
RelayOptions GetRelayOptions(NodeContext& context, NodeId node);

class Member : public Service {
 public:
  void HandleMessage(Address sender, wire::Message message) override;

  Runtime& runtime() const { return rpc_.runtime(); }
  NodeId node() const { return runtime().GetAddress().node; }
  Rpc& rpc() { return rpc_; }
  SourceSpeedTable& source_speeds() { return source_speeds_; }
  LogClient& log() { return log_; }
  const ClusterOptions& options() const { return context_.options; }
  const NodeContext& context() const { return context_; }
  const Timeouts& timeouts() const { return options().timeouts; }
  FailureMonitor& failure_monitor() const { return context_.failure_monitor; }
  const Witness& witness() const { return context_.witness; }
  // Changes only before HandleReportReply, or while the service is inactive.
  const wire::Placement& placement() const { return *placement_; }
  const CellLayout& layout() const { return layout_; }
  uint32_t slot_count() const { return placement_->slots_size(); }
  // The active slots, in ascending order.
  const std::vector<Slot>& slots() const { return slots_; }

  // Returns a history that contains this service's state, or nullopt if the node has left that.
  std::optional<wire::History> GetOwnHistory() const;

  // As of the controller's last reply.
  bool is_log_full() const { return is_log_full_; }
  const std::string& wait_reason() const { return wait_reason_; }
  Version required_checkpoint_version() const { return required_checkpoint_version_; }
  TimePoint report_send_time() const { return report_send_time_; }
  bool IsForestServing(NodeId node) const;
  // Up to `count` forests: the two most preferred, then the serving ones, then the others.
  std::vector<NodeId> ListNearbyForests(size_t count) const;

  // A checkpoint could not be stored. Repeated failures get this node's replicas replaced.
  void RecordStorageFailure(std::string_view cause);
  void RecordCorruptCheckpoint() { ++corrupt_checkpoint_count_; }

 protected:
  Member(Runtime& runtime, NodeContext& context);

  virtual void HandleClusterMessage(const Caller& caller, wire::ClusterMessage& message) = 0;
  virtual void FillReport(wire::ServiceReport& report) = 0;
  virtual MemoryReserve GetMemoryReserve() const { return {}; }
  // Called after each reply of the controller; placement() is already updated.
  virtual void HandleReportReply(const wire::ReportReply& reply) = 0;

 private:
  void RefreshPlacement();
  void PublishStatus(const wire::ServiceReport& report);
  void FillResourceState(wire::ServiceReport& report) const;
  void FillStorageState(wire::ServiceReport& report);
  void ProbeStorage();
  void UpdateLogMembers();
  void SendReport();
  void CompleteReport(const ReplicaReports& replicas, const Result<wire::Message>& result);
  // `replicas` are those of a report that the leader has answered.
  void UpdateCatchUp(const ReplicaReports& replicas, Version truncated_version);
  void RemoveObsoleteCheckpoints(Version truncated_version);

  NodeContext& context_;
  const uint64_t reset_count_ = context_.witness.reset_count();
  Rpc rpc_;
  LogClient log_;
  CheckpointServer checkpoint_server_;
  SourceSpeedTable source_speeds_;
  std::shared_ptr<const wire::Placement> placement_;
  CellLayout layout_;
  std::vector<Slot> slots_ = ListSlots(*placement_);
  std::set<NodeId> serving_forests_;
  Version truncated_version_;
  wire::ReportStamp last_reply_stamp_;
  bool has_reported_ = false;
  bool is_log_full_ = false;
  std::string wait_reason_;
  Version required_checkpoint_version_;
  TimePoint report_send_time_;
  // An inactive service then reports too, since the replies tell it when to delete them.
  bool has_started_with_files_ = false;
  std::optional<TimePoint> storage_failure_time_;
  TimePoint next_probe_time_ = TimePoint::min();
  ProgressMonitor progress_monitor_{context_.options.replacement_timeout};
  // When a replica had last been stalled for the replacement timeout.
  std::optional<TimePoint> stall_time_;
  bool is_disk_stalled_ = false;
  uint64_t corrupt_checkpoint_count_ = 0;
};

}  // namespace spantree
