// Planned reboots, for which a member deposits its resume token, as scripted Raft schedules.
#include "log/raft_scenario.h"

namespace spantree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A leads, and C is down.
class TokenHandoverTest : public testing::Test {
 protected:
  // Returns the last delivered packet that satisfies `has_body`.
  RaftGroup::Packet RunTicksAndCopy(bool (wire::RaftMessage::*has_body)() const) {
    RaftGroup::Packet copy;
    for (int tick = 0; tick < 12; ++tick) {
      for (const NodeId node : {kA, kB}) group.Tick(node);
      group.Settle({kA, kB}, [&](const RaftGroup::Packet& packet) {
        if ((packet.body.*has_body)()) copy = packet;
        return true;
      });
    }
    EXPECT_TRUE((copy.body.*has_body)());
    return copy;
  }

  RaftGroup::Packet DepositToken() {
    group.SetStopping(kB);
    EXPECT_TRUE(group.GetRaft(kB).IsTokenHandOverPending());
    const RaftGroup::Packet deposit = RunTicksAndCopy(&wire::RaftMessage::has_token_deposit);
    EXPECT_FALSE(group.GetRaft(kB).IsTokenHandOverPending());
    EXPECT_EQ(group.GetRaft(kB).GetHostTokens(), HostTokens());
    return deposit;
  }

  // B redeems its token and acknowledges an entry. It then reboots with the disk of the deposit.
  RaftGroup::Packet CommitAndRollBack() {
    const StoredLog old_disk = group.GetDisk(kB);
    group.Restart(kB);
    const RaftGroup::Packet grant = RunTicksAndCopy(&wire::RaftMessage::has_token_grant);
    CommitPayload("acknowledged");
    group.GetDisk(kB) = old_disk;
    group.Restart(kB);
    return grant;
  }

  void CommitPayload(const std::string& payload) {
    group.RunTicks({kA, kB}, 30);
    ASSERT_TRUE(HasLeader(group, {kA, kB}));
    group.Propose(*group.GetRaft(kA).leader(), payload);
    group.Settle({kA, kB});
    EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre(payload));
  }

  RaftGroup group = StartGroup(3);
};

TEST_F(TokenHandoverTest, MemberKeepsItsTokenWhileTheOthersAreAMajority) {
  group.SetStopping(kB);
  group.RunTicks({kA, kB, kC}, 3);
  EXPECT_FALSE(group.GetRaft(kB).IsTokenHandOverPending());
  EXPECT_TRUE(group.GetRaft(kB).GetHostTokens().own_token);
  EXPECT_THAT(group.GetRaft(kA).GetHostTokens().deposits, IsEmpty());
}

TEST_F(TokenHandoverTest, MemberResumesAfterTheLeaderHasSteppedDown) {
  DepositToken();
  group.RunTicks({kA}, 30);
  group.Restart(kB);
  CommitPayload("after the reboot");
}

// An admission entry would retire the token, and could never be committed.
TEST_F(TokenHandoverTest, MemberResumesBeforeTheLeaderStepsDown) {
  DepositToken();
  ASSERT_TRUE(group.GetRaft(kA).IsLeader());
  group.Restart(kB);
  CommitPayload("after the reboot");
}

TEST_F(TokenHandoverTest, MemberAcknowledgesNothingAfterItsDeposit) {
  DepositToken();
  group.Propose(kA, "not covered by the token");
  group.RunTicks({kA, kB}, 2);
  EXPECT_THAT(group.GetCommittedPayloads(), IsEmpty());
}

TEST_F(TokenHandoverTest, DuplicateOfADepositIsIgnored) {
  const RaftGroup::Packet deposit = DepositToken();
  CommitAndRollBack();
  group.Deliver(deposit);
  EXPECT_THAT(group.GetRaft(kA).GetHostTokens().deposits, IsEmpty());
}

TEST_F(TokenHandoverTest, DuplicateOfAGrantResumesNoLaterBoot) {
  DepositToken();
  group.Deliver(CommitAndRollBack());
  EXPECT_TRUE(group.GetRaft(kB).is_rejoining());
}

TEST_F(TokenHandoverTest, HolderGrantsATokenToOneBoot) {
  DepositToken();
  CommitAndRollBack();
  group.RunTicks({kA, kB}, 30);
  EXPECT_TRUE(group.GetRaft(kB).is_rejoining());
}

TEST_F(TokenHandoverTest, MemberKeepsItsTokenAfterAnotherMembersOrderlyExit) {
  group.SetStopping(kC);
  group.RunTicks({kA, kB, kC}, 2);
  group.RunTicks({kA, kB}, 100);
  group.SetStopping(kB);
  group.RunTicks({kA, kB}, 2);
  EXPECT_FALSE(group.GetRaft(kB).IsTokenHandOverPending());

  for (const NodeId node : {kB, kC}) group.RestartProcess(node);
  EXPECT_TRUE(group.Elect(kB, {kB, kC}));
}

TEST_F(TokenHandoverTest, LaterLeaderKnowsOfAnOrderlyExit) {
  group.SetStopping(kC);
  group.RunTicks({kA, kB, kC}, 2);
  ASSERT_TRUE(group.Elect(kB, {kA, kB}));
  group.SetStopping(kA);
  group.RunTicks({kA, kB}, 12);
  EXPECT_FALSE(group.GetRaft(kA).IsTokenHandOverPending());
  EXPECT_TRUE(group.GetRaft(kA).GetHostTokens().own_token);
}

TEST_F(TokenHandoverTest, MemberThatExitedAMinuteAgoCountsAsFailed) {
  group.SetStopping(kC);
  group.RunTicks({kA, kB, kC}, 2);
  group.RunTicks({kA, kB}, 1200);
  DepositToken();
}

TEST_F(TokenHandoverTest, MemberThatReturnedAfterItsExitCountsAsFailed) {
  group.SetStopping(kC);
  group.RunTicks({kA, kB, kC}, 2);
  group.RestartProcess(kC);
  group.RunTicks({kA, kB, kC}, 2);
  DepositToken();
}

TEST_F(TokenHandoverTest, LaterLeaderKnowsOfTheReturnAfterAnExit) {
  group.SetStopping(kC);
  group.RunTicks({kA, kB, kC}, 2);
  group.RestartProcess(kC);
  group.RunTicks({kA, kB, kC}, 2);
  ASSERT_TRUE(group.Elect(kB, {kA, kB}));
  group.SetStopping(kA);
  RunTicksAndCopy(&wire::RaftMessage::has_token_deposit);
}

TEST_F(TokenHandoverTest, LaterLeaderKnowsOfAReturnWhoseFirstNoticeWasLost) {
  group.SetStopping(kC);
  group.RunTicks({kA, kB, kC}, 2);
  group.RestartProcess(kC);
  group.RunTicks({kA, kC}, 2);
  group.RunTicks({kA, kB, kC}, 12);
  ASSERT_TRUE(group.Elect(kB, {kA, kB}));
  group.SetStopping(kA);
  RunTicksAndCopy(&wire::RaftMessage::has_token_deposit);
}

TEST_F(TokenHandoverTest, LaterLeaderKnowsOfAReturnWithAnEmptyDisk) {
  const StoredLog empty_disk = RaftGroup(3).GetDisk(kC);
  group.SetStopping(kC);
  group.RunTicks({kA, kB, kC}, 2);
  group.GetDisk(kC) = empty_disk;
  group.Restart(kC);
  group.RunTicks({kA, kB, kC}, 4);
  ASSERT_TRUE(group.Elect(kB, {kA, kB}));
  group.SetStopping(kA);
  RunTicksAndCopy(&wire::RaftMessage::has_token_deposit);
}

TEST_F(TokenHandoverTest, VerdictForThePreviousBootPermitsNoExit) {
  group.SetStopping(kB);
  group.RunTicks({kA, kB, kC}, 2);
  group.Restart(kB);
  group.RunTicks({kA, kB, kC}, 3);
  DepositToken();
}

TEST_F(TokenHandoverTest, MemberThatStopsDuringAnElectionWaitsForItsWinner) {
  group.RestartProcess(kA);
  group.RunTicks({kB}, 7);
  ASSERT_FALSE(group.GetRaft(kB).leader());
  group.SetStopping(kB);
  EXPECT_TRUE(group.GetRaft(kB).IsTokenHandOverPending());
  ASSERT_TRUE(group.Elect(kA, {kA, kB}));
  RunTicksAndCopy(&wire::RaftMessage::has_token_deposit);
}

TEST_F(TokenHandoverTest, StoppingLeaderAwaitsTheVoteOfASlowSuccessor) {
  const Term term = group.GetRaft(kA).term();
  group.SetStopping(kA);
  group.SetDiskHung(kB, true);
  group.TransferLeadership(kA, kB);
  group.RunTicks({kA, kB}, 50);
  EXPECT_EQ(group.GetRaft(kA).term(), term + 1);
  EXPECT_TRUE(group.GetRaft(kA).IsTokenHandOverPending());
  group.SetDiskHung(kB, false);
  group.RunTicks({kA, kB}, 15);
  EXPECT_EQ(group.GetRaft(kA).FindTokenHolder(), kB);
}

TEST_F(TokenHandoverTest, LeaderWithANearlyFullDiskDoesNotOvertakeSlowFollowers) {
  const Term term = group.GetRaft(kA).term();
  for (const NodeId node : {kB, kC}) group.SetDiskHung(node, true);
  group.GetRaft(kA).SetDiskNearlyFull(true);
  group.RunTicks({kA, kB, kC}, 50);
  for (const NodeId node : {kB, kC}) group.SetDiskHung(node, false);
  group.Settle({kA, kB, kC});
  EXPECT_TRUE(group.GetRaft(kC).IsLeader());
  EXPECT_EQ(group.GetRaft(kC).term(), term + 1);
}

TEST_F(TokenHandoverTest, MemberWaitsForNoElectionWithoutAMajority) {
  group.SetStopping(kB);
  group.RunTicks({kB}, 20);
  EXPECT_FALSE(group.GetRaft(kB).IsTokenHandOverPending());
  EXPECT_TRUE(group.GetRaft(kB).GetHostTokens().own_token);
}

TEST_F(TokenHandoverTest, RecoveryVoteVoidsAnEarlierToken) {
  const HostTokens tokens = group.GetRaft(kB).GetHostTokens();
  for (const NodeId node : group.members()) group.Restart(node);
  ASSERT_TRUE(group.Elect(kA, {kA, kB, kC}));
  group.Restart(kB, tokens);
  EXPECT_TRUE(group.GetRaft(kB).is_rejoining());
}

}  // namespace
}  // namespace spantree
