// How far the log may run ahead of the replicas, whose memory its puts will take. Each put counts
// as a new link between two new sites.
#pragma once

#include "cluster/control/report_table.h"

namespace spantree {

// A bulk run has no backlog limit through this version: its puts fit into the reported free memory
// of every reachable replica. It is 0 while the forest or a slot has no such report.
Version ComputeBulkVersionLimit(const ReportTable& reports);

// Whether the node is about to drop a replica, or has just dropped one.
using LeavingNodeCheck = std::function<bool(NodeId)>;

// A replica that catches up delays no write, so this counts only those that serve, and those of
// leaving nodes and small forest nodes, which the graph may outgrow. It omits each budget that
// another one implies.
PutLimit ComputePutLimit(const ReportTable& reports, const LeavingNodeCheck& is_leaving,
                         TimePoint now);
// The limit without any report.
PutLimit ComputeFallbackPutLimit(const wire::Placement& placement);

}  // namespace spantree
