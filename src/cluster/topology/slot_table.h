// Lookups in the slots of a cluster map, which lists them in ascending order of Slot.
#pragma once

#include <string>
#include <vector>

#include "graph/slot.h"
#include "io/runtime.h"
#include "wire/placement.pb.h"

namespace spantree {

// Sets the fields that a map of release 0.1.0 lacks, where a slot is only a position in the list.
void UpgradeSlots(wire::Placement& placement);

// Returns a set without nodes if `placement` does not list `slot`.
const wire::ReplicaSet& FindSlotReplicas(const wire::Placement& placement, Slot slot);

// The active slots that lie within no other one, by first_hash. They cover the hash space.
std::vector<Slot> ListActiveSlots(const wire::Placement& placement);

struct RangeSource {
  Slot slot;
  NodeId node = 0;

  friend auto operator<=>(const RangeSource&, const RangeSource&) = default;
};

// The replicas of the loaded `slots` that contain `hash`. The primaries come last, because they are
// on the critical path of every epoch; `rotation` spreads the callers over the others.
std::vector<RangeSource> ListRangeSources(
    const google::protobuf::RepeatedPtrField<wire::ReplicaSet>& slots, uint64_t hash,
    size_t rotation);

std::string GetSlotCheckpointName(const wire::Placement& placement, Slot slot);

}  // namespace spantree
