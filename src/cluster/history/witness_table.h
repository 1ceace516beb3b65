// On the log leader: the evidence that each node has reported as durable.
//
// Nodes that have joined become *established* once a majority of the established nodes has stored a
// map that lists all of them. Until then a census from an older map need not learn of them, so
// their evidence does not count.
#pragma once

#include <map>

#include "cluster/topology/node_table.h"

namespace spantree {

class WitnessTable {
 public:
  void RecordEvidence(NodeId node, const wire::StoredEvidence& evidence) {
    evidence_[node] = evidence;
  }
  // Returns what a majority of the established nodes has stored. Forgets the removed nodes.
  wire::StoredEvidence ComputeMajorityEvidence(const wire::Placement& placement);
  // True if the voters that have reported would all restart with a map that lists a removed node,
  // so that their census could wait for it.
  bool IsRemovalUnstored(const wire::Placement& placement) const;
  // Returns the established nodes that have stored nothing beyond `commit_index`.
  std::vector<NodeId> ListLaggingNodes(const wire::Placement& placement,
                                       uint64_t commit_index) const;

 private:
  std::map<NodeId, wire::StoredEvidence> evidence_;
};

}  // namespace spantree
