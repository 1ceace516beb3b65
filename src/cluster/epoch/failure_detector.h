// Tells a failed coordinator from one that is busy with a large epoch.
//
// A busy forest thread answers nothing, so liveness is probed at the gateway of the same process,
// which has its own thread. The forest service is probed too: it refuses if it has restarted or
// does not follow the log.
#pragma once

#include "cluster/member/member.h"

namespace spantree {

class FailureDetector {
 public:
  explicit FailureDetector(Member& member) : member_(member) {}

  NodeId target() const { return target_; }
  // True after enough consecutive probes without a positive reply, which are more the later this
  // node's turn is. Probes are counted instead of time, so that a stall of this thread is not
  // attributed to the target.
  bool HasTargetFailed() const { return missed_count_ >= GetMissedLimit(); }

  // Discards the earlier probes and their replies.
  void SetTarget(NodeId target);
  void SendProbe();

 private:
  int GetMissedLimit() const;

  Member& member_;
  NodeId target_ = 0;
  int missed_count_ = 0;
  // Each refusal cancels one reply of the gateway. A forest that refuses once and is then busy
  // therefore counts as alive.
  int refusal_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace spantree
