// Lookups in the slots of a cluster map. The map stores no slot ids: entry `index` of its `slots`
// is Slot(index, slots_size()), and the slot count of a cluster never changes.
#pragma once

#include <vector>

#include "graph/slot.h"
#include "wire/placement.pb.h"

namespace spantree {

inline Slot GetSlot(const wire::Placement& placement, uint32_t index) {
  return {index, static_cast<uint32_t>(placement.slots_size())};
}

// In ascending order of index.
std::vector<Slot> ListSlots(const wire::Placement& placement);

// Returns a set without nodes if `slot` is invalid or has another slot count than `placement`.
const wire::ReplicaSet& FindSlotReplicas(const wire::Placement& placement, Slot slot);

}  // namespace spantree
