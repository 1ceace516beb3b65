// How far the log may run ahead of the replicas in a bulk run, which has no backlog limit.
#pragma once

#include "cluster/control/report_table.h"

namespace spantree {

// Returns the version through which the puts fit into the reported free memory of every reachable
// replica, even if each adds two sites. It is 0 while the forest or a slot has no such report.
Version ComputeBulkVersionLimit(const ReportTable& reports);

}  // namespace spantree
