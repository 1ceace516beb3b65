// What a coordinator has learned about the other forest replicas.
#pragma once

#include <map>

#include "cluster/member/member.h"

namespace spantree {

class CellDirectory {
 public:
  explicit CellDirectory(const Member& member) : member_(member) {}

  void RecordResult(NodeId node, const wire::CellResult& result);
  // True for a cell, and for another replica that has contributed to the previous epoch.
  bool NeedsRequest(NodeId node, Epoch base_epoch) const;
  // The coordinator of the epoch after the one that is being planned on `base_epoch`: this node,
  // unless it is no candidate or one applies deltas much faster.
  NodeId ChooseSuccessor(Epoch base_epoch);
  // Call it at each new epoch. If this node is a candidate without shards, it sometimes sends
  // `coordinator` a result without slots, which shows that it could succeed it.
  void AnnounceCandidate(NodeId coordinator, Epoch epoch, uint64_t tour_hash) const;

 private:
  struct LastResult {
    Epoch base_epoch;
    bool has_slots = false;
  };

  const Member& member_;
  std::map<NodeId, LastResult> last_results_;
  Epoch next_base_epoch_;  // If this node plans on it, its tenure continues.
  TimePoint tenure_start_time_;
};

}  // namespace spantree
