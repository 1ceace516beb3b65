// When a forest or slot replica counts as failed, and its node as a substitute, as pure functions
// of the reports. The planner (cluster/topology/placement.h) replaces the failed replicas.
#pragma once

#include "cluster/control/report_table.h"

namespace spantree {

// As a ConditionSource.
ReplicaCondition GetReplicaCondition(const ControlContext& context, const ReportTable& reports,
                                     Address address, Slot slot);

// True if the log could not grow by another quarter before writes get DISK_FULL.
bool IsLogNearlyFull(const ControlContext& context, const ReportTable& reports);

}  // namespace spantree
