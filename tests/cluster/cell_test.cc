#include <gmock/gmock.h>

#include "cluster/epoch_transcript.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""ms;
using Lines = EpochTranscript::Lines;

// The cell on node 3, with three writes that await their epoch.
class CellTest : public testing::Test {
 protected:
  CellTest() {
    for (int index = 0; index < 3; ++index) node.AddWrite();
  }

  EpochTranscript node{3};
  wire::AttemptId id = node.MakeId(1);
};

TEST_F(CellTest, ForwardsOneResultForAllItsPrimariesAndRepeatsItAtARetry) {
  EXPECT_EQ(node.ReceivePoll(0, id), Lines());
  EXPECT_EQ(node.ReceiveRequest(1, id), Lines{"to 10: epoch 0 advance search 0..1"});
  EXPECT_EQ(node.ReceivePoll(2, id), Lines{"to 12: epoch 0 advance search 0..1"});
  EXPECT_EQ(node.ReceiveSlotResult(0, id), Lines());
  EXPECT_EQ(node.ReceiveSlotResult(2, node.MakeId(2)), Lines());
  EXPECT_EQ(node.ReceiveSlotResult(2, id), Lines{"to 1: result 0..1 [0, 2]"});
  EXPECT_EQ(node.ReceiveSlotResult(2, id), Lines());
  EXPECT_EQ(node.ReceivePoll(2, id), Lines());
  EXPECT_EQ(node.ReceiveRequest(1, id, {2, 3}, /*is_retry=*/true), Lines{"to 1: result 0..1 [2]"});
  EXPECT_EQ(node.AdvanceTime(100ms), Lines{"to 12: epoch 0 advance"});
}

TEST_F(CellTest, StragglerDelaysTheOtherResultsOnlyBriefly) {
  node.ReceivePoll(0, id);
  node.ReceivePoll(2, id);
  node.ReceiveRequest(1, id);
  node.AdvanceTime(10ms);
  node.ReceiveSlotResult(0, id);
  EXPECT_EQ(node.AdvanceTime(5ms), Lines());
  EXPECT_EQ(node.AdvanceTime(1ms), Lines{"to 1: result 0..1 [0]"});
}

TEST_F(CellTest, SecondarySearchesAndCountsOnlyAfterAHedge) {
  node.ReceivePoll(1, id, /*is_secondary=*/true);
  EXPECT_EQ(node.ReceiveRequest(1, id), Lines());
  EXPECT_EQ(node.ReceiveSlotResult(3, id, /*is_secondary=*/true), Lines());
  EXPECT_EQ(node.ReceiveRequest(1, id, {1, 3}),
            (Lines{"to 1: result 0..1 [3] secondary=3", "to 21: epoch 0 advance search 0..1"}));
}

TEST_F(CellTest, SecondaryIsNotAskedForTheAttemptThatItIsSearching) {
  node.ReceiveRequest(1, id, {1});
  const auto receive_poll = [&](const wire::AttemptId& searched_attempt) {
    wire::ClusterMessage poll = EpochTranscript::MakePoll(1, id, /*is_secondary=*/true);
    *poll.mutable_work_request()->mutable_slots(0)->mutable_searched_attempt() = searched_attempt;
    return node.ReceiveMessage({21, ServiceKind::kShard}, poll);
  };
  EXPECT_EQ(receive_poll(id), Lines());
  EXPECT_EQ(receive_poll(node.MakeId(2)), Lines{"to 21: epoch 0 advance search 0..1"});
}

TEST_F(CellTest, CompetingCoordinatorsGetTheResultsOfTheHighestVersion) {
  node.ReceivePoll(0, id);
  node.holds_computations = true;
  node.ReceiveRequest(1, id);
  node.ReceiveRequest(2, node.MakeId(2));
  node.holds_computations = false;
  EXPECT_EQ(node.TakeActions(), Lines{"to 10: epoch 0 advance search 0..2"});
  EXPECT_EQ(node.ReceiveSlotResult(0, node.MakeId(2)),
            (Lines{"to 1: result 0..2 [0]", "to 2: result 0..2 [0]"}));
}

TEST_F(CellTest, ShardsGetADeltaOnlyAfterItsCommitAndNoLongerSearchOnItsBase) {
  node.ReceiveRequest(1, id);
  EXPECT_EQ(node.ReceiveDelta(1, 1), Lines());
  node.ApplyDelta();
  EXPECT_EQ(node.ReceivePoll(0, id), Lines());
  EXPECT_EQ(node.ReceiveRequest(2, id), Lines{"commit epoch 1"});
  EXPECT_EQ(node.ReceiveRequest(1, node.MakeId(3)), Lines());
  EXPECT_EQ(node.PublishDelta(), Lines{"to 10: epoch 1 splices=1 advance"});
  EXPECT_EQ(node.ReceivePoll(0, node.MakeId(3)), Lines{"to 10: epoch 1 advance search 1..3"});
}

TEST_F(CellTest, CommitsTheDeltaOfASilentCoordinatorInTurn) {
  EXPECT_EQ(node.ReceiveDelta(2, 1), Lines());
  EXPECT_EQ(node.AdvanceTime(250ms), Lines());
  EXPECT_EQ(node.AdvanceTime(1ms), Lines{"commit epoch 1"});
}

TEST_F(CellTest, ReplicaThatIsAheadOfTheCellGetsNoWork) {
  wire::AttemptId ahead = id;
  ahead.set_base_epoch(1);
  node.ReceivePoll(0, ahead);
  EXPECT_EQ(node.ReceiveRequest(1, id), Lines());
  EXPECT_EQ(node.AdvanceTime(100ms), Lines{"to 10: epoch 0"});
}

TEST(LaggingReplicaTest, ReadsTheLogIfItLacksManyUpdatesOfMoreThanTwoEpochs) {
  for (const auto& [epoch_count, update_count, expected] :
       {std::tuple(2, 300'000, "to 10: epoch 2 splices=2 advance"),
        std::tuple(3, 100'000, "to 10: epoch 3 splices=3 advance"),
        std::tuple(3, 200'000, "to 10: epoch 3 read_log")}) {
    ClusterOptions options;
    options.max_epoch_updates = 50'000;
    EpochTranscript node(3, options);
    const wire::AttemptId id = node.MakeId(1);
    for (int epoch = 0; epoch < epoch_count; ++epoch) {
      node.AddWrite(update_count);
      node.ReceiveDelta(1, node.state.history.last_version().value);
      node.ApplyDelta();
      node.PublishDelta();
    }
    EXPECT_EQ(node.ReceivePoll(0, id), Lines{expected});
  }
}

TEST_F(CellTest, ReportsTheShardsThatHavePolledWithinOneSecond) {
  node.unavailable_nodes = {3};  // It does not take over.
  node.ReceivePoll(0, id);
  node.AdvanceTime(600ms);
  node.ReceivePoll(2, id);
  node.AdvanceTime(600ms);
  wire::ServiceReport report;
  node.protocol.FillReport(report);
  EXPECT_THAT(report.polling_shards(), testing::ElementsAre(12));
}

TEST_F(CellTest, MergeWaitsNeitherForABusyNodeNorForASecondary) {
  node.options.cuts_per_merge_member = 1;
  node.options.min_merge_saving_links = 0;
  node.ReceiveRequest(1, id);
  node.ReceivePoll(0, id);
  node.ReceivePoll(3, id);  // During the attempt, so it remains a recent poller.
  node.ReceiveDelta(1, 1, /*link_count=*/8);
  node.ApplyDelta();
  node.PublishDelta();
  for (int index = 0; index < 3; ++index) node.AddWrite();
  id = node.MakeId(6);
  wire::ClusterMessage poll = EpochTranscript::MakePoll(0, id, /*is_secondary=*/false);
  poll.MergeFrom(EpochTranscript::MakePoll(3, id, /*is_secondary=*/true));
  node.ReceiveMessage({10, ServiceKind::kShard}, poll);
  node.ReceivePoll(1, id);
  node.ReceivePoll(2, id);
  EXPECT_EQ(node.ReceiveRequest(1, id).at(0), "to 10: epoch 1 advance search 1..6 merge 10,11,12");
  EXPECT_EQ(node.ReceivePoll(3, id), Lines{"to 13: epoch 1 advance search 1..6"});
}

// Consecutive epochs can have equal fragments or splices, which are broadcast only once.
TEST_F(CellTest, PayloadIsNoLongerOmittedForANodeThatHasMissedItsBroadcast) {
  node.options.min_broadcast_saving_bytes = 1;
  for (const uint32_t index : {0, 1, 2}) node.ReceivePoll(index, id);
  EXPECT_EQ(node.ReceiveRequest(1, id).back(), "to 12: epoch 0 omitted=1 advance search 0..1");
  wire::ClusterMessage poll = EpochTranscript::MakePoll(2, id, /*is_secondary=*/false);
  poll.mutable_work_request()->set_has_missed_broadcast(true);
  EXPECT_EQ(node.ReceiveMessage({12, ServiceKind::kShard}, poll),
            Lines{"to 12: epoch 0 advance search 0..1"});

  node.ReceiveRequest(1, node.MakeId(2));
  EXPECT_EQ(node.ReceivePoll(1, id), Lines{"to 11: epoch 0 omitted=1 advance search 0..2"});
  EXPECT_EQ(node.ReceivePoll(2, id), Lines{"to 12: epoch 0 advance search 0..2"});
}

TEST_F(CellTest, AnnouncesItsShardsAfterAnEpochWithoutARequest) {
  node.state.last_coordinator = 1;
  node.ReceivePoll(0, id);
  EXPECT_EQ(node.ReceiveDelta(1, 1), Lines{"to 1: result 0..0 []"});
}

}  // namespace
}  // namespace spantree
