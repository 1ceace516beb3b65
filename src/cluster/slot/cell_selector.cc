#include "cluster/slot/cell_selector.h"

#include "cluster/topology/placement.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

struct Limits {
  // Generous, because a cell is busy during a large epoch, and because the other replicas of each
  // slot are in other cells.
  Duration silence_timeout;
  Duration reply_timeout;
  Duration retry_delay;
  int max_refusal_count;
  // The silence timeouts for which a loading slot waits while the controller hears from its cell.
  // After an import, all slots of a cell ask it for labels at once.
  int max_load_silence_count;
};
constexpr Limits kSmallClusterLimits{1s, 8s, 25ms, 1, 1};
constexpr Limits kLargeClusterLimits{2s, 20s, 250ms, 10, 6};

// When all slots load at once, a label request waits behind dozens of its size, and copies would
// only lengthen the queues.
constexpr Duration kSilencePerLabelByte = std::chrono::microseconds(2);
// Further replicas are tried only after this long without a reply. Cells that are merely overloaded
// would otherwise pass their load on to the replicas that serve the reads.
constexpr Duration kReadReplicaDelay = 5s;

const Limits& GetLimits(const Member& member) {
  return member.layout().is_large() ? kLargeClusterLimits : kSmallClusterLimits;
}

}  // namespace

struct CellSelector::PendingCall {
  wire::Message request;
  Callback<CellReply> callback;  // Null once the call is complete.
  uint64_t step = 0;             // Cancels the timers and refusals of earlier steps.
  int unanswered_count = 0;

  void DeliverResult(Result<CellReply> result) {
    ++step;
    if (callback) std::exchange(callback, nullptr)(std::move(result));
  }
};

std::vector<NodeId> CellSelector::ListCells() const {
  const CellLayout& layout = member_.layout();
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
  }
  return cells;
}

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
  }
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
}

void CellSelector::ProbeHomeCell() {
  const NodeId home = ListCells().front();
  if (GetCell().node == home) return;
  wire::Message probe;
  probe.mutable_cluster()->mutable_work_request();
  member_.rpc().Call({home, ServiceKind::kForest}, std::move(probe),
                     GetLimits(member_).silence_timeout,
                     [this, home](const Result<wire::Message>& reply) {
                       if (reply) cell_ = home;
                     });
}

}  // namespace spantree
