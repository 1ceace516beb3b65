// Sends one SlotRequest to replicas of some slots, until each slot has answered.
#pragma once

#include <deque>
#include <set>

#include "cluster/query/query_context.h"
#include "io/lifetime.h"
#include "rpc/scatter_gather.h"

namespace spantree {

// A task that waits or runs is reported as PENDING at this interval, so that only lost tasks are
// repeated. A large request or reply has no heartbeat while it travels. So a message to or from a
// node that has not failed counts as lost only after kSlotTransferTimeout.
inline constexpr Duration kSlotHeartbeatInterval = std::chrono::milliseconds(125);
inline constexpr Duration kSlotTransferTimeout = std::chrono::seconds(3);
inline constexpr ScatterGather::Timing kSlotTaskTiming{
    .min_hedge_delay = 2 * kSlotHeartbeatInterval,
    .hedge_latency_factor = 1,
    .retry_interval = 4 * kSlotHeartbeatInterval};

class SlotCall;

using ReplicaKey = std::pair<Slot, NodeId>;

// Returns the key of a SlotRequest::Target or a SlotReply::Replica.
ReplicaKey GetReplicaKey(const auto& replica) { return {Slot(replica.slot()), replica.node()}; }

// The routes to the shard nodes, and the open calls of one service.
class SlotClient {
 public:
  explicit SlotClient(QueryContext& context) : context_(context) {}

  bool HasCall(uint64_t call_id) const { return calls_.contains(call_id); }
  void HandleReply(NodeId sender, wire::SlotReply reply);
  // Keeps the snapshots for `lease` from now on. A lease of 0 releases them. Sends one message,
  // through each node's relay of rank `relay_rank`.
  void RenewSnapshots(uint64_t snapshot_id, const std::set<ReplicaKey>& replicas, Duration lease,
                      size_t relay_rank = 0);

 private:
  friend class SlotCall;

  // Rank 0 is the cell of `shard`, to which that node already has a connection.
  NodeId ChooseRelay(NodeId shard, size_t rank);
  bool IsLate(NodeId shard) const;

  QueryContext& context_;
  std::map<uint64_t, SlotCall*> calls_;
  std::shared_ptr<const wire::Placement> placement_;  // Of `relays_`.
  std::map<NodeId, std::vector<NodeId>> relays_;      // By shard node.
  // When a call last ended without the reply of a node. Calls do not wait for such a node.
  std::map<NodeId, TimePoint> late_times_;
};

struct SlotCallOptions {
  ScatterGather::Timing timing;
  // The call fails once no replica of a slot has reported progress for this long.
  Duration slot_timeout{};
  // Asks all targets at once, and waits briefly for those that are not needed.
  bool uses_all_replicas = false;
  bool is_relayed = true;
};

struct SlotCallResult {
  // Those that have finished, with the preferred replicas first.
  std::deque<wire::SlotReply::Replica> replicas;
  std::vector<std::string> outputs;
};

// Destroying it stops it.
class SlotCall {
 public:
  // The targets of each of `slots` are in order of preference. `callback` never runs within the
  // constructor, and must destroy the call.
  SlotCall(SlotClient& client, wire::SlotRequest request, std::vector<Slot> slots,
           const SlotCallOptions& options, Callback<SlotCallResult> callback);
  ~SlotCall() { client_.calls_.erase(request_.call_id()); }

  void HandleReply(NodeId sender, wire::SlotReply reply);
  std::set<ReplicaKey> ListAskedReplicas() const;

 private:
  struct Replica {
    wire::SlotRequest::Target target;
    size_t send_count = 0;
    TimePoint contact_time;            // Of the last request or reply.
    std::unique_ptr<NodeWatch> watch;  // Of the next hop of the last request.
    wire::SlotReply::State state = wire::SlotReply::NO_REPLY;
  };
  struct SlotState {
    std::vector<Replica> replicas;
    TimePoint progress_time;
    std::optional<Error> refusal;
  };
  using RequestsByNode = std::map<NodeId, wire::SlotRequest>;

  void AddTarget(Replica& replica, RequestsByNode& requests);
  void SendRequests(RequestsByNode requests);
  void ScheduleTimer(TimePoint time);
  void HandleTimer();
  bool IsRunning(const Replica& replica) const;
  bool AwaitsReplica() const;
  void FailCall(Slot slot);
  void CompleteCall();

  SlotClient& client_;
  Runtime& runtime_;
  wire::SlotRequest request_;  // Without targets.
  const std::vector<Slot> slots_;
  const SlotCallOptions options_;
  Callback<SlotCallResult> callback_;
  ScatterGather gather_;
  std::map<Slot, SlotState> states_;
  SlotCallResult result_;
  std::optional<TimePoint> completion_deadline_;  // Present once the slots are covered.
  TimePoint timer_time_ = TimePoint::max();
  Lifetime timer_lifetime_;
};

}  // namespace spantree
