// Chooses the forest replicas that coordinate and lead cells, as pure functions.
//
// Jobs follow the order of the forest's home nodes (cluster/topology/cell_layout.h), and these
// functions only reorder them. That moves no replica and affects speed, never a result. A job
// moves only after a fault of its node, and not because another node is faster.
#pragma once

#include "cluster/topology/config.h"
#include "cluster/topology/placement.h"

namespace spantree {

// Exchanges each node that has a job, and is lost or far slower than the median replica, with the
// fastest read replica, except with the last one. A coordinator that is starved of CPU time is
// exchanged with any replica that is not.
void ReassignFaultyJobs(wire::Placement& placement, const ClusterOptions& options,
                        const ConditionSource& get_condition);

}  // namespace spantree
