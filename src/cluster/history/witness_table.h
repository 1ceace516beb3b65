// On the log leader: the evidence that each node has reported as durable.
//
// Nodes that have joined become *established* once a majority of the established nodes has stored a
// map that lists all of them. Until then a census from an older map need not learn of them, so
// their evidence does not count.
//
// A node that is removed while it is silent can return with its directory, and answer a census from
// an older map. So it still counts toward the size of a majority (Placement.silent_removal_count),
// until such a majority has stored the map without it. All remaining nodes always suffice.
// Without that majority, only a member change that keeps enough voters proceeds (Raft::IsStepSafe).
#pragma once

#include <map>

#include "cluster/topology/node_table.h"

namespace spantree {

class WitnessTable {
 public:
  void RecordEvidence(NodeId node, const wire::StoredEvidence& evidence) {
    evidence_[node] = evidence;
    report_intervals_[node] = interval_count_;
  }
  // Forgets the removed nodes. Call it once per report interval.
  void StartInterval(const wire::Placement& placement);
  // Returns what a majority of the established nodes has stored, if `removed_count` further nodes
  // count toward its size.
  wire::StoredEvidence ComputeMajorityEvidence(const wire::Placement& placement,
                                               uint32_t removed_count);
  // Returns how many established nodes of `placement` are silent and absent from `next`.
  uint32_t CountSilentRemovals(const wire::Placement& placement, const wire::Placement& next) const;
  // True if the voters that have reported would all restart with a map that lists a removed node,
  // so that their census could wait for it.
  bool IsRemovalUnstored(const wire::Placement& placement) const;
  // Returns the established nodes that have stored nothing beyond `commit_index`.
  std::vector<NodeId> ListLaggingNodes(const wire::Placement& placement,
                                       uint64_t commit_index) const;

 private:
  std::map<NodeId, wire::StoredEvidence> evidence_;
  uint64_t interval_count_ = 0;
  std::map<NodeId, uint64_t> report_intervals_;  // The interval_count_ at the last report.
};

}  // namespace spantree
