#include "cluster/topology/slot_table.h"

#include "cluster/topology/node_table.h"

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
  const bool is_listed = slot.IsValid() && slot == GetSlot(placement, slot.index());
  return is_listed ? placement.slots(static_cast<int>(slot.index()))
                   : wire::ReplicaSet::default_instance();
}

}  // namespace spantree
