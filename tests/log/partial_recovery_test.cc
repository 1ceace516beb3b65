// Recovery elections that omit voters, as scripted Raft schedules.
#include "log/raft_scenario.h"

namespace spantree {
namespace {

using testing::Contains;
using testing::ElementsAre;

void CutPower(RaftGroup& group) {
  for (const NodeId node : group.members()) group.Restart(node);
  group.packets().clear();
}

std::set<NodeId> ListFirstNodes(size_t node_count) {
  std::set<NodeId> nodes;
  while (nodes.size() < node_count) nodes.insert(nodes.size());
  return nodes;
}

TEST(PartialRecoveryTest, NeedsSoManyVotersThatEveryMajorityHasOneBesidesTheLostDisks) {
  struct Case {
    size_t voter_count;
    uint32_t max_lost_disk_count;
    size_t required_count;
  };
  for (const auto [voter_count, max_lost_disk_count, required_count] :
       std::vector<Case>{{3, 1, 3},
                         {4, 1, 3},
                         {5, 1, 4},
                         {5, 2, 5},
                         {6, 2, 5},
                         {7, 2, 6},
                         {9, 2, 7},
                         {4, 0, 4}}) {
    SCOPED_TRACE(testing::Message() << "voter_count=" << voter_count
                                    << " max_lost_disk_count=" << max_lost_disk_count);
    RaftGroup group = StartGroup(voter_count, /*spare_count=*/0, max_lost_disk_count);
    CutPower(group);
    EXPECT_FALSE(group.Elect(kA, ListFirstNodes(required_count - 1)));
    EXPECT_TRUE(group.Elect(kA, ListFirstNodes(required_count)));
  }
}

TEST(PartialRecoveryTest, KeepsAnEntryWhoseOtherCopiesAreOnASilentVoterAndAnOldDisk) {
  RaftGroup group = StartGroup(5, /*spare_count=*/0, /*max_lost_disk_count=*/1);
  const StoredLog old_disk = group.GetDisk(kB);
  group.Propose(kA, "acknowledged");
  group.Settle({kA, kB, kC});
  ASSERT_THAT(group.GetCommittedPayloads(), ElementsAre("acknowledged"));

  group.GetDisk(kB) = old_disk;
  CutPower(group);
  const std::set<NodeId> survivors = {kB, kC, kD, kE};
  EXPECT_FALSE(group.Elect(kD, survivors));
  ASSERT_TRUE(group.Elect(kC, survivors));
  group.RunTicks(survivors, 5);
  EXPECT_THAT(group.GetRaft(kC).GetActiveMembers(), ElementsAre(kB, kC, kD, kE));

  group.RunTicks(ListFirstNodes(5), 5);
  EXPECT_THAT(group.GetRaft(kC).GetActiveMembers(), Contains(kA));
}

TEST(PartialRecoveryTest, CountsEmptiedDisksLikeSilentVoters) {
  RaftGroup group = StartGroup(5, /*spare_count=*/0, /*max_lost_disk_count=*/1);
  group.GetDisk(kC) = group.GetDisk(kD) = StoredLog();
  CutPower(group);
  EXPECT_FALSE(group.Elect(kA, {kA, kB, kC, kD}));
  EXPECT_TRUE(group.Elect(kA, ListFirstNodes(5)));
}

TEST(PartialRecoveryTest, HearsAVoterThatAnswersLast) {
  RaftGroup group = StartGroup(5, /*spare_count=*/0, /*max_lost_disk_count=*/1);
  group.Propose(kA, "only on A");
  group.Settle({kA});
  CutPower(group);
  const Term term = group.GetRaft(kB).term();
  while (group.GetRaft(kB).role() != RaftRole::kPreCandidate) group.Tick(kB);
  group.Settle({kB, kC, kD, kE});
  EXPECT_EQ(group.GetRaft(kB).term(), term);
}

TEST(PartialRecoveryTest, FirstElectionNeedsAllFounders) {
  RaftGroup group(5, /*seed=*/0, /*spare_count=*/0, /*max_lost_disk_count=*/1);
  EXPECT_FALSE(group.Elect(kA, {kA, kB, kC, kD}));
}

TEST(PartialRecoveryTest, NeedsAllVotersDuringAMemberChange) {
  RaftGroup group = StartGroup(5, /*spare_count=*/1, /*max_lost_disk_count=*/1);
  group.ChangeMembers(kA, {kA, kB, kC, kD, kF});
  group.Settle(ListFirstNodes(5));
  CutPower(group);
  EXPECT_FALSE(group.Elect(kA, {kA, kB, kC, kD}));
  EXPECT_TRUE(group.Elect(kA, ListFirstNodes(5)));
}

TEST(PartialRecoveryTest, ListOfAnEarlierReleaseGetsItsLimitByAMemberChange) {
  RaftGroup group = StartGroup(5);
  group.GetRaft(kA).ChangeMembers(ListFirstNodes(5), /*max_lost_disk_count=*/1);
  group.RunTicks(ListFirstNodes(5), 5);
  CutPower(group);
  EXPECT_TRUE(group.Elect(kB, {kB, kC, kD, kE}));
}

TEST(PartialRecoveryTest, RejoiningMemberLeavesTheElectionToAnActiveMajority) {
  RaftGroup group = StartGroup(5, /*spare_count=*/0, /*max_lost_disk_count=*/1);
  group.Restart(kB);
  EXPECT_FALSE(group.Elect(kB, {kB, kC, kD, kE}));
  EXPECT_TRUE(group.Elect(kC, {kC, kD, kE}));
}

TEST(PartialRecoveryTest, VoterIsInactiveUntilItStoresTheFirstEntryOfTheWinner) {
  RaftGroup group = StartGroup(5, /*spare_count=*/0, /*max_lost_disk_count=*/1);
  for (const NodeId node : {kB, kC, kD}) group.Restart(node);
  ASSERT_TRUE(group.Elect(kB, {kB, kC, kD, kE}));
  EXPECT_TRUE(group.GetRaft(kE).is_rejoining());
  EXPECT_EQ(group.GetRaft(kE).GetHostTokens().own_token, std::nullopt);
  group.RunTicks({kB, kC, kD, kE}, 2);
  EXPECT_FALSE(group.GetRaft(kE).is_rejoining());
}

TEST(PartialRecoveryTest, VotersProveTheirListOnlyWithAMarginForTheLostDisks) {
  wire::LogMembers members = MakeFoundingMembers({0, 1, 2, 3, 4, 5}, /*max_lost_disk_count=*/2);
  VoteMap votes;
  for (const NodeId node : ListFirstNodes(5)) votes[node].response.set_has_joined(true);
  const RecoveryQuorum quorum(members, ListFirstNodes(6), votes);
  EXPECT_TRUE(quorum.Summarize().proves_member_list);

  votes[kA].response.set_has_lost_entries(true);
  EXPECT_FALSE(quorum.Summarize().proves_member_list);

  votes[kA].response.set_has_lost_entries(false);
  members.add_target(kA);
  EXPECT_FALSE(quorum.Summarize().proves_member_list);
}

}  // namespace
}  // namespace spantree
