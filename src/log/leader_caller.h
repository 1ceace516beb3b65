// Tracks the log's leader and members, and lists that leader for a Balancer.
//
<<<<<<< HEAD
// While calls are open and the leader is silent, it asks the members who leads. That tells a leader
// which holds a reply back, worth waiting for, from one that is gone.
//
// A write that was sent and not answered has an unknown outcome, and one that was not sent can be
// refused. So a write is sent only after the leader has answered a request that follows the call,
// and has reached a majority for it. Single-threaded.
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
// While calls are open and the leader is silent, it asks the members who leads. That tells a leader
// which holds a reply back, worth waiting for, from one that is gone. Single-threaded.
=======
// While calls are open and the leader does not reply, it asks the members who leads. That tells a
// leader which holds a reply back from one that has been deposed. Single-threaded.
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
#pragma once

#include "raft/members.h"
#include "rpc/balancer.h"

namespace spantree {

<<<<<<< HEAD
// Every call completes within about this time.
inline constexpr Duration kLeaderCallTimeout = std::chrono::milliseconds(4500);

enum class CallKind : uint8_t {
  kRepeatable,       // If it fails, it has had no effect that a client can observe.
  kIdempotentWrite,  // It can be sent again, but a failure must say whether it may have applied.
  kAtMostOnceWrite,  // It is sent again only after a definite refusal.
};

// Returns true if nobody seems to wait for the result of a call any more.
using AbandonmentCheck = std::function<bool()>;

||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
// Every call completes within about this time.
inline constexpr Duration kLeaderCallTimeout = std::chrono::milliseconds(4500);

enum class CallKind : uint8_t {
  kRepeatable,       // Its outcome does not matter if it fails.
  kIdempotentWrite,  // It can be sent again, but a failure must say whether it may have applied.
  kAtMostOnceWrite,  // It is sent again only after a definite refusal.
};

=======
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
class LeaderCaller {
 public:
  LeaderCaller(Rpc& rpc, FailureMonitor& monitor, wire::LogMembers members);

<<<<<<< HEAD
  // `callback` never runs before this returns. Once a leader change or a missing reply has delayed
  // the request, it is sent only while `is_abandoned` is empty or returns false.
  void Call(wire::Message request, CallKind kind, Callback<wire::Message> callback,
            AbandonmentCheck is_abandoned = nullptr);
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  // `callback` never runs before this returns.
  void Call(wire::Message request, CallKind kind, Callback<wire::Message> callback);
=======
  // As Balancer::Call.
  void Call(wire::Message request, CallKind kind, Callback<wire::Message> callback);
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  void HandleHint(NodeId sender, const wire::LeaderHint& hint);
  // Ignores a list whose revision is not higher than the known one.
  void UpdateMembers(const wire::LogMembers& members);
  // Asks the members for the leader and the member list, at most once per probe interval.
  void QueryMembers();

  const wire::LogMembers& members() const { return members_; }
  std::optional<NodeId> leader() const { return leader_; }

 private:
<<<<<<< HEAD
  struct OpenCall {
    wire::Message request;
    CallKind kind = CallKind::kRepeatable;
    Callback<wire::Message> callback;
    TimePoint start_time;
    TimePoint next_send_time;
    AbandonmentCheck is_abandoned;
    uint64_t sent_term = 0;        // Of the last send; 0 before the first.
    int unrefused_sends = 0;       // Each of them may take effect.
    std::optional<Error> refusal;  // Ends the sends, and at `refusal_deadline` the call.
    TimePoint refusal_deadline;
  };

||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  struct OpenCall {
    wire::Message request;
    CallKind kind = CallKind::kRepeatable;
    Callback<wire::Message> callback;
    TimePoint start_time;
    TimePoint next_send_time;
    uint64_t sent_term = 0;   // Of the last send; 0 before the first.
    int unrefused_sends = 0;  // Each of them may take effect.
  };

=======
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  TimePoint GetTime() const { return rpc_.runtime().GetTime(); }
<<<<<<< HEAD
  bool IsAwaitingMajority(uint64_t call_id, const OpenCall& call) const;
  void ScheduleMajorityCheck();
  void HandleMajorityCheck(uint64_t last_call_id, const Result<wire::Message>& reply);
  void SendIfDue(uint64_t call_id, OpenCall& call);
  void HandleReply(uint64_t call_id, NodeId member, uint64_t term, Result<wire::Message> reply);
  void CompleteCall(uint64_t call_id, Result<wire::Message> result);
  void ScheduleTick();
  bool IsLeaderTransferring() const;
  void HandleTick();
  std::string DescribeMissingLeader(TimePoint start_time) const;
  std::optional<Error> CheckDeadlines(const OpenCall& call) const;
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  void SendIfDue(uint64_t call_id, OpenCall& call);
  void HandleReply(uint64_t call_id, NodeId member, uint64_t term, Result<wire::Message> reply);
  void CompleteCall(uint64_t call_id, Result<wire::Message> result);
  void ScheduleTick();
  void HandleTick();
  std::string DescribeMissingLeader(TimePoint start_time) const;
  std::optional<Error> CheckDeadlines(const OpenCall& call) const;
=======
  // `start_time` excuses an earlier silence of the leader.
  bool HasLiveLeader(TimePoint start_time) const;
  std::vector<NodeId> ListLeader(CallKind kind, TimePoint start_time);
  void PrepareCopy(wire::Message& copy);
  ReplyAction ReviewReply(CallKind kind, NodeId member, Result<wire::Message>& reply);
  std::string DescribeMissingLeader() const;
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)

  Rpc& rpc_;
  FailureMonitor& monitor_;
  const Timeouts& timeouts_ = monitor_.timeouts();
  Balancer balancer_{rpc_, monitor_};
  wire::LogMembers members_;
  const uint64_t client_id_ = rpc_.runtime().GetRandom();
  uint64_t last_send_number_ = 0;
  std::optional<NodeId> leader_;  // Elected in term_, and not known to have stepped down.
  uint64_t term_ = 0;
<<<<<<< HEAD
  TimePoint leader_change_time_;
  TimePoint last_contact_time_;  // When a leader last answered as the leader.
  TimePoint next_query_time_;
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  TimePoint last_contact_time_;  // When a leader last answered as the leader.
  TimePoint next_query_time_;
=======
  // When a leader last answered as the leader.
  TimePoint contact_time_ = GetTime() - timeouts_.GetBusyTimeout();
  TimePoint next_query_time_ = GetTime();
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  std::string wait_reason_;  // The last one that a member has given.
  TimePoint hint_time_ = TimePoint::min();
  TimePoint wait_reason_time_ = TimePoint::min();
<<<<<<< HEAD
  TimePoint log_conflict_expiry_time_ = TimePoint::min();
  std::map<uint64_t, OpenCall> calls_;  // In call order, which resending preserves.
  uint64_t last_call_id_ = 0;
  uint64_t checked_call_id_ = 0;  // A majority was reached after the start of this call.
  bool is_check_scheduled_ = false;
  bool is_tick_scheduled_ = false;
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  std::map<uint64_t, OpenCall> calls_;  // In call order, which resending preserves.
  uint64_t last_call_id_ = 0;
  bool is_tick_scheduled_ = false;
=======
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  Lifetime lifetime_;
};

}  // namespace spantree
