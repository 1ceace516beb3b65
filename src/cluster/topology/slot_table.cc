#include "cluster/topology/slot_table.h"

#include "cluster/topology/node_table.h"
#include "io/slot_checkpoint.h"

namespace spantree {

// There is one slot per shard node by default, and --slots has the same limit.
static_assert(kMaxNodeCount <= kMaxSlotCount);

std::vector<Slot> ListSlots(const wire::Placement& placement) {
  std::vector<Slot> slots;
  slots.reserve(placement.slots_size());
  for (int index = 0; index < placement.slots_size(); ++index) {
    slots.push_back(GetSlot(placement, index));
  }
  return slots;
}

const wire::ReplicaSet& FindSlotReplicas(const wire::Placement& placement, Slot slot) {
  for (const auto* sets :
       {&placement.slots(), &placement.next_slots(), &placement.retired_slots()}) {
    if (slot.IsValid() && std::cmp_equal(slot.count(), sets->size())) {
      return sets->Get(static_cast<int>(slot.index()));
    }
  }
  return wire::ReplicaSet::default_instance();
}

std::string GetSlotCheckpointName(const wire::Placement& placement, Slot slot) {
  return FormatSlotCheckpointName(slot, GetFoundingSlotCount(placement));
}

}  // namespace spantree
