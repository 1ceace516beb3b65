// Keeps the slot count near the number of shard nodes, unless the settings fix it. Pure.
//
// All slots of the new count are loaded beside the active ones, a few at a time, as `next_slots`.
// One revision then makes them active and the others `retired_slots`, and a later one deletes
// those. So every revision has one complete set of slots for queries, backups and recoveries, no
// link ever has fewer replicas than before, and a resize can be cancelled until that revision.
#pragma once

#include "cluster/topology/placement.h"

namespace spantree {

using ReplicaSets = google::protobuf::RepeatedPtrField<wire::ReplicaSet>;

// Balances `slot_count` slots over the shard nodes and their zones.
ReplicaSets PlaceSlots(const wire::Placement& placement, size_t slot_count);

// Returns `shard_count`, as for a new cluster, or `slot_count` if that is near enough.
size_t ChooseSlotCount(size_t slot_count, size_t shard_count);

// Deletes the next slots if a node has failed, is stalled or has changed its shard role, or if one
// with a next slot is full. They would hold the log, or the memory that a repair or a put needs.
void CancelObstructedResize(wire::Placement& placement, const ConditionSource& get_condition);

// True if a node with a next slot is full, or if AdvanceResize waits for memory.
bool IsResizeOutOfMemory(const wire::Placement& placement, const ConditionSource& get_condition);

// Starts a resize or takes its next step, which loads up to `max_loading_count` slots. That step
// waits while the remaining slots do not fit into the memory, since the graph may have grown.
// Returns false if no resize is in progress, and none is needed or has the healthy nodes and the
// space to start. Each of the `cancelled_count` earlier attempts raises the memory for a start,
// since it has shown that the estimate is too low.
bool AdvanceResize(wire::Placement& placement, const ConditionSource& get_condition,
                   int max_loading_count, int cancelled_count);

}  // namespace spantree
