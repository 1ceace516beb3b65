// Restarts with a resume token, as scripted Raft schedules.
#include "log/raft_scenario.h"

namespace spantree {
namespace {

using testing::ElementsAre;

// The disk and the token that a node leaves on a host.
struct FormerHost {
  StoredLog disk;
  HostTokens tokens;
};

// B leaves its host, is admitted on another one, and then commits an entry that C lacks.
FormerHost CommitOnAnotherHost(RaftGroup& group) {
  const FormerHost host{group.GetDisk(kB), group.GetRaft(kB).GetHostTokens()};
  group.Restart(kB);
  group.RunTicks({kA, kB, kC}, 3);
  group.Propose(kA, "acknowledged");
  group.Settle({kA, kB});
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("acknowledged"));
  return host;
}

void ReturnToHost(RaftGroup& group, const FormerHost& host) {
  group.GetDisk(kB) = host.disk;
  group.Restart(kB, host.tokens);
  EXPECT_FALSE(group.GetRaft(kB).is_rejoining());
}

TEST(ResumeTokenTest, KilledLeaderIsElectedAgainWhileAnotherMemberIsDown) {
  RaftGroup group = StartGroup(3);
  group.Propose(kA, "before");
  group.Settle({kA, kB});

  group.RestartProcess(kA);
  ASSERT_TRUE(group.Elect(kA, {kA, kB}));
  group.Propose(kA, "after");
  group.RunTicks({kA, kB}, 3);
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("before", "after"));
}

TEST(ResumeTokenTest, FollowerCountsTowardCommitsAfterEachOfSeveralRestarts) {
  RaftGroup group = StartGroup(3);
  for (const char* payload : {"first", "second"}) {
    group.RestartProcess(kB);
    group.Propose(kA, payload);
    group.RunTicks({kA, kB}, 3);
  }
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("first", "second"));
}

TEST(ResumeTokenTest, DiskThatLacksAnAcknowledgedEntryMustRejoin) {
  RaftGroup group = StartGroup(3);
  const StoredLog old_disk = group.GetDisk(kB);
  group.Propose(kA, "acknowledged");
  group.Settle({kA, kB});

  group.GetDisk(kB) = old_disk;
  group.RestartProcess(kB);
  EXPECT_TRUE(group.GetRaft(kB).is_rejoining());
  EXPECT_FALSE(group.Elect(kC, {kB, kC}));
}

// The old disk has the token's term and last index, but there it has the entry of a deposed leader.
TEST(ResumeTokenTest, DiskWithAnotherEntryAtTheIndexOfTheTokenMustRejoin) {
  RaftGroup group = StartGroup(3);
  group.Propose(kA, "replaced");
  group.Propose(kA, "also replaced");
  group.Settle({kA});
  ASSERT_TRUE(group.Elect(kB, {kB, kC}));
  group.Tick(kB);
  group.Settle({kA, kB}, [](const RaftGroup::Packet& packet) {
    return !packet.body.append_request().has_previous();
  });
  const StoredLog old_disk = group.GetDisk(kA);
  group.Propose(kB, "acknowledged");
  group.RunTicks({kA, kB}, 3);
  ASSERT_THAT(group.GetCommittedPayloads(), ElementsAre("acknowledged"));
  const ResumeToken token = group.GetRaft(kA).GetHostTokens().own_token.value();
  ASSERT_EQ(old_disk.hard_state.term, token.term);
  ASSERT_EQ(old_disk.GetLastHeader().index, token.position.index);

  group.GetDisk(kA) = old_disk;
  group.RestartProcess(kA);
  EXPECT_TRUE(group.GetRaft(kA).is_rejoining());
  EXPECT_FALSE(group.Elect(kC, {kA, kC}));
}

TEST(ResumeTokenTest, DiskThatLacksTheTermOfAVoteMustRejoin) {
  RaftGroup group = StartGroup(3);
  const StoredLog old_disk = group.GetDisk(kB);
  ASSERT_TRUE(group.Elect(kC, {kB, kC}));

  group.GetDisk(kB) = old_disk;
  group.RestartProcess(kB);
  EXPECT_TRUE(group.GetRaft(kB).is_rejoining());
}

TEST(ResumeTokenTest, DiskThatIsAheadOfTheTokenResumes) {
  RaftGroup group = StartGroup(3);
  const HostTokens tokens = group.GetRaft(kB).GetHostTokens();
  group.Propose(kA, "synced before the token was updated");
  group.Settle({kA, kB});

  group.Restart(kB, tokens);
  EXPECT_FALSE(group.GetRaft(kB).is_rejoining());
}

TEST(ResumeTokenTest, VoteOfARetiredIncarnationIsIgnored) {
  for (const bool compacts_log : {false, true}) {
    RaftGroup group = StartGroup(3);
    ReturnToHost(group, CommitOnAnotherHost(group));
    if (compacts_log) group.Compact(kC);
    EXPECT_FALSE(group.Elect(kC, {kB, kC})) << "compacts_log=" << compacts_log;
  }
}

TEST(ResumeTokenTest, RetiredIncarnationIsAdmittedLikeAnyRestartedMember) {
  RaftGroup group = StartGroup(3);
  ReturnToHost(group, CommitOnAnotherHost(group));
  group.Propose(kA, "later");
  group.RunTicks({kA, kB}, 3);
  EXPECT_TRUE(group.GetRaft(kB).is_rejoining());
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("acknowledged"));

  group.RunTicks({kA, kB, kC}, 3);
  EXPECT_THAT(group.GetRaft(kA).GetActiveMembers(), ElementsAre(kA, kB, kC));
}

TEST(ResumeTokenTest, RecoveryElectionRetiresEveryEarlierIncarnation) {
  RaftGroup group = StartGroup(3);
  const FormerHost host{group.GetDisk(kB), group.GetRaft(kB).GetHostTokens()};
  for (const NodeId node : group.members()) group.Restart(node);
  ASSERT_TRUE(group.Elect(kA, {kA, kB, kC}));
  group.RunTicks({kA, kB, kC}, 3);
  group.Propose(kA, "acknowledged");
  group.Settle({kA, kB});

  ReturnToHost(group, host);
  EXPECT_FALSE(group.Elect(kC, {kB, kC}));
}

// E stays active while the others elect a leader without it.
RaftGroup RecoverWithoutMemberE() {
  RaftGroup group = StartGroup(5, /*spare_count=*/0, /*max_lost_disk_count=*/1);
  for (const NodeId node : {kA, kB, kC, kD}) group.Restart(node);
  EXPECT_TRUE(group.Elect(kA, {kA, kB, kC, kD}));
  group.RunTicks({kA, kB, kC, kD, kE}, 5);
  return group;
}

TEST(ResumeTokenTest, MemberThatMissedARecoveryElectionResumes) {
  RaftGroup group = RecoverWithoutMemberE();
  group.RestartProcess(kE);
  group.Propose(kA, "needs E");
  group.RunTicks({kA, kB, kE}, 3);
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("needs E"));
}

TEST(ResumeTokenTest, MemberThatWasRemovedAndAddedAgainResumes) {
  RaftGroup group = StartGroup(3);
  group.ChangeMembers(kA, {kA, kC});
  group.RunTicks({kA, kC}, 12);
  ASSERT_THAT(group.GetRaft(kA).GetMembers().voters(), ElementsAre(kA, kC));
  group.ChangeMembers(kA, {kA, kB, kC});
  group.RunTicks({kA, kB, kC}, 12);
  ASSERT_THAT(group.GetRaft(kA).GetMembers().voters(), ElementsAre(kA, kB, kC));

  group.RestartProcess(kB);
  group.Propose(kA, "needs B");
  group.RunTicks({kA, kB}, 3);
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("needs B"));
}

TEST(ResumeTokenTest, AdmissionOnAnotherHostRetiresAnAdoptedIncarnation) {
  RaftGroup group = RecoverWithoutMemberE();
  const FormerHost host{group.GetDisk(kE), group.GetRaft(kE).GetHostTokens()};
  group.Restart(kE);
  group.RunTicks({kA, kB, kC, kD, kE}, 3);
  group.Propose(kA, "acknowledged");
  group.Settle({kA, kB, kE});
  ASSERT_THAT(group.GetCommittedPayloads(), ElementsAre("acknowledged"));

  group.GetDisk(kE) = host.disk;
  group.Restart(kE, host.tokens);
  EXPECT_FALSE(group.Elect(kC, {kC, kD, kE}));
}

}  // namespace
}  // namespace spantree
