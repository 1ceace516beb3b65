// Moves the home nodes of the replica sets toward the nodes' roles, a few at a time. Pure.
//
// It never changes the assigned nodes: PlanReplicaSets follows the home nodes, and adds each
// replica before it drops another. Repeated steps end with every slot in as many zones as possible,
// then with replica counts that differ by at most 1 within a zone, then with balanced primaries.
#pragma once

#include "cluster/topology/placement.h"

namespace spantree {

void RebalanceForest(wire::Placement& placement, const ConditionSource& get_condition);

// Starts no move while `max_loading_count` slots have a replica that is loading. A node loads one
// moved replica at a time. O(slots * zones + nodes * log nodes).
void RebalanceSlots(wire::Placement& placement, const ConditionSource& get_condition,
                    size_t max_loading_count);

// A node that becomes a shard node and one that becomes a forest node can each wait for the other's
// memory. If nothing else moves, the first then leaves the forest, which can be recomputed, early.
// Call it after the other two.
void UnblockRoleExchange(wire::Placement& placement, const ConditionSource& get_condition);

}  // namespace spantree
