// How far the log may run ahead of the replicas, whose memory its puts will take. Each put counts
// as a new link between two new sites, until a forest replica has counted its sites.
#pragma once

#include "cluster/control/report_table.h"
#include "cluster/topology/config.h"

namespace spantree {

// A bulk run has no backlog limit through this version: its puts fit into the reported free memory
// of every reachable replica. It is 0 while the forest or a slot has no such report.
Version ComputeBulkVersionLimit(const ReportTable& reports);

// Whether the node is about to drop a replica, or has just dropped one.
using LeavingNodeCheck = std::function<bool(NodeId)>;

// The cluster of a backup may have passed the threshold of is_memory_full, so a restore may pass it
// too: by the margin of pending puts, and by the reserve for an epoch, of which it has few. Returns
// the bytes that remain for that on the full `node`.
double GetFreeRestoreMarginBytes(const wire::NodeInfo& node, const wire::ServiceReport& report,
                                 const ClusterOptions& options);
// Limits the puts of a restore to those bytes, or to one request.
void AddRestoreBudgets(const ReportTable& reports, const LeavingNodeCheck& is_leaving,
                       const ClusterOptions& options, PutLimit& limit);

// A replica that catches up delays no write, so this counts only those that serve, and those of
// leaving nodes and small forest nodes, which the graph may outgrow. It omits each budget that
// another one implies.
PutLimit ComputePutLimit(const ReportTable& reports, const LeavingNodeCheck& is_leaving,
                         TimePoint now);
// The limit without any report.
PutLimit ComputeFallbackPutLimit(const wire::Placement& placement);

}  // namespace spantree
