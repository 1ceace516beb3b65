// Decides which nodes are *slow*: one of their reported steps takes far longer than on the median
// node that performs it. The result affects which replica does a job, and never an answer. It is
// not part of the cluster map, so a change costs neither a log entry nor the checkpoint claims.
//
// A slow node continues to perform every measured step, so that its recovery is noticed.
#pragma once

#include <map>
#include <set>

#include "cluster/control/control_context.h"

namespace spantree {

class SlowNodeTable {
 public:
  explicit SlowNodeTable(ControlContext& context) : context_(context) {}

  const std::set<NodeId>& slow_nodes() const { return slow_nodes_; }

  // Forgets all reports, and continues with the slow nodes of the previous leader.
  void StartTerm();
  void AddReport(const wire::ServiceReport& report);
  // Call it once per report interval. It also passes the leadership on if this node is slow.
  void UpdateSlowNodes();

 private:
  struct Sample {
    Duration duration;
    TimePoint report_time;
  };

  // The step of a node that is slowest in relation to its limit.
  struct Excess {
    wire::StepTime::Step step;
    Duration duration;
    Duration median;
    double share = 0;  // Of the permitted excess over `median`.
  };

  std::map<NodeId, Excess> FindExcesses() const;
  void TransferLeadershipIfSlow(std::map<NodeId, Excess> excesses, Duration interval);

  ControlContext& context_;
  std::map<wire::StepTime::Step, std::map<NodeId, Sample>> samples_;
  std::set<NodeId> slow_nodes_;
  // For how long each node has exceeded a limit, less the time for which it has been far below all.
  // A node becomes slow when that reaches a minimum, and recovers at 0, so a brief slowdown ends
  // soon.
  std::map<NodeId, Duration> excess_durations_;
  Duration leader_excess_duration_{};  // Weighted by how far this node has exceeded its limit.
  TimePoint earliest_transfer_time_;
};

}  // namespace spantree
