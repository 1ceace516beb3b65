// Applies the failure monitor to the log members: it tells Raft whether a silent one is merely
// busy, and moves the leadership away from a member that reaches a majority only through relays.
#pragma once

#include "raft/raft.h"
#include "rpc/failure_monitor.h"

namespace spantree {

class MemberWatcher {
 public:
  explicit MemberWatcher(FailureMonitor& monitor) : monitor_(monitor) {}

  void RecordMessage(NodeId sender, const wire::RaftMessage& message) {
    if (!message.has_append_request() && !message.has_append_response()) return;
    if (watches_.contains(sender) && watches_.at(sender).HasFailed()) watches_.erase(sender);
    watches_.try_emplace(sender, monitor_, sender);
  }

  // These two are the callbacks of RaftConfig.
  int CountSilentTicks(NodeId node) const {
    return static_cast<int>(monitor_.GetSilence(node) / monitor_.timeouts().GetRaftTickInterval());
  }
  bool IsProcessAlive(NodeId node) const {
    return watches_.contains(node) && !watches_.at(node).HasFailed() && monitor_.IsReachable(node);
  }

  void HandleTick(Raft& raft) {
    std::erase_if(watches_, [&](const auto& entry) {
      return raft.IsLeader() ? !IsVoter(raft.GetMembers(), entry.first)
                             : raft.leader() != entry.first;
    });
    const auto& voters = raft.GetMembers().voters();
    const auto is_relayed = [this](NodeId node) { return monitor_.IsRelayed(node); };
    if (!raft.IsLeader() || 2 * std::ranges::count_if(voters, is_relayed) < voters.size()) {
      has_led_without_relays_ = raft.IsLeader();
    } else if (has_led_without_relays_) {
      // The first one that is eligible takes effect. A suspected one may have no relay yet.
      for (const NodeId voter : voters) {
        if (!monitor_.IsSuspected(voter)) raft.TransferLeadership(voter);
      }
      has_led_without_relays_ = !raft.IsTransferringLeadership();
    }
  }

 private:
  FailureMonitor& monitor_;
  std::map<NodeId, NodeWatch> watches_;
  // A leader that was elected through relays stays, so the leadership cannot cycle.
  bool has_led_without_relays_ = false;
};

}  // namespace spantree
