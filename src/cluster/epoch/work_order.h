// The reply to one poll of a shard node, before the routing executor has added its large fields.
#pragma once

#include "cluster/epoch/epoch_history.h"
#include "graph/slot.h"

namespace spantree {

// The updates of a version range by slot. Only the routing executor uses it.
class UpdatePartition {
 public:
  explicit UpdatePartition(UpdateRange updates) : updates_(std::move(updates)) {}

  // The first call for a slot count divides all updates.
  const std::string& GetEncodedUpdates(Slot slot);

 private:
  const UpdateRange updates_;
  std::map<uint32_t, std::vector<std::string>> updates_by_slot_count_;
};

struct WorkOrder {
  // For the element of reply.slots() with the same index. Null if it needs no such updates.
  struct SlotSources {
    std::shared_ptr<UpdatePartition> base_updates;
    std::shared_ptr<UpdatePartition> attempt_updates;
  };

  // Adds the updates, labels and payloads.
  wire::Message BuildReply() &&;

  Caller caller;
  wire::WorkReply reply;
  std::shared_ptr<const ForestView> view;
  std::vector<SlotSources> slot_sources;
  // Null if the reply omits it.
  std::vector<std::shared_ptr<const SharedPayload>> splices;
  std::shared_ptr<const SharedPayload> fragments;
};

}  // namespace spantree
