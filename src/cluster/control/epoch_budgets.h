// The largest request that each node can apply, from its report and
// cluster/topology/epoch_memory.h.
#pragma once

#include "cluster/control/report_table.h"
#include "log/log_options.h"

namespace spantree {

// A forest replica that does not serve has no budget: it stops if the graph has outgrown it.
std::vector<EpochBudget> ListEpochBudgets(const ReportTable& reports);
// Without any report, each node may be full.
std::vector<EpochBudget> ListFallbackEpochBudgets(const wire::Placement& placement);

}  // namespace spantree
