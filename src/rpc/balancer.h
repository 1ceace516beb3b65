// Calls whichever of several nodes can answer. One instance serves one kind of callee, on one
// service's thread.
//
// A call sends one copy of its request to the most preferred node. The next node gets a copy when
// that one refuses, fails (rpc/failure_monitor.h), leaves the list or is late. Earlier copies stay
// open, and the first final reply completes the call. A *round* ends when each node has had a copy.
// A copy is not late while a slow transfer to or from its node makes progress.
#pragma once

#include <vector>

#include "io/rpc.h"
#include "rpc/failure_monitor.h"

namespace spantree {

// A write fails with OUTCOME_UNKNOWN unless all its copies were refused.
enum class CallKind : uint8_t {
  kRepeatable,
  kIdempotentWrite,
  kAtMostOnceWrite,  // It gets another copy only after a refusal.
};

enum class ReplyAction : uint8_t {
  kComplete,
  kRetry,
  kFinishRound,  // The error is final unless another node of this round answers.
};

struct NodeReply {
  NodeId node = 0;
  wire::Message message;
};

struct CallPolicy {
  ServiceKind service = ServiceKind::kLog;
  CallKind kind = CallKind::kRepeatable;
  // In order of preference. It is called at every tick.
  std::function<std::vector<NodeId>()> list_nodes;
  // Sees every reply, and may replace it. Any error but OUTCOME_UNKNOWN is a refusal.
  std::function<ReplyAction(NodeId, Result<wire::Message>&)> review_reply;
  std::function<void(wire::Message&)> prepare_copy;  // Optional.
  // Optional. If it returns true when a copy is due, the call fails instead.
  std::function<bool()> is_abandoned;
  // Optional. While it returns true, the call does not fail for lack of a node.
  std::function<bool()> expects_node;
  // A copy is late after this long, or three times the recent latency. It grows with each hedge.
  Duration hedge_delay{};
  Duration timeout{};
  // After this long, a refusal or a failed node completes the call.
  Duration retry_timeout = timeout;
  // Replaces `timeout` while the latest copy awaits a transfer (Rpc::IsTransferring).
  Duration transfer_timeout = timeout;
};

Error MakeUnknownOutcomeError(const Error& cause);

class Balancer {
 public:
  static constexpr size_t kMaxOpenCalls = 65'536;

  Balancer(Rpc& rpc, FailureMonitor& monitor) : rpc_(rpc), monitor_(monitor) {}

  // `callback` never runs before this returns. While all nodes are failed or none is listed, the
  // call fails after Timeouts::GetRefusalTimeout, which all such calls share.
  void Call(wire::Message request, CallPolicy policy, Callback<NodeReply> callback);
  // Applies a change of the lists before the next tick, in call order.
  void SendDueCopies();
  // Treats the latest copy of every call as lost. A call that may get no other fails after the
  // resend delay, or at the next tick if its node has failed, unless that copy is answered first.
  void ResendCalls();
  // Other nodes are preferred for `duration`.
  void PenalizeNode(NodeId node, Duration duration);

 private:
  struct OpenCall {
    wire::Message request;
    CallPolicy policy;
    Callback<NodeReply> callback;
    TimePoint start_time;
    TimePoint send_time = start_time;      // The next copy is due then.
    TimePoint progress_time = start_time;  // When the call last had a node to wait for.
    uint64_t copy_count = 0;
    int unrefused_count = 0;
    NodeId node = 0;                   // Of the latest copy.
    Address first_hop{};               // Of the latest copy.
    std::unique_ptr<NodeWatch> watch;  // Of its first hop. Null once it is answered or lost.
    std::vector<NodeId> tried_nodes;   // In this round.
    std::optional<Error> error;
    bool is_last_round = false;
    // If set, the call fails at this time, and only awaits the replies that make its outcome known.
    std::optional<TimePoint> failure_time;
    bool is_refused = false;  // `error` is final.

    bool PermitsCopy() const {
      return !is_refused && (policy.kind != CallKind::kAtMostOnceWrite || unrefused_count == 0);
    }
  };

  TimePoint GetTime() const { return rpc_.runtime().GetTime(); }
  bool AwaitsTransfer(const OpenCall& call) const;
  NodeId ChooseNode(const std::vector<NodeId>& nodes);
  void MonitorNextNode(const OpenCall& call, std::vector<NodeId> nodes);
  void SendIfDue(uint64_t call_id, OpenCall& call);
  void SendCopy(uint64_t call_id, OpenCall& call, NodeId node);
  void HandleReply(uint64_t call_id, uint64_t copy_number, NodeId node,
                   Result<wire::Message> reply);
  std::optional<Error> CheckDeadlines(const OpenCall& call) const;
  void CompleteCall(uint64_t call_id, Result<NodeReply> result);
  void ScheduleTick();
  void HandleTick();

  Rpc& rpc_;
  FailureMonitor& monitor_;
  std::map<uint64_t, OpenCall> calls_;  // In call order.
  uint64_t last_call_id_ = 0;
  std::map<NodeId, TimePoint> penalty_end_times_;
  Duration recent_latency_{};  // A decaying maximum.
  TimePoint last_success_time_ = TimePoint::min();
  // Since when calls have waited without a node, or the maximum while there is one.
  TimePoint outage_start_time_ = TimePoint::max();
  bool is_tick_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace spantree
