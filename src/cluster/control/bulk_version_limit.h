// How far the log may run ahead of the replicas, whose memory its puts will take. This finds the
// nodes' free memory, and cluster/topology/epoch_memory.h computes what the puts need.
#pragma once

#include "cluster/control/report_table.h"
#include "cluster/topology/config.h"

namespace spantree {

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
// leaving nodes and small forest nodes, which the graph may outgrow. A bulk run's budgets count
// every reachable replica. It omits each budget that another one implies.
PutLimit ComputePutLimit(const ReportTable& reports, const LeavingNodeCheck& is_leaving,
                         TimePoint now);
// The limit without any report.
PutLimit ComputeFallbackPutLimit(const wire::Placement& placement);

}  // namespace spantree
