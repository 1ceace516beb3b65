// Members that answer heartbeats but cannot store an entry, as scripted Raft schedules.
#include <fmt/format.h>

#include "log/raft_scenario.h"

namespace spantree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The member has a write in progress, and reports the stall.
void StallDisk(RaftGroup& group, NodeId node, const std::set<NodeId>& running_nodes) {
  group.SetDiskHung(node, true);
  group.Propose(kA, "before");
  group.GetRaft(node).SetStorageStalled(true);
  group.RunTicks(running_nodes, 2);
}

void ExpectCommit(RaftGroup& group, const std::set<NodeId>& running_nodes) {
  group.RunTicks(running_nodes, 100);
  const auto leader = std::ranges::find_if(
      running_nodes, [&](NodeId node) { return group.GetRaft(node).IsLeader(); });
  ASSERT_NE(leader, running_nodes.end());
  group.Propose(*leader, "after");
  group.RunTicks(running_nodes, 2);
  EXPECT_THAT(group.GetCommittedPayloads(), testing::Contains("after"));
}

TEST(StalledMemberTest, MemberDepositsItsTokenBesideAStalledOne) {
  RaftGroup group = StartGroup(3);
  StallDisk(group, kC, {kA, kB, kC});
  group.SetStopping(kB);
  group.RunTicks({kA, kB, kC}, 3);
  EXPECT_EQ(group.GetRaft(kB).FindTokenHolder(), kA);
  group.Restart(kB);
  ExpectCommit(group, {kA, kB, kC});
}

TEST(StalledMemberTest, ExitWaitsForADiskThatHangsButIsNotYetReported) {
  RaftGroup group = StartGroup(3);
  group.SetDiskHung(kC, true);
  group.SetStopping(kB);
  group.RunTicks({kA, kB, kC}, 60);
  EXPECT_TRUE(group.GetRaft(kB).IsTokenHandOverPending());
  group.GetRaft(kC).SetStorageStalled(true);
  group.RunTicks({kA, kB, kC}, 3);
  EXPECT_EQ(group.GetRaft(kB).FindTokenHolder(), kA);
}

// C looks healthy when B returns, but an admission would retire the token and never commit.
TEST(StalledMemberTest, DepositedTokenIsNotRetiredBesideAnUnreportedStall) {
  RaftGroup group = StartGroup(3);
  group.SetStopping(kB);
  group.RunTicks({kA, kB}, 12);
  ASSERT_EQ(group.GetRaft(kB).FindTokenHolder(), kA);
  group.SetDiskHung(kC, true);
  group.RunTicks({kA, kC}, 2);
  ASSERT_TRUE(group.GetRaft(kA).IsLeader());
  group.Restart(kB);
  ExpectCommit(group, {kA, kB, kC});
}

TEST(StalledMemberTest, LeaderStaysAndReportsTheStallIfNoElectionCanOmitTheMember) {
  RaftGroup group = StartGroup(3);
  StallDisk(group, kC, {kA, kB, kC});
  group.Restart(kB);
  group.RunTicks({kA, kB, kC}, 30);
  ASSERT_TRUE(group.GetRaft(kA).IsLeader());
  EXPECT_TRUE(group.GetRaft(kA).IsQuorumStalled());

  group.ChangeMembers(kA, {kA, kB});
  EXPECT_THAT(group.GetRaft(kA).GetMembers().target(), IsEmpty());

  group.SetDiskHung(kC, false);
  group.GetRaft(kC).SetStorageStalled(false);
  ExpectCommit(group, {kA, kB, kC});
}

TEST(StalledMemberTest, RecoveryElectionOmitsAStalledMember) {
  const std::set<NodeId> all = {kA, kB, kC, kD, kE};
  for (const NodeId stalled_node : {kA, kE}) {
    for (const size_t restart_count : {2, 3, 4}) {
      SCOPED_TRACE(fmt::format("stalled_node={} restart_count={}", stalled_node, restart_count));
      RaftGroup group = StartGroup(5, /*spare_count=*/0, /*max_lost_disk_count=*/1);
      StallDisk(group, stalled_node, {kA, stalled_node});
      const std::array<NodeId, 4> other_nodes = {kB, kC, kD, stalled_node == kA ? kE : kA};
      for (const NodeId node : std::span(other_nodes).first(restart_count)) group.Restart(node);
      ExpectCommit(group, all);
    }
  }
}

// The leader's storage is not degraded, so the successor would pass the leadership on or back.
TEST(StalledMemberTest, OnlyAStoppingLeaderTransfersToANearlyFullDisk) {
  RaftGroup group = StartGroup(3);
  group.GetRaft(kB).SetDiskNearlyFull(true);
  group.RunTicks({kA, kB, kC}, 2);
  group.TransferLeadership(kA, kB);
  EXPECT_FALSE(group.GetRaft(kA).IsTransferringLeadership());
  group.SetStopping(kA);
  group.TransferLeadership(kA, kB);
  group.Settle({kA, kB});
  EXPECT_TRUE(group.GetRaft(kB).IsLeader());
}

TEST(StalledMemberTest, MemberWhoseReadHangsStillVotes) {
  RaftGroup group = StartGroup(3);
  group.GetRaft(kC).SetReadStalled(true);
  ASSERT_TRUE(group.Elect(kB, {kB, kC}));
  group.Propose(kB, "stored");
  group.RunTicks({kB, kC}, 2);
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("stored"));
}

TEST(StalledMemberTest, MemberWhoseReadHangsCountsTowardAdmissions) {
  const std::set<NodeId> all = {kA, kB, kC, kD, kE};
  RaftGroup group = StartGroup(5, /*spare_count=*/0, /*max_lost_disk_count=*/1);
  const Term term = group.GetRaft(kA).term();
  group.GetRaft(kE).SetReadStalled(true);
  group.RunTicks({kA, kD, kE}, Progress::kMaxSilentTicks);
  for (const NodeId node : {kB, kC}) group.Restart(node);
  ExpectCommit(group, all);
  EXPECT_EQ(group.GetRaft(kA).term(), term);
  EXPECT_THAT(group.GetRaft(kA).GetActiveMembers(), testing::ElementsAreArray(all));
}

TEST(StalledMemberTest, MemberIsListedWhileItsReadHangs) {
  RaftGroup group = StartGroup(3);
  group.GetRaft(kC).SetReadStalled(true);
  group.RunTicks({kA, kC}, 30);
  ASSERT_TRUE(group.GetRaft(kA).IsLeader());
  EXPECT_THAT(group.GetRaft(kA).ListStalledMembers(), ElementsAre(kC));
  EXPECT_FALSE(group.GetRaft(kA).IsQuorumStalled());
  group.GetRaft(kC).SetReadStalled(false);
  group.RunTicks({kA, kC}, Progress::kMaxSilentTicks);
  EXPECT_THAT(group.GetRaft(kA).ListStalledMembers(), IsEmpty());
}

// With equal logs, the leader prefers the highest id.
TEST(StalledMemberTest, LeaderWhoseReadHangsYieldsToAMemberWhoseReadsComplete) {
  const std::set<NodeId> all = {kA, kB, kC, kD, kE};
  RaftGroup group = StartGroup(5);
  const Term term = group.GetRaft(kA).term();
  group.GetRaft(kE).SetReadStalled(true);
  group.RunTicks(all, 2);
  group.GetRaft(kA).SetReadStalled(true);
  group.RunTicks(all, 50);
  EXPECT_TRUE(group.GetRaft(kD).IsLeader());
  EXPECT_EQ(group.GetRaft(kD).term(), term + 1);
}

TEST(StalledMemberTest, LeaderWhoseWriteHangsYieldsAlthoughReadsOfItsFollowersHang) {
  for (const std::set<NodeId>& hung_readers : {std::set{kB}, std::set{kC}, std::set{kB, kC}}) {
    SCOPED_TRACE(fmt::format("hung_readers={}", fmt::join(hung_readers, ",")));
    RaftGroup group = StartGroup(3);
    const Term term = group.GetRaft(kA).term();
    for (const NodeId node : hung_readers) group.GetRaft(node).SetReadStalled(true);
    group.RunTicks({kA, kB, kC}, 2);
    StallDisk(group, kA, {kA, kB, kC});
    ExpectCommit(group, {kA, kB, kC});
    const NodeId successor = hung_readers == std::set{kC} ? kB : kC;
    EXPECT_TRUE(group.GetRaft(successor).IsLeader());
    EXPECT_EQ(group.GetRaft(successor).term(), term + 1);
  }
}

TEST(StalledMemberTest, LeaderStaysIfTheReadsOfAllMembersHang) {
  RaftGroup group = StartGroup(3);
  const Term term = group.GetRaft(kA).term();
  for (const NodeId node : {kB, kC}) group.GetRaft(node).SetReadStalled(true);
  group.RunTicks({kA, kB, kC}, 2);
  group.GetRaft(kA).SetReadStalled(true);
  ExpectCommit(group, {kA, kB, kC});
  EXPECT_EQ(group.GetRaft(kA).term(), term);
}

// Release 0.2.0 reports a stalled read like a stalled write.
TEST(StalledMemberTest, AdmissionSucceedsIfAMemberThatReportsAStallStoresEntries) {
  RaftGroup group = StartGroup(3);
  group.GetRaft(kC).SetStorageStalled(true);
  group.RunTicks({kA, kB, kC}, 2);
  group.Restart(kB);
  group.RunTicks({kA, kB, kC}, 10);
  EXPECT_FALSE(group.GetRaft(kB).is_rejoining());
}

}  // namespace
}  // namespace spantree
