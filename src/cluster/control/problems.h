// Describes what an operator has to know about an unhealthy cluster, with the remedy.
#pragma once

#include "cluster/control/report_table.h"

namespace spantree {

struct ReplicaSetId {
  ServiceKind service;
  Slot slot;  // Slot() for the forest.
};

// "the forest" or "slot INDEX".
std::string DescribeSet(ReplicaSetId set);
// For a set without a serving replica.
std::string DescribeLostSet(const ReportTable& reports, const wire::ReplicaSet& replicas,
                            ReplicaSetId set);
// Requires IsChangingSlotCount(placement).
std::string DescribeSlotCountChange(const wire::Placement& placement);
// Appends the superseded nodes, and the services that report but do not work.
void AppendNodeProblems(const ReportTable& reports, std::vector<std::string>& problems);

}  // namespace spantree
