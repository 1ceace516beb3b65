// An offline recovery removes the lost replicas from the map, so a CheckpointComparison would then
// pass with too few files. This applies its rules to the previous map, as a pure function.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "io/runtime.h"
#include "wire/recovery.pb.h"

namespace spantree {

using CheckpointsByNode = std::map<NodeId, const wire::SlotCheckpointSummary*>;

// Returns nullopt if one of `checkpoints`, the usable ones of `slot`, needs no comparison, or if
// they suffice for one. Throws InputError if a forced recovery may have discarded all of them.
// `count_recoveries` returns the first-release recoveries of which a node has a record.
std::optional<wire::RecoveryPlan::UnverifiedSlot> CheckSurvivingCheckpoints(
    int slot, const CheckpointsByNode& checkpoints, const wire::StoredLogSummary& log,
    const std::function<uint64_t(NodeId)>& count_recoveries);

}  // namespace spantree
