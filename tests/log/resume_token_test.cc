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

}  // namespace
}  // namespace spantree
