// Delivers requests to the log's leader, through changes of leader and members, and message loss.
//
// While calls are open and the leader is silent, it asks the members who leads. That tells a leader
// which holds a reply back, worth waiting for, from one that is gone.
//
// A write that was sent and not answered has an unknown outcome, and one that was not sent can be
// refused. So a write is sent only after the leader has answered a request that follows the call,
// and has reached a majority for it. Single-threaded.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "io/lifetime.h"
#include "io/rpc.h"
#include "log/members.h"

namespace spantree {

// Every call completes within about this time.
inline constexpr Duration kLeaderCallTimeout = std::chrono::milliseconds(4500);

enum class CallKind : uint8_t {
  kRepeatable,       // If it fails, it has had no effect that a client can observe.
  kIdempotentWrite,  // It can be sent again, but a failure must say whether it may have applied.
  kAtMostOnceWrite,  // It is sent again only after a definite refusal.
};

// Returns true if nobody seems to wait for the result of a call any more.
using AbandonmentCheck = std::function<bool()>;

class LeaderCaller {
 public:
  LeaderCaller(Rpc& rpc, wire::LogMembers members);

  // `callback` never runs before this returns. Once a leader change or a missing reply has delayed
  // the request, it is sent only while `is_abandoned` is empty or returns false.
  void Call(wire::Message request, CallKind kind, Callback<wire::Message> callback,
            AbandonmentCheck is_abandoned = nullptr);
  void HandleHint(NodeId sender, const wire::LeaderHint& hint);
  // Ignores a list whose revision is not higher than the known one.
  void UpdateMembers(const wire::LogMembers& members);
  // Asks the members for the leader and the member list, at most every 100 ms.
  void QueryMembers();
  // Repeats at once the open calls whose kind allows it.
  void ResendCalls();

  const wire::LogMembers& members() const { return members_; }
  std::optional<NodeId> leader() const { return leader_; }

 private:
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

  TimePoint GetTime() const { return rpc_.runtime().GetTime(); }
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

  Rpc& rpc_;
  wire::LogMembers members_;
  const uint64_t client_id_;
  uint64_t last_send_number_ = 0;
  std::optional<NodeId> leader_;  // Elected in term_, and not known to have stepped down.
  uint64_t term_ = 0;
  TimePoint leader_change_time_;
  TimePoint last_contact_time_;  // When a leader last answered as the leader.
  TimePoint next_query_time_;
  std::string wait_reason_;  // The last one that a member has given.
  TimePoint hint_time_ = TimePoint::min();
  TimePoint wait_reason_time_ = TimePoint::min();
  TimePoint log_conflict_expiry_time_ = TimePoint::min();
  std::map<uint64_t, OpenCall> calls_;  // In call order, which resending preserves.
  uint64_t last_call_id_ = 0;
  uint64_t checked_call_id_ = 0;  // A majority was reached after the start of this call.
  bool is_check_scheduled_ = false;
  bool is_tick_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace spantree
