// Roles and substitutes must leave every replica set able to survive the loss of one zone.
#include <gmock/gmock.h>

#include <set>

#include "cluster/topology/map_planner.h"
#include "raft/members.h"

namespace spantree {
namespace {

using testing::ElementsAre;

// One node per letter of `zones`.
wire::Placement MakeFounders(std::string_view zones) {
  wire::Placement placement;
  for (const char zone : zones) {
    wire::NodeInfo& node = *placement.add_nodes();
    node.set_zone(std::string(1, zone));
    node.set_memory_bytes(uint64_t{64} << 30);
    node.mutable_address()->set_port(placement.nodes_size());
  }
  return placement;
}

// Every replica on a running node loads at once.
void PlanUntilStable(wire::Placement& placement, const std::set<NodeId>& failed_nodes = {}) {
  const ClusterHealth health{
      [&](NodeId node) {
        return failed_nodes.contains(node) ? NodeHealth::kFailed : NodeHealth::kHealthy;
      },
      [&](Address address, Slot) -> ReplicaCondition {
        if (failed_nodes.contains(address.node)) return {.is_failed = true};
        return {.is_healthy = true, .free_memory_bytes = 1 << 30, .has_replica = true};
      }};
  for (int step = 0; step < 100; ++step) PlanNextMap(placement, health, /*starts_moves=*/true);
}

std::string ListZones(const wire::Placement& placement, const auto& nodes) {
  std::string zones;
  for (const NodeId node : nodes) zones += FindNode(placement, node)->zone();
  std::ranges::sort(zones);
  return zones;
}

void ExpectEachSetInAllZones(const wire::Placement& placement) {
  EXPECT_THAT(ListZones(placement, placement.forest().nodes()), testing::MatchesRegex("a+b+c+"));
  for (const wire::ReplicaSet& replicas : placement.slots()) {
    EXPECT_EQ(ListZones(placement, replicas.nodes()), "abc");
  }
}

TEST(ZonePlacementTest, GrowthInOneZoneLeavesACopyOfEverythingInTheOthers) {
  wire::Placement placement = MakeFounders("abc");
  InitializePlacement(placement);
  for (wire::NodeInfo node = placement.nodes(0); placement.nodes_size() < 20;) {
    node.mutable_address()->set_port(placement.nodes_size() + 1);
    SetRoles(node, {});
    AdmitNode(placement, node);
    SCOPED_TRACE(placement.nodes_size());
    PlanUntilStable(placement);
    ExpectEachSetInAllZones(placement);
    EXPECT_EQ(ListZones(placement, FindNodes(placement, &NodeRoles::log)), "abc");
  }
}

TEST(ZonePlacementTest, LogHasFiveMembersIfNoZoneGetsAMajorityOrOneGetsItAnyway) {
  for (const std::string_view zones : {"aaaabbc", "aaaabbb", "aaaaaaa", "aaaabcd"}) {
    wire::Placement placement = MakeFounders(zones);
    InitializePlacement(placement);
    EXPECT_GE(GetLogMembers(placement).size(), 5) << zones;
    EXPECT_EQ(GetMaxLostDiskCount(placement.log_members()), 2) << zones;
  }
}

TEST(ZonePlacementTest, LogHasFurtherMembersOnlyIfAMajoritySurvivesTheLossOfAZone) {
  // The zones, the member count and LogMembers.max_lost_disk_count.
  const std::vector<std::tuple<std::string_view, int, uint32_t>> cases = {
      {"aaa", 3, 0},     {"aaaa", 4, 1},    {"aabc", 3, 0},    {"abcd", 4, 1},
      {"aabbc", 5, 1},   {"aaabc", 3, 0},   {"aabbcc", 5, 1},  {"aaaabbb", 7, 2},
      {"aaaabbc", 5, 0}, {"aaaabcd", 5, 0}, {"aaabbcc", 7, 2}, {"aaaaabc", 3, 0}};
  for (const auto& [zones, member_count, max_lost_disk_count] : cases) {
    wire::Placement placement = MakeFounders(zones);
    InitializePlacement(placement);
    EXPECT_EQ(placement.log_members().voters_size(), member_count) << zones;
    EXPECT_EQ(placement.log_members().max_lost_disk_count(), max_lost_disk_count) << zones;
  }
}

TEST(ZonePlacementTest, SlightlyLargerNodesOfOneZoneDoNotGetAllForestReplicas) {
  wire::Placement placement = MakeFounders("abcabcabc");
  for (wire::NodeInfo& node : *placement.mutable_nodes()) {
    node.set_core_count(node.zone() == "c" ? 20 : 16);
    node.set_memory_bytes(uint64_t{node.zone() == "c" ? 96U : 88U} << 30);
  }
  InitializePlacement(placement);
  ExpectEachSetInAllZones(placement);
}

TEST(ZonePlacementTest, SubstitutesComeFromTheZoneOfTheFailedNode) {
  wire::Placement initial = MakeFounders("aaaabbbbcccc");
  InitializePlacement(initial);
  for (NodeId in_b = 4; in_b < 8; ++in_b) {
    for (NodeId in_c = 8; in_c < 12; ++in_c) {
      SCOPED_TRACE(fmt::format("failed_nodes={},{}", in_b, in_c));
      wire::Placement placement = initial;
      PlanUntilStable(placement, {in_b, in_c});
      ExpectEachSetInAllZones(placement);
    }
  }
}

// The nodes of zone a have 64 GiB, and the others 12 GiB.
class SmallZoneTest : public testing::Test {
 protected:
  void FoundCluster(std::string_view zones) {
    placement = MakeFounders(zones);
    for (wire::NodeInfo& node : *placement.mutable_nodes()) {
      if (node.zone() != "a") node.set_memory_bytes(uint64_t{12} << 30);
    }
    InitializePlacement(placement);
  }

  // Returns the zones of the forest replicas once the map is stable.
  std::string PlanForestZones(uint64_t forest_gibibytes, uint64_t slot_gibibytes = 0) {
    const auto get_condition = [&](Address address, Slot) -> ReplicaCondition {
      const uint64_t gibibytes =
          address.service == ServiceKind::kForest ? forest_gibibytes : slot_gibibytes;
      return {.is_healthy = true,
              .free_memory_bytes = FindNode(placement, address.node)->memory_bytes(),
              .has_replica = are_replicas_loaded,
              .memory_bytes = address.node == lagging_node ? 0 : gibibytes << 30};
    };
    const ClusterHealth health{[](NodeId) { return NodeHealth::kHealthy; }, get_condition};
    for (int step = 0; step < 100; ++step) PlanNextMap(placement, health, /*starts_moves=*/true);
    const std::string stable_map = placement.SerializeAsString();
    PlanNextMap(placement, health, /*starts_moves=*/true);
    EXPECT_EQ(placement.SerializeAsString(), stable_map);
    return ListZones(placement, placement.forest().nodes());
  }

  wire::Placement placement;
  bool are_replicas_loaded = true;
  std::optional<NodeId> lagging_node;
};

TEST_F(SmallZoneTest, ForestLeavesSmallNodesBeforeTheyAreFullAndReturnsWithAMargin) {
  FoundCluster("aaabbcc");
  EXPECT_EQ(ListZones(placement, placement.forest().nodes()), "abc");
  EXPECT_EQ(PlanForestZones(7), "abc");
  EXPECT_EQ(PlanForestZones(9), "aaa");
  EXPECT_EQ(PlanForestZones(7), "aaa");
  EXPECT_EQ(PlanForestZones(5), "abc");
  ExpectEachSetInAllZones(placement);
}

TEST_F(SmallZoneTest, ForestLeavesANodeThatLacksTheMemoryForOneRequest) {
  FoundCluster("aaabbcc");
  for (wire::NodeInfo& node : *placement.mutable_nodes()) {
    if (node.zone() == "b") node.set_memory_bytes(uint64_t{150} << 20);
  }
  EXPECT_EQ(PlanForestZones(0), "aac");
}

TEST_F(SmallZoneTest, SlotsOfAZonesOnlyNodeCountTowardItsMemory) {
  FoundCluster("aaaabbc");
  ASSERT_EQ(placement.slots_size(), 5);
  EXPECT_EQ(PlanForestZones(2, /*slot_gibibytes=*/1), "abc");
  EXPECT_EQ(PlanForestZones(4, /*slot_gibibytes=*/1), "aab");
}

TEST_F(SmallZoneTest, FurtherReplicasGoToLargeNodes) {
  FoundCluster("aaaaaaaabbbbbbbbcccccccc");
  EXPECT_EQ(PlanForestZones(1), "aaaabc");
}

TEST_F(SmallZoneTest, IncompleteReportsDoNotBringTheForestBack) {
  FoundCluster("aaabbcc");
  ASSERT_EQ(PlanForestZones(20), "aaa");
  lagging_node = 0;
  EXPECT_EQ(PlanForestZones(20), "aaa");
  are_replicas_loaded = false;
  PlanForestZones(0);
  EXPECT_EQ(ListZones(placement, FindNodes(placement, &NodeRoles::forest)), "aaa");
}

TEST(LogMemberCountTest, ClusterOfOneFounderWithFixedRolesGrowsToThreeMembersAndBeyond) {
  wire::Placement placement = MakeFounders("a");
  const wire::NodeInfo automatic_node = placement.nodes(0);
  SetRoles(*placement.mutable_nodes(0), {true, true, true});
  placement.mutable_nodes(0)->set_has_fixed_roles(true);
  InitializePlacement(placement);
  for (const int node_count : {3, 5}) {
    for (wire::NodeInfo node = automatic_node; placement.nodes_size() < node_count;) {
      node.mutable_address()->set_port(placement.nodes_size() + 1);
      AdmitNode(placement, node);
    }
    PlanUntilStable(placement);
    EXPECT_EQ(FindNodes(placement, &NodeRoles::log).size(), node_count);
  }
}

TEST(LogMemberCountTest, FailedMemberOfThreeStaysWithoutASubstitute) {
  wire::Placement placement = MakeFounders("aaa");
  for (wire::NodeInfo& node : *placement.mutable_nodes()) {
    SetRoles(node, {true, true, true});
    node.set_has_fixed_roles(true);
  }
  placement.mutable_settings()->set_log_member_count(1);
  InitializePlacement(placement);
  const auto get_health = [](NodeId node) {
    return node == 0 ? NodeHealth::kFailed : NodeHealth::kHealthy;
  };
  EXPECT_THAT(ChooseLogMembers(placement, get_health), ElementsAre(0, 1, 2));
}

TEST(LogMemberCountTest, ShrinkingLogKeepsItsRunningMembers) {
  wire::Placement placement = MakeFounders("aaaaaaa");
  InitializePlacement(placement);
  placement.mutable_nodes(5)->set_state(wire::NodeInfo::DRAINING);
  AssignRoles(placement,
              [](NodeId node) { return node == 0 ? NodeHealth::kUnknown : NodeHealth::kHealthy; });
  EXPECT_THAT(FindNodes(placement, &NodeRoles::log), ElementsAre(1, 2, 3, 4, 6));
}

}  // namespace
}  // namespace spantree
