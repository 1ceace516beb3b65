// Which replicas search in place of slow primaries, as a pure function. Every shard node evaluates
// it, so they agree once they have the same map and slow nodes. It affects speed, never a result.
#pragma once

#include <map>
#include <set>

#include "cluster/topology/placement.h"

namespace spantree {

// Returns the new primary of active slots whose first replica is slow. No node's searches more than
// double, since it would then be the slowest itself. So a slot can remain with a slow node.
std::map<Slot, NodeId> ChooseSubstitutePrimaries(const wire::Placement& placement,
                                                 const std::set<NodeId>& slow_nodes);

}  // namespace spantree
