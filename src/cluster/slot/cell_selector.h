// The Balancer policy of a shard node's calls to a forest replica. The node stays with the replica
// that answered last, and returns to its home only once that has answered.
//
// It lists few replicas, since a stall of all cells would otherwise connect every shard node to
// each of them.
#pragma once

#include "cluster/topology/service_context.h"

namespace spantree {

struct CellReply {
  Address cell;
  wire::Message message;
};

class CellSelector {
 public:
  // Loading slots also spread over the replicas that have no job in the epochs.
  enum class Homes : uint8_t { kCells, kAllForests };

  // While `needs_same_cell` returns true, a cell that refuses is left only after a timeout.
  CellSelector(ServiceContext& service, Homes homes, std::function<bool()> needs_same_cell)
      : service_(service), homes_(homes), needs_same_cell_(std::move(needs_same_cell)) {}

  // `request` is idempotent. Errors are paced, so the caller can retry at once.
  void Call(wire::Message request, Callback<CellReply> callback);
  // Returns to the home cell if it answers. Call it periodically.
  void ProbeHomeCell();

 private:
  NodeId GetHomeCell() const;
  std::vector<NodeId> ListCells();
  ReplyAction ReviewReply(NodeId cell, const Result<wire::Message>& reply);

  ServiceContext& service_;
  const Homes homes_;
  const std::function<bool()> needs_same_cell_;
  Balancer balancer_{service_.rpc(), service_.failure_monitor()};
  std::optional<NodeId> cell_;
  std::optional<NodeId> next_cell_;              // Replaces `cell_` at the next call.
  std::optional<TimePoint> first_refusal_time_;  // Since the last other reply.
};

}  // namespace spantree
