// The checkpoint of one forest or slot replica: finding it at start-up, writing it periodically,
// scrubbing it, and the claim that allows the log to be truncated.
//
// Invariant: a claim names a durable file that this boot has completely read or written.
// Ownership: the replica's owner has one for as long as the replica is assigned to this node.
// Threading: the service's thread only. Files are accessed on the disk lanes.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "cluster/member/checkpoint_store.h"
#include "io/lifetime.h"
#include "io/scrubber.h"

namespace spantree {

std::vector<Address> GetAddresses(const wire::ReplicaSet& replicas, ServiceKind service);

// Returns the history to store in a checkpoint of `version`, or nullopt as GetOwnHistory does.
// `bounds` may be as old as the replica's recovery point, since a restore makes it recover again.
std::optional<wire::History> GetCheckpointHistory(const ServiceContext& service,
                                                  const LogBounds& bounds, Version version);

// Where a replica starts replaying the log.
struct RecoveryPoint {
  CheckpointHeader GetHeader() const {
    return reader ? reader->header() : CheckpointHeader{bounds.base_epoch, bounds.base_version};
  }

  std::shared_ptr<CheckpointReader> reader;  // Null for the empty state at the base version.
  LogBounds bounds;                          // Read after the search began.
};

class CheckpointComparison;
enum class ComparisonCause : uint8_t;
class SlotAssembly;

class Checkpointer {
 public:
  using BlockWriter = std::function<void(const BlockSink&)>;

  Checkpointer(ServiceContext& service, CheckpointStore& store, std::string name,
               std::optional<Slot> slot);
  ~Checkpointer();

  // Voids the claim, then finds a checkpoint that the log continues: on this disk, or else on a
  // peer. Waits for the log; fails if there is no such checkpoint.
  void FindRecoveryPoint(const Callback<RecoveryPoint>& callback);
  // Every block of the recovery point has been read.
  void ClaimRecoveryPoint(const RecoveryPoint& point);
  // A block of the recovery point is unreadable: searches ignore the local file for a while.
  void RejectRecoveryPoint(std::string_view cause);

  // Starts writing the committed state `state` if a checkpoint is due. `take_snapshot` is called at
  // once; the writer that it returns runs on another thread.
  void WriteIfDue(const CheckpointHeader& state, uint64_t estimated_bytes,
                  const std::function<BlockWriter()>& take_snapshot);
  // The next WriteIfDue writes a checkpoint, unless its state has one.
  void MakeDue() { is_due_ = true; }

  // The replica has completed a step of loading or of following the log.
  void RecordProgress() { ++progress_count_; }

  // Also fills the progress and the disk space.
  void FillClaim(wire::ReplicaReport& report) const;

 private:
  void OpenLocalFile(const LogBounds& bounds, Callback<RecoveryPoint> callback);
  // With a `comparison_cause`, CompareLocalFile follows if no peer has a verified file.
  void Download(const LogBounds& bounds, Callback<RecoveryPoint> callback,
                std::optional<ComparisonCause> comparison_cause = std::nullopt);
  void CompareLocalFile(ComparisonCause cause, std::vector<Address> peers, const LogBounds& bounds,
                        Callback<RecoveryPoint> callback);
  void AssembleSlot(const LogBounds& bounds, Callback<RecoveryPoint> callback);
  CheckpointHeader GetMinimumHeader(const LogBounds& bounds) const;
  void Claim(const CheckpointHeader& header);
  void StartScrub();
  void RestartInterval();
  bool IsDue(Version version, uint64_t estimated_bytes) const;
  int64_t DrawPercent();
  void RecordFailure(std::string_view cause);
  void HandleWriteFailure(std::string_view cause);

  ServiceContext& service_;
  CheckpointStore& store_;
  const std::string name_;
  const std::optional<Slot> slot_;  // Absent for a forest replica.
  LogBounds start_bounds_;          // Of the last search for a recovery point.
  CheckpointHeader claim_;
  bool is_due_ = false;
  uint64_t interval_updates_ = 0;
  Duration interval_{};
  TimePoint interval_start_time_;
  TimePoint retry_time_;
  bool is_writing_ = false;
  std::optional<TimePoint> failure_time_;  // Of the first failure to store since the last success.
  uint64_t progress_count_ = 0;            // Without the chunks of `download_`.
  uint64_t estimated_bytes_ = 0;           // Of the next checkpoint.
  uint64_t stored_bytes_ = 0;              // Of the claimed one.
  std::shared_ptr<std::atomic<uint64_t>> written_bytes_;  // Of the last write.
  std::optional<TimePoint> local_retry_time_;             // Of a local file that was rejected.
  size_t not_found_count_ = 0;  // Downloads that found no source since ClaimRecoveryPoint.
  std::unique_ptr<CheckpointDownload> download_;
  std::unique_ptr<CheckpointComparison> comparison_;
  std::unique_ptr<SlotAssembly> assembly_;
  std::string wait_reason_;           // Of the last failed comparison, until a checkpoint is found.
  std::optional<Scrubber> scrubber_;  // Of the claimed file.
  Scrubber::Step scrub_step_;
  Lifetime lifetime_;
};

}  // namespace spantree
