#include "cluster/topology/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "cluster/topology/map_planner.h"
#include "cluster/topology/sizing.h"

namespace spantree {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;

wire::ReplicaSet MakeReplicaSet(const std::vector<NodeId>& nodes) {
  wire::ReplicaSet replicas;
  for (const NodeId node : nodes) replicas.add_nodes(node);
  for (const NodeId node : {0, 1, 2}) replicas.add_home_nodes(node);
  return replicas;
}

TEST(HomePlacementTest, GivesEverySlotDistinctReplicasAndEveryShardEqualLoad) {
  for (const size_t node_count : {1, 2, 3, 5, 6, 7, 9, 16, 17, 64, 1000}) {
    SCOPED_TRACE(node_count);
    wire::Placement placement;
    for (const NodeRoles& roles : ChooseRoles(node_count)) SetRoles(*placement.add_nodes(), roles);
    InitializePlacement(placement);
    const size_t replica_count = std::min<size_t>(node_count, 3);
    EXPECT_GE(placement.forest().nodes_size(), replica_count);
    EXPECT_EQ(FindNodes(placement, &NodeRoles::log).size(),
              node_count >= 7 ? 7 : std::min<size_t>(node_count, 5));

    std::map<NodeId, size_t> slot_counts;
    for (const wire::ReplicaSet& replicas : placement.slots()) {
      EXPECT_EQ(std::set(replicas.nodes().begin(), replicas.nodes().end()).size(), replica_count);
      for (const NodeId node : replicas.nodes()) ++slot_counts[node];
    }
    EXPECT_EQ(slot_counts.size(), FindNodes(placement, &NodeRoles::shard).size());
    EXPECT_THAT(slot_counts, Each(testing::Pair(testing::_, replica_count)));
  }
}

// A slot index converts to Slot without a compiler error, and yields an invalid slot.
TEST(SlotTableTest, PlannerPassesTheSlotOfEachMapEntryForAnySlotCount) {
  for (const uint32_t slot_count : {1, 3, 7, 12}) {
    SCOPED_TRACE(slot_count);
    wire::Placement placement;
    placement.mutable_settings()->set_slot_count(slot_count);
    for (const NodeRoles& roles : ChooseRoles(8)) SetRoles(*placement.add_nodes(), roles);
    InitializePlacement(placement);
    std::set<Slot> expected_slots = {Slot()};
    for (uint32_t index = 0; index < slot_count; ++index) {
      expected_slots.emplace(index, slot_count);
      EXPECT_EQ(&FindSlotReplicas(placement, Slot(index, slot_count)), &placement.slots(index));
    }
    for (const Slot slot :
         {Slot(), Slot(1), Slot(0, slot_count + 1), Slot(slot_count, slot_count)}) {
      EXPECT_THAT(FindSlotReplicas(placement, slot).nodes(), ElementsAre()) << slot;
    }

    std::set<Slot> visited_slots;
    VisitReplicaSets(placement, [&](const wire::ReplicaSet&, ServiceKind, Slot slot) {
      visited_slots.insert(slot);
    });
    EXPECT_EQ(visited_slots, expected_slots);

    std::set<Slot> requested_slots;
    const auto get_condition = [&](Address, Slot slot) {
      requested_slots.insert(slot);
      return ReplicaCondition{
          .is_healthy = true, .has_replica = true, .memory_bytes = slot.index()};
    };
    const ConditionSource cached = CacheSlotConditions(placement, get_condition);
    for (const Slot slot : ListSlots(placement)) {
      const Address primary{FindSlotReplicas(placement, slot).nodes(0), ServiceKind::kShard};
      EXPECT_EQ(cached(primary, slot).memory_bytes, slot.index());
    }
    PlanNextMap(placement, {[](NodeId) { return NodeHealth::kHealthy; }, get_condition},
                /*starts_moves=*/true);
    EXPECT_EQ(requested_slots, expected_slots);
  }
}

TEST(AssignRolesTest, LargeForestNodesHoldSlotsOnlyIfEachCanBeAPrimary) {
  for (const auto& [slot_count, is_count_fixed, expected_shard_count] :
       {std::tuple(8, true, 8), std::tuple(5, true, 5), std::tuple(5, false, 8)}) {
    wire::Placement placement;
    if (is_count_fixed) placement.mutable_settings()->set_slot_count(slot_count);
    for (NodeId node = 0; node < 8; ++node) {
      placement.add_nodes()->set_id(node);
      placement.mutable_nodes()->rbegin()->set_core_count(8);
    }
    while (placement.slots_size() < slot_count) placement.add_slots();
    AssignRoles(placement, [](NodeId) { return NodeHealth::kHealthy; });
    EXPECT_EQ(FindNodes(placement, &NodeRoles::shard).size(), expected_shard_count);
  }
}

TEST(PlanReplicaSetsTest, GivesTheForestOnlyToANodeAsLargeAsItsOwn) {
  for (const uint64_t shard_memory_bytes : {400, 1600}) {
    wire::Placement placement;
    for (const bool is_forest : {true, true, false}) {
      wire::NodeInfo& node = *placement.add_nodes();
      SetRoles(node, {.log = !is_forest, .forest = is_forest, .shard = !is_forest});
      node.set_has_fixed_roles(true);
      node.set_memory_bytes(is_forest ? 1600 : shard_memory_bytes);
    }
    InitializePlacement(placement);
    PlanReplicaSets(placement, [](Address address, Slot) {
      ReplicaCondition condition;
      condition.is_failed = address.node == 0;
      condition.is_healthy = !condition.is_failed;
      condition.free_memory_bytes = 600;
      return condition;
    });
    EXPECT_EQ(FindReplica(placement.forest(), 2).has_value(), shard_memory_bytes == 1600);
  }
}

TEST(PlanReplicaSetsTest, ForestSubstituteNeedsTheReserveForAnEpoch) {
  // The free memory that a shard node reports excludes its own reserve.
  constexpr uint64_t kShardBytes = GetEpochReserveBytes(ServiceKind::kShard, uint64_t{4} << 30);
  for (const uint64_t free_mebibytes : {1250, 1300}) {
    wire::Placement placement;
    for (const bool is_forest : {true, true, false}) {
      wire::NodeInfo& node = *placement.add_nodes();
      SetRoles(node, {.log = !is_forest, .forest = is_forest, .shard = !is_forest});
      node.set_has_fixed_roles(true);
      node.set_memory_bytes(uint64_t{4} << 30);
    }
    InitializePlacement(placement);
    PlanReplicaSets(placement, [&](Address address, Slot) {
      return ReplicaCondition{.is_failed = address.node == 0,
                              .is_healthy = address.node != 0,
                              .free_memory_bytes = (free_mebibytes << 20) - kShardBytes,
                              .memory_bytes = 1000 << 20};
    });
    EXPECT_EQ(FindReplica(placement.forest(), 2).has_value(), free_mebibytes == 1300);
  }
}

// Nodes 0 to 2 have both slots, and node 0 has failed. The shard node 3 and the forest node 4 can
// take its replicas, of 1,000 MiB each.
class SlotSubstituteTest : public testing::Test {
 protected:
  SlotSubstituteTest() {
    for (NodeId id = 0; id < 5; ++id) {
      wire::NodeInfo& node = *placement.add_nodes();
      node.set_id(id);
      SetRoles(node, {.forest = id == 4, .shard = id != 4});
      node.set_memory_bytes(uint64_t{8} << 30);
    }
    placement.set_next_node_id(5);
    *placement.add_slots() = *placement.add_slots() = MakeReplicaSet({0, 1, 2});
  }

  void PlanSets() {
    PlanReplicaSets(placement, [this](Address address, Slot slot) {
      const bool has_replica = loaded_nodes.contains(address.node) &&
                               FindReplica(FindSlotReplicas(placement, slot), address.node);
      return ReplicaCondition{.is_failed = address.node == 0,
                              .is_healthy = address.node != 0,
                              .free_memory_bytes = free_mebibytes[address.node] << 20,
                              .has_replica = has_replica,
                              .memory_bytes = has_replica ? uint64_t{1000} << 20 : 0};
    });
  }
  int CountSlots(NodeId node) const {
    return std::ranges::count_if(placement.slots(), [node](const wire::ReplicaSet& replicas) {
      return FindReplica(replicas, node).has_value();
    });
  }

  wire::Placement placement;
  std::map<NodeId, uint64_t> free_mebibytes;
  std::set<NodeId> loaded_nodes = {1, 2};
};

TEST_F(SlotSubstituteTest, ReplicaThatIsNotLoadedYetKeepsItsMemoryInLaterPlans) {
  free_mebibytes = {{3, 1500}, {4, 1500}};
  for (int index = 0; index < 3; ++index) {
    PlanSets();
    EXPECT_EQ(CountSlots(3), 1);
    EXPECT_EQ(CountSlots(4), 1);
  }
}

TEST_F(SlotSubstituteTest, PrefersANodeThatKeepsMemoryForPuts) {
  free_mebibytes = {{3, 1150}, {4, 3000}};
  PlanSets();
  EXPECT_EQ(CountSlots(4), 2);
}

TEST_F(SlotSubstituteTest, NodeThatTheReplicaWouldFillIsNoSubstitute) {
  free_mebibytes = {{3, 1050}, {4, 1150}};
  PlanSets();
  EXPECT_EQ(CountSlots(3), 0);
  EXPECT_EQ(CountSlots(4), 1);
}

TEST_F(SlotSubstituteTest, MovesOnlyOffAFullNode) {
  free_mebibytes = {{3, 3000}, {4, 1500}};
  PlanSets();
  loaded_nodes.insert(3);
  free_mebibytes[3] = 1;
  PlanSets();
  ASSERT_EQ(CountSlots(3), 2);
  EXPECT_EQ(CountSlots(4), 0);

  free_mebibytes[3] = 0;
  PlanSets();
  EXPECT_EQ(CountSlots(4), 1);
  loaded_nodes.insert(4);
  free_mebibytes[4] = 500;
  PlanSets();
  EXPECT_EQ(CountSlots(3), 1);

  free_mebibytes[3] = 1000;
  PlanSets();
  EXPECT_EQ(CountSlots(3), 1);
  EXPECT_EQ(CountSlots(4), 1);
}

class PlanReplicaSetTest : public testing::Test {
 protected:
  static constexpr NodeCondition kServing{.can_add_replica = true, .has_replica = true};
  static constexpr NodeCondition kEmpty{.can_add_replica = true};
  static constexpr NodeCondition kFailed{.is_failed = true};

  // The home nodes are 0, 1 and 2; nodes 3 and 4 can replace them.
  static std::vector<NodeId> PlanNodes(const std::vector<NodeId>& current,
                                       const std::vector<NodeCondition>& conditions) {
    const wire::ReplicaSet next = PlanReplicaSet(MakeReplicaSet(current), {0, 1, 2, 3, 4}, 2,
                                                 [&](NodeId node) { return conditions[node]; });
    return {next.nodes().begin(), next.nodes().end()};
  }
};

TEST_F(PlanReplicaSetTest, KeepsANodeThatIsUnreachableForLessThanTheTimeout) {
  EXPECT_THAT(PlanNodes({0, 1, 2}, {{}, kServing, kServing, kEmpty, kEmpty}), ElementsAre(0, 1, 2));
}

TEST_F(PlanReplicaSetTest, DropsAFailedNodeOnlyAfterTheLeastLoadedSubstituteHasTheReplica) {
  const NodeCondition loaded{.can_add_replica = true, .replica_count = 4};
  EXPECT_THAT(PlanNodes({0, 1, 2}, {kFailed, kServing, kServing, loaded, kEmpty}),
              ElementsAre(1, 2, 4, 0));
  EXPECT_THAT(PlanNodes({1, 2, 4, 0}, {kFailed, kServing, kServing, loaded, kEmpty}),
              ElementsAre(1, 2, 4, 0));
  EXPECT_THAT(PlanNodes({1, 2, 4, 0}, {kFailed, kServing, kServing, loaded, kServing}),
              ElementsAre(1, 2, 4));
}

// Node 3 counted as failed during its long load, so node 4 was added.
TEST_F(PlanReplicaSetTest, KeepsTheSubstituteThatHasLoadedFirst) {
  EXPECT_THAT(PlanNodes({1, 2, 3, 0}, {kFailed, kServing, kServing, kFailed, kEmpty}),
              ElementsAre(1, 2, 4, 3, 0));
  EXPECT_THAT(PlanNodes({1, 2, 4, 3, 0}, {kFailed, kServing, kServing, kServing, kEmpty}),
              ElementsAre(1, 2, 3));
}

// Each revision voids the claims, which then return in any order.
TEST_F(PlanReplicaSetTest, OrderOfTheClaimsChangesNothing) {
  EXPECT_THAT(PlanNodes({2, 3, 4}, {kFailed, kFailed, kServing, kEmpty, kServing}),
              ElementsAre(2, 3, 4));
  EXPECT_THAT(PlanNodes({1, 2, 3, 4}, {kFailed, kEmpty, kServing, kEmpty, kServing}),
              ElementsAre(1, 2, 3, 4));
}

TEST_F(PlanReplicaSetTest, MovesTheReplicaBackWhenItsHomeNodeReturns) {
  EXPECT_THAT(PlanNodes({1, 2, 4}, {kEmpty, kServing, kServing, kEmpty, kServing}),
              ElementsAre(0, 1, 2, 4));
  EXPECT_THAT(PlanNodes({0, 1, 2, 4}, {kServing, kServing, kServing, kEmpty, kServing}),
              ElementsAre(0, 1, 2));
}

TEST_F(PlanReplicaSetTest, KeepsFailedNodesThatHaveTheOnlyCopies) {
  EXPECT_THAT(PlanNodes({0, 1, 2}, {kFailed, kFailed, kFailed, kEmpty, kEmpty}),
              ElementsAre(3, 4, 0, 1, 2));
}

TEST_F(PlanReplicaSetTest, NeverShrinksBelowTheMinimum) {
  EXPECT_THAT(PlanNodes({0, 1, 2}, {kFailed, kServing, kServing, kFailed, kFailed}),
              ElementsAre(1, 2));
  EXPECT_THAT(PlanNodes({1, 2}, {kFailed, kFailed, kServing, kFailed, kFailed}), ElementsAre(2, 1));
}

}  // namespace
}  // namespace spantree
