// Random schedules of single Raft steps. RaftGroup checks safety after each; progress is checked
// once the faults have stopped.
#include <gtest/gtest.h>

#include "log/raft_group.h"
#include "log/seeds.h"
#include "sim_runtime/random.h"

namespace spantree {
namespace {

enum class RestartMode : uint8_t {
  kWithAllVoters,
  // Killed processes keep their resume tokens, and a recovery election may omit a voter.
  kUnattended,
  kUnattendedWithHungDisks,
};

class RaftSimulation {
 public:
  // With spare nodes, the leaders also change the members and transfer leadership.
  RaftSimulation(uint64_t seed, size_t spare_count, RestartMode mode = RestartMode::kWithAllVoters)
      : random_(seed),
        changes_members_(spare_count > 0),
        is_unattended_(mode != RestartMode::kWithAllVoters),
        has_hung_disks_(mode == RestartMode::kUnattendedWithHungDisks),
        min_target_size_(is_unattended_ ? random_.DrawElement<size_t>({3, 3, 4, 5, 5, 6, 7})
                                        : random_.DrawElement<size_t>({1, 2, 3, 3, 3, 5, 5})),
        max_lost_disk_count_(is_unattended_ ? 1 + (min_target_size_ >= 6)
                                            : (min_target_size_ - 1) / 2),
        group_(min_target_size_, seed, spare_count, is_unattended_ ? max_lost_disk_count_ : 0),
        old_disks_(group_.members().size()),
        fault_probability_(random_.DrawElement({0.002, 0.01, 0.03})),
        delay_probability_(random_.DrawElement({0.0, 0.02, 0.1})) {}

  void Run() {
    for (int step = 0; step < (changes_members_ ? 30'000 : 8000); ++step) RunRandomStep();
    CheckProgress();
  }

  size_t GetVoterSetCount() const { return group_.voter_sets().size(); }

 private:
  void RunRandomStep() {
    const NodeId node = random_.DrawElement(group_.members());
    const bool is_leader = group_.GetRaft(node).IsLeader();
    if (random_.DrawBool(fault_probability_)) InjectFault(node);
    if (has_hung_disks_ && random_.DrawBool(0.01)) SetDiskHung(node, random_.DrawBool(0.2));
    if (random_.DrawBool(0.15) && node != paused_leader_) group_.Tick(node);
    if (random_.DrawBool(0.5)) group_.AdvanceDisk(node);
    if (random_.DrawBool(0.005)) group_.Compact(node);
    if (is_leader && group_.GetRaft(node).IsLeader() && random_.DrawBool(0.1)) {
      group_.Propose(node, std::to_string(++proposal_count_));
      group_.StartRead(node);
    }
    if (group_.GetRaft(node).FindTokenHolder() && random_.DrawBool(0.1)) RestartNode(node);
    if (changes_members_) RunMembershipStep(node);
    if (!group_.packets().empty()) TransmitPacket(TakeRandomPacket(group_.packets()));
    if (!delayed_packets_.empty() && random_.DrawBool(0.02)) {
      group_.Deliver(TakeRandomPacket(delayed_packets_));
    }
  }

  // A stall is reported late, and can end before the report does.
  void SetDiskHung(NodeId node, bool is_hung) {
    group_.SetDiskHung(node, is_hung && random_.DrawBool(0.8));
    group_.GetRaft(node).SetStorageStalled(is_hung && random_.DrawBool(0.8));
    group_.GetRaft(node).SetReadStalled(is_hung && random_.DrawBool());
  }

  void RunMembershipStep(NodeId node) {
    const Raft& raft = group_.GetRaft(node);
    if (!raft.IsLeader()) return;
    // The cluster map follows the log with a delay, but never names the founders after a change.
    const wire::LogMembers& committed = raft.GetCommittedMembers();
    if (group_.known_members().revision() == 0 || random_.DrawBool(0.001)) {
      group_.known_members() = committed;
    }
    // A leader with an uncommitted list loses contact with all other nodes but one.
    if (committed.revision() != raft.GetMembers().revision() && random_.DrawBool(0.02)) {
      blocked_.clear();
      Isolate({node, random_.DrawElement(group_.members())});
    }
    if (random_.DrawBool(0.002)) {
      group_.TransferLeadership(node, random_.DrawElement(group_.members()));
    }
    if (random_.DrawBool(raft.HasCommittedInTerm() ? 0.01 : 0.1)) {
      std::set<NodeId> target;
      const size_t target_size = min_target_size_ + random_.DrawBelow(3);
      while (target.size() < target_size) target.insert(random_.DrawElement(group_.members()));
      group_.ChangeMembers(node, target);
    }
  }

  RaftGroup::Packet TakeRandomPacket(std::vector<RaftGroup::Packet>& packets) {
    std::swap(packets[random_.DrawBelow(packets.size())], packets.back());
    RaftGroup::Packet packet = std::move(packets.back());
    packets.pop_back();
    return packet;
  }

  void TransmitPacket(RaftGroup::Packet packet) {
    // A delayed copy outlives terms and boots. If the original also arrives, it is a duplicate.
    if (random_.DrawBool(delay_probability_)) {
      delayed_packets_.push_back(packet);
      if (random_.DrawBool()) return;
    }
    if (blocked_.contains({packet.sender, packet.destination}) || random_.DrawBool(0.02)) return;
    group_.Deliver(std::move(packet));
  }

  void InjectFault(NodeId node) {
    switch (random_.DrawBelow(10)) {
      case 0:
        return RestartNode(node);
      case 1:
        return LoseDisk(node);
      case 2:
        return SaveOldDisk(node);
      case 3:
        return Isolate({node});
      case 4:
        blocked_.emplace(node, random_.DrawElement(group_.members()));
        return;
      case 5:
        for (const NodeId member : group_.members()) {
          if (random_.DrawBool(0.4)) RestartNode(member);
        }
        return;
      case 6:
      case 7:
        return PauseOrResumeLeader(node);
      default:
        blocked_.clear();
        if (paused_leader_) Isolate({*paused_leader_});
    }
  }

  void RestartNode(NodeId node) {
    // A stopping member runs until its next restart, and may deposit its token meanwhile.
    if (is_unattended_ && random_.DrawBool(0.3) && stopping_nodes_.insert(node).second) {
      return group_.SetStopping(node);
    }
    stopping_nodes_.erase(node);
    const bool keeps_tokens = is_unattended_ && random_.DrawBool();
    keeps_tokens ? group_.RestartProcess(node) : group_.Restart(node);
  }

  // The node may move to another host, and leave its token with the old disk.
  void SaveOldDisk(NodeId node) {
    old_disks_[node] = group_.GetDisk(node);
    unredeemed_tokens_.erase(node);
    const std::optional<ResumeToken> token = group_.GetRaft(node).GetHostTokens().own_token;
    if (!is_unattended_ || !token || random_.DrawBool()) return;
    unredeemed_tokens_[node] = *token;
    group_.Restart(node);
  }

  void Isolate(const std::set<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      for (const NodeId other : group_.members()) {
        if (!nodes.contains(other)) blocked_.insert({{node, other}, {other, node}});
      }
    }
  }

  // The leader resumes, probably deposed, and reaches only `node`, which has just lost its disk.
  void PauseOrResumeLeader(NodeId node) {
    blocked_.clear();
    if (paused_leader_) {
      LoseDisk(node);
      Isolate({*paused_leader_, node});
      paused_leader_.reset();
    } else {
      paused_leader_ = group_.GetRaft(node).leader();
      if (paused_leader_) Isolate({*paused_leader_});
    }
  }

  bool HasRejoined(NodeId node) {
    const Raft& raft = group_.GetRaft(node);
    if (!is_unattended_) return !raft.is_rejoining();
    const std::optional<ResumeToken> token = raft.GetHostTokens().own_token;
    return token && !raft.IsResumed() && token->incarnation > old_incarnations_[node];
  }

  // Any member may lose its disk, while those that have and have not rejoined are within the limit
  // of the smallest possible list.
  void LoseDisk(NodeId node) {
    std::erase_if(damaged_, std::bind_front(&RaftSimulation::HasRejoined, this));
    if (!damaged_.contains(node) && damaged_.size() >= max_lost_disk_count_) return;
    damaged_.insert(node);
    group_.GetDisk(node) = random_.DrawBool(0.7) ? old_disks_[node] : StoredLog();
    std::optional<ResumeToken> token;
    if (const auto unredeemed = unredeemed_tokens_.extract(node)) {
      token = unredeemed.mapped();
    } else if (is_unattended_ && random_.DrawBool()) {
      token = group_.GetRaft(node).GetHostTokens().own_token;
    }
    if (token) old_incarnations_[node] = std::max(old_incarnations_[node], token->incarnation);
    group_.Restart(node, {token});
  }

  void CheckProgress() {
    const std::set<NodeId> all(group_.members().begin(), group_.members().end());
    for (const NodeId node : all) SetDiskHung(node, false);
    for (const NodeId node : stopping_nodes_) group_.RestartProcess(node);
    // Stalled reads are never repaired. A member change can need a transfer, which they prevent.
    if (has_hung_disks_ && !changes_members_) {
      for (const NodeId node : all) group_.GetRaft(node).SetReadStalled(random_.DrawBool(0.4));
    }
    group_.RunTicks(all, 200);
    const auto leader =
        std::ranges::find_if(all, [this](NodeId node) { return group_.GetRaft(node).IsLeader(); });
    ASSERT_NE(leader, all.end());
    const LogIndex index = group_.Propose(*leader, "last");
    group_.Settle(all);
    const wire::LogMembers& members = group_.GetRaft(*leader).GetMembers();
    EXPECT_TRUE(members.target().empty());
    EXPECT_GE(members.voters_size(), min_target_size_);
    for (const NodeId node : members.voters()) {
      EXPECT_EQ(group_.GetRaft(node).commit_index(), index) << "node=" << node;
      EXPECT_FALSE(group_.GetRaft(node).is_rejoining()) << "node=" << node;
    }
  }

  sim::Random random_;
  const bool changes_members_;
  const bool is_unattended_;
  const bool has_hung_disks_;
  const size_t min_target_size_;
  const size_t max_lost_disk_count_;
  RaftGroup group_;
  std::vector<StoredLog> old_disks_;
  std::map<NodeId, ResumeToken> unredeemed_tokens_;  // Each matches its node's old disk.
  std::map<NodeId, LogPosition> old_incarnations_;   // Of the last such token that was redeemed.
  const double fault_probability_;
  const double delay_probability_;
  std::vector<RaftGroup::Packet> delayed_packets_;
  std::set<std::pair<NodeId, NodeId>> blocked_;
  std::set<NodeId> damaged_;
  std::set<NodeId> stopping_nodes_;
  std::optional<NodeId> paused_leader_;
  uint64_t proposal_count_ = 0;
};

TEST(RaftSimulationTest, IsSafeUnderFaultsAndMakesProgressAfterThem) {
  RunSeeds(500, [](uint64_t seed) { RaftSimulation(seed, /*spare_count=*/0).Run(); });
}

TEST(RaftSimulationTest, IsSafeWhileMemberChangesRaceWithLeaderChanges) {
  size_t max_voter_set_count = 0;
  RunSeeds(200, [&](uint64_t seed) {
    RaftSimulation simulation(seed, /*spare_count=*/2 + seed % 2);
    simulation.Run();
    max_voter_set_count = std::max(max_voter_set_count, simulation.GetVoterSetCount());
  });
  EXPECT_GT(max_voter_set_count, 1);
}

TEST(RaftSimulationTest, IsSafeWithResumeTokensAndPartialRecoveryElections) {
  RunSeeds(200, [](uint64_t seed) {
    RaftSimulation(seed, /*spare_count=*/seed % 4 == 0 ? 2 : 0, RestartMode::kUnattended).Run();
  });
}

TEST(RaftSimulationTest, IsSafeWithHungDisks) {
  RunSeeds(200, [](uint64_t seed) {
    const size_t spare_count = seed % 4 == 0 ? 2 : 0;
    RaftSimulation(seed, spare_count, RestartMode::kUnattendedWithHungDisks).Run();
  });
}

}  // namespace
}  // namespace spantree
