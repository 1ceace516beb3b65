#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "cluster/member/read_point.h"
#include "forest/forest_view.h"
#include "io/runtime.h"
#include "log/log_client.h"
#include "log/witness.h"
#include "wire/placement.pb.h"

namespace spantree {

// A view at `min_version` or later may answer reads before `expiry_time`.
struct ReadLease {
  Version min_version;
  TimePoint expiry_time;
};

// What readers on other threads may use of a forest replica.
struct PublishedReplica {
  bool IsCurrent(TimePoint now) const { return now < current_until; }

  std::shared_ptr<const ForestView> view;  // Null without a replica, and then so is the rest.
  std::shared_ptr<const class CommittedEpochs> epochs;
  std::shared_ptr<const LogBounds> start_bounds;
  TimePoint current_until = TimePoint::min();  // See ForestReplica::IsCurrent.
  bool can_answer_reads = false;
  // This node is slow and lacks several committed epochs, so other replicas have a newer view.
  bool is_late = false;
};

struct PublishedSnapshots {
  struct Entry {
    std::shared_ptr<const ForestView> view;  // Has its path index. Null while it is being copied.
    TimePoint expiry_time;
  };

  std::map<Version, Entry> entries;
  uint64_t byte_count = 0;
  uint64_t reset_count = 0;  // That of the Witness, under which the views were committed.
  // At their last poll, these replicas had all of the snapshots, could not copy them, or had
  // failed.
  std::set<NodeId> synchronized_nodes;
};

Error MakeSnapshotExpiredError(Version version);

// The view from which this node answers reads. The forest service sets it and the gateway supplies
// its leases, so it expires even while both threads are busy. Thread-safe.
class PublishedView {
 public:
  explicit PublishedView(const Witness& witness) : witness_(witness) {}

  // Returns null unless a view is set and has a lease at `now`.
  std::shared_ptr<const ForestView> GetView(TimePoint now) const;
  // Returns the snapshot of `point`, or the newest view at its local_version or later that has a
  // lease and answers `queries` without waiting for a path index. Otherwise, or if the replica is
  // late, null.
  std::shared_ptr<const ForestView> FindReadyView(std::span<const Query> queries, ReadPoint point,
                                                  TimePoint now) const;
  // A snapshot needs no lease. Fails with SNAPSHOT_EXPIRED if this node has none at `version`.
  Result<std::shared_ptr<const ForestView>> GetSnapshot(Version version, TimePoint now) const;
  uint64_t GetSnapshotBytes() const;
  // Whether all of `replicas` but `self` are among the synchronized_nodes. Absent if this node
  // holds no snapshot.
  std::optional<bool> AreSnapshotsReplicated(const wire::ReplicaSet& replicas, NodeId self) const;
  // Its view may lack a lease.
  PublishedReplica GetReplica() const;
  // Returns false if a view at `version` or later is set. Otherwise SetReplica returns true once
  // there is one. It replaces the previous request.
  bool RequestNotification(Version version);

  // The following views are withdrawn as soon as that of the Witness differs.
  void SetResetCount(uint64_t reset_count) { reset_count_ = reset_count; }
  bool SetReplica(PublishedReplica replica);
  void AddLease(ReadLease lease, TimePoint now);

  // The query service calls the rest.
  void SetSnapshots(PublishedSnapshots snapshots);
  // Records the current view and the following ones, from `version` on, or stops for nullopt.
  // Returns the views that are no longer recorded, whose destruction may take long.
  std::vector<std::shared_ptr<const ForestView>> SetRecordingStart(std::optional<Version> version);
  // Returns the view of the first epoch at `version` or later, which is the same on all replicas.
  // Returns null if it is not recorded, or if an earlier one may have been skipped.
  std::shared_ptr<const ForestView> FindRecordedView(Version version) const;

 private:
  // These require `mutex_`.
  bool IsWithdrawn() const {
    return reset_count_ != witness_.reset_count() || witness_.has_successor();
  }
  bool HasLease(const std::shared_ptr<const ForestView>& view, TimePoint now) const;
  // Returns a view that it has dropped, or null.
  std::shared_ptr<const ForestView> RecordView();

  const Witness& witness_;
  std::atomic<uint64_t> reset_count_ = 0;
  mutable std::mutex mutex_;
  PublishedReplica replica_;
  // The newest earlier view with a path index, unless replica_.view had one when it was set.
  std::shared_ptr<const ForestView> indexed_view_;
  std::optional<Version> notification_version_;
  std::vector<ReadLease> leases_;
  PublishedSnapshots snapshots_;
  bool is_recording_ = false;
  std::deque<std::shared_ptr<const ForestView>> recorded_views_;  // By epoch.
};

}  // namespace spantree
