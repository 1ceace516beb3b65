// Schedules of member changes, and of their interplay with rejoining and recovery elections.
#include "log/raft_scenario.h"

namespace spantree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Packet = RaftGroup::Packet;

const auto& GetVoters(RaftGroup& group, NodeId node) {
  return group.GetRaft(node).GetMembers().voters();
}

// A commits `target` on `nodes`. The first step of the change waits for A's next tick.
void StartChange(RaftGroup& group, const std::set<NodeId>& target, const std::set<NodeId>& nodes) {
  group.known_members() = group.GetRaft(kA).GetCommittedMembers();
  group.ChangeMembers(kA, target);
  group.Settle(nodes);
  EXPECT_THAT(group.GetRaft(kA).GetCommittedMembers().target(), testing::ElementsAreArray(target));
}

void RestartEmpty(RaftGroup& group, NodeId node) {
  group.GetDisk(node) = {};
  group.Restart(node);
}

TEST(MemberChangeTest, LearnerNeitherDelaysCommitsNorCountsTowardThem) {
  RaftGroup group = StartGroup(3, 1);
  StartChange(group, {kA, kB, kD}, {kA, kB, kC});
  group.Propose(kA, "x");
  group.RunTicks({kA, kC}, 20);
  EXPECT_THAT(GetVoters(group, kA), ElementsAre(kA, kB, kC));

  group.RunTicks({kA, kC, kD}, 1);
  ASSERT_FALSE(group.GetRaft(kD).is_rejoining());
  group.Propose(kA, "y");
  group.Settle({kA, kD});
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("x"));

  group.RunTicks({kA, kB, kC, kD}, 20);
  EXPECT_THAT(GetVoters(group, kD), ElementsAre(kA, kB, kD));
}

TEST(MemberChangeTest, LeaderChangesNothingBeforeItHasCommittedInItsTerm) {
  RaftGroup group = StartGroup(4, 2);
  StartChange(group, {kA, kB, kC, kD, kE, kF}, {kA, kB, kC, kD});
  group.RunTicks({kA, kB, kC, kD, kE, kF}, 1);
  group.RunTicks({kA, kE}, 1);
  ASSERT_THAT(GetVoters(group, kE), ElementsAre(kA, kB, kC, kD, kE));

  // If B added F, then B, C and F would be a majority, and so would A, D and E.
  ASSERT_TRUE(group.Elect(kB, {kB, kC, kD}));
  group.Propose(kB, "x");
  group.RunTicks({kB, kC, kF}, 5);
  EXPECT_THAT(group.GetCommittedPayloads(), IsEmpty());
  EXPECT_TRUE(group.Elect(kA, {kA, kD, kE}));
}

// A deposed leader may hold a list that this term has overwritten, and no witness would refuse it.
TEST(MemberChangeTest, LeaderChangesNothingBeforeAnEntryOfItsTermIsWitnessed) {
  RaftGroup group = StartGroup(4);
  StartChange(group, {kA, kB, kD}, {kA, kB, kC, kD});
  const LogIndex last_index = group.GetRaft(kB).log().GetLastIndex();
  group.GetRaft(kB).SetWitnessedIndex(last_index);
  ASSERT_TRUE(group.Elect(kB, {kB, kC, kD}));
  group.RunTicks({kB, kC, kD}, 20);
  EXPECT_THAT(GetVoters(group, kB), ElementsAre(kA, kB, kC, kD));

  group.GetRaft(kB).SetWitnessedIndex(last_index + 1);
  group.RunTicks({kB, kC, kD}, 20);
  EXPECT_THAT(GetVoters(group, kB), ElementsAre(kA, kB, kD));
}

// The majority that includes the removed nodes stores nothing.
TEST(MemberChangeTest, HalfOfTheVotersStayUntilTheirListIsWitnessed) {
  RaftGroup group = StartGroup(3, 2);
  const std::set<NodeId> nodes = {kA, kB, kD, kE};
  group.GetRaft(kA).SetWitnessedIndex(0, /*majority_index=*/UINT64_MAX);
  StartChange(group, {kA, kB, kD}, {kA, kB});
  group.RunTicks(nodes, 20);
  EXPECT_THAT(GetVoters(group, kA), ElementsAre(kA, kB, kD));
  EXPECT_THAT(group.GetRaft(kA).GetMembers().unwitnessed_voters(), ElementsAre(kD));

  group.GetRaft(kA).SetWitnessedIndex(UINT64_MAX);
  group.RunTicks(nodes, 2);
  EXPECT_THAT(group.GetRaft(kA).GetMembers().unwitnessed_voters(), IsEmpty());

  group.GetRaft(kA).SetWitnessedIndex(0, /*majority_index=*/UINT64_MAX);
  StartChange(group, {kA, kC, kE}, nodes);
  group.RunTicks({kA, kB, kC, kD, kE}, 40);
  EXPECT_THAT(GetVoters(group, kA), ElementsAre(kA, kC, kD, kE));

  group.GetRaft(kA).SetWitnessedIndex(UINT64_MAX);
  group.RunTicks({kA, kB, kC, kD, kE}, 20);
  EXPECT_THAT(GetVoters(group, kA), ElementsAre(kA, kC, kE));
}

TEST(MemberChangeTest, NextStepWaitsForTheCommitAndAnUncommittedStepIsReverted) {
  RaftGroup group = StartGroup(3, 2);
  StartChange(group, {kA, kB, kC, kD, kE}, {kA, kB, kC});
  group.RunTicks({kA, kB, kC, kD, kE}, 1);
  // After two steps A, D and E would be a majority, while B and C still are one.
  group.Propose(kA, "x");
  group.RunTicks({kA, kD, kE}, 5);
  EXPECT_THAT(GetVoters(group, kA), ElementsAre(kA, kB, kC, kD));

  ASSERT_TRUE(group.Elect(kB, {kB, kC}));
  group.Propose(kB, "y");
  group.RunTicks({kA, kB, kC}, 5);
  EXPECT_THAT(GetVoters(group, kA), ElementsAre(kA, kB, kC));
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("y"));
}

TEST(MemberChangeTest, VoterIsNotRemovedWhileTheOthersCannotCommit) {
  RaftGroup group = StartGroup(3);
  group.RunTicks({kA, kB}, 20);
  StartChange(group, {kA, kC}, {kA, kB});
  group.RunTicks({kA, kB}, 20);
  EXPECT_THAT(GetVoters(group, kA), ElementsAre(kA, kB, kC));
  group.RunTicks({kA, kB, kC}, 20);
  EXPECT_THAT(GetVoters(group, kA), ElementsAre(kA, kC));
}

TEST(MemberChangeTest, RemovedMembersDoNotDeposeTheLeader) {
  RaftGroup group = StartGroup(5);
  StartChange(group, {kA}, {kA, kB, kC});
  group.RunTicks({kA, kB, kC}, 20);
  ASSERT_THAT(GetVoters(group, kA), ElementsAre(kA));
  const Term term = group.GetRaft(kA).term();
  group.RunTicks({kB, kC, kD, kE}, 100);
  group.RunTicks({kA, kB, kC, kD, kE}, 100);
  EXPECT_FALSE(HasLeader(group, {kB, kC, kD, kE}));
  EXPECT_EQ(group.GetRaft(kA).term(), term);
}

TEST(MemberChangeTest, EmptiedFormerFoundersFormNoHistory) {
  RaftGroup group = StartGroup(3, 3);
  // C is down throughout, and keeps the founding list.
  StartChange(group, {kD, kE, kF}, {kA, kB});
  group.RunTicks({kA, kB, kD, kE, kF}, 40);
  ASSERT_THAT(GetVoters(group, kD), ElementsAre(kD, kE, kF));
  group.Restart(kC);
  for (const NodeId founder : {kA, kB, kC}) {
    RestartEmpty(group, founder);
    group.RunTicks({kA, kB, kC}, 100);
    EXPECT_FALSE(HasLeader(group, {kA, kB, kC})) << "founder=" << founder;
  }
}

TEST(MemberChangeTest, MemberThatKnowsOfItsRemovalCompletesNoRecoveryElection) {
  RaftGroup group = StartGroup(3, 3);
  const StoredLog old_disk = group.GetDisk(kB);
  StartChange(group, {kD, kE, kF}, {kA, kB});
  group.RunTicks({kA, kB, kD, kE, kF}, 40);
  group.GetDisk(kB) = old_disk;
  group.Restart(kB);
  group.known_members() = group.GetRaft(kD).GetCommittedMembers();
  RestartEmpty(group, kA);
  group.RunTicks({kA, kB, kC}, 100);
  EXPECT_FALSE(HasLeader(group, {kA, kB, kC}));
}

TEST(MemberChangeTest, HalfOfTheVotersRestoreTheOthersOnlyIfNoChangeIsInProgress) {
  RaftGroup group = StartGroup(2);
  RestartEmpty(group, kB);
  ASSERT_TRUE(group.Elect(kA, {kA, kB}));
  group.RunTicks({kA, kB}, 5);

  StartChange(group, {kA}, {kA, kB});
  group.RunTicks({kA, kB}, 5);
  ASSERT_THAT(GetVoters(group, kA), ElementsAre(kA));
  RestartEmpty(group, kA);
  EXPECT_FALSE(group.Elect(kB, {kA, kB}));
}

TEST(MemberChangeTest, RecoveryElectionVoidsAForgottenVoteForACandidateOfAnotherList) {
  RaftGroup group = StartGroup(3, 1);
  StartChange(group, {kA, kB, kC, kD}, {kA, kB, kC});
  group.RunTicks({kA, kB, kC, kD}, 1);
  // Only D stores the entry that makes it a voter.
  group.Tick(kA);
  for (const Packet& packet : std::exchange(group.packets(), {})) {
    if (packet.destination == kD) group.Deliver(packet);
  }
  group.Settle({kD});
  group.Restart(kA);
  ASSERT_THAT(GetVoters(group, kA), ElementsAre(kA, kB, kC));

  // C votes for D in two terms, and then loses its disk. B's request is delayed.
  const Term term = group.GetRaft(kB).term();
  Packet delayed_request;
  for (int tick = 0; tick < 100 && group.GetRaft(kC).term() < term + 2; ++tick) {
    for (const NodeId node : {kB, kC, kD}) group.Tick(node);
    group.Settle({kB, kC, kD}, [&](const Packet& packet) {
      if (packet.sender != kD) return packet.body.has_vote_response();
      if (packet.destination != kB || packet.body.vote_request().is_pre_vote()) return true;
      delayed_request = packet;
      return false;
    });
  }
  ASSERT_EQ(delayed_request.body.term(), term + 2);
  RestartEmpty(group, kC);

  ASSERT_TRUE(group.Elect(kA, {kA, kB, kC}));
  group.Propose(kA, "x");
  group.RunTicks({kA, kC}, 3);
  ASSERT_THAT(group.GetCommittedPayloads(), ElementsAre("x"));
  group.Deliver(delayed_request);
  group.Settle({kB, kD});
  EXPECT_FALSE(group.GetRaft(kD).IsLeader());
}

// Of A and B, and the learner C, which has caught up. A's next tick makes C a voter.
RaftGroup PrepareThirdVoter() {
  RaftGroup group = StartGroup(2, 1);
  StartChange(group, {kA, kB, kC}, {kA, kB});
  group.Tick(kA);
  group.Settle({kA, kB, kC});
  EXPECT_FALSE(group.GetRaft(kC).is_rejoining());
  EXPECT_THAT(GetVoters(group, kA), ElementsAre(kA, kB));
  return group;
}

void RestartWithOldDisk(RaftGroup& group, NodeId node, const StoredLog& old_disk) {
  group.GetDisk(node) = old_disk;
  for (const NodeId member : group.members()) group.Restart(member);
  group.packets().clear();
}

void ExpectCommittedAfterRecovery(RaftGroup& group, std::vector<std::string> payloads) {
  group.RunTicks({kA, kB, kC}, 100);
  for (const NodeId node : group.members()) {
    if (group.GetRaft(node).IsLeader()) group.Propose(node, "last");
  }
  group.Settle({kA, kB, kC});
  payloads.emplace_back("last");
  EXPECT_EQ(group.GetCommittedPayloads(), payloads);
}

TEST(MemberChangeTest, RecoveryElectionWaitsForALearnerThatMayHaveBecomeAVoter) {
  RaftGroup group = PrepareThirdVoter();
  const StoredLog old_disk = group.GetDisk(kA);
  group.RunTicks({kA, kC}, 1);
  group.Propose(kA, "x");
  group.Settle({kA, kC});
  ASSERT_THAT(group.GetCommittedPayloads(), ElementsAre("x"));

  RestartWithOldDisk(group, kA, old_disk);
  group.RunTicks({kA, kB}, 100);
  EXPECT_THAT(group.GetRaft(kB).failed_pre_vote().silent_voters, ElementsAre(kC));
  ExpectCommittedAfterRecovery(group, {"x"});
}

TEST(MemberChangeTest, LearnerWithTheLongestLogDoesNotBlockARecoveryElection) {
  RaftGroup group = PrepareThirdVoter();
  const StoredLog old_disk = group.GetDisk(kA);
  group.Propose(kA, "x");
  group.Settle({kA, kC});
  RestartWithOldDisk(group, kA, old_disk);
  ExpectCommittedAfterRecovery(group, {});
}

TEST(MemberChangeTest, NewVoterCountsOnlyOnceItStoresTheListThatAddsIt) {
  RaftGroup group = PrepareThirdVoter();
  group.Propose(kA, "x");
  group.Settle({kA, kC});
  group.Tick(kA);
  ASSERT_THAT(GetVoters(group, kA), ElementsAre(kA, kB, kC));
  group.Settle({kA});
  EXPECT_THAT(group.GetCommittedPayloads(), IsEmpty());
  group.RunTicks({kA, kC}, 3);
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("x"));
}

TEST(MemberChangeTest, RecoveryElectionWaitsForAVoterWhoseRemovalMayBeUncommitted) {
  RaftGroup group = StartGroup(3);
  StartChange(group, {kA, kB}, {kA, kB, kC});
  const StoredLog old_disk = group.GetDisk(kB);
  group.RunTicks({kA}, 1);
  ASSERT_THAT(GetVoters(group, kA), ElementsAre(kA, kB));
  group.GetRaft(kC).SetWitnessedIndex(0);
  ASSERT_TRUE(group.Elect(kC, {kB, kC}));
  group.Propose(kC, "x");
  group.RunTicks({kB, kC}, 3);
  ASSERT_THAT(group.GetCommittedPayloads(), ElementsAre("x"));

  RestartWithOldDisk(group, kB, old_disk);
  group.RunTicks({kA, kB}, 100);
  EXPECT_THAT(group.GetRaft(kA).failed_pre_vote().silent_voters, ElementsAre(kC));
  ExpectCommittedAfterRecovery(group, {"x"});
}

TEST(MemberChangeTest, RecoveryElectionOmitsAVoterWhoseRemovalIsKnownToBeCommitted) {
  RaftGroup group = StartGroup(3);
  StartChange(group, {kA, kB}, {kA, kB});
  group.RunTicks({kA, kB}, 1);
  group.known_members() = group.GetRaft(kA).GetCommittedMembers();
  ASSERT_THAT(group.known_members().voters(), ElementsAre(kA, kB));
  ASSERT_THAT(group.GetRaft(kA).GetMembers().target(), ElementsAre(kA, kB));
  for (const NodeId node : {kA, kB}) group.Restart(node);
  EXPECT_TRUE(group.Elect(kA, {kA, kB}));
}

}  // namespace
}  // namespace spantree
