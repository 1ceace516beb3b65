#include "cluster/member/published_view.h"

#include <algorithm>

namespace spantree {

std::shared_ptr<const ForestView> PublishedView::GetView(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return HasLease(replica_.view, now) ? replica_.view : nullptr;
}

std::shared_ptr<const ForestView> PublishedView::FindReadyView(std::span<const Query> queries,
                                                               Version min_version,
                                                               TimePoint now) const {
  const bool needs_index = std::ranges::any_of(
      queries, [](const Query& query) { return std::holds_alternative<PathMaxQuery>(query); });
  const std::scoped_lock lock(mutex_);
  if (!replica_.view) return nullptr;
  const auto& view = needs_index && !replica_.view->IsIndexed() ? indexed_view_ : replica_.view;
  if (!HasLease(view, now) || view->GetVersion() < min_version) return nullptr;
  return replica_.start_bounds->lost_versions.CheckVersion(min_version) ? nullptr : view;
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
  // This and `replica` release the previous views after the lock.
  std::shared_ptr<const ForestView> released_view;
  const std::scoped_lock lock(mutex_);
  std::swap(replica_, replica);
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

bool PublishedView::HasLease(const std::shared_ptr<const ForestView>& view, TimePoint now) const {
  return view && replica_.can_answer_reads && !IsWithdrawn() &&
         std::ranges::any_of(leases_, [&](const ReadLease& lease) {
           return now < lease.expiry_time && view->GetVersion() >= lease.min_version;
         });
}

}  // namespace spantree
