#include "cluster/member/published_view.h"

namespace spantree {

std::shared_ptr<const ForestView> PublishedView::GetView(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  const bool is_valid = reset_count_ == witness_.reset_count() && !witness_.has_successor();
  return now < expiry_time_ && is_valid ? view_ : nullptr;
}

void PublishedView::SetView(std::shared_ptr<const ForestView> view) {
  const std::scoped_lock lock(mutex_);
  view_.swap(view);  // The previous view is released after the lock.
  UpdateExpiryTime();
}

void PublishedView::AddLease(ReadLease lease, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  leases_.push_back(lease);
  std::erase_if(leases_, [now](const ReadLease& stored) { return stored.expiry_time <= now; });
  UpdateExpiryTime();
}

void PublishedView::UpdateExpiryTime() {
  expiry_time_ = TimePoint::min();
  for (const ReadLease& lease : leases_) {
    if (view_ && view_->GetVersion() >= lease.min_version) {
      expiry_time_ = std::max(expiry_time_, lease.expiry_time);
    }
  }
}

}  // namespace spantree
