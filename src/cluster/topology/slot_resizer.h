// Keeps the slot count near the number of shard nodes. Pure.
//
// Slots of the target count replace the others in waves, in the order of their hashes. A new slot
// is LOADING until all its replicas serve and have a checkpoint, and then ACTIVE. An old slot is
// RETIRED once active new slots cover it, and is deleted in a later revision. So the active slots
// always cover the hash space, and no link ever has fewer replicas than before.
#pragma once

#include "cluster/topology/placement.h"

namespace spantree {

// Activates the loaded slots, retires those that they replace, and deletes the loading slots that
// have a failed replica.
void CompleteSlotWave(wire::Placement& placement, const ConditionSource& get_condition);

// Updates the target count. Then deletes the retired slots, or else adds up to `max_loading_count`
// slots. Returns false if the target is reached, or if too few healthy nodes have the memory for
// the next slot.
bool ResizeSlots(wire::Placement& placement, const ConditionSource& get_condition,
                 size_t max_loading_count);

}  // namespace spantree
