// The operator's requests on the node table, as pure functions.
#pragma once

#include "cluster/topology/map_planner.h"
#include "io/result.h"

namespace spantree {

// Returns the map with the new states and roles. Fails if the remaining nodes would be too few for
// the replicas, or would use more memory than they may. The error is UNAVAILABLE while that
// depends on the size of replicas that are loading.
Result<wire::Placement> ApplyAdminRequest(const wire::Placement& placement,
                                          const wire::AdminRequest& request,
                                          const ClusterHealth& health);

wire::NodeList ListNodes(const wire::Placement& placement, const ClusterHealth& health);

}  // namespace spantree
