#include "cluster/member/published_view.h"

#include <algorithm>

namespace spantree {

std::shared_ptr<const ForestView> PublishedView::GetView(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return HasLease(now) ? replica_.view : nullptr;
}

std::shared_ptr<const ForestView> PublishedView::FindReadyView(Version min_version, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  if (!HasLease(now) || replica_.view->GetVersion() < min_version) return nullptr;
  return replica_.start_bounds->lost_versions.CheckVersion(min_version) ? nullptr : replica_.view;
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
  // `replica` releases the previous view after the lock.
  const std::scoped_lock lock(mutex_);
  std::swap(replica_, replica);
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

bool PublishedView::HasLease(TimePoint now) const {
  return replica_.view && replica_.can_answer_reads && !IsWithdrawn() &&
         std::ranges::any_of(leases_, [&](const ReadLease& lease) {
           return now < lease.expiry_time && replica_.view->GetVersion() >= lease.min_version;
         });
}

}  // namespace spantree
