// Keeps the slot count near the number of shard nodes, unless the settings fix it. Pure.
//
// All slots of the new count are loaded beside the active ones, a few at a time, as `next_slots`.
// One revision then makes them active and the others `retired_slots`, and a later one deletes
// those. So every revision has one complete set of slots for queries, backups and recoveries, no
// link ever has fewer replicas than before, and a resize can be cancelled until that revision.
//
// A failed replica of either count gets a substitute, so the slots that are loaded stay. Only a
// lack of resources, or a failure without a substitute, cancels a resize. The map records that in
// `resize_backoff`, so every leader delays the next attempt.
#pragma once

#include "cluster/topology/placement.h"

namespace spantree {

using ReplicaSets = google::protobuf::RepeatedPtrField<wire::ReplicaSet>;

// Balances `slot_count` slots over the shard nodes and their zones.
ReplicaSets PlaceSlots(const wire::Placement& placement, size_t slot_count);

// Returns `shard_count`, as for a new cluster, or `slot_count` if that is near enough.
size_t ChooseSlotCount(size_t slot_count, size_t shard_count);

// Deletes the next slots, and returns true, if the shard nodes have changed, if the resize exhausts
// the memory or a disk, or if it makes no progress.
bool CancelObstructedResize(wire::Placement& placement, const ConditionSource& get_condition,
                            bool is_log_nearly_full);
// Deletes the next slots if PlanReplicaSets has found no substitute for a failed slot replica. They
// would hold the log, or the memory that the repair needs.
void CancelResizeWithoutSubstitute(wire::Placement& placement,
                                   const ConditionSource& get_condition);
// Deletes the next slots if AdvanceResize waits for memory.
void CancelResizeWithoutMemory(wire::Placement& placement, const ConditionSource& get_condition);

// How long `backoff` delays the next start. It doubles with each cancellation.
Duration GetResizeDelay(const wire::ResizeBackoff& backoff, Duration replacement_timeout);

// Starts a resize or takes its next step, which loads up to `max_loading_count` slots. That step
// waits while the remaining slots do not fit into the memory, since the graph may have grown.
// Returns false if no resize is in progress, and none is needed or has the healthy nodes and the
// space to start. Each cancellation for memory raises the memory for a start, since it has shown
// that the estimate is too low.
bool AdvanceResize(wire::Placement& placement, const ConditionSource& get_condition,
                   int max_loading_count, bool can_start);

}  // namespace spantree
