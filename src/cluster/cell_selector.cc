#include "cluster/cell_selector.h"

#include "cluster/cell_directory.h"

namespace spantree {
namespace {

// Generous, because a cell is busy during a large epoch, and because the other replicas of each
// slot are in other cells.
constexpr Duration kCellTimeout = std::chrono::seconds(1);
// When all slots load at once, a label request waits behind dozens of its size, and copies would
// only lengthen the queues.
constexpr Duration kCellTimeoutPerLabelByte = std::chrono::microseconds(2);
constexpr Duration kReplyTimeout = std::chrono::seconds(8);
constexpr Duration kRetryDelay = std::chrono::milliseconds(25);
// The replicas that lead no cell are tried only after this long without a reply. Cells that are
// merely overloaded would otherwise pass their load on to the replicas that serve the reads.
constexpr Duration kReadReplicaDelay = std::chrono::seconds(5);

}  // namespace

struct CellSelector::PendingCall {
  wire::Message request;
  Callback<CellReply> callback;  // Null once the call is complete.
  uint64_t step = 0;             // Cancels the timers and refusals of earlier steps.
  int unanswered_count = 0;

  void Complete(Result<CellReply> result) {
    ++step;
    if (callback) std::exchange(callback, nullptr)(std::move(result));
  }
};

size_t CellSelector::GetHomeCount() const {
  return homes_ == Homes::kCells ? GetCellCount(member_)
                                 : member_.placement().forest().nodes_size();
}

Address CellSelector::GetCellAt(size_t offset) const {
  const auto& forests = member_.placement().forest().nodes();
  const size_t cell_count = GetHomeCount();
  const size_t rank = offset % forests.size();
  const size_t index = rank < cell_count ? (shard_rank_ + rank) % cell_count : rank;
  return {forests[static_cast<int>(index)], ServiceKind::kForest};
}

void CellSelector::Call(wire::Message request, Callback<CellReply> callback) {
  SendCopy(std::make_shared<PendingCall>(PendingCall{std::move(request), std::move(callback)}));
}

void CellSelector::SendCopy(const std::shared_ptr<PendingCall>& call) {
  const Address cell = GetCell();
  const uint64_t step = ++call->step;
  ++call->unanswered_count;
  member_.rpc().Call(cell, call->request, kReplyTimeout,
                     [this, call, cell, step](Result<wire::Message> reply) {
                       --call->unanswered_count;
                       if (reply) {
                         first_failure_time_.reset();
                         return call->Complete(CellReply{cell, std::move(*reply)});
                       }
                       if (reply.error().code == wire::TIMEOUT)
                         return call->Complete(reply.error());
                       if (call->step == step) HandleRefusal(call, cell, reply.error());
                     });
  const Duration timeout =
      kCellTimeout +
      kCellTimeoutPerLabelByte * std::ssize(call->request.cluster().label_request().sites());
  member_.runtime().Schedule(timeout, [this, weak_call = std::weak_ptr(call), cell, step] {
    const std::shared_ptr<PendingCall> silent_call = weak_call.lock();
    if (!silent_call || silent_call->step != step) return;
    LeaveCell(cell);
    SendCopy(silent_call);
  });
}

void CellSelector::HandleRefusal(const std::shared_ptr<PendingCall>& call, Address cell,
                                 const Error& error) {
  LeaveCell(cell);
  member_.runtime().Schedule(kRetryDelay, [this, call, error, step = ++call->step] {
    if (call->step != step) return;
    // The only cell that can answer may be a slow one that still has a copy.
    if (error.code == wire::UNAVAILABLE && call->unanswered_count > 0) return SendCopy(call);
    call->Complete(error);
  });
}

void CellSelector::LeaveCell(Address cell) {
  if (cell != GetCell()) return;
  const TimePoint now = member_.runtime().GetTime();
  if (!first_failure_time_) first_failure_time_ = now;
  ++offset_;
  if (now - *first_failure_time_ < kReadReplicaDelay) offset_ %= GetHomeCount();
}

void CellSelector::ProbeHomeCell() {
  if (GetCell() == GetCellAt(0)) return;
  wire::Message probe;
  probe.mutable_cluster()->mutable_work_request();
  member_.rpc().Call(GetCellAt(0), std::move(probe), kCellTimeout,
                     [this](const Result<wire::Message>& reply) {
                       if (reply) offset_ = 0;
                     });
}

}  // namespace spantree
