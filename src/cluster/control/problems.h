// Describes what an operator has to know about an unhealthy cluster, with the remedy.
#pragma once

#include "cluster/control/outage_table.h"

namespace spantree {

// For a set without a serving replica.
std::string DescribeLostSet(const ReportTable& reports, const wire::ReplicaSet& replicas,
                            ServiceKind service);
// Appends the superseded nodes, and the replicas that have not caught up in time.
void AppendNodeProblems(const ReportTable& reports, const OutageTable& outages,
                        std::vector<std::string>& problems);

}  // namespace spantree
