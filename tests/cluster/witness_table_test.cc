#include "cluster/history/witness_table.h"

#include <gmock/gmock.h>

namespace spantree {
namespace {

using std::chrono_literals::operator""s;
using testing::ElementsAre;

constexpr TimePoint kDeadline(10s);

wire::Placement MakePlacement(NodeId node_count) {
  wire::Placement placement;
  for (NodeId node = 0; node < node_count; ++node) placement.add_nodes()->set_id(node);
  placement.set_next_node_id(node_count);
  return placement;
}

// Returns the next map, which lacks the last `removed_count` nodes.
wire::Placement ProposeMap(WitnessTable& table, const wire::Placement& placement,
                           int removed_count) {
  wire::Placement next = placement;
  next.mutable_nodes()->DeleteSubrange(next.nodes_size() - removed_count, removed_count);
  table.UpdateSilentRemovals(placement, next, kDeadline);
  return next;
}

TEST(WitnessTableTest, ConfirmationCountsOnceAcrossLeaders) {
  WitnessTable first_leader;
  wire::Placement placement = ProposeMap(first_leader, MakePlacement(6), /*removed_count=*/2);
  EXPECT_THAT(placement.silent_removal_ids(), ElementsAre(4, 5));
  for (int term = 2; term <= 3; ++term) {
    WitnessTable leader;
    leader.StartInterval(placement, kDeadline);
    leader.ConfirmRemoval(5);
    EXPECT_EQ(leader.CountSilentRemovals(placement), 1);
    placement = ProposeMap(leader, placement, /*removed_count=*/0);
    EXPECT_THAT(placement.silent_removal_ids(), ElementsAre(4));
    EXPECT_TRUE(leader.IsConfirmationPending(placement, kDeadline - 1s));
    leader.StartInterval(placement, kDeadline + 1s);
    EXPECT_FALSE(leader.IsConfirmationPending(placement, kDeadline));
  }
}

TEST(WitnessTableTest, MajorityCoversOnlyTheRemovalsOfTheMapThatItHasStored) {
  WitnessTable table;
  const wire::Placement first = ProposeMap(table, MakePlacement(6), /*removed_count=*/1);
  const wire::Placement second = ProposeMap(table, first, /*removed_count=*/1);
  table.RecordStoredRemovals(first);
  table.StartInterval(second, kDeadline);
  EXPECT_EQ(table.CountSilentRemovals(second), 1);
  EXPECT_THAT(ProposeMap(table, second, /*removed_count=*/0).silent_removal_ids(), ElementsAre(4));
}

TEST(WitnessTableTest, RemovalsWithoutIdsCountUntilAMajorityHasStoredThem) {
  WitnessTable table;
  wire::Placement placement = MakePlacement(4);
  placement.set_next_node_id(6);
  placement.set_silent_removal_count(2);
  placement = ProposeMap(table, placement, /*removed_count=*/1);
  EXPECT_EQ(table.CountSilentRemovals(placement), 3);
  for (const NodeId node : {3, 4, 5}) table.ConfirmRemoval(node);
  placement = ProposeMap(table, placement, /*removed_count=*/0);
  EXPECT_EQ(WitnessTable().CountSilentRemovals(placement), 2);
  table.RecordStoredRemovals(placement);
  placement = ProposeMap(table, placement, /*removed_count=*/0);
  EXPECT_EQ(WitnessTable().CountSilentRemovals(placement), 0);
}

TEST(WitnessTableTest, SoleRemainingNodeIsAMajority) {
  WitnessTable table;
  const wire::Placement placement = ProposeMap(table, MakePlacement(2), /*removed_count=*/1);
  wire::StoredEvidence evidence;
  evidence.set_commit_index(7);
  table.RecordEvidence(0, evidence);
  ASSERT_EQ(table.CountSilentRemovals(placement), 1);
  EXPECT_EQ(table.ComputeMajorityEvidence(placement, /*removed_count=*/1).commit_index(), 7);
  EXPECT_TRUE(table.HasRemainingMajority(placement));
}

TEST(WitnessTableTest, NewNodeIsNoMajorityBesideSilentRemovals) {
  WitnessTable table;
  wire::Placement placement = MakePlacement(2);
  placement.set_established_id_limit(1);
  placement.mutable_nodes()->DeleteSubrange(0, 1);
  wire::StoredEvidence evidence;
  evidence.set_commit_index(7);
  table.RecordEvidence(1, evidence);
  EXPECT_EQ(table.ComputeMajorityEvidence(placement, /*removed_count=*/1).commit_index(), 0);
  EXPECT_EQ(table.ComputeMajorityEvidence(placement, /*removed_count=*/0).commit_index(), 7);
}

TEST(WitnessTableTest, RemainingHalfOfTheNodesIsNoMajority) {
  WitnessTable table;
  const wire::Placement placement = ProposeMap(table, MakePlacement(6), /*removed_count=*/3);
  wire::StoredEvidence evidence;
  evidence.set_commit_index(7);
  for (const NodeId node : {0, 1, 2}) table.RecordEvidence(node, evidence);
  const auto get_witnessed_index = [&] {
    return table.ComputeMajorityEvidence(placement, table.CountSilentRemovals(placement))
        .commit_index();
  };
  EXPECT_EQ(get_witnessed_index(), 0);
  EXPECT_FALSE(table.HasRemainingMajority(placement));
  table.ConfirmRemoval(4);
  EXPECT_EQ(get_witnessed_index(), 7);
  EXPECT_TRUE(table.HasRemainingMajority(placement));
}

}  // namespace
}  // namespace spantree
