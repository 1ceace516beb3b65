// Tracks the log's leader and members, and lists that leader for a Balancer.
//
// While calls are open and the leader does not reply, it asks the members who leads. That tells a
// leader which holds a reply back from one that has been deposed.
//
// A write that was sent and not answered has an unknown outcome, and one that was not sent can be
// refused. So a write is sent only after the leader has answered a request that follows the call,
// and has reached a majority for it. Single-threaded.
#pragma once

#include "raft/members.h"
#include "rpc/balancer.h"

namespace spantree {

// Returns true if the request of a call reached this node at least `min_delay` ago, and nobody
// seems to wait for its result any more.
using AbandonmentCheck = std::function<bool(Duration min_delay)>;

class LeaderCaller {
 public:
  LeaderCaller(Rpc& rpc, FailureMonitor& monitor, wire::LogMembers members);

  // As Balancer::Call. Once a leader change or anything since its arrival has delayed the request,
  // it is sent only while `is_abandoned` is empty or returns false.
  void Call(wire::Message request, CallKind kind, Callback<wire::Message> callback,
            AbandonmentCheck is_abandoned = nullptr);
  void HandleHint(NodeId sender, const wire::LeaderHint& hint);
  // Ignores a list whose revision is not higher than the known one.
  void UpdateMembers(const wire::LogMembers& members);
  // Asks the members for the leader and the member list, at most once per probe interval.
  void QueryMembers();

  const wire::LogMembers& members() const { return members_; }
  std::optional<NodeId> leader() const { return leader_; }

 private:
  struct LeaderCall {
    wire::Message request;
    CallKind kind = CallKind::kRepeatable;
    Callback<wire::Message> callback;
    AbandonmentCheck is_abandoned;
    TimePoint start_time;
  };

  TimePoint GetTime() const { return rpc_.runtime().GetTime(); }
  void ScheduleMajorityCheck();
  void HandleMajorityCheck(uint64_t last_call_id, const Result<wire::Message>& reply);
  void SendCall(LeaderCall call);
  void AwaitCommittedWrite(const wire::CommittedWrite& write, TimePoint start_time,
                           Callback<wire::Message> callback);
  // `start_time` excuses an earlier silence of the leader.
  bool HasLiveLeader(TimePoint start_time) const;
  bool ExpectsLeader(bool is_committed_write, TimePoint start_time) const;
  std::vector<NodeId> ListLeader(CallKind kind, TimePoint start_time);
  void PrepareCopy(wire::Message& copy);
  ReplyAction ReviewReply(CallKind kind, NodeId member, Result<wire::Message>& reply);
  std::string DescribeMissingLeader() const;

  Rpc& rpc_;
  FailureMonitor& monitor_;
  const Timeouts& timeouts_ = monitor_.timeouts();
  Balancer balancer_{rpc_, monitor_};
  wire::LogMembers members_;
  const uint64_t client_id_ = rpc_.runtime().GetRandom();
  uint64_t last_send_number_ = 0;
  std::optional<NodeId> leader_;  // Elected in term_, and not known to have stepped down.
  uint64_t term_ = 0;
  TimePoint leader_change_time_;
  // When a leader last answered as the leader.
  TimePoint contact_time_ = GetTime() - timeouts_.GetBusyTimeout();
  TimePoint next_query_time_ = GetTime();
  std::string wait_reason_;  // The last one that a member has given.
  // When each member last answered without a wait reason.
  std::map<NodeId, TimePoint> ready_times_;
  TimePoint hint_time_ = TimePoint::min();
  TimePoint wait_reason_time_ = TimePoint::min();
  TimePoint log_conflict_expiry_time_ = TimePoint::min();
  std::map<uint64_t, LeaderCall> unchecked_calls_;  // They await a majority check, in call order.
  uint64_t last_call_id_ = 0;
  bool is_check_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace spantree
