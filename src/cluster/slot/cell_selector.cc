#include "cluster/slot/cell_selector.h"

#include "cluster/topology/placement.h"

namespace spantree {
namespace {

// After an import, a label request waits behind those of the cell's other slots.
constexpr size_t kLabelQueueLength = 12;
// Any two cells may have restarted.
constexpr size_t kMaxListedCellCount = 3;

}  // namespace

void CellSelector::Call(wire::Message request, Callback<CellReply> callback) {
  if (next_cell_) cell_ = std::exchange(next_cell_, std::nullopt);
  const Duration hedge_delay =
      service_.timeouts().GetBusyTimeout() +
      Timeouts::GetTransferTime(kLabelQueueLength *
                                request.cluster().label_request().sites().size());
  CallPolicy policy{.service = ServiceKind::kForest,
                    .list_nodes = [this] { return ListCells(); },
                    .review_reply = std::bind_front(&CellSelector::ReviewReply, this),
                    .hedge_delay = hedge_delay,
                    .timeout = hedge_delay + 2 * service_.timeouts().call_timeout,
                    .retry_timeout = service_.timeouts().GetBusyTimeout()};
  balancer_.Call(std::move(request), std::move(policy),
                 [this, callback = std::move(callback)](Result<NodeReply> reply) {
                   if (reply) {
                     return callback(
                         CellReply{{reply->node, ServiceKind::kForest}, std::move(reply->message)});
                   }
                   service_.runtime().Schedule(service_.timeouts().retry_delay,
                                               std::bind_front(callback, reply.error()));
                 });
}

NodeId CellSelector::GetHomeCell() const {
  const CellLayout& layout = service_.layout();
  // Not the assigned nodes: each change of their number would give every shard a new peer.
  const wire::ReplicaSet& replicas = service_.placement().forest();
  const NodeId forest =
      replicas.home_nodes(static_cast<int>(layout.shard_rank() % replicas.home_nodes_size()));
  return homes_ == Homes::kAllForests && !layout.HasEpochJob(forest) && !service_.IsSlow(forest) &&
                 FindReplica(replicas, forest)
             ? forest
             : layout.preferred_forests().front();
}

std::vector<NodeId> CellSelector::ListCells() {
  if (!cell_ || !FindReplica(service_.placement().forest(), *cell_)) cell_ = GetHomeCell();
  size_t count = 2;
  if (first_refusal_time_) {
    const Duration duration = service_.runtime().GetTime() - *first_refusal_time_;
    const size_t timeout_count = duration / service_.timeouts().GetCellRefusalTimeout();
    count =
        needs_same_cell_() ? std::min(1 + timeout_count, kMaxListedCellCount) : kMaxListedCellCount;
  }
  std::vector<NodeId> cells = service_.ListNearbyForests(SIZE_MAX);
  if (count < kMaxListedCellCount) {
    std::erase(cells, *cell_);
    cells.insert(cells.begin(), *cell_);
  }
  // IsFailed keeps a node monitored, so it is called for no more nodes than necessary.
  std::vector<NodeId> available_cells;
  for (const NodeId cell : cells) {
    if (available_cells.size() == count) break;
    if (!service_.failure_monitor().IsFailed(cell)) available_cells.push_back(cell);
  }
  return available_cells;
}

ReplyAction CellSelector::ReviewReply(NodeId cell, const Result<wire::Message>& reply) {
  if (!reply && reply.error().code == wire::UNAVAILABLE) {
    if (!first_refusal_time_) first_refusal_time_ = service_.runtime().GetTime();
    return ReplyAction::kRetry;
  }
  first_refusal_time_.reset();
  cell_ = cell;
  return reply || reply.error().code == wire::OVERLOADED ? ReplyAction::kComplete
                                                         : ReplyAction::kFinishRound;
}

void CellSelector::ProbeHomeCell() {
  const NodeId home = GetHomeCell();
  if (cell_.value_or(home) == home) return;
  wire::Message probe;
  probe.mutable_cluster()->mutable_work_request();
  service_.rpc().Call({home, ServiceKind::kForest}, std::move(probe),
                      service_.timeouts().GetBusyTimeout(),
                      [this, home](const Result<wire::Message>& reply) {
                        if (reply) next_cell_ = home;
                      });
}

}  // namespace spantree
