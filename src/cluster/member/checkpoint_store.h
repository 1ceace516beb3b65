// The checkpoint directory of one service, apart from the file of each replica (Checkpointer): it
// serves transfers, deletes obsolete files, and detects a failing disk.
//
// Invariant: it deletes only the files of unassigned replicas that the log no longer continues.
// Ownership: the service owns it, and it outlives the service's replicas.
// Threading: the service's thread only. Files are accessed on the disk lanes.
#pragma once

#include "cluster/member/reports.h"
#include "cluster/topology/service_context.h"
#include "io/checkpoint_transfer.h"

namespace spantree {

inline constexpr std::string_view kForestCheckpointName = "forest.checkpoint";

// Thread-safe.
bool IsCheckpointInHistory(const Witness& witness, const CheckpointReader& checkpoint);
// Thread-safe. A file that needs a CheckpointComparison is offered only for one.
bool CanOfferCheckpoint(const NodeContext& context, const CheckpointReader& checkpoint,
                        bool is_for_comparison);
// Blocking. Leaves damaged files to their replicas, and only renames those that another history may
// need.
void RemoveCheckpointsBefore(FileSystem& file_system, Version version,
                             const std::set<std::string>& kept_names, const Witness& witness);
// What checkpoints leave free. Filling the disk would stop a log replica that shares it.
uint64_t GetCheckpointMarginBytes(const ClusterOptions& options);
// The further disk space that `replicas` need to write their next checkpoints, one at a time.
uint64_t ComputeCheckpointReserve(const ReplicaReports& replicas);

class CheckpointStore {
 public:
  explicit CheckpointStore(ServiceContext& service);

  // For the replicas.

  SourceSpeedTable& source_speeds() { return source_speeds_; }
  // True if the controller awaits a checkpoint of `version` instead of one of `claimed_version`.
  bool IsCheckpointRequired(Version claimed_version, Version version) const {
    return is_log_full_ || (claimed_version < required_version_ && required_version_ <= version);
  }
  // A checkpoint could not be stored. Repeated failures get this node's replicas replaced.
  void RecordStorageFailure(std::string_view cause);
  void RecordCorruptCheckpoint() { ++corrupt_checkpoint_count_; }

  // A slot replica holds a token for as long as its checkpoint has a snapshot of its links.
  std::shared_ptr<const void> CreateSnapshotToken() const { return snapshot_token_; }
  bool HasSnapshot() const { return snapshot_token_.use_count() > 1; }

  // For the service.

  void HandleTransferRequest(const Caller& caller, const wire::CheckpointMessage& request) {
    server_.HandleRequest(caller, request);
  }
  // Reports the free space, and a storage failure while the disk hangs, is nearly full, or has
  // recently failed to store a file.
  void FillReport(const DiskActivity& disk, wire::ServiceReport& report);
  uint64_t corrupt_checkpoint_count() const { return corrupt_checkpoint_count_; }
  void RecordReply(const wire::ReportReply& reply);
  void RemoveObsoleteCheckpoints(Version truncated_version);

 private:
  void ProbeStorage();

  ServiceContext& service_;
  CheckpointServer server_;
  SourceSpeedTable source_speeds_;
  const std::shared_ptr<const void> snapshot_token_ = std::make_shared<int>();
  bool is_log_full_ = false;
  Version required_version_;
  Version truncated_version_;
  std::optional<TimePoint> storage_failure_time_;
  TimePoint next_probe_time_ = TimePoint::min();
  bool is_disk_stalled_ = false;
  uint64_t corrupt_checkpoint_count_ = 0;
};

}  // namespace spantree
