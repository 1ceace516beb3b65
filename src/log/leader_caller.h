// Tracks the log's leader and members, and lists that leader for a Balancer.
//
// While calls are open and the leader does not reply, it asks the members who leads. That tells a
// leader which holds a reply back from one that has been deposed. Single-threaded.
#pragma once

#include "raft/members.h"
#include "rpc/balancer.h"

namespace spantree {

class LeaderCaller {
 public:
  LeaderCaller(Rpc& rpc, FailureMonitor& monitor, wire::LogMembers members);

  // As Balancer::Call.
  void Call(wire::Message request, CallKind kind, Callback<wire::Message> callback);
  void HandleHint(NodeId sender, const wire::LeaderHint& hint);
  // Ignores a list whose revision is not higher than the known one.
  void UpdateMembers(const wire::LogMembers& members);
  // Asks the members for the leader and the member list, at most once per probe interval.
  void QueryMembers();

  const wire::LogMembers& members() const { return members_; }
  std::optional<NodeId> leader() const { return leader_; }

 private:
  TimePoint GetTime() const { return rpc_.runtime().GetTime(); }
  // `start_time` excuses an earlier silence of the leader.
  bool HasLiveLeader(TimePoint start_time) const;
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
  // When a leader last answered as the leader.
  TimePoint contact_time_ = GetTime() - timeouts_.GetBusyTimeout();
  TimePoint next_query_time_ = GetTime();
  std::string wait_reason_;  // The last one that a member has given.
  TimePoint hint_time_ = TimePoint::min();
  TimePoint wait_reason_time_ = TimePoint::min();
  Lifetime lifetime_;
};

}  // namespace spantree
