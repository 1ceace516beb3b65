#include "cluster/topology/map_planner.h"

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

#include "cluster/topology/cell_layout.h"
#include "cluster/topology/node_admin.h"
#include "cluster/topology/slot_resizer.h"
#include "raft/members.h"

namespace spantree {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint64_t kGibibyte = 1 << 30;

// A cluster in which each assigned replica of a running node loads after a random number of steps.
class ClusterModel {
 public:
  ClusterModel(uint64_t seed, size_t node_count, size_t zone_count = 1, uint32_t slot_count = 0)
      : random(seed), zone_count_(zone_count) {
    placement.mutable_settings()->set_slot_count(slot_count);
    while (next_port_ < node_count) *placement.add_nodes() = CreateNode();
    InitializePlacement(placement);
    RunUntilSettled();
  }

  void AddNodes(size_t count) {
    for (size_t i = 0; i < count; ++i) AdmitNode(placement, CreateNode());
  }

  // Returns the error message, or an empty string.
  std::string Administer(wire::AdminRequest::Action action, const std::vector<NodeId>& nodes) {
    wire::AdminRequest request;
    request.set_action(action);
    request.mutable_nodes()->Assign(nodes.begin(), nodes.end());
    const Result<wire::Placement> next = ApplyAdminRequest(placement, request, GetHealth());
    if (!next) return next.error().message;
    placement = *next;
    return "";
  }

  // As after a restart of all nodes.
  void UnloadReplicas() { loaded_nodes_.clear(); }

  void RunStep() {
    const int previous_slot_count = placement.slots_size();
    // The model has no clock, so the delay that the Reconciler measures lasts one step.
    if (placement.has_resize_backoff()) placement.mutable_resize_backoff()->clear_cause();
    PlanNextMap(placement, GetHealth(), /*starts_moves=*/true);
    for (const Slot slot : ListSlots(placement)) {
      if (placement.slots_size() == previous_slot_count) break;
      ASSERT_TRUE(IsSettled(FindSlotReplicas(placement, slot), ServiceKind::kShard, slot,
                            GetHealth().get_condition));
    }
    // The nodes drop the replicas of a slot that has left the map.
    std::erase_if(loaded_nodes_, [this](const auto& entry) {
      const auto [service, slot] = entry.first;
      return service == ServiceKind::kShard && FindSlotReplicas(placement, slot).nodes().empty();
    });
    *placement.mutable_log_members() =
        MakeFoundingMembers(ChooseLogMembers(placement, GetHealth().get_health));
    LoadReplicas(placement.forest(), ServiceKind::kForest, Slot());
    VisitAssignedSlots(placement, [this](const wire::ReplicaSet& replicas, Slot slot) {
      LoadReplicas(replicas, ServiceKind::kShard, slot);
    });
  }

  void RunUntilSettled() {
    for (int step = 0; !ListNodes(placement, GetHealth()).is_settled(); ++step) {
      ASSERT_LT(step, 2000);
      RunStep();
    }
  }

  void ExpectBalance() {
    std::map<std::string, std::set<uint32_t>> slot_counts;
    std::set<uint32_t> primary_counts;
    const wire::NodeList list = ListNodes(placement, GetHealth());
    for (const wire::NodeList::Entry& entry : list.entries()) {
      EXPECT_NE(entry.node().state(), wire::NodeInfo::REMOVING);
      if (!GetRoles(entry.node()).shard) continue;
      slot_counts[entry.node().zone()].insert(entry.slot_count());
      primary_counts.insert(entry.primary_count());
    }
    for (const auto& [zone, counts] : slot_counts) EXPECT_LE(*counts.rbegin() - *counts.begin(), 1);
    if (zone_count_ == 1) {
      EXPECT_LE(*primary_counts.rbegin() - *primary_counts.begin(), 1);
    }
    for (const wire::ReplicaSet& replicas : placement.slots()) {
      EXPECT_EQ(replicas.nodes_size(),
                std::min<size_t>(FindNodes(placement, &NodeRoles::shard).size(), 3));
      EXPECT_EQ(CountZones(replicas.nodes()), std::min<size_t>(slot_counts.size(), 3));
    }
    EXPECT_GE(CountZones(placement.forest().nodes()), std::min<size_t>(slot_counts.size(), 3));
    EXPECT_GE(CountZones(GetLogMembers(placement)), std::min<size_t>(slot_counts.size(), 3));
  }

  std::mt19937_64 random;
  wire::Placement placement;
  std::set<NodeId> failed_nodes;
  uint64_t slot_bytes = 0;
  uint64_t forest_bytes = 0;  // Unless it is 0, the free memory follows the assigned replicas.
  std::map<NodeId, uint64_t> other_bytes;  // Memory that a node uses besides its replicas.
  uint64_t free_disk_bytes = UINT64_MAX;
  size_t slot_load_count = 0;
  ProvenCapacity proven_capacity;

 private:
  wire::NodeInfo CreateNode() {
    wire::NodeInfo node;
    node.set_zone(std::to_string(next_port_ % zone_count_));
    node.set_memory_bytes(4 * kGibibyte);
    node.mutable_address()->set_port(next_port_++);
    return node;
  }

  size_t CountZones(const auto& nodes) const {
    std::set<std::string> zones;
    for (const NodeId node : nodes) zones.insert(FindNode(placement, node)->zone());
    return zones.size();
  }

  uint64_t GetFreeBytes(NodeId node) const {
    if (forest_bytes == 0) return 4 * kGibibyte - 3 * slot_bytes;
    uint64_t used_bytes = FindReplica(placement.forest(), node) ? forest_bytes : 0;
    if (other_bytes.contains(node)) used_bytes += other_bytes.at(node);
    for (const wire::ReplicaSet& replicas : placement.slots()) {
      used_bytes += FindReplica(replicas, node) ? slot_bytes : 0;
    }
    return 4 * kGibibyte - std::min(used_bytes, 4 * kGibibyte);
  }

  ClusterHealth GetHealth() {
    return {[this](NodeId node) {
              return failed_nodes.contains(node) ? NodeHealth::kFailed : NodeHealth::kHealthy;
            },
            [this](Address address, Slot slot) -> ReplicaCondition {
              if (failed_nodes.contains(address.node)) return {.is_failed = true};
              const bool is_loaded = loaded_nodes_[{address.service, slot}].contains(address.node);
              return {.is_healthy = true,
                      .free_memory_bytes = GetFreeBytes(address.node),
                      .has_replica = is_loaded,
                      .memory_bytes =
                          address.service == ServiceKind::kShard ? slot_bytes : forest_bytes,
                      .proven_capacity = proven_capacity,
                      .checkpoint_bytes = slot_bytes / 3,
                      .free_disk_bytes = free_disk_bytes,
                      .is_serving = is_loaded};
            }};
  }

  void LoadReplicas(const wire::ReplicaSet& replicas, ServiceKind service, Slot slot) {
    std::set<NodeId>& loaded = loaded_nodes_[{service, slot}];
    const size_t previous_count = loaded.size();
    std::erase_if(loaded, [&](NodeId node) { return !FindReplica(replicas, node); });
    const size_t count_after_failure = service == ServiceKind::kShard ? 2 : 1;
    const size_t full_count = std::min(replicas.home_nodes_size(), 3);
    ASSERT_GE(loaded.size(), std::min({previous_count, full_count,
                                       failed_nodes.empty() ? 3 : count_after_failure}));
    for (const NodeId node : replicas.nodes()) {
      ASSERT_TRUE(FindNode(placement, node));
      ASSERT_EQ(std::ranges::count(replicas.nodes(), node), 1);
      if (failed_nodes.contains(node) || random() % 3 == 0) continue;
      slot_load_count += loaded.insert(node).second && service == ServiceKind::kShard;
    }
  }

  const size_t zone_count_;
  uint32_t next_port_ = 0;
  std::map<std::pair<ServiceKind, Slot>, std::set<NodeId>> loaded_nodes_;
};

TEST(MapPlannerTest, RandomResizingKeepsTheReplicasAndEndsInBalance) {
  for (uint64_t seed = 0; seed < 120 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ClusterModel model(seed, 1 + seed % 23, seed % 2 == 0 ? 1 : 2 + seed % 3,
                       seed % 5 == 0 ? 1 + seed % 31 : 0);
    for (int round = 0; round < 15; ++round) {
      const auto index = static_cast<int>(model.random() % model.placement.nodes_size());
      const NodeId node = model.placement.nodes(index).id();
      const uint64_t choice = model.random() % 6;
      if (choice == 0) {
        model.AddNodes(1 + model.random() % 5);
      } else if (choice <= wire::AdminRequest::SET_ROLES) {
        model.Administer(static_cast<wire::AdminRequest::Action>(choice), {node});
      } else {
        model.failed_nodes = choice == 4 ? std::set{node} : std::set<NodeId>();
      }
      for (uint64_t count = 1 + model.random() % 8; count > 0; --count) model.RunStep();
    }
    model.failed_nodes.clear();
    model.RunUntilSettled();
    model.ExpectBalance();
  }
}

TEST(MapPlannerTest, AGrownClusterHasTheSlotsOfAFoundedOneAndMergesThemAgain) {
  ClusterModel model(1, 3);
  model.AddNodes(9);
  model.RunUntilSettled();
  model.ExpectBalance();
  const wire::Placement founded = ClusterModel(1, 12).placement;
  EXPECT_EQ(model.placement.slots_size(), founded.slots_size());
  for (const auto role : {&NodeRoles::log, &NodeRoles::forest, &NodeRoles::shard}) {
    EXPECT_EQ(FindNodes(model.placement, role).size(), FindNodes(founded, role).size());
  }
  EXPECT_EQ(model.Administer(wire::AdminRequest::REMOVE, {3, 4, 5, 6, 7, 8, 9, 10, 11}), "");
  model.RunUntilSettled();
  EXPECT_EQ(model.placement.slots_size(), 3);
}

TEST(MapPlannerTest, TheSettingsFixTheSlotCount) {
  ClusterModel model(1, 3, /*zone_count=*/1, /*slot_count=*/3);
  model.AddNodes(9);
  model.RunUntilSettled();
  EXPECT_EQ(model.placement.slots_size(), 3);
}

TEST(MapPlannerTest, ASplitWaitsForTheMemoryAndTheDiskSpaceOfBothSlotCounts) {
  ClusterModel model(1, 3);
  model.slot_bytes = kGibibyte;
  model.AddNodes(9);
  model.RunUntilSettled();
  model.ExpectBalance();
  EXPECT_EQ(model.placement.slots_size(), 3);
  model.slot_bytes = kGibibyte / 4;
  model.free_disk_bytes = kGibibyte / 2;
  model.RunUntilSettled();
  EXPECT_EQ(model.placement.slots_size(), 3);
  model.free_disk_bytes = kGibibyte;
  model.RunUntilSettled();
  EXPECT_EQ(model.placement.slots_size(), 9);
}

TEST(MapPlannerTest, NoSplitStartsWhileAllShardNodesOfAZoneAreFull) {
  ClusterModel model(1, 3, /*zone_count=*/3);
  model.forest_bytes = 1;  // So that other_bytes counts.
  model.AddNodes(9);
  for (NodeId node = 0; node < 12; node += 3) model.other_bytes[node] = 4 * kGibibyte;
  for (int step = 0; step < 100; ++step) model.RunStep();
  EXPECT_EQ(model.placement.founding_slot_count(), 0);
  model.other_bytes.clear();
  model.RunUntilSettled();
  EXPECT_EQ(model.placement.slots_size(), 9);
}

TEST(MapPlannerTest, ADrainCanUseTheMemoryOfTheNextSlots) {
  wire::Placement placement = ClusterModel(1, 8, /*zone_count=*/1, /*slot_count=*/5).placement;
  const std::vector<NodeId> shards = FindNodes(placement, &NodeRoles::shard);
  ASSERT_EQ(shards.size(), 5);
  const auto get_condition = [](Address address, Slot) {
    return ReplicaCondition{
        .is_healthy = true,
        .free_memory_bytes = 1,
        .has_replica = true,
        .memory_bytes = address.service == ServiceKind::kShard ? kGibibyte / 4 : 0,
        .is_serving = true};
  };
  const ClusterHealth health{[](NodeId) { return NodeHealth::kHealthy; }, get_condition};
  wire::AdminRequest request;
  request.set_action(wire::AdminRequest::DRAIN);
  request.add_nodes(shards.back());
  const Result<wire::Placement> refusal = ApplyAdminRequest(placement, request, health);
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, HasSubstr("memory"));
  *placement.mutable_next_slots() = PlaceSlots(placement, 6);
  EXPECT_TRUE(ApplyAdminRequest(placement, request, health));
}

TEST(MapPlannerTest, TheSlotCountFollowsTheShardNodesWithATolerance) {
  EXPECT_EQ(ChooseSlotCount(/*slot_count=*/3, /*shard_count=*/60), 60);
  EXPECT_EQ(ChooseSlotCount(/*slot_count=*/60, /*shard_count=*/66), 60);
  EXPECT_EQ(ChooseSlotCount(/*slot_count=*/60, /*shard_count=*/67), 67);
  EXPECT_EQ(ChooseSlotCount(/*slot_count=*/900, /*shard_count=*/880), 900);
  EXPECT_EQ(ChooseSlotCount(/*slot_count=*/900, /*shard_count=*/800), 800);
}

TEST(MapPlannerTest, ALargeClusterStartsInBalanceAcrossZones) {
  ClusterModel model(1, 300, 3);
  EXPECT_EQ(model.slot_load_count, 3 * model.placement.slots_size());
  model.ExpectBalance();
}

TEST(MapPlannerTest, MovesOnlyTheReplicasOfAnAddedOrRemovedNode) {
  ClusterModel model(1, 65);
  model.slot_load_count = 0;
  EXPECT_EQ(model.Administer(wire::AdminRequest::REMOVE, {20}), "");
  model.RunUntilSettled();
  EXPECT_EQ(model.slot_load_count, 3);
  model.AddNodes(1);
  model.RunUntilSettled();
  EXPECT_EQ(model.slot_load_count, 6);
}

TEST(MapPlannerTest, FailuresInALargeClusterKeepTheCellsAndSpreadTheSubstitutes) {
  ClusterModel model(1, 200);
  const wire::Placement initial = model.placement;
  const auto& forests = initial.forest().nodes();
  model.failed_nodes = {1, 3, forests[0], forests[1], forests[7], 40, 41, 90, 130};
  model.slot_load_count = 0;
  for (int step = 0; step < 40; ++step) model.RunStep();

  // Of the four failed shard nodes, and of the two that become log members.
  EXPECT_LE(model.slot_load_count, 3 * (4 + 2));
  for (const NodeId node : FindNodes(model.placement, &NodeRoles::shard)) {
    const NodeId home = CellLayout(initial, {}, node).preferred_forests().front();
    if (model.failed_nodes.contains(node) || model.failed_nodes.contains(home)) continue;
    EXPECT_EQ(CellLayout(model.placement, {}, node).preferred_forests().front(), home) << node;
  }
  for (const wire::ReplicaSet& replicas : model.placement.slots()) {
    const auto is_hub = [&](NodeId node) { return IsHub(model.placement, node); };
    EXPECT_LE(std::ranges::count_if(replicas.nodes(), is_hub), 1) << replicas.nodes(0);
  }
  for (const NodeId node : GetLogMembers(model.placement)) {
    EXPECT_FALSE(FindReplica(model.placement.forest(), node)) << node;
  }
}

TEST(MapPlannerTest, GrowthKeepsANodePerSlotAndMovesOneReplicaOfASlotAtATime) {
  ClusterModel model(1, 15);
  for (const size_t added_count : {1, 16}) {
    model.AddNodes(added_count);
    for (int step = 0; step < 200; ++step) {
      model.RunStep();
      ASSERT_GE(FindNodes(model.placement, &NodeRoles::shard).size(), 12);
      for (const auto& replicas : model.placement.slots()) ASSERT_LE(replicas.nodes_size(), 4);
    }
    model.ExpectBalance();
  }
  EXPECT_EQ(GetRoles(model.placement.nodes(0)), NodeRoles{.log = true});
}

TEST(MapPlannerTest, ForestNodesKeepTheirSlotsWhileTheOthersLackTheMemory) {
  ClusterModel model(1, 5);
  model.slot_bytes = kGibibyte;
  model.AddNodes(1);
  model.RunUntilSettled();
  EXPECT_EQ(FindNodes(model.placement, &NodeRoles::shard).size(), 6);
  model.slot_bytes = kGibibyte / 2;
  model.RunUntilSettled();
  EXPECT_EQ(FindNodes(model.placement, &NodeRoles::shard).size(), 3);
}

TEST(MapPlannerTest, LargeNodesGetTheForestAndNoOtherRole) {
  wire::Placement placement;
  for (uint64_t index = 0; index < 64; ++index) {
    placement.add_nodes()->set_memory_bytes((index < 4 ? 16 : 4) * kGibibyte - 4096 * index);
  }
  InitializePlacement(placement);
  EXPECT_THAT(placement.forest().nodes(), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(GetLogMembers(placement), ElementsAre(4, 5, 6, 7, 8, 9, 10));
  EXPECT_EQ(placement.slots_size(), 53);
  EXPECT_EQ(std::ranges::count(ChooseRoles(64, 1), true, &NodeRoles::forest), 16);
  EXPECT_EQ(std::ranges::count(ChooseRoles(64, 32), true, &NodeRoles::forest), 8);
}

TEST(MapPlannerTest, FullSubstituteBecomesTheHomeOfARemovedNodesSlots) {
  ClusterModel model(1, 3);
  model.slot_bytes = kGibibyte;
  model.forest_bytes = kGibibyte / 4;
  model.failed_nodes = {2};
  model.AddNodes(1);
  for (int step = 0; step < 100; ++step) model.RunStep();
  for (const auto& replicas : model.placement.slots()) ASSERT_TRUE(FindReplica(replicas, 3));
  ASSERT_EQ(model.Administer(wire::AdminRequest::REMOVE, {2}), "");
  model.RunUntilSettled();
  EXPECT_EQ(FindNode(model.placement, 2), nullptr);
}

// No node has free memory, and none may get more slots than the fullest one had.
TEST(MapPlannerTest, EqualNodeReplacesAnyNodeOfAFullCluster) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    const int node_count = 3 + seed / 2 % 5;
    const int slot_count = 12;
    ClusterModel model(seed, node_count, /*zone_count=*/1, slot_count);
    const int shard_count = FindNodes(model.placement, &NodeRoles::shard).size();
    const int max_slot_count = (3 * slot_count + shard_count - 1) / shard_count;
    model.proven_capacity = {max_slot_count, max_slot_count};
    model.slot_bytes = model.forest_bytes = 5 * kGibibyte;
    const NodeId removed_node = model.random() % node_count;
    if (seed % 2 == 1) model.failed_nodes = {removed_node};
    model.AddNodes(1);
    for (int step = model.random() % 50; step > 0; --step) model.RunStep();
    ASSERT_EQ(model.Administer(wire::AdminRequest::REMOVE, {removed_node}), "");
    ASSERT_NO_FATAL_FAILURE(model.RunUntilSettled());
    model.ExpectBalance();
  }
}

// Without the forest, a node reports 64 MiB less than the forest needs, because of the shard's
// reserve for an epoch.
TEST(MapPlannerTest, ForestReplacesTheShardsReserveOnAReturningOrNewHomeNode) {
  for (const bool is_home : {true, false}) {
    ClusterModel model(1, 3);
    model.forest_bytes = 2 * kGibibyte;
    model.other_bytes[2] = 2 * kGibibyte + (64 << 20);
    wire::ReplicaSet& forest = *model.placement.mutable_forest();
    ASSERT_THAT(forest.nodes(), ElementsAre(0, 1, 2));
    forest.mutable_nodes()->RemoveLast();
    if (!is_home) forest.mutable_home_nodes()->RemoveLast();
    for (int step = 0; step < 100; ++step) model.RunStep();
    EXPECT_TRUE(FindReplica(model.placement.forest(), 2)) << "is_home: " << is_home;
  }
}

class RoleExchangeTest : public testing::Test {
 protected:
  RoleExchangeTest() {
    model.slot_bytes = kGibibyte;
    model.forest_bytes = 7 * kGibibyte / 2;
    for (wire::NodeInfo& node : *model.placement.mutable_nodes()) {
      node.set_has_fixed_roles(true);
      if (node.id() != forest_node && node.id() != shard_node) continue;
      NodeRoles roles = GetRoles(node);
      std::swap(roles.forest, roles.shard);
      SetRoles(node, roles);
    }
  }

  ClusterModel model{1, 6};
  const NodeId forest_node = FindNodes(model.placement, &NodeRoles::forest).front();
  const NodeId shard_node = FindNodes(model.placement, &NodeRoles::shard).front();
};

TEST_F(RoleExchangeTest, ForestKeepsThreeReplicasIfThatWouldMoveNoSlot) {
  model.slot_bytes = 13 * kGibibyte / 10;
  model.forest_bytes = kGibibyte / 2;
  model.other_bytes[forest_node] = 3 * kGibibyte;
  for (int step = 0; step < 100; ++step) model.RunStep();
  EXPECT_EQ(model.placement.forest().nodes_size(), 3);
}

TEST_F(RoleExchangeTest, ForestRegainsThreeReplicasIfItsNewNodeFails) {
  model.slot_bytes = kGibibyte / 2;
  model.forest_bytes = 3 * kGibibyte;
  model.other_bytes[forest_node] = 3 * kGibibyte / 4;
  model.RunStep();
  ASSERT_EQ(model.placement.forest().nodes_size(), 2);
  model.failed_nodes = {shard_node};
  model.forest_bytes = kGibibyte;
  for (int step = 0; step < 100; ++step) model.RunStep();
  EXPECT_EQ(model.placement.forest().nodes_size(), 3);
}

TEST_F(RoleExchangeTest, CompletesAlthoughNeitherNodeHasTheMemoryForBothRoles) {
  model.RunUntilSettled();
  EXPECT_EQ(model.placement.forest().nodes_size(), 3);
  EXPECT_TRUE(FindReplica(model.placement.forest(), shard_node));
  EXPECT_TRUE(FindReplica(model.placement.slots(0), forest_node));
}

TEST(MapPlannerTest, RefusesADrainWithItsCause) {
  EXPECT_THAT(ClusterModel(1, 4).Administer(wire::AdminRequest::DRAIN, {0, 1}),
              HasSubstr("2 nodes would remain for the role log"));
  ClusterModel model(1, 8);
  EXPECT_EQ(model.Administer(wire::AdminRequest::DRAIN, {8}), "node 8 does not exist");
  model.slot_bytes = kGibibyte;
  EXPECT_THAT(model.Administer(wire::AdminRequest::DRAIN, {0, 1}),
              HasSubstr("node 2 would need 5120 MiB of memory for its replicas, but has 4096 MiB"));
  EXPECT_EQ(model.Administer(wire::AdminRequest::DRAIN, {0}), "");
}

TEST(MapPlannerTest, DrainWaitsForTheSizesOfLoadingReplicas) {
  ClusterModel model(1, 8);
  model.UnloadReplicas();
  EXPECT_THAT(model.Administer(wire::AdminRequest::DRAIN, {0, 1}), HasSubstr("are loading"));
  model.slot_bytes = kGibibyte;
  model.RunUntilSettled();
  EXPECT_THAT(model.Administer(wire::AdminRequest::DRAIN, {0, 1}), HasSubstr("would need"));
}

}  // namespace
}  // namespace spantree
