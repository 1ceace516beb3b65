// Chooses the forest replica to which a shard node is attached: its home cell while that works, and
// otherwise the next one. It moves to a new home only once that has answered.
//
// In a large cluster it changes cells later, and only among three at a time. A stall that affects
// all cells would otherwise connect every shard node to every one of them.
#pragma once

#include <optional>

#include "cluster/member/member.h"

namespace spantree {

struct CellReply {
  Address cell;
  wire::Message message;
};

class CellSelector {
 public:
  // Unless the cluster is large, loading slots spread over all forest replicas, and epochs only
  // over the cells.
  enum class Homes : uint8_t { kCells, kAllForests };

  CellSelector(Member& member, Homes homes) : member_(member), homes_(homes) {}

  // Calls the current cell, and moves on to the next one if it fails, except with OVERLOADED. While
  // a cell is silent the next one gets a copy of the idempotent `request`, and the first reply
  // wins: a lost message costs a second, yet a slow reply is not wasted. Errors are paced, so the
  // caller can retry at once.
  void Call(wire::Message request, Callback<CellReply> callback);
  // Returns to the home cell if it answers. Call it periodically.
  void ProbeHomeCell();

 private:
  struct PendingCall;

  // The home cell, then those that may be tried after a failure.
  std::vector<NodeId> ListCells() const;
  Address GetCell();
  void SendCopy(const std::shared_ptr<PendingCall>& call);
  void ScheduleSilenceCheck(const std::shared_ptr<PendingCall>& call, Address cell,
                            int check_count);
  void HandleRefusal(const std::shared_ptr<PendingCall>& call, Address cell, const Error& error);
  void LeaveCell(Address cell);

  Member& member_;
  const Homes homes_;
  std::optional<NodeId> cell_;
  // Both since the last reply.
  std::optional<TimePoint> first_failure_time_;
  int refusal_count_ = 0;
};

}  // namespace spantree
