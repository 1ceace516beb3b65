// Moves the jobs that an epoch waits for to the fastest forest replicas. Runs on the log leader.
//
// All replicas apply the same deltas, so the time that they report for it compares their machines.
// Jobs follow the order of the forest's home nodes (cluster/topology/cell_layout.h), and this class
// only exchanges two of those. That moves no replica and affects speed, never a result.
#pragma once

#include <array>
#include <map>

#include "cluster/topology/placement.h"

namespace spantree {

class CellRanking {
 public:
  // Call it periodically. Exchanges the slowest of the first `job_count` nodes of `forest` with the
  // fastest other one, if that was clearly faster in two consecutive periods, or if the former was
  // unreachable at the end of both. One exchange per
  // period moves the shards of one cell, so every slot keeps two replicas in other cells.
  void ExchangeSlowNode(wire::ReplicaSet& forest, size_t job_count,
                        const ConditionSource& get_condition, TimePoint now);
  // Microseconds per tree change, as the mean of the last two periods; 0 if either is unknown.
  double GetApplyDuration(NodeId node) const;

 private:
  struct Measurements {
    ApplyTotals totals;
    // Microseconds per tree change in the last two periods; 0 if unknown.
    std::array<double, 2> durations{};
  };

  void RecordPeriod(const wire::ReplicaSet& forest, const ConditionSource& get_condition,
                    Duration period);

  std::map<NodeId, Measurements> measurements_;
  std::map<NodeId, int> unreachable_period_counts_;
  TimePoint period_start_time_;
};

}  // namespace spantree
