#include "cluster/topology/primary_choice.h"

#include <gmock/gmock.h>

namespace spantree {
namespace {

using testing::ElementsAre;
using testing::Pair;

// Slot i is on the nodes i, i + 1 and i + 2, modulo `node_count`. Returns the result by slot index.
std::map<uint32_t, NodeId> ChoosePrimaries(uint32_t slot_count, NodeId node_count,
                                           const std::set<NodeId>& slow_nodes) {
  wire::Placement placement;
  for (uint32_t index = 0; index < slot_count; ++index) {
    wire::ReplicaSet& replicas = *placement.add_slots();
    for (NodeId offset = 0; offset < 3; ++offset) replicas.add_nodes((index + offset) % node_count);
  }
  std::map<uint32_t, NodeId> primaries;
  for (const auto& [slot, node] : ChooseSubstitutePrimaries(placement, slow_nodes)) {
    primaries[slot.index()] = node;
  }
  return primaries;
}

TEST(PrimaryChoiceTest, NextReplicaTakesTheSlotOfASlowNode) {
  EXPECT_THAT(ChoosePrimaries(9, 9, {}), ElementsAre());
  EXPECT_THAT(ChoosePrimaries(9, 9, {2, 8}), ElementsAre(Pair(2, 3), Pair(8, 0)));
  EXPECT_THAT(ChoosePrimaries(1, 3, {0}), ElementsAre(Pair(0, 1)));
}

TEST(PrimaryChoiceTest, SlotsOfSlowNodesSpreadOverTheOtherReplicas) {
  EXPECT_THAT(ChoosePrimaries(9, 9, {0, 8}), ElementsAre(Pair(0, 2), Pair(8, 1)));
  EXPECT_THAT(ChoosePrimaries(6, 3, {0}), ElementsAre(Pair(0, 1), Pair(3, 2)));
}

TEST(PrimaryChoiceTest, SearchesOfANodeAtMostDouble) {
  EXPECT_THAT(ChoosePrimaries(3, 3, {0, 1}), ElementsAre(Pair(0, 2)));
  EXPECT_THAT(ChoosePrimaries(3, 3, {0, 1, 2}), ElementsAre());
}

}  // namespace
}  // namespace spantree
