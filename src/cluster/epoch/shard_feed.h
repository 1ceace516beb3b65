// Decides what a slot replica gets from its cell: the epochs that it lacks, and its part of the
// current attempt. The shard states where it is, so every reply is idempotent and the same request
// serves normal operation, retry and catch-up.
#pragma once

#include <deque>

#include "cluster/epoch/attempt.h"
#include "cluster/epoch/forest_state.h"
#include "cluster/epoch/work_order.h"

namespace spantree {

class ShardFeed {
 public:
  enum class Task : uint8_t { kNone, kAdvance, kSearch };
  using TaskChooser = std::function<Task(const wire::WorkRequest::Slot&)>;

  ShardFeed(const ForestState& forest, uint64_t max_epoch_updates)
      : forest_(forest), max_epoch_updates_(max_epoch_updates) {}

  // True if `replica` has an epoch or a version that this forest lacks.
  bool IsAhead(const wire::WorkRequest::Slot& replica) const;
  // True if `replica` lacks an epoch. Unless `is_eager`, the history must be about to drop that.
  bool NeedsAdvance(const wire::WorkRequest::Slot& replica, bool is_eager) const;

  // A replica that is ahead must get Task::kNone. A search needs an `attempt` on the current view.
  WorkOrder MakeOrder(const wire::WorkRequest& request, const Attempt* attempt,
                      const TaskChooser& choose_task);
  std::shared_ptr<UpdatePartition> GetPartition(Version from_version, Version version);

 private:
  struct CachedPartition {
    std::pair<Version, Version> bounds;
    std::shared_ptr<UpdatePartition> partition;
  };

  bool IsLagging(const wire::WorkRequest::Slot& replica) const;
  bool CanAdvance(const wire::WorkRequest::Slot& replica) const;
  // True if the committed updates that all replicas of `request` lack are too many for one reply.
  bool ExceedsUpdateLimit(const wire::WorkRequest& request) const;

  const ForestState& forest_;
  const uint64_t max_epoch_updates_;
  std::deque<CachedPartition> recent_partitions_;
};

}  // namespace spantree
