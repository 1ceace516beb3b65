// On the log leader: the evidence that each node has reported as durable.
//
// Nodes that have joined become *established* once a majority of the established nodes has stored a
// map that lists all of them. Until then a census from an older map need not learn of them, so
// their evidence does not count.
//
// A removed node that has not stored its removal can return with its directory, and answer a census
// from an older map. So it still counts toward the size of a majority
// (Placement.silent_removal_ids), until it or such a majority has stored the map without it. The
// leader that learns of either commits a map without its id.
// Without that majority, only a member change that keeps enough voters proceeds (Raft::IsStepSafe).
//
// A sole established node is a majority regardless. An outdated election needs an old disk of that
// node, and such a disk from after the removals passes its census without any removed node.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/topology/node_table.h"

namespace spantree {

// True while `node` is in the node table, or among the silent_removal_ids.
bool IsListedOrSilentlyRemoved(const wire::Placement& placement, NodeId node);

class WitnessTable {
 public:
  void RecordEvidence(NodeId node, const wire::StoredEvidence& evidence) {
    evidence_[node] = evidence;
  }
  // Forgets the removed nodes. Call it once per report interval. The silent removals of earlier
  // terms get `confirmation_deadline`.
  void StartInterval(const wire::Placement& placement, TimePoint confirmation_deadline);
  // Returns what a majority of the established nodes has stored, if `removed_count` further nodes
  // count toward its size. The result is empty unless HasRemainingMajority.
  wire::StoredEvidence ComputeMajorityEvidence(const wire::Placement& placement,
                                               uint32_t removed_count);
  // Call it before proposing `next`, a changed copy of `placement`. Drops its silent removals that
  // are confirmed or stored, and adds the established nodes that it removes.
  void UpdateSilentRemovals(const wire::Placement& placement, wire::Placement& next,
                            TimePoint confirmation_deadline);
  // `node` has stored a map that lacks it, so it never starts with that directory again.
  void ConfirmRemoval(NodeId node) { stored_removals_.insert(node); }
  // A majority of the size that CountSilentRemovals requires has stored the removals of
  // `placement`.
  void RecordStoredRemovals(const wire::Placement& placement);
  // Returns how many removals up to `placement` are neither confirmed nor stored by a majority.
  uint32_t CountSilentRemovals(const wire::Placement& placement) const;
  // False if several established nodes do not outnumber those removals. Only their confirmations,
  // or an offline recovery, can then restore a majority.
  bool HasRemainingMajority(const wire::Placement& placement) const;
  // True if a silent removal of `placement` has a confirmation_deadline after `now`.
  bool IsConfirmationPending(const wire::Placement& placement, TimePoint now) const;
  // True if the voters that have reported would all restart with a map that lists a removed node,
  // so that their census could wait for it.
  bool IsRemovalUnstored(const wire::Placement& placement) const;
  // For the operator. Names the established nodes that have stored nothing beyond `commit_index`,
  // the silent removals, and the remedies.
  std::string DescribeMissingWitnesses(const wire::Placement& placement,
                                       uint64_t commit_index) const;

 private:
  std::map<NodeId, wire::StoredEvidence> evidence_;
  std::map<NodeId, TimePoint> confirmation_deadlines_;  // Of the proposed and the silent removals.
  std::set<NodeId> stored_removals_;                    // By the node itself or by a majority.
  bool are_counted_removals_stored_ = false;            // Those of Placement.silent_removal_count.
};

}  // namespace spantree
