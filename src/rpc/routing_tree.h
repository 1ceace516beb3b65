// One node of the tree along which all nodes reach the log, its root. It runs in the gateway,
// through which the node's other services and its children send.
//
// It acts like a part of the network: it never retries a request or answers one from a cache.
//  - A proposal keeps its sender's id and number, so the log still admits it at most once.
//  - Equal read-only requests share one that is sent after all of them have arrived, so a read
//    index stays linearizable.
//  - A report is answered only with the leader's reply to it, so no failed node looks alive.
//
// A failed parent is left for the next one. A parent that runs but reaches no leader is left for
// one other, and then for the root, so that an outage of the log does not connect every node to
// every parent.
#pragma once

#include <set>

#include "io/rpc.h"
#include "rpc/failure_monitor.h"
#include "rpc/tree_position.h"

namespace spantree {

class RoutingTree {
 public:
  using RootCaller = std::function<void(wire::Message, Callback<wire::Message>)>;
  using BatchCallback = std::function<void(Result<wire::Message>&)>;

  // `position` may change between calls. `call_root` sends a batch to the log leader.
  RoutingTree(Rpc& rpc, FailureMonitor& monitor, const TreePosition& position,
              RootCaller call_root);

  // Absent if this node sends to the root.
  std::optional<Address> ChooseParent() const;
  // Sees each received message. Returns true if it has taken a request for a log member.
  bool HandleMessage(Address sender, wire::Message& message);
  // Merges `request` into the next batch, which leaves at most `interval` after the previous one.
  // The batch has the singular fields of its last request, whose callback therefore runs first.
  void AddToBatch(const wire::Message& request, Duration interval, BatchCallback callback);

 private:
  struct QueuedRequest {
    wire::Message request;
    std::vector<Caller> callers;
  };

  // Batches through `parent`, or directly to the root, have failed since `start_time`.
  struct RouteFailure {
    std::optional<Address> parent;
    TimePoint start_time;
  };

  bool IsParentFailed(size_t index) const;
  void RecordBatchOutcome(std::optional<Address> parent, TimePoint send_time,
                          bool has_reached_leader);
  void ResetFallback();
  void QueueRequest(const Caller& caller, wire::Message request);
  void FlushQueue();
  void SendReplies(NodeId member, const std::vector<Caller>& callers, Result<wire::Message> reply);
  void AnnounceLeader(NodeId member, const wire::LeaderHint& hint);
  void SendBatch();
  void SendKeepAlives();

  Rpc& rpc_;
  Runtime& runtime_ = rpc_.runtime();
  FailureMonitor& monitor_;
  const Timeouts& timeouts_ = monitor_.timeouts();
  const TreePosition& position_;
  const RootCaller call_root_;
  std::optional<RouteFailure> route_failure_;
  std::optional<NodeId> avoided_parent_;  // The first that ran but reached no leader.
  std::optional<NodeId> second_parent_;   // It replaces `avoided_parent_`.
  bool bypasses_parents_ = false;         // `second_parent_` has reached no leader either.
  size_t fallback_count_ = 0;  // How often the root has failed too. It selects `second_parent_`.
  std::set<NodeId> replying_parents_;  // Those that have forwarded a reply to this node.
  // Until then this node has children, and so no parent: different maps could form a cycle.
  TimePoint parent_role_end_time_ = TimePoint::min();

  std::vector<QueuedRequest> queue_;
  std::map<std::string, size_t> shared_indexes_;  // Into `queue_`, by serialized request.
  TimePoint next_flush_time_ = runtime_.GetTime();
  size_t open_count_ = 0;
  std::map<Address, size_t> open_counts_by_caller_;
  uint64_t announced_term_ = 0;

  wire::Message batch_;
  std::vector<BatchCallback> batch_callbacks_;
  std::optional<TimePoint> last_batch_time_;
  Lifetime batch_lifetime_;
};

}  // namespace spantree
