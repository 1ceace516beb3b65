// Chooses the forest replicas that coordinate and lead cells, as pure functions.
//
// Jobs follow the order of the forest's home nodes (cluster/topology/cell_layout.h), and these
// functions only reorder them. That moves no replica and affects speed, never a result. A job
// moves only after the loss of its node. CellLayout avoids a slow one without a change of the map.
#pragma once

#include "cluster/topology/config.h"
#include "cluster/topology/placement.h"

namespace spantree {

// Exchanges each node that has a job and is lost with a read replica, except with the last one.
void ReassignFaultyJobs(wire::Placement& placement, const ClusterOptions& options,
                        const ConditionSource& get_condition);

}  // namespace spantree
