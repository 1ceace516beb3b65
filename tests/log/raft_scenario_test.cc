// Schedules that have broken Raft implementations, and the cases of the rejoining rule.
#include "log/raft_scenario.h"

namespace spantree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Packet = RaftGroup::Packet;

// "x" is committed on A and B; C has not seen it.
RaftGroup CommitWithoutC() {
  RaftGroup group = StartGroup(3);
  group.Propose(kA, "x");
  group.Settle({kA, kB});
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("x"));
  return group;
}

void CorruptLastEntry(RaftGroup& group, NodeId node) {
  StoredLog& disk = group.GetDisk(node);
  disk.hard_state.lost_position = disk.entries.back().header.GetPosition();
  disk.entries.pop_back();
}

TEST(RaftScenarioTest, StaleEntryOfAFollowerDoesNotCountAsAMatch) {
  RaftGroup group = StartGroup(3);
  // A stores three entries that reach nobody.
  for (const char* payload : {"stale 1", "stale 2", "stale 3"}) group.Propose(kA, payload);
  group.Settle({kA});
  // B takes over, and appends "x" at an index at which A has a stale entry.
  ASSERT_TRUE(group.Elect(kB, {kB, kC}));
  group.RunTicks({kB, kC}, 1);
  const LogIndex index = group.Propose(kB, "x");
  group.Settle({kB});
  ASSERT_LT(index, group.GetRaft(kA).log().GetLastIndex());

  // A hears only heartbeats. Its log is longer, but it must neither report nor commit any of it.
  group.Tick(kB);
  group.Settle({kA, kB},
               [](const Packet& packet) { return !packet.body.append_request().has_previous(); });
  EXPECT_EQ(group.GetRaft(kA).leader(), kB);
  EXPECT_THAT(group.GetCommittedPayloads(), IsEmpty());

  group.RunTicks({kA, kB}, 2);
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("x"));
  EXPECT_EQ(group.GetRaft(kA).log().GetLastIndex(), index);
}

// Figure 8 of the Raft paper.
TEST(RaftScenarioTest, EntryOfAnEarlierTermIsNotCommittedByCountingReplicas) {
  RaftGroup group = StartGroup(5);
  // (a) A replicates "x" to B only. It is large enough to fill a request alone.
  const LogIndex index = group.Propose(kA, std::string(1 << 20, 'x'));
  group.Settle({kA, kB});
  // (b) E is elected by C and D, and stores its own entry at that index.
  ASSERT_TRUE(group.Elect(kE, {kC, kD, kE}));
  // (c) A is elected again and brings "x" to C, a majority, but not its new term's entry.
  ASSERT_TRUE(group.Elect(kA, {kA, kB, kC}));
  const Term term = group.GetRaft(kA).term();
  for (int round = 0; round < 3; ++round) {
    group.Tick(kA);
    group.Settle({kA, kB, kC}, [&](const Packet& packet) {
      const wire::AppendRequest& request = packet.body.append_request();
      const bool would_store_new_entry =
          request.previous().index() == index && group.GetRaft(kC).log().GetLastIndex() == index;
      return packet.destination != kC || !would_store_new_entry;
    });
  }
  ASSERT_EQ(group.GetRaft(kC).log().durable_index(), index);
  ASSERT_LT(group.GetRaft(kC).log().GetLastHeader().term, term);
  EXPECT_LT(group.GetRaft(kA).commit_index(), index);

  // (d) E is elected again and replaces "x" everywhere.
  ASSERT_TRUE(group.Elect(kE, {kC, kD, kE}));
  group.RunTicks({kA, kB, kC, kD, kE}, 3);
  EXPECT_GT(group.GetRaft(kA).commit_index(), index);
  EXPECT_THAT(group.GetCommittedPayloads(), IsEmpty());
}

TEST(RaftScenarioTest, IsolatedMemberDoesNotDeposeTheLeaderWhenItReturns) {
  RaftGroup group = StartGroup(3);
  const Term term = group.GetRaft(kA).term();
  group.RunTicks({kC}, 100);
  group.RunTicks({kC, kB, kA}, 20);
  EXPECT_TRUE(group.GetRaft(kA).IsLeader());
  EXPECT_EQ(group.GetRaft(kC).term(), term);
}

TEST(RaftScenarioTest, IsolatedLeaderConfirmsNoReadAndStepsDown) {
  RaftGroup group = StartGroup(3);
  group.StartRead(kA);
  group.Settle({kA, kB});
  EXPECT_EQ(group.confirmed_read_count(), 1);
  group.StartRead(kA);
  group.RunTicks({kA}, 20);
  EXPECT_EQ(group.confirmed_read_count(), 1);
  EXPECT_FALSE(group.GetRaft(kA).IsLeader());
}

TEST(RaftScenarioTest, LeaderCommitsThroughItsFollowersBeforeItsOwnWrite) {
  RaftGroup group = StartGroup(3);
  const LogIndex index = group.Propose(kA, "x");
  for (const Packet& packet : std::exchange(group.packets(), {})) group.Deliver(packet);
  for (const NodeId follower : {kB, kC}) {
    EXPECT_LT(group.GetRaft(kA).commit_index(), index);
    group.AdvanceDisk(follower);
    for (const Packet& packet : std::exchange(group.packets(), {})) group.Deliver(packet);
  }
  EXPECT_EQ(group.GetRaft(kA).commit_index(), index);
  EXPECT_LT(group.GetRaft(kA).log().durable_index(), index);
}

TEST(RaftScenarioTest, EntryThatAwaitsItsRoundIsReplicatedWithoutADiskRead) {
  RaftGroup group = StartGroup(3);
  group.Propose(kA, "x");
  const LogIndex index = group.Propose(kA, "y");
  group.AdvanceDisk(kA);
  group.AdvanceDisk(kA);
  group.GetRaft(kA).EvictPayloads(0);
  group.Settle({kA, kB, kC});
  EXPECT_EQ(group.GetRaft(kA).commit_index(), index);
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("x", "y"));
}

// Returns the followers that A asks to start an election while it exchanges messages with `nodes`.
std::set<NodeId> RunUntilLeaderStepsDown(RaftGroup& group, const std::set<NodeId>& nodes) {
  std::set<NodeId> successors;
  for (int tick = 0; tick < 20 && group.GetRaft(kA).IsLeader(); ++tick) {
    group.Tick(kA);
    group.Settle(nodes, [&](const Packet& packet) {
      if (packet.body.append_request().starts_election()) successors.insert(packet.destination);
      return true;
    });
  }
  EXPECT_FALSE(group.GetRaft(kA).IsLeader());
  return successors;
}

// With equal logs, the leader prefers the highest id.
TEST(StepDownTest, SuccessorIsNeitherStalledNorStopping) {
  RaftGroup group = StartGroup(5);
  group.GetRaft(kE).SetStorageStalled(true);
  group.GetRaft(kD).SetStopping();
  group.RunTicks({kA, kB, kC, kD, kE}, 2);
  group.GetRaft(kA).SetDiskNearlyFull(true);
  EXPECT_THAT(RunUntilLeaderStepsDown(group, {kA, kB, kC, kD, kE}), ElementsAre(kC));
  EXPECT_TRUE(group.GetRaft(kC).IsLeader());
}

// A transport that holds a request until its payload arrives delivers the round as a heartbeat.
TEST(RaftScenarioTest, ConfirmationThatOvertakesItsRequestCommitsAndResendsNothing) {
  RaftGroup group = StartGroup(3);
  const LogIndex index = group.Propose(kA, "x");
  group.StartRead(kA);
  group.AdvanceDisk(kA);
  const std::vector<Packet> held_packets = std::exchange(group.packets(), {});
  for (const Packet& packet : held_packets) {
    Packet heartbeat{packet.sender, packet.destination};
    heartbeat.body.set_term(packet.body.term());
    wire::AppendRequest& request = *heartbeat.body.mutable_append_request();
    request.set_needs_response(true);
    request.set_confirmation_round(packet.body.append_request().confirmation_round());
    group.Deliver(heartbeat);
  }
  group.Settle({kA, kB, kC}, [](const Packet& packet) {
    EXPECT_THAT(packet.body.append_request().entries(), IsEmpty());
    return true;
  });
  EXPECT_EQ(group.confirmed_read_count(), 1);
  EXPECT_LT(group.GetRaft(kA).commit_index(), index);

  group.packets() = held_packets;
  group.Settle({kA, kB, kC});
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("x"));
}

TEST(RejoiningTest, BootstrapNeedsAllMembers) {
  RaftGroup group(3);
  group.RunTicks({kA, kB}, 100);
  EXPECT_FALSE(HasLeader(group, {kA, kB}));
  group.RunTicks({kA, kB, kC}, 20);
  EXPECT_TRUE(HasLeader(group, {kA, kB, kC}));
}

TEST(RejoiningTest, RestartedMemberDoesNotCountTowardItsOwnAdmission) {
  RaftGroup group = StartGroup(3);
  group.Restart(kB);
  group.Propose(kA, "x");
  group.RunTicks({kA, kB}, 5);
  EXPECT_EQ(group.GetRaft(kB).log().durable_index(), group.GetRaft(kA).log().GetLastIndex());
  EXPECT_TRUE(group.GetRaft(kB).is_rejoining());
  EXPECT_THAT(group.GetCommittedPayloads(), IsEmpty());

  group.RunTicks({kA, kB, kC}, 2);
  EXPECT_FALSE(group.GetRaft(kB).is_rejoining());
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("x"));
}

TEST(RejoiningTest, NoDiscardRemovesAnEntryThatWasReportedToTheLeader) {
  RaftGroup group = StartGroup(3);
  const LogIndex reported_index = group.Propose(kA, "x");
  group.Propose(kA, "y");
  group.Settle({kA});
  group.Restart(kA);
  Raft& follower = group.GetRaft(kA);
  wire::RaftMessage message;
  message.set_term(follower.term() + 1);
  *message.mutable_append_request()->mutable_previous() =
      EncodePosition(follower.log().GetHeader(reported_index).GetPosition());
  group.Deliver({kB, kA, message});
  for (int discard_count = 0; discard_count < 2; ++discard_count) {
    follower.DiscardEntriesAfter(reported_index - 1);
    EXPECT_EQ(follower.log().GetLastIndex(), reported_index);
  }
}

TEST(RejoiningTest, DeposedLeaderCannotAdmitAnEmptiedMember) {
  RaftGroup group = StartGroup(3);
  ASSERT_TRUE(group.Elect(kC, {kB, kC}));
  group.Propose(kC, "x");
  group.RunTicks({kB, kC}, 2);
  group.GetDisk(kB) = {};
  group.Restart(kB);

  // A still believes that it leads, and B has forgotten the term that says otherwise.
  group.Propose(kA, "y");
  group.RunTicks({kA, kB}, 100);
  EXPECT_TRUE(group.GetRaft(kB).is_rejoining());
  group.RunTicks({kA, kB, kC}, 40);
  EXPECT_FALSE(group.GetRaft(kB).is_rejoining());
  EXPECT_THAT(group.GetCommittedPayloads(), ElementsAre("x"));
}

TEST(RejoiningTest, AdmissionOfAPreviousBootIsIgnored) {
  RaftGroup group = StartGroup(3);
  group.Restart(kB);
  std::vector<Packet> recorded;
  group.Tick(kA);
  group.Settle({kA, kB, kC}, [&](const Packet& packet) {
    if (packet.destination == kB) recorded.push_back(packet);
    return true;
  });
  ASSERT_FALSE(group.GetRaft(kB).is_rejoining());

  group.Restart(kB);
  for (const Packet& packet : recorded) group.Deliver(packet);
  group.Settle({kB});
  EXPECT_TRUE(group.GetRaft(kB).is_rejoining());
}

TEST(RejoiningTest, RecoveryVoteRequestOfAPreviousBootIsRefused) {
  RaftGroup group(3);
  std::optional<Packet> request;
  while (!request) {
    group.Tick(kA);
    group.Settle({kA, kB, kC}, [&](const Packet& packet) {
      if (packet.destination != kB || packet.body.vote_request().voter_nonce() == 0) return true;
      request = packet;
      return false;
    });
  }
  group.Restart(kB);
  group.Deliver(*request);
  group.Settle({kA, kB, kC});
  EXPECT_FALSE(group.GetRaft(kA).IsLeader());
  group.RunTicks({kA, kB, kC}, 40);
  EXPECT_TRUE(HasLeader(group, {kA, kB, kC}));
}

TEST(RejoiningTest, VotesForAPreviousBootOfTheCandidateAreIgnored) {
  RaftGroup group(3);
  std::vector<Packet> votes;
  while (!group.GetRaft(kA).IsLeader()) {
    group.Tick(kA);
    group.Settle({kA, kB, kC}, [&](const Packet& packet) {
      if (packet.body.has_vote_response()) votes.push_back(packet);
      return true;
    });
  }
  group.GetDisk(kA) = {};
  group.Restart(kA);
  group.RunTicks({kA}, 10);
  for (const Packet& vote : votes) group.Deliver(vote);
  group.Settle({kA});
  EXPECT_FALSE(group.GetRaft(kA).IsLeader());
}

TEST(RejoiningTest, LeaderWithOnlyRejoiningFollowersRecoversThroughAnElection) {
  RaftGroup group = CommitWithoutC();
  const Term term = group.GetRaft(kA).term();
  group.GetDisk(kB) = {};
  group.Restart(kB);
  group.Restart(kC);
  group.RunTicks({kA, kB, kC}, 30);
  for (const NodeId node : group.members()) {
    EXPECT_GT(group.GetRaft(node).term(), term);
    EXPECT_TRUE(group.GetRaft(node).IsCurrent());
  }
}

TEST(RejoiningTest, OnlyTheHighestLogWinsAfterAllRestart) {
  RaftGroup group = CommitWithoutC();
  group.GetDisk(kA) = {};
  for (const NodeId node : group.members()) group.Restart(node);
  EXPECT_FALSE(group.Elect(kA, {kA, kB, kC}));
  EXPECT_FALSE(group.Elect(kC, {kA, kB, kC}));
  EXPECT_FALSE(group.Elect(kB, {kB, kC}));
  EXPECT_TRUE(group.Elect(kB, {kA, kB, kC}));
}

TEST(RejoiningTest, LogThatLacksEntriesLostByAMajorityDoesNotWin) {
  RaftGroup group = CommitWithoutC();
  CorruptLastEntry(group, kA);
  CorruptLastEntry(group, kB);
  for (const NodeId node : group.members()) group.Restart(node);
  group.RunTicks({kA, kB, kC}, 200);
  EXPECT_FALSE(HasLeader(group, {kA, kB, kC}));
}

TEST(RejoiningTest, LostEntryThatWasNeverCommittedDoesNotBlockRecovery) {
  RaftGroup group = StartGroup(3);
  group.Propose(kA, "x");
  group.Settle({kA});
  CorruptLastEntry(group, kA);
  for (const NodeId node : group.members()) group.Restart(node);
  group.RunTicks({kA, kB, kC}, 20);
  EXPECT_TRUE(HasLeader(group, {kA, kB, kC}));
  EXPECT_EQ(group.GetDisk(kA).hard_state.lost_position, LogPosition());
}

}  // namespace
}  // namespace spantree
