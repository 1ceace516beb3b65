#include "cluster/query/tree_snapshot_table.h"

#include <ranges>

#include "forest/forest.h"

namespace spantree {

bool TreeSnapshotTable::MergeSnapshot(uint64_t snapshot_id, Snapshot snapshot) {
  if (IsReleased(snapshot_id)) return false;
  if (snapshots_.size() >= kMaxSnapshotCount && !snapshots_.contains(snapshot_id)) return false;
  Snapshot& stored = snapshots_.try_emplace(snapshot_id, snapshot).first->second;
  stored.expiry_time = std::max(stored.expiry_time, snapshot.expiry_time);
  views_.try_emplace(stored.version);
  return true;
}

void TreeSnapshotTable::SetView(SharedView view) {
  const auto entry = views_.find(view->GetVersion());
  if (entry == views_.end() || entry->second) return unused_views_.push_back(std::move(view));
  entry->second = std::move(view);
}

void TreeSnapshotTable::ReleaseSnapshot(uint64_t snapshot_id) {
  if (!released_ids_.insert(snapshot_id).second) return;
  release_order_.push_back(snapshot_id);
  if (release_order_.size() > kMaxReleasedIdCount) {
    released_ids_.erase(release_order_.front());
    release_order_.pop_front();
  }
  if (snapshots_.erase(snapshot_id) > 0) RemoveUnusedViews();
}

void TreeSnapshotTable::RemoveVersion(Version version) {
  std::erase_if(snapshots_, [&](const auto& entry) { return entry.second.version == version; });
  RemoveUnusedViews();
}

void TreeSnapshotTable::RemoveExpiredSnapshots(TimePoint now) {
  const auto is_expired = [&](const auto& entry) { return entry.second.expiry_time <= now; };
  if (std::erase_if(snapshots_, is_expired) > 0) RemoveUnusedViews();
}

void TreeSnapshotTable::RemoveUnusedViews() {
  std::map<Version, SharedView> used_views;
  for (const Snapshot& snapshot : snapshots_ | std::views::values)
    used_views.insert(views_.extract(snapshot.version));
  for (SharedView& view : views_ | std::views::values) {
    if (view) unused_views_.push_back(std::move(view));
  }
  views_ = std::move(used_views);
}

// A base or a layer belongs to consecutive views, so it is counted for the last of them.
uint64_t TreeSnapshotTable::CountBytes(const ForestView* new_view) const {
  static const SharedView empty_view = Forest().GetView();
  std::map<Version, const ForestView*> views;
  if (new_view != nullptr) views[new_view->GetVersion()] = new_view;
  for (const auto& [version, view] : views_) {
    if (view) views[version] = view.get();
  }
  uint64_t byte_count = 0;
  const ForestView* next_view = empty_view.get();
  for (const ForestView* view : views | std::views::values | std::views::reverse)
    byte_count += view->CountBytesNotIn(*std::exchange(next_view, view));
  return byte_count;
}

std::map<Version, PublishedSnapshots::Entry> TreeSnapshotTable::ListVersions() const {
  std::map<Version, PublishedSnapshots::Entry> entries;
  for (const auto& [version, expiry_time] : snapshots_ | std::views::values) {
    auto& entry = entries.try_emplace(version, views_.at(version), expiry_time).first->second;
    entry.expiry_time = std::max(entry.expiry_time, expiry_time);
  }
  return entries;
}

}  // namespace spantree
