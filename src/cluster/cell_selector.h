// Chooses the forest replica to which a shard node is attached: its home cell while that works, and
// otherwise the next one.
#pragma once

#include <optional>

#include "cluster/member.h"

namespace spantree {

struct CellReply {
  Address cell;
  wire::Message message;
};

class CellSelector {
 public:
  // Loading slots spread over all forest replicas, and epochs only over the cells.
  enum class Homes : uint8_t { kCells, kAllForests };

  CellSelector(Member& member, Homes homes) : member_(member), homes_(homes) {}

  // `shard_rank` is the index of this node among the shard nodes.
  void SetShardRank(size_t shard_rank) { shard_rank_ = shard_rank; }

  // Calls the current cell, and moves on to the next one if it fails. While a cell is silent the
  // next one gets a copy of the idempotent `request`, and the first reply wins: a lost message
  // costs a second, yet a slow reply is not wasted. Errors are paced, so the caller can retry at
  // once.
  void Call(wire::Message request, Callback<CellReply> callback);
  // Returns to the home cell if it answers. Call it periodically.
  void ProbeHomeCell();

 private:
  struct PendingCall;

  size_t GetHomeCount() const;
  Address GetCell() const { return GetCellAt(offset_); }
  Address GetCellAt(size_t offset) const;
  void SendCopy(const std::shared_ptr<PendingCall>& call);
  void HandleRefusal(const std::shared_ptr<PendingCall>& call, Address cell, const Error& error);
  void LeaveCell(Address cell);

  Member& member_;
  size_t shard_rank_ = 0;
  const Homes homes_;
  size_t offset_ = 0;  // From the home cell: first the other cells, then the other replicas.
  std::optional<TimePoint> first_failure_time_;  // Since the last reply.
};

}  // namespace spantree
