// A forest that follows the log. Only committed deltas change its view and its history.
#pragma once

#include <memory>

#include "cluster/bulk/bulk_follower.h"
#include "cluster/epoch/epoch_history.h"
#include "cluster/epoch/maintained_forest.h"
#include "cluster/member/checkpointer.h"

namespace spantree {

// A delta with this payload keeps the tree and its version, and replaces the tour by the canonical
// one. A forest that is recomputed from the shards commits it, since the old tour is lost.
inline constexpr std::string_view kTourResetDelta;

// After this long without updates, cells spend messages to shorten the next epoch.
inline constexpr Duration kIdleDuration = std::chrono::milliseconds(100);

class ForestReplica {
 public:
  struct Listener {
    Task on_progress;          // After each read from the log, successful or not.
    Task on_log_discontinued;  // The log no longer continues this forest. May destroy the replica.
  };

  // The replica answers nothing before it reaches the last epoch of `start_bounds`.
  ForestReplica(Member& member, Checkpointer& checkpointer, std::unique_ptr<Forest> forest,
                const LogBounds& start_bounds, Listener listener);

  const std::shared_ptr<const ForestView>& view() const { return view_; }
  const EpochHistory& history() const { return history_; }
  const BulkFollower& bulk_follower() const { return bulk_follower_; }
  // The node that committed the last delta, if this replica has applied any.
  std::optional<NodeId> last_coordinator() const { return last_coordinator_; }
  Duration apply_duration() const { return apply_duration_; }

  // Caught up since start-up. A read also needs a lease (PublishedView).
  bool CanAnswerReads() const;
  // No read is answered at a lower version.
  const LogBounds& start_bounds() const { return start_bounds_; }
  Version restored_version() const { return start_bounds_.restored_version; }
  // It has caught up, and keeps up with a reachable log.
  bool IsCurrent() const;
  bool HasLogContact() const;

  // Keeps the payload of `proposal`, so that the log need not send it if it commits that delta.
  void ExpectDelta(const wire::DeltaProposal& proposal);
  // Applies an uncommitted delta on a view that stays private until the delta is committed, and is
  // discarded if another one is. Does nothing unless the delta continues view().
  void PrepareDelta(const wire::DeltaProposal& proposal);
  // Names view() as the base of `request`.
  void FillBase(wire::EpochRequest& request) const;
  // Publishes the prepared delta if it leads to the base of `request`, which is a committed epoch.
  void ConfirmPreparedDelta(NodeId coordinator, const wire::EpochRequest& request);

  // A slot is loading, so the history retains more splices for a while.
  void RecordLabelRequest();

  // Includes the sites of an open bulk run.
  uint64_t CountSites() const;
  void FillReport(wire::ServiceReport& report) const;

 private:
  // A committed epoch, and when this replica learned of it.
  struct Milestone {
    Epoch epoch;
    TimePoint time;
  };

  struct PreparedDelta {
    std::string payload;
    AppliedDelta applied;
  };

  void ReplaceForest(std::unique_ptr<Forest> forest);
  bool PrefersLeader() const;
  void ReadLog(Epoch after_epoch);
  void HandleReadResult(Result<ReadResult> records);
  static bool ContinuesReplica(const Result<ReadResult>& records);
  void HandleRecords(ReadResult& records);
  void ApplyDelta(const DeltaRecord& delta);
  void PublishEpoch(const AppliedDelta& applied);
  void ApplyBulkDelta(const DeltaRecord& delta);
  void TrackLag(Epoch last_epoch);
  void StartCompactionIfDue();
  void WriteCheckpointIfDue();

  Member& member_;
  Checkpointer& checkpointer_;
  const LogBounds start_bounds_;
  const Listener listener_;
  std::optional<MaintainedForest> forest_;  // Always set.
  std::shared_ptr<const ForestView> view_;
  std::optional<PreparedDelta> prepared_;  // If set, `forest_` is one epoch ahead of `view_`.
  std::shared_ptr<const KnownPayload> expected_payload_;
  uint64_t last_epoch_update_count_ = 0;
  TimePoint last_update_time_;
  EpochHistory history_;
  BulkFollower bulk_follower_;
  std::optional<NodeId> last_coordinator_;
  std::optional<TimePoint> log_contact_time_;
  std::optional<TimePoint> label_request_time_;
  TimePoint publication_time_;  // Of the last ordinary epoch.
  std::optional<Milestone> next_milestone_;
  bool has_caught_up_ = false;
  bool is_behind_ = false;
  uint64_t tree_change_count_ = 0;
  uint64_t prepared_count_ = 0;
  uint64_t confirmed_count_ = 0;
  uint64_t discarded_count_ = 0;
  uint64_t bulk_epoch_count_ = 0;
  Duration apply_duration_{};
  Lifetime lifetime_;
};

}  // namespace spantree
