// Chooses the log member that a reader polls.
//
// A poll of a dead member costs a timeout. So whenever the reader has cause to move, all other
// members are probed at once, and it moves only to one that has answered. Single-threaded.
#pragma once

#include <map>
#include <set>

#include "log/leader_caller.h"

namespace spantree {

enum class ReadOutcome : uint8_t {
  kCurrent,
  kStale,  // The member refused, has no leader or is behind it.
  kTimeout,
};

class ReplicaSelector {
 public:
  ReplicaSelector(Rpc& rpc, const LeaderCaller& leader_caller)
      : rpc_(rpc), leader_caller_(leader_caller) {}

  // The parameters are those of ReadRequest.
  NodeId ChooseReplica(bool prefer_leader, bool rotates_followers) const;
  void RecordOutcome(NodeId replica, ReadOutcome outcome);

 private:
  void ProbeUntilAnswered(NodeId replica);

  Rpc& rpc_;
  const LeaderCaller& leader_caller_;
  std::map<NodeId, TimePoint> avoided_until_;
  std::set<NodeId> probed_replicas_;  // They have not answered yet.
  ReadOutcome last_outcome_ = ReadOutcome::kCurrent;
  std::optional<NodeId> last_leader_;
  Lifetime lifetime_;
};

}  // namespace spantree
