// How far the log may run ahead of the replicas, whose memory its puts will take. Each put counts
// as a new link between two new sites.
#pragma once

#include "cluster/control/report_table.h"

namespace spantree {

// A bulk run has no backlog limit through this version: its puts fit into the reported free memory
// of every reachable replica. It is 0 while the forest or a slot has no such report.
Version ComputeBulkVersionLimit(const ReportTable& reports);

// These return the fields of PutLimit. A replica that catches up delays no write, so the first
// counts only those that serve.
Version ComputePutVersionLimit(const ReportTable& reports);
uint64_t ComputeFallbackBacklogLimit(const wire::Placement& placement);

}  // namespace spantree
