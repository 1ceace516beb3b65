// Lets a read wait for the forest service's next views without blocking a thread.
#pragma once

#include <map>

#include "cluster/member/published_view.h"

namespace spantree {

class ViewWaiter {
 public:
  ViewWaiter(Runtime& runtime, PublishedView& published_view)
      : runtime_(runtime), published_view_(published_view) {}

  const PublishedView& published_view() const { return published_view_; }

  // Returns the replica, with a view at `min_version` or later, or why it cannot answer now.
  Result<PublishedReplica> GetReplica(Version min_version) const;
  // Runs `task` once the replica has reached `version`, or after `timeout`. It runs it at once if
  // the replica does not follow the log.
  void WaitForVersion(Version version, Duration timeout, Task task);
  // Runs `task` once the path index of `view` is built. A lane of lower priority must not build
  // it, because the next epoch would wait for that lane.
  void WaitForIndex(const std::shared_ptr<const ForestView>& view, Task task);
  // Runs the tasks whose version has been published.
  void HandleProgress();

 private:
  struct Waiter {
    Task task;
    TimePoint deadline;
  };

  void ScheduleExpiry();

  Runtime& runtime_;
  PublishedView& published_view_;
  std::multimap<Version, Waiter> version_waiters_;
  std::map<std::shared_ptr<const ForestView>, std::vector<Task>> index_waiters_;
  bool is_expiry_scheduled_ = false;
};

}  // namespace spantree
