// Decides whether the survivors' checkpoints are sufficient, and known to be correct, for each
// slot.
#pragma once

#include "recovery/survivor_map.h"

namespace spantree {

// True if a node with `history` would load `checkpoint`, unless the log is truncated beyond it.
bool IsContinued(const wire::SlotCheckpointSummary& checkpoint, const wire::History& history);

// True if every slot can be loaded in the generation of `history`, which continues `log`.
bool CanLoadAllSlots(const wire::StoredLogSummary& log, const Survivors& survivors,
                     const wire::History& history);

// Returns the map of `source`, in which each slot has a replica on a survivor that can load it. The
// slot count differs if only the checkpoints of another count are complete.
//
// Sets the `unverified_slots` of `plan`, which must have its history. Throws InputError if a slot
// has no checkpoint that the log of `source` continues, or only ones whose nodes are known to have
// missed a forced recovery of release 0.1.0.
wire::Placement AssignSlotCheckpoints(const wire::DirectorySummary& source,
                                      const Survivors& survivors, wire::RecoveryPlan& plan);

}  // namespace spantree
