// Lookups in the slots of a cluster map. The map stores no slot ids: entry `index` of a list of
// `count` replica sets is Slot(index, count).
//
// The active slots, `Placement::slots`, always have one count. While that changes, the nodes also
// hold the next or the retired slots (slot_resizer.h).
#pragma once

#include <vector>

#include "graph/slot.h"
#include "wire/placement.pb.h"

namespace spantree {

inline Slot GetSlot(const wire::Placement& placement, uint32_t index) {
  return {index, static_cast<uint32_t>(placement.slots_size())};
}

inline bool IsActiveSlot(const wire::Placement& placement, Slot slot) {
  return std::cmp_equal(slot.count(), placement.slots_size());
}

inline bool IsChangingSlotCount(const wire::Placement& placement) {
  return !placement.next_slots().empty() || !placement.retired_slots().empty();
}

inline uint32_t GetFoundingSlotCount(const wire::Placement& placement) {
  return placement.founding_slot_count() > 0 ? placement.founding_slot_count()
                                             : placement.slots_size();
}

// The active slots, in ascending order of index.
std::vector<Slot> ListSlots(const wire::Placement& placement);

// Calls `visit(replicas, slot)` for each active slot, and each next or retired one that has nodes.
template <class Visitor>
void VisitAssignedSlots(const wire::Placement& placement, Visitor visit) {
  for (const auto* sets :
       {&placement.slots(), &placement.next_slots(), &placement.retired_slots()}) {
    for (int index = 0; index < sets->size(); ++index) {
      if (sets != &placement.slots() && sets->Get(index).nodes().empty()) continue;
      visit(sets->Get(index), Slot(index, sets->size()));
    }
  }
}

// Returns a set without nodes if `slot` is not an active, next or retired slot of `placement`.
const wire::ReplicaSet& FindSlotReplicas(const wire::Placement& placement, Slot slot);

std::string GetSlotCheckpointName(const wire::Placement& placement, Slot slot);

}  // namespace spantree
