#include <gtest/gtest.h>

#include "cluster/epoch_transcript.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""ms;
using Lines = EpochTranscript::Lines;

Lines SendToEach(const std::vector<NodeId>& nodes, std::string_view message) {
  Lines lines;
  for (const NodeId node : nodes) lines.push_back(fmt::format("to {}: {}", node, message));
  return lines;
}

void FinishEpoch(EpochTranscript& node, uint64_t version) {
  node.ReceiveCellResult(3, node.MakeId(version), {0, 1, 2, 3});
  node.ApplyDelta();
  node.PublishDelta();
}

TEST(CoordinatorTest, HedgesAndRetriesUntilResultsOfItsAttemptCoverEverySlot) {
  EpochTranscript node(1);
  const wire::AttemptId id = node.MakeId(1);
  EXPECT_EQ(node.AddWrite(), SendToEach({2, 3, 4}, "request 0..1 []"));
  EXPECT_EQ(node.AdvanceTime(8ms), Lines());
  EXPECT_EQ(node.ReceiveCellResult(2, id, {0, 2}), Lines());
  EXPECT_EQ(node.AdvanceTime(3ms), SendToEach({2, 3, 4}, "request 0..1 [1, 3]"));
  EXPECT_EQ(node.ReceiveCellResult(3, id, {1}), Lines());

  std::array other_ids = {id, id, id};
  other_ids[0].set_tour_hash(id.tour_hash() + 1);
  other_ids[1].set_base_version(1);
  other_ids[2].set_base_epoch(1);
  for (const auto& other_id : other_ids)
    EXPECT_EQ(node.ReceiveCellResult(3, other_id, {3}), Lines());
  EXPECT_EQ(node.AdvanceTime(115ms), SendToEach({2, 3, 4}, "retry 0..1 [3]"));
  EXPECT_EQ(node.ReceiveCellResult(2, id, {3}, /*is_from_secondary=*/true),
            (Lines{"to [2, 3]: delta 0..1", "to [4]: delta 0..1", "commit epoch 1"}));
  node.ApplyDelta();
  node.PublishDelta();
  EXPECT_EQ(node.AddWrite(), SendToEach({2, 3}, "request 1..2 [3]"));
}

TEST(CoordinatorTest, HedgesLaterWhileHedgesOvertakeNoPrimary) {
  EpochTranscript node(1);
  uint64_t version = 0;
  // Returns the number of hedged epochs. The last slot takes 2.5 times as long as the others.
  const auto run_epochs = [&](int count) {
    int hedge_count = 0;
    for (; count > 0; --count) {
      node.AddWrite();
      const wire::AttemptId id = node.MakeId(++version);
      node.AdvanceTime(10ms);
      node.ReceiveCellResult(2, id, {0, 1, 2});
      hedge_count += node.AdvanceTime(15ms).empty() ? 0 : 1;
      node.ReceiveCellResult(3, id, {3});
      node.ApplyDelta();
      node.PublishDelta();
    }
    return hedge_count;
  };
  // After eight of them, about one epoch in twelve tries a shorter delay.
  EXPECT_EQ(run_epochs(30), 10);

  node.AddWrite();
  node.ReceiveCellResult(2, node.MakeId(++version), {1, 2, 3});
  EXPECT_FALSE(node.AdvanceTime(1ms).empty());
  node.ReceiveCellResult(2, node.MakeId(version), {0}, /*is_from_secondary=*/true);
  node.ApplyDelta();
  node.PublishDelta();
  EXPECT_EQ(run_epochs(30), 5);
}

TEST(CoordinatorTest, RetriesItsCommitAndStartsTheNextAttemptOnlyAfterIt) {
  EpochTranscript node(1);
  node.AddWrite();
  node.ReceiveCellResult(2, node.MakeId(1), {0, 1, 2, 3});
  EXPECT_EQ(node.AddWrite(), Lines());
  EXPECT_EQ(node.ApplyDelta(), Lines());
  node.protocol.HandleCommitError(node.state.pending->delta, {wire::UNAVAILABLE});
  EXPECT_EQ(node.AdvanceTime(1000ms), Lines{"commit epoch 1"});
  EXPECT_EQ(node.PublishDelta(), SendToEach({2, 3}, "request 1..2 []"));
}

TEST(CoordinatorTest, DropsItsPlanAtTheDeltaOfACompetingCoordinator) {
  EpochTranscript node(1);
  node.AddWrite();
  node.AddWrite();
  node.holds_computations = true;
  node.ReceiveCellResult(2, node.MakeId(1), {0, 1, 2, 3});
  node.ReceiveDelta(2, 1, /*link_count=*/1);
  node.holds_computations = false;
  EXPECT_EQ(node.ApplyDelta(), Lines());
  EXPECT_EQ(node.PublishDelta(), SendToEach({2, 3, 4}, "request 1..2 []"));
}

TEST(CoordinatorTest, EpochHasNoMoreUpdatesThanTheNodesReserveMemoryFor) {
  EpochTranscript node(1);
  node.context.topology.max_epoch_update_count = 2;
  for (int index = 0; index < 5; ++index) node.AddWrite();
  node.ReceiveCellResult(2, node.MakeId(1), {0, 1, 2, 3});
  node.ApplyDelta();
  EXPECT_EQ(node.PublishDelta(), SendToEach({2, 3}, "request 1..3 []"));
}

TEST(CoordinatorTest, SmallAttemptAfterALargeEpochWaitsForTheUpdatesThatItHasReleased) {
  EpochTranscript node(1);
  node.AddWrite(100'000);
  node.AdvanceTime(600ms);
  FinishEpoch(node, 100'000);
  EXPECT_EQ(node.AddWrite(10'000), Lines());
  EXPECT_EQ(node.AdvanceTime(45ms), Lines());
  EXPECT_EQ(node.AddWrite(40'000), Lines());
  EXPECT_EQ(node.AdvanceTime(5ms), SendToEach({2, 3}, "request 1..150000 []"));
  node.AdvanceTime(300ms);
  FinishEpoch(node, 150'000);
  EXPECT_EQ(node.AddWrite(), SendToEach({2, 3}, "request 2..150001 []"));
}

TEST(CoordinatorTest, EpochCrossesAVersionGapAndCountsNoUpdatesForIt) {
  constexpr uint64_t kGapEnd = 100'000'000'000'000;
  EpochTranscript node(1);
  node.unavailable_nodes = {1};
  node.AddWrite();
  node.AddVersionGap(kGapEnd);
  node.unavailable_nodes.clear();
  EXPECT_EQ(node.AddWrite(), SendToEach({2, 3, 4}, fmt::format("request 0..{} []", kGapEnd)));
  EXPECT_EQ(node.AdvanceTime(126ms),
            SendToEach({2, 3, 4}, fmt::format("retry 0..{} [0, 1, 2, 3]", kGapEnd)));
  EXPECT_EQ(node.ReceiveCellResult(2, node.MakeId(kGapEnd), {0, 1, 2, 3}),
            (Lines{fmt::format("to [2, 3]: delta 0..{}", kGapEnd),
                   fmt::format("to [4]: delta 0..{}", kGapEnd), "commit epoch 1"}));
  EXPECT_EQ(node.max_unit_count, 1);
}

TEST(CoordinatorTest, StripesALargeDeltaOverTheAvailableReplicas) {
  EpochTranscript node(1);
  node.options.min_broadcast_saving_bytes = 1;
  node.unavailable_nodes = {3};
  node.AddWrite();
  EXPECT_EQ(node.ReceiveCellResult(2, node.MakeId(1), {0, 1, 2, 3}),
            (Lines{"to [2, 4] striped: delta 0..1", "commit epoch 1"}));
}

TEST(CoordinatorTest, MovesToTheHigherVersionOfACompetingAttempt) {
  EpochTranscript node(1);
  node.AddWrite();
  EXPECT_EQ(node.ReceiveRequest(2, node.MakeId(2)), SendToEach({2, 3, 4}, "request 0..2 []"));
  EXPECT_EQ(node.ReceiveCellResult(3, node.MakeId(3), {0, 1, 2, 3}),
            SendToEach({2, 3, 4}, "request 0..3 []"));
  EXPECT_EQ(node.AddWrite(), Lines());
  EXPECT_EQ(node.AddWrite().at(0), "to [2, 3]: delta 0..3");
}

TEST(CoordinatorTest, AsksAReplicaThatAnnouncesShards) {
  EpochTranscript node(1);
  node.AddWrite();
  FinishEpoch(node, 1);
  node.ReceiveCellResult(4, {}, {});
  EXPECT_EQ(node.AddWrite(), SendToEach({2, 3, 4}, "request 1..2 []"));
}

TEST(CoordinatorChoiceTest, WatchesItsTwoNearestAvailablePredecessors) {
  EpochTranscript node(4);
  EXPECT_EQ(node.protocol.ListWatchedNodes(), (std::vector<NodeId>{3, 2}));
  node.unavailable_nodes = {3};
  EXPECT_EQ(node.protocol.ListWatchedNodes(), (std::vector<NodeId>{3, 2, 1}));
}

TEST(CoordinatorChoiceTest, ContinuesTheOpenAttemptOnceAllPredecessorsAreUnavailable) {
  EpochTranscript node(3);
  node.AddWrite();
  node.AddWrite();
  node.ReceiveRequest(1, node.MakeId(1));
  EXPECT_EQ(node.protocol.ListWatchedNodes(), (std::vector<NodeId>{2, 1}));
  node.unavailable_nodes = {2};
  EXPECT_EQ(node.protocol.ListWatchedNodes(), (std::vector<NodeId>{2, 1}));
  EXPECT_EQ(node.AdvanceTime(500ms), Lines());
  node.unavailable_nodes = {1, 2};
  EXPECT_EQ(node.AdvanceTime(10ms), SendToEach({1, 2, 4}, "request 0..1 []"));
}

TEST(CoordinatorChoiceTest, NodeThatIsNotCurrentStartsNothing) {
  EpochTranscript node(1);
  node.unavailable_nodes = {1};
  EXPECT_EQ(node.AddWrite(), Lines());
  node.unavailable_nodes.clear();
  EXPECT_EQ(node.ReportProgress(), SendToEach({2, 3, 4}, "request 0..1 []"));
}

TEST(CoordinatorChoiceTest, TakesOverInTurnFromACoordinatorThatCommitsNothing) {
  EpochTranscript node(3);
  node.AddWrite();
  EXPECT_EQ(node.AdvanceTime(1990ms), Lines());
  EXPECT_EQ(node.AdvanceTime(20ms), SendToEach({1, 2, 4}, "request 0..1 []"));
}

TEST(CoordinatorChoiceTest, SuccessorOfAFailedCoordinatorRetriesItsFirstEpochEarly) {
  EpochTranscript node(2);
  node.state.last_coordinator = 1;
  node.unavailable_nodes = {1};
  EXPECT_EQ(node.AddWrite(), SendToEach({1, 3, 4}, "request 0..1 []"));
  EXPECT_EQ(node.AdvanceTime(20ms), SendToEach({1, 3, 4}, "retry 0..1 [0, 1, 2, 3]"));
}

TEST(CoordinatorChoiceTest, ContinuesUntilTheFirstNodeOfANewMapHasStarted) {
  EpochTranscript node(1);
  node.AddWrite();
  FinishEpoch(node, 1);
  node.context.topology.revision = 2;
  node.context.topology.takeover_order = {4, 2, 3, 1};
  EXPECT_EQ(node.AddWrite(), SendToEach({4, 2, 3}, "request 1..2 []"));
  node.ReceiveRequest(4, node.MakeId(2), {}, /*is_retry=*/false, /*map_revision=*/2);
  FinishEpoch(node, 2);
  EXPECT_EQ(node.AddWrite(), Lines());
}

TEST(CoordinatorChoiceTest, FirstNodeOfAnOldMapYieldsToANewerMap) {
  EpochTranscript node(1);
  node.AddWrite();
  node.ReceiveRequest(4, node.MakeId(1), {}, /*is_retry=*/false, /*map_revision=*/2);
  FinishEpoch(node, 1);
  EXPECT_EQ(node.AddWrite(), Lines());
}

}  // namespace
}  // namespace spantree
