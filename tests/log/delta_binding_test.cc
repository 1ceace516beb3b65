// A delta needs the commit of its inputs, and the false claim of an unbound one stops nothing.
#include <gtest/gtest.h>

#include "log/history_merge.h"
#include "log/log_cluster.h"
#include "log/witness.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""ms;

class DeltaBindingTest : public testing::Test {
 protected:
  // The leader keeps its majority for heartbeats, but commits nothing.
  void StopReplication() {
    cluster.network().SetFilter([](const sim::Envelope& envelope) {
      const bool has_entries = !envelope.message.log().raft().append_request().entries().empty();
      return has_entries ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
    });
  }
  Future<Epoch> StartDelta(uint64_t epoch, uint64_t version) {
    const Future<Epoch> future = cluster.StartCall<Epoch>(
        &LogClient::CommitDelta, DeltaRecord{Epoch(epoch), Version(version), 7, "delta"});
    cluster.world().RunFor(100ms);
    return future;
  }
  void StoreUncommittedWrite() {
    cluster.StartWrite(MakeWrite(2));
    cluster.world().RunFor(100ms);
  }
  wire::StoredLogSummary StopAndReadLog(NodeId member) {
    cluster.StopForRecovery();
    return cluster.ReadSummary(member).log();
  }

  LogCluster cluster{3, MakeOptionsWithoutEpochs()};
  const NodeId leader = cluster.WaitForLeader();
};

TEST_F(DeltaBindingTest, LeaderStoresNoDeltaOfUncommittedUpdates) {
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  StopReplication();
  StoreUncommittedWrite();
  StartDelta(/*epoch=*/1, /*version=*/2);
  const wire::StoredLogSummary log = StopAndReadLog(leader);
  EXPECT_EQ(log.last_version(), 2);
  EXPECT_EQ(log.last_epoch(), 0);
  EXPECT_LT(log.committed_version(), 2);
}

TEST_F(DeltaBindingTest, LeaderStoresNoDeltaAfterUncommittedBaseEpoch) {
  ASSERT_TRUE(cluster.Write(MakeWrite(1, 2)));
  StopReplication();
  StartDelta(/*epoch=*/1, /*version=*/2);
  StartDelta(/*epoch=*/2, /*version=*/2);
  const wire::StoredLogSummary log = StopAndReadLog(leader);
  EXPECT_EQ(log.last_epoch(), 1);
  EXPECT_EQ(log.committed_version(), 2);
  EXPECT_FALSE(log.has_unbound_delta());
}

TEST_F(DeltaBindingTest, EarlyDeltaIsAppendedAtTheCommitOfItsUpdates) {
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  StopReplication();
  StoreUncommittedWrite();
  const Future<Epoch> delta = StartDelta(/*epoch=*/1, /*version=*/2);
  cluster.network().SetFilter(nullptr);
  // This is less than the delay after which the client sends another copy.
  cluster.world().RunFor(400ms);
  ASSERT_TRUE(delta->has_value());
  EXPECT_EQ((*delta)->value(), Epoch(1));
}

TEST_F(DeltaBindingTest, UncommittedEntriesOfDeposedLeaderAreNoConflictInRecovery) {
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  StopReplication();
  StoreUncommittedWrite();
  cluster.GetMachine(leader).Crash();
  cluster.network().SetFilter(nullptr);
  const NodeId successor = cluster.WaitForLeader();
  ASSERT_TRUE(cluster.ReadBounds());
  ASSERT_TRUE(cluster.Write(MakeWrite(3)));
  EXPECT_EQ(cluster.RecoverFrom({leader, successor}).source_node(), successor);
}

// Timeline 1 ends at `position`.
wire::History MakeHistory(LogPosition position) {
  wire::History history;
  history.add_timelines()->set_number(1);
  history.mutable_timelines(0)->set_id(11);
  *history.mutable_last_position() = EncodePosition(position);
  return history;
}

constexpr LogPosition kFalseCommit = {.term = 1, .index = 28};
constexpr LogPosition kSuccessorCommit = {.term = 2, .index = 9};

TEST(FalseCommitTest, WitnessKeepsThePositionOfTheLaterTerm) {
  for (const auto& [first, second] :
       {std::pair(kFalseCommit, kSuccessorCommit), std::pair(kSuccessorCommit, kFalseCommit)}) {
    Witness witness(MakeHistory(first), /*is_confirmed=*/true);
    EXPECT_TRUE(witness.RecordCommit(/*timeline_id=*/11, second, /*members_revision=*/0,
                                     /*first_release_recovery_count=*/0));
    EXPECT_EQ(DecodePosition(witness.GetHistory().last_position()), kSuccessorCommit);
  }
}

TEST(FalseCommitTest, HistoryThatItHasSupersededContinues) {
  wire::History history = MakeHistory({.term = 3, .index = 200});
  wire::Timeline& timeline = *history.add_timelines();
  timeline.set_number(2);
  timeline.set_id(22);
  *timeline.mutable_base_position() = EncodePosition(kSuccessorCommit);
  *timeline.mutable_committed_position() = EncodePosition(kSuccessorCommit);
  wire::History superseded = history;
  *superseded.mutable_superseded_by() = MakeHistory(kFalseCommit);
  wire::History claimant = MakeHistory(kFalseCommit);

  MergeHistory(claimant, superseded);
  EXPECT_EQ(claimant.SerializeAsString(), history.SerializeAsString());
  MergeHistory(superseded, MakeHistory(kFalseCommit));
  EXPECT_EQ(superseded.SerializeAsString(), history.SerializeAsString());
}

TEST(FalseCommitTest, TermsAreNotComparedOutsideAKnownTimeline) {
  wire::History history = MakeHistory(kSuccessorCommit);
  EXPECT_TRUE(ContainsPosition(history, 1, kFalseCommit));
  EXPECT_FALSE(ContainsPosition(history, 1, {.term = 2, .index = 10}));
  history.clear_timelines();
  EXPECT_FALSE(ContainsPosition(history, 0, kFalseCommit));
}

}  // namespace
}  // namespace spantree
