// A forest that follows the log. Only committed deltas change its view and its history.
#pragma once

#include <memory>

#include "cluster/bulk/bulk_follower.h"
#include "cluster/epoch/delta_pipeline.h"
#include "cluster/member/checkpointer.h"

namespace spantree {

class ForestReplica {
 public:
  struct Listener {
    Task on_progress;          // After each read from the log, and each change of the ForestState.
    Task on_log_discontinued;  // The log no longer continues this forest. May destroy the replica.
    // Whether to apply the records of an outage that ended at the given time, or to read them
    // again.
    std::function<bool(TimePoint)> can_catch_up;
  };

  // The replica answers nothing before it reaches the last epoch of `start_bounds`.
  ForestReplica(ServiceContext& service, Checkpointer& checkpointer, std::unique_ptr<Forest> forest,
                const LogBounds& start_bounds, Listener listener);

  const std::shared_ptr<const ForestView>& view() const { return pipeline_.state().view; }
  const EpochHistory& history() const { return pipeline_.state().history; }
  BulkFollower& bulk_follower() { return bulk_follower_; }
  DeltaPipeline& pipeline() { return pipeline_; }

  // Caught up since start-up. A read also needs a lease (PublishedView).
  bool CanAnswerReads() const;
  // No read is answered at a lower version.
  const LogBounds& start_bounds() const { return start_bounds_; }
  Version restored_version() const { return start_bounds_.restored_version; }
  // It has caught up, and keeps up with a reachable log.
  bool IsCurrent() const;
  bool HasLogContact() const;

  // DeltaPipeline::AddProposal. The log then need not send the payload if it commits that delta.
  void AddProposal(wire::DeltaProposal proposal);

  // Includes the sites of an open bulk run.
  uint64_t CountSites() const;
  void FillReport(wire::ServiceReport& report) const;

 private:
  // A committed epoch, and when this replica learned of it.
  struct Milestone {
    Epoch epoch;
    TimePoint time;
  };

  bool PrefersLeader() const;
  void ReadLog();
  static bool ContinuesReplica(const Result<ReadResult>& records);
  bool MustDeferRecords();
  void HandleRecords(ReadResult& records);
  void ApplyBulkDelta(const DeltaRecord& delta);
  void HandleProgress();
  void TrackLag(Epoch last_epoch, bool has_next_delta);
  void WriteCheckpointIfDue();

  ServiceContext& service_;
  Checkpointer& checkpointer_;
  const LogBounds start_bounds_;
  const Listener listener_;
  DeltaPipeline pipeline_;
  BulkFollower bulk_follower_;
  std::shared_ptr<const KnownPayload> expected_payload_;
  bool is_reading_ = false;  // If false, the pipeline has deltas that it has not started.
  uint64_t last_epoch_update_count_ = 0;
  TimePoint last_update_time_;
  std::optional<TimePoint> log_contact_time_;
  std::optional<TimePoint> outage_end_time_;  // Set while records are deferred.
  std::optional<Milestone> next_milestone_;
  Epoch progress_epoch_;  // Of the view at the last HandleProgress.
  bool has_caught_up_ = false;
  bool is_behind_ = true;
  uint64_t bulk_epoch_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace spantree
