#include "cluster/query/view_waiter.h"

#include "log/messages.h"

namespace spantree {
namespace {

constexpr Duration kExpiryInterval = std::chrono::milliseconds(50);

}  // namespace

Result<PublishedReplica> ViewWaiter::GetReplica(Version min_version) const {
  const NodeId node = runtime_.GetAddress().node;
  std::shared_ptr<const ForestView> view = published_view_.GetView(runtime_.GetTime());
  PublishedReplica replica = published_view_.GetReplica();
  if (!replica.view) {
    return Error{wire::UNAVAILABLE,
                 fmt::format("node {} has no forest replica that is caught up", node)};
  }
  if (replica.view->GetVersion() < replica.start_bounds->restored_version) {
    return MakeRestoreError(replica.view->GetVersion(), replica.start_bounds->restored_version);
  }
  if (!view) {
    return Error{wire::UNAVAILABLE,
                 fmt::format("the forest replica on node {} is catching up", node)};
  }
  if (view->GetVersion() < min_version) {
    return Error{wire::UNAVAILABLE,
                 fmt::format("the read needs version {}, and the forest replica on node {} is at "
                             "version {}",
                             min_version, node, view->GetVersion())};
  }
  replica.view = std::move(view);
  return replica;
}

void ViewWaiter::WaitForVersion(Version version, Duration timeout, Task task) {
  const PublishedReplica replica = published_view_.GetReplica();
  if (!replica.IsCurrent(runtime_.GetTime()) || replica.view->GetVersion() >= version) {
    return task();
  }
  version_waiters_.emplace(version, Waiter{std::move(task), runtime_.GetTime() + timeout});
  HandleProgress();
  ScheduleExpiry();
}

void ViewWaiter::HandleProgress() {
  while (!version_waiters_.empty() &&
         !published_view_.RequestNotification(version_waiters_.begin()->first)) {
    version_waiters_.extract(version_waiters_.begin()).mapped().task();
  }
}

void ViewWaiter::ScheduleExpiry() {
  if (version_waiters_.empty() || std::exchange(is_expiry_scheduled_, true)) return;
  runtime_.Schedule(kExpiryInterval, [this] {
    is_expiry_scheduled_ = false;
    std::vector<Task> tasks;
    for (auto next = version_waiters_.begin(); next != version_waiters_.end();) {
      const auto entry = next++;
      if (entry->second.deadline > runtime_.GetTime()) continue;
      tasks.push_back(std::move(version_waiters_.extract(entry).mapped().task));
    }
    for (const Task& task : tasks) task();
    HandleProgress();
    ScheduleExpiry();
  });
}

void ViewWaiter::WaitForIndex(const std::shared_ptr<const ForestView>& view, Task task) {
  if (view->IsIndexed()) return task();
  std::vector<Task>& tasks = index_waiters_[view];
  tasks.push_back(std::move(task));
  if (tasks.size() > 1) return;
  runtime_.RunInBackground(
      Lane::kIndex, [view] { view->GetIndexedTree(); },
      [this, view] {
        const auto entry = index_waiters_.extract(view);
        for (const Task& waiting_task : entry.mapped()) waiting_task();
      });
}

}  // namespace spantree
