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
<<<<<<< HEAD
  ShardFeed(const Runtime& runtime, const ForestReplica& replica, uint32_t slot_count,
            uint64_t max_epoch_updates)
      : runtime_(runtime),
        replica_(replica),
        slot_count_(slot_count),
        max_epoch_updates_(max_epoch_updates) {}
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  ShardFeed(const Runtime& runtime, const ForestReplica& replica, uint32_t slot_count)
      : runtime_(runtime), replica_(replica), slot_count_(slot_count) {}
=======
  enum class Task : uint8_t { kNone, kAdvance, kSearch, kReload };
  using TaskChooser = std::function<Task(const wire::WorkRequest::Slot&)>;
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)

<<<<<<< HEAD
  // Divides `updates`, those of (from_version, version], by slot. FillWork would decode them again.
  void AddPartition(Version from_version, Version version, std::span<const Update> updates);
  // `attempt` may be null. Replicas that are ahead of this forest are omitted.
  void FillWork(const wire::WorkRequest& request, const Attempt* attempt, wire::WorkReply& reply);
  // True if FillWork would ask for a search.
  bool NeedsSearch(const wire::WorkRequest& request, const Attempt* attempt) const;
  // True if FillWork would advance a replica by at least one epoch.
  // Unless `is_eager`, only a replica that the history would drop next counts.
  bool NeedsAdvance(const wire::WorkRequest& request, bool is_eager) const;
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  // Divides `updates`, which follow `from_version`, by slot. FillWork would decode them again.
  void AddPartition(Version from_version, std::span<const Update> updates);
  // `attempt` may be null. Replicas that are ahead of this forest are omitted.
  void FillWork(const wire::WorkRequest& request, const Attempt* attempt, wire::WorkReply& reply);
  // True if FillWork would ask for a search.
  bool NeedsSearch(const wire::WorkRequest& request, const Attempt* attempt) const;
  // True if FillWork would advance a replica by at least one epoch.
  // Unless `is_eager`, only a replica that the history would drop next counts.
  bool NeedsAdvance(const wire::WorkRequest& request, bool is_eager) const;
=======
  explicit ShardFeed(const ForestState& forest) : forest_(forest) {}
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)

  // True if `replica` has followed a delta that this forest lacks, and that may yet be committed.
  bool IsAhead(const wire::WorkRequest::Slot& replica) const;
  // True if `replica` lacks an epoch. Unless `is_eager`, the history must be about to drop that.
  bool NeedsAdvance(const wire::WorkRequest::Slot& replica, bool is_eager) const;

  // A replica that is ahead can only reload. A search needs an `attempt` on the shard view.
  WorkOrder MakeOrder(const wire::WorkRequest& request, const Attempt* attempt,
                      const TaskChooser& choose_task);
  std::shared_ptr<UpdatePartition> GetPartition(Version from_version, Version version);

 private:
  struct CachedPartition {
    std::pair<Version, Version> bounds;
    std::shared_ptr<UpdatePartition> partition;
  };

<<<<<<< HEAD
  bool IsAhead(const wire::WorkRequest::Slot& state) const;
  // True if the committed updates that all replicas of `request` lack are too many for one reply.
  bool ExceedsUpdateLimit(const wire::WorkRequest& request) const;
  const SlotUpdates& GetSlotUpdates(Slot slot, Version from_version, Version version);
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  bool IsAhead(const wire::WorkRequest::Slot& state) const;
  const SlotUpdates& GetSlotUpdates(Slot slot, Version from_version, Version version);
=======
  bool CanAdvance(const wire::WorkRequest::Slot& replica) const;
  void AddSplices(Epoch from_epoch, WorkOrder& order) const;
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)

<<<<<<< HEAD
  const Runtime& runtime_;
  const ForestReplica& replica_;
  const uint32_t slot_count_;
  const uint64_t max_epoch_updates_;
  std::deque<Partition> recent_partitions_;
  Duration route_duration_{};
  Duration label_duration_{};
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  const Runtime& runtime_;
  const ForestReplica& replica_;
  const uint32_t slot_count_;
  std::deque<Partition> recent_partitions_;
  Duration route_duration_{};
  Duration label_duration_{};
=======
  const ForestState& forest_;
  std::deque<CachedPartition> recent_partitions_;
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
};

}  // namespace spantree
