// The cluster map of a new generation, as pure functions.
#pragma once

#include "recovery/recovery.h"

namespace spantree {

using Survivors = std::map<NodeId, const wire::DirectorySummary*>;

// Returns `previous` with exactly the nodes of `survivors`, at their `new_addresses`. Each role and
// each replica set has at least one node, and the reconciler adds the others. A node that too few
// others could replace keeps its role. The revision and the log members stay unchanged. Throws
// InputError if two nodes would have one address.
wire::Placement CreateSurvivorMap(const wire::Placement& previous, const Survivors& survivors,
                                  const std::map<NodeId, wire::PeerAddress>& new_addresses);

}  // namespace spantree
