#include "cluster/member/published_view.h"

#include <algorithm>

namespace spantree {
namespace {

// The epochs between a read index and the arrival of the request that pins it.
constexpr size_t kMaxRecordedViewCount = 64;

}  // namespace

Error MakeSnapshotExpiredError(Version version) {
  return {wire::SNAPSHOT_EXPIRED,
          fmt::format("no snapshot has version {}: it has expired, was released, was ended for "
                      "lack of memory or by a restart of all forest replicas, or never existed",
                      version)};
}

std::shared_ptr<const ForestView> PublishedView::GetView(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return HasLease(replica_.view, now) ? replica_.view : nullptr;
}

std::shared_ptr<const ForestView> PublishedView::FindReadyView(std::span<const Query> queries,
                                                               ReadPoint point,
                                                               TimePoint now) const {
  const Version min_version = point.local_version.value();
  if (point.is_snapshot) {
    // A former replica receives no releases.
    if (!GetReplica().view) return nullptr;
    const auto snapshot = GetSnapshot(min_version, now);
    return snapshot ? *snapshot : nullptr;
  }
  const bool needs_index = std::ranges::any_of(
      queries, [](const Query& query) { return std::holds_alternative<PathMaxQuery>(query); });
  const std::scoped_lock lock(mutex_);
  if (!replica_.view || replica_.is_late) return nullptr;
  const auto& view = needs_index && !replica_.view->IsIndexed() ? indexed_view_ : replica_.view;
  if (!HasLease(view, now) || view->GetVersion() < min_version) return nullptr;
  return replica_.start_bounds->lost_versions.CheckVersion(min_version) ? nullptr : view;
}

Result<std::shared_ptr<const ForestView>> PublishedView::GetSnapshot(Version version,
                                                                     TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = snapshots_.entries.find(version);
  if (entry == snapshots_.entries.end() || entry->second.expiry_time <= now ||
      snapshots_.reset_count != witness_.reset_count() || witness_.has_successor()) {
    return MakeSnapshotExpiredError(version);
  }
  if (entry->second.view) return entry->second.view;
  return Error{wire::UNAVAILABLE,
               fmt::format("the forest replica is copying the snapshot at version {}", version)};
}

uint64_t PublishedView::GetSnapshotBytes() const {
  const std::scoped_lock lock(mutex_);
  return snapshots_.byte_count;
}

std::optional<bool> PublishedView::AreSnapshotsReplicated(const wire::ReplicaSet& replicas,
                                                          NodeId self) const {
  const std::scoped_lock lock(mutex_);
  const auto has_view = [](const auto& entry) { return entry.second.view != nullptr; };
  if (std::ranges::none_of(snapshots_.entries, has_view)) return std::nullopt;
  return std::ranges::all_of(replicas.nodes(), [&](NodeId node) {
    return node == self || snapshots_.synchronized_nodes.contains(node);
  });
}

PublishedReplica PublishedView::GetReplica() const {
  const std::scoped_lock lock(mutex_);
  return IsWithdrawn() ? PublishedReplica() : replica_;
}

bool PublishedView::RequestNotification(Version version) {
  const std::scoped_lock lock(mutex_);
  if (replica_.view && replica_.view->GetVersion() >= version) return false;
  notification_version_ = version;
  return true;
}

bool PublishedView::SetReplica(PublishedReplica replica) {
  // These and `replica` release the previous views after the lock.
  std::shared_ptr<const ForestView> released_view;
  std::shared_ptr<const ForestView> unrecorded_view;
  const std::scoped_lock lock(mutex_);
  std::swap(replica_, replica);
  unrecorded_view = RecordView();
  if (!replica_.can_answer_reads || replica_.view->IsIndexed()) {
    released_view = std::exchange(indexed_view_, nullptr);
  } else if (replica.can_answer_reads && replica.view->IsIndexed()) {
    released_view = std::exchange(indexed_view_, replica.view);
  }
  if (!replica_.view || !notification_version_ ||
      replica_.view->GetVersion() < *notification_version_) {
    return false;
  }
  notification_version_.reset();
  return true;
}

void PublishedView::AddLease(ReadLease lease, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  leases_.push_back(lease);
  std::erase_if(leases_, [now](const ReadLease& stored) { return stored.expiry_time <= now; });
}

void PublishedView::SetSnapshots(PublishedSnapshots snapshots) {
  const std::scoped_lock lock(mutex_);
  std::swap(snapshots_, snapshots);
}

std::vector<std::shared_ptr<const ForestView>> PublishedView::SetRecordingStart(
    std::optional<Version> version) {
  std::vector<std::shared_ptr<const ForestView>> dropped_views;
  const std::scoped_lock lock(mutex_);
  is_recording_ = version.has_value();
  while (!recorded_views_.empty() &&
         (!version || recorded_views_.front()->GetVersion() < *version)) {
    dropped_views.push_back(std::move(recorded_views_.front()));
    recorded_views_.pop_front();
  }
  if (auto view = RecordView()) dropped_views.push_back(std::move(view));
  return dropped_views;
}

std::shared_ptr<const ForestView> PublishedView::FindRecordedView(Version version) const {
  const std::scoped_lock lock(mutex_);
  const auto view = std::ranges::find_if(
      recorded_views_, [&](const auto& candidate) { return candidate->GetVersion() >= version; });
  if (view == recorded_views_.end() || IsWithdrawn()) return nullptr;
  const bool follows_previous_view =
      view != recorded_views_.begin() && (*std::prev(view))->GetEpoch() + 1 == (*view)->GetEpoch();
  return (*view)->GetVersion() == version || follows_previous_view ? *view : nullptr;
}

std::shared_ptr<const ForestView> PublishedView::RecordView() {
  if (!is_recording_ || !replica_.can_answer_reads || IsWithdrawn()) return nullptr;
  // A compaction replaces the view of an epoch.
  if (!recorded_views_.empty() && recorded_views_.back()->GetEpoch() == replica_.view->GetEpoch())
    return std::exchange(recorded_views_.back(), replica_.view);
  recorded_views_.push_back(replica_.view);
  if (recorded_views_.size() <= kMaxRecordedViewCount) return nullptr;
  std::shared_ptr<const ForestView> oldest_view = std::move(recorded_views_.front());
  recorded_views_.pop_front();
  return oldest_view;
}

bool PublishedView::HasLease(const std::shared_ptr<const ForestView>& view, TimePoint now) const {
  return view && replica_.can_answer_reads && !IsWithdrawn() &&
         std::ranges::any_of(leases_, [&](const ReadLease& lease) {
           return now < lease.expiry_time && view->GetVersion() >= lease.min_version;
         });
}

}  // namespace spantree
