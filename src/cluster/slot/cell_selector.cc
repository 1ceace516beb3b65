#include "cluster/slot/cell_selector.h"

#include "cluster/topology/placement.h"

namespace spantree {
namespace {

constexpr size_t kMaxContactedCellCount = 5;
// After an import, a label request waits behind those of the cell's other slots.
constexpr size_t kLabelQueueLength = 12;

}  // namespace

void CellSelector::Call(wire::Message request, Callback<CellReply> callback) {
  if (next_cell_) cell_ = std::exchange(next_cell_, std::nullopt);
  const Duration hedge_delay =
      member_.timeouts().GetBusyTimeout() +
      Timeouts::GetTransferTime(kLabelQueueLength *
                                request.cluster().label_request().sites().size());
  CallPolicy policy{.service = ServiceKind::kForest,
                    .list_nodes = [this] { return ListCells(); },
                    .review_reply = std::bind_front(&CellSelector::ReviewReply, this),
                    .hedge_delay = hedge_delay,
                    .timeout = hedge_delay + 2 * member_.timeouts().call_timeout,
                    .retry_timeout = member_.timeouts().GetBusyTimeout()};
  balancer_.Call(std::move(request), std::move(policy),
                 [this, callback = std::move(callback)](Result<NodeReply> reply) {
                   if (reply)
                     return callback(
                         CellReply{{reply->node, ServiceKind::kForest}, std::move(reply->message)});
                   member_.runtime().Schedule(member_.timeouts().retry_delay,
                                              std::bind_front(callback, reply.error()));
                 });
}

NodeId CellSelector::GetHomeCell() const {
  const CellLayout& layout = member_.layout();
<<<<<<< HEAD
  const bool is_long_failure =
      first_failure_time_ &&
      member_.runtime().GetTime() - *first_failure_time_ >= kReadReplicaDelay;
  if (layout.is_large()) return member_.ListNearbyForests(is_long_failure ? 3 : 2);
  std::vector<NodeId> cells = layout.preferred_forests();
  if (homes_ == Homes::kAllForests) {
    cells = layout.takeover_order();
    std::ranges::rotate(cells,
                        cells.begin() + static_cast<int>(layout.shard_rank() % cells.size()));
  } else if (!is_long_failure) {
    // No cell remains if only a dedicated candidate does.
    cells.resize(std::max<size_t>(layout.cell_count(), 1));
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  const bool is_long_failure =
      first_failure_time_ &&
      member_.runtime().GetTime() - *first_failure_time_ >= kReadReplicaDelay;
  if (layout.is_large()) return member_.ListNearbyForests(is_long_failure ? 3 : 2);
  std::vector<NodeId> cells = layout.preferred_forests();
  if (homes_ == Homes::kAllForests) {
    cells = layout.takeover_order();
    std::ranges::rotate(cells,
                        cells.begin() + static_cast<int>(layout.shard_rank() % cells.size()));
  } else if (!is_long_failure) {
    cells.resize(layout.cell_count());
=======
  // Not the assigned nodes: each change of their number would give every shard a new peer.
  const wire::ReplicaSet& replicas = member_.placement().forest();
  const NodeId forest =
      replicas.home_nodes(static_cast<int>(layout.shard_rank() % replicas.home_nodes_size()));
  return homes_ == Homes::kAllForests && !layout.HasEpochJob(forest) &&
                 FindReplica(replicas, forest)
             ? forest
             : layout.preferred_forests().front();
}

// A cell that refuses is at first the only one: it may be about to finish a bulk run, of which a
// faster cell has dropped a part. The other replicas of each slot serve in other cells meanwhile.
std::vector<NodeId> CellSelector::ListCells() {
  if (!cell_ || !FindReplica(member_.placement().forest(), *cell_)) cell_ = GetHomeCell();
  size_t count = 2;
  if (first_refusal_time_) {
    const Duration duration = member_.runtime().GetTime() - *first_refusal_time_;
    count = 1 + std::min<size_t>(duration / member_.timeouts().GetCellRefusalTimeout(), 2);
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  }
  std::vector<NodeId> cells = member_.ListNearbyForests(kMaxContactedCellCount);
  if (count <= 2) {
    std::erase(cells, *cell_);
    cells.insert(cells.begin(), *cell_);
  }
  std::erase_if(cells, [this](NodeId cell) { return member_.failure_monitor().IsFailed(cell); });
  cells.resize(std::min(cells.size(), count));
  return cells;
}

<<<<<<< HEAD
Address CellSelector::GetCell() {
  if (!cell_ || !FindReplica(member_.placement().forest(), *cell_)) cell_ = ListCells().front();
  return {*cell_, ServiceKind::kForest};
}

void CellSelector::Call(wire::Message request, Callback<CellReply> callback) {
  SendCopy(std::make_shared<PendingCall>(PendingCall{std::move(request), std::move(callback)}));
}

void CellSelector::SendCopy(const std::shared_ptr<PendingCall>& call) {
  const Address cell = GetCell();
  const uint64_t step = ++call->step;
  ++call->unanswered_count;
  member_.rpc().Call(cell, call->request, GetLimits(member_).reply_timeout,
                     [this, call, cell, step](Result<wire::Message> reply) {
                       --call->unanswered_count;
                       if (reply) {
                         first_failure_time_.reset();
                         refusal_count_ = 0;
                         return call->DeliverResult(CellReply{cell, std::move(*reply)});
                       }
                       if (reply.error().code == wire::TIMEOUT)
                         return call->DeliverResult(reply.error());
                       if (call->step == step) HandleRefusal(call, cell, reply.error());
                     });
  ScheduleSilenceCheck(call, cell, 1);
}

void CellSelector::ScheduleSilenceCheck(const std::shared_ptr<PendingCall>& call, Address cell,
                                        int check_count) {
  auto check = [this, weak_call = std::weak_ptr(call), cell, check_count, step = call->step] {
    const std::shared_ptr<PendingCall> silent_call = weak_call.lock();
    if (!silent_call || silent_call->step != step) return;
    // A copy would only queue behind the message in transfer.
    if (member_.rpc().IsTransferring(cell))
      return ScheduleSilenceCheck(silent_call, cell, check_count);
    if (homes_ == Homes::kAllForests && check_count < GetLimits(member_).max_load_silence_count &&
        member_.IsForestServing(cell.node)) {
      return ScheduleSilenceCheck(silent_call, cell, check_count + 1);
    }
    LeaveCell(cell);
    SendCopy(silent_call);
  };
  const Duration allowance =
      kSilencePerLabelByte * std::ssize(call->request.cluster().label_request().sites());
  member_.runtime().Schedule(GetLimits(member_).silence_timeout + allowance, std::move(check));
}

void CellSelector::HandleRefusal(const std::shared_ptr<PendingCall>& call, Address cell,
                                 const Error& error) {
  const Limits& limits = GetLimits(member_);
  if (error.code != wire::OVERLOADED && ++refusal_count_ >= limits.max_refusal_count) {
    LeaveCell(cell);
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
Address CellSelector::GetCell() {
  if (!cell_ || !FindReplica(member_.placement().forest(), *cell_)) cell_ = ListCells().front();
  return {*cell_, ServiceKind::kForest};
}

void CellSelector::Call(wire::Message request, Callback<CellReply> callback) {
  SendCopy(std::make_shared<PendingCall>(PendingCall{std::move(request), std::move(callback)}));
}

void CellSelector::SendCopy(const std::shared_ptr<PendingCall>& call) {
  const Address cell = GetCell();
  const uint64_t step = ++call->step;
  ++call->unanswered_count;
  member_.rpc().Call(cell, call->request, GetLimits(member_).reply_timeout,
                     [this, call, cell, step](Result<wire::Message> reply) {
                       --call->unanswered_count;
                       if (reply) {
                         first_failure_time_.reset();
                         refusal_count_ = 0;
                         return call->DeliverResult(CellReply{cell, std::move(*reply)});
                       }
                       if (reply.error().code == wire::TIMEOUT)
                         return call->DeliverResult(reply.error());
                       if (call->step == step) HandleRefusal(call, cell, reply.error());
                     });
  ScheduleSilenceCheck(call, cell, 1);
}

void CellSelector::ScheduleSilenceCheck(const std::shared_ptr<PendingCall>& call, Address cell,
                                        int check_count) {
  auto check = [this, weak_call = std::weak_ptr(call), cell, check_count, step = call->step] {
    const std::shared_ptr<PendingCall> silent_call = weak_call.lock();
    if (!silent_call || silent_call->step != step) return;
    if (homes_ == Homes::kAllForests && check_count < GetLimits(member_).max_load_silence_count &&
        member_.IsForestServing(cell.node)) {
      return ScheduleSilenceCheck(silent_call, cell, check_count + 1);
    }
    LeaveCell(cell);
    SendCopy(silent_call);
  };
  const Duration allowance =
      kSilencePerLabelByte * std::ssize(call->request.cluster().label_request().sites());
  member_.runtime().Schedule(GetLimits(member_).silence_timeout + allowance, std::move(check));
}

void CellSelector::HandleRefusal(const std::shared_ptr<PendingCall>& call, Address cell,
                                 const Error& error) {
  const Limits& limits = GetLimits(member_);
  if (error.code != wire::OVERLOADED && ++refusal_count_ >= limits.max_refusal_count) {
    LeaveCell(cell);
=======
ReplyAction CellSelector::ReviewReply(NodeId cell, const Result<wire::Message>& reply) {
  if (!reply && reply.error().code == wire::UNAVAILABLE) {
    if (!first_refusal_time_) first_refusal_time_ = member_.runtime().GetTime();
    return ReplyAction::kRetry;
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  }
<<<<<<< HEAD
  member_.runtime().Schedule(limits.retry_delay, [this, call, error, step = ++call->step] {
    if (call->step != step) return;
    // The only cell that can answer may be a slow one that still has a copy.
    if (error.code == wire::UNAVAILABLE && call->unanswered_count > 0) return SendCopy(call);
    call->DeliverResult(error);
  });
}

void CellSelector::LeaveCell(Address cell) {
  if (cell != GetCell()) return;
  if (!first_failure_time_) first_failure_time_ = member_.runtime().GetTime();
  refusal_count_ = 0;
  std::vector<NodeId> cells = ListCells();
  if (const auto current = std::ranges::find(cells, cell.node); current != cells.end()) {
    std::ranges::rotate(cells, current + 1);
  }
  const auto next =
      std::ranges::find_if_not(cells, std::bind_front(&Member::IsForestUnreachable, &member_));
  cell_ = next == cells.end() ? cells.front() : *next;
  member_.ProbeNearbyForests();
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  member_.runtime().Schedule(limits.retry_delay, [this, call, error, step = ++call->step] {
    if (call->step != step) return;
    // The only cell that can answer may be a slow one that still has a copy.
    if (error.code == wire::UNAVAILABLE && call->unanswered_count > 0) return SendCopy(call);
    call->DeliverResult(error);
  });
}

void CellSelector::LeaveCell(Address cell) {
  if (cell != GetCell()) return;
  if (!first_failure_time_) first_failure_time_ = member_.runtime().GetTime();
  refusal_count_ = 0;
  const std::vector<NodeId> cells = ListCells();
  const size_t next_index = std::ranges::find(cells, cell.node) - cells.begin() + 1;
  cell_ = cells[next_index < cells.size() ? next_index : 0];
=======
  first_refusal_time_.reset();
  cell_ = cell;
  return reply || reply.error().code == wire::OVERLOADED ? ReplyAction::kComplete
                                                         : ReplyAction::kFinishRound;
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

void CellSelector::ProbeHomeCell() {
  const NodeId home = GetHomeCell();
  if (cell_.value_or(home) == home) return;
  wire::Message probe;
  probe.mutable_cluster()->mutable_work_request();
  member_.rpc().Call({home, ServiceKind::kForest}, std::move(probe),
                     member_.timeouts().GetBusyTimeout(),
                     [this, home](const Result<wire::Message>& reply) {
                       if (reply) next_cell_ = home;
                     });
}

}  // namespace spantree
