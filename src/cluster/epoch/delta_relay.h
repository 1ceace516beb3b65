// Distributes a planned delta to the forest replicas while the log commits it, so that they apply
// it during the commit instead of afterwards. It is best effort: a replica that misses the proposal
// applies the delta when it reads it from the log.
#pragma once

#include "cluster/epoch/forest_replica.h"

namespace spantree {

class DeltaRelay {
 public:
  DeltaRelay(Member& member, ForestReplica& replica) : member_(member), replica_(replica) {}

  // `delta` was planned by this node on the replica's current view.
  void ProposeDelta(const DeltaRecord& delta);
  // Forwards `proposal` to its relay_nodes along a tree, then prepares it on this replica.
  void HandleProposal(wire::DeltaProposal proposal);

 private:
  bool IsLarge(const wire::DeltaProposal& proposal) const;

  Member& member_;
  ForestReplica& replica_;
  Lifetime lifetime_;
};

}  // namespace spantree
