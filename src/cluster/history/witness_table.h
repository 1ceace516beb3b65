// On the log leader: the evidence that each node has reported as durable.
//
// Nodes that have joined become *established* once a majority of the established nodes has stored a
// map that lists all of them. Until then a census from an older map need not learn of them, so
// their evidence does not count.
//
// A removed node that has not stored its removal can return with its directory, and answer a census
// from an older map. So it still counts toward the size of a majority
// (Placement.silent_removal_count), until it or such a majority has stored the map without it. Only
// the leader that has removed it learns of the former, and commits the lower count. All remaining
// nodes always suffice.
// Without that majority, only a member change that keeps enough voters proceeds (Raft::IsStepSafe).
#pragma once

#include <map>
#include <optional>

#include "cluster/topology/node_table.h"

namespace spantree {

class WitnessTable {
 public:
  void RecordEvidence(NodeId node, const wire::StoredEvidence& evidence) {
    evidence_[node] = evidence;
  }
  // Forgets the removed nodes. Call it once per report interval.
  void StartInterval(const wire::Placement& placement);
  // Returns what a majority of the established nodes has stored, if `removed_count` further nodes
  // count toward its size.
  wire::StoredEvidence ComputeMajorityEvidence(const wire::Placement& placement,
                                               uint32_t removed_count);
  // Call it when proposing `next`, which lacks nodes of `placement`.
  void RecordRemovals(const wire::Placement& placement, const wire::Placement& next,
                      TimePoint confirmation_deadline);
  // `node` has stored a map that lacks it, so it never starts with that directory again.
  void ConfirmRemoval(NodeId node) { confirmation_deadlines_.erase(node); }
  // A majority of the size that CountSilentRemovals requires has stored the removals of
  // `placement`.
  void RecordStoredRemovals(const wire::Placement& placement);
  // Returns how many removals up to `placement` are neither confirmed nor stored by a majority.
  uint32_t CountSilentRemovals(const wire::Placement& placement) const;
  // True if one of these removals has a confirmation_deadline after `now`.
  bool IsConfirmationPending(const wire::Placement& placement, TimePoint now) const;
  // True if the voters that have reported would all restart with a map that lists a removed node,
  // so that their census could wait for it.
  bool IsRemovalUnstored(const wire::Placement& placement) const;
  // Returns the established nodes that have stored nothing beyond `commit_index`.
  std::vector<NodeId> ListLaggingNodes(const wire::Placement& placement,
                                       uint64_t commit_index) const;

 private:
  std::map<NodeId, wire::StoredEvidence> evidence_;
  // Of the unconfirmed removals that were proposed in this term, and that no majority has stored.
  std::map<NodeId, TimePoint> confirmation_deadlines_;
  // The silent removals of earlier terms. Absent until a removal is proposed in this term.
  std::optional<uint32_t> inherited_removal_count_;
  uint64_t stored_removal_revision_ = 0;
};

}  // namespace spantree
