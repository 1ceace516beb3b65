// The tree snapshots of one forest replica, and their views. It does no I/O.
//
// A snapshot's version never changes, its expiry time only increases, and a release is final. So
// replicas converge by merging their tables in any order.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/member/published_view.h"

namespace spantree {

class TreeSnapshotTable {
 public:
  using SharedView = std::shared_ptr<const ForestView>;

  static constexpr size_t kMaxSnapshotCount = 1024;
  static constexpr size_t kMaxReleasedIdCount = 4 * kMaxSnapshotCount;

  struct Snapshot {
    Version version;
    TimePoint expiry_time;
  };

  // By id.
  const std::map<uint64_t, Snapshot>& snapshots() const { return snapshots_; }
  // One per version of a snapshot. It is null until SetView.
  const std::map<Version, SharedView>& views() const { return views_; }
  bool HasView(Version version) const { return views_.contains(version) && views_.at(version); }
  bool IsReleased(uint64_t snapshot_id) const { return released_ids_.contains(snapshot_id); }

  // Adds the snapshot, or raises its expiry time. Returns false if it is released, or if it is new
  // and the table is full.
  bool MergeSnapshot(uint64_t snapshot_id, Snapshot snapshot);
  // Has no effect unless a snapshot at the view's version lacks its view.
  void SetView(SharedView view);
  void ReleaseSnapshot(uint64_t snapshot_id);
  // Both remove snapshots from this replica only, so MergeSnapshot can add them again.
  void RemoveVersion(Version version);
  void RemoveExpiredSnapshots(TimePoint now);
  // Returns the views that have lost their last snapshot. Their destruction may take long.
  std::vector<SharedView> TakeUnusedViews() { return std::exchange(unused_views_, {}); }

  // The memory of the views and an optional `new_view`, once the current tree shares none of it.
  uint64_t CountBytes(const ForestView* new_view = nullptr) const;
  std::map<Version, PublishedSnapshots::Entry> ListVersions() const;

 private:
  void RemoveUnusedViews();

  std::map<uint64_t, Snapshot> snapshots_;
  std::map<Version, SharedView> views_;
  std::vector<SharedView> unused_views_;
  std::set<uint64_t> released_ids_;
  std::deque<uint64_t> release_order_;  // The same ids, from the oldest.
};

}  // namespace spantree
