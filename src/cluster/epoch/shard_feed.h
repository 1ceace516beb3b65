// Builds what a cell sends to its shards: the committed epochs that a slot replica lacks, and its
// part of the current attempt. The shard states where it is, so every reply is idempotent and the
// same request serves normal operation, retry and catch-up.
#pragma once

#include <deque>
#include <span>

#include "cluster/epoch/attempt.h"
#include "cluster/epoch/forest_replica.h"

namespace spantree {

class ShardFeed {
 public:
  ShardFeed(const Runtime& runtime, const ForestReplica& replica, uint32_t slot_count,
            uint64_t max_epoch_updates)
      : runtime_(runtime),
        replica_(replica),
        slot_count_(slot_count),
        max_epoch_updates_(max_epoch_updates) {}

  // Divides `updates`, those of (from_version, version], by slot. FillWork would decode them again.
  void AddPartition(Version from_version, Version version, std::span<const Update> updates);
  // `attempt` may be null. Replicas that are ahead of this forest are omitted.
  void FillWork(const wire::WorkRequest& request, const Attempt* attempt, wire::WorkReply& reply);
  // True if FillWork would ask for a search.
  bool NeedsSearch(const wire::WorkRequest& request, const Attempt* attempt) const;
  // True if FillWork would advance a replica by at least one epoch.
  // Unless `is_eager`, only a replica that the history would drop next counts.
  bool NeedsAdvance(const wire::WorkRequest& request, bool is_eager) const;

  Result<wire::LabelReply> GetLabels(const wire::LabelRequest& request) const;

  void FillReport(wire::ServiceReport& report) const;

 private:
  struct SlotUpdates {
    std::string encoded_updates;
    std::vector<SiteId> put_sites;
  };
  struct Partition {
    Version from_version;
    Version version;
    std::vector<SlotUpdates> slots;
  };

  bool IsAhead(const wire::WorkRequest::Slot& state) const;
  // True if the committed updates that all replicas of `request` lack are too many for one reply.
  bool ExceedsUpdateLimit(const wire::WorkRequest& request) const;
  const SlotUpdates& GetSlotUpdates(Slot slot, Version from_version, Version version);

  const Runtime& runtime_;
  const ForestReplica& replica_;
  const uint32_t slot_count_;
  const uint64_t max_epoch_updates_;
  std::deque<Partition> recent_partitions_;
  Duration route_duration_{};
  Duration label_duration_{};
};

}  // namespace spantree
