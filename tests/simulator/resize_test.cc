// Nodes join, drain and leave under a checked workload.
#include <gmock/gmock.h>

#include "cluster/control/membership_file.h"
#include "io/logging.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""s;
using testing::ElementsAre;

wire::AdminRequest MakeAdminRequest(wire::AdminRequest::Action action,
                                    const std::vector<NodeId>& nodes) {
  wire::AdminRequest request;
  request.set_action(action);
  request.mutable_nodes()->Assign(nodes.begin(), nodes.end());
  return request;
}

ClusterConfig MakeConfig(size_t node_count, Duration replacement_timeout) {
  ClusterConfig config = MakeScenarioConfig(ChooseRoles(node_count));
  config.has_fixed_roles = false;
  config.options.replacement_timeout = replacement_timeout;
  return config;
}

class ResizeScenario : public Scenario {
 public:
  explicit ResizeScenario(size_t node_count, Duration replacement_timeout = 60s)
      : ResizeScenario(MakeConfig(node_count, replacement_timeout)) {}
  explicit ResizeScenario(ClusterConfig config) : Scenario(std::move(config)) { workload_.Start(); }

  Result<wire::NodeList> ChangeNodes(wire::AdminRequest::Action action,
                                     const std::vector<NodeId>& nodes) {
    return Administer(MakeAdminRequest(action, nodes));
  }

  void CheckFinalState() { CheckRecovery(workload_); }

 private:
  Workload workload_{client(), {}};
};

TEST(ResizeTest, GrowsFromEightToSixteenNodesAndShrinksBack) {
  ResizeScenario scenario(8);
  std::vector<NodeId> new_nodes(8);
  for (NodeId& node : new_nodes) node = scenario.AddNode();
  const wire::NodeList list = scenario.WaitUntilSettled();
  for (const wire::NodeList::Entry& entry : list.entries()) {
    EXPECT_EQ(entry.is_log_member() + entry.has_forest() + (entry.slot_count() > 0), 1);
  }
  ASSERT_TRUE(scenario.ChangeNodes(wire::AdminRequest::REMOVE, new_nodes));
  EXPECT_EQ(scenario.WaitUntilSettled().entries_size(), 8);
  scenario.CheckFinalState();
  for (const NodeId node : new_nodes) EXPECT_FALSE(scenario.GetMachine(node).IsUp());
}

TEST(ResizeTest, GatewayReportsAnUnknownOutcomeOnlyForAnUnansweredChange) {
  Scenario scenario(MakeConfig(4, 600s));
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.message.cluster().membership().has_admin_request() ? Verdict::kDrop
                                                                       : Verdict::kDeliver;
  });
  EXPECT_EQ(GetErrorCode(scenario.Administer({})), wire::UNAVAILABLE);
  for (const auto action : {wire::AdminRequest::DRAIN, wire::AdminRequest::REMOVE}) {
    EXPECT_EQ(GetErrorCode(scenario.Administer(MakeAdminRequest(action, {3}))),
              wire::OUTCOME_UNKNOWN);
  }
}

TEST(ResizeTest, ASingleNodeGrowsToThreeReplicasAndLeaves) {
  ResizeScenario scenario(1);
  EXPECT_EQ(GetErrorCode(scenario.ChangeNodes(wire::AdminRequest::REMOVE, {0})),
            wire::INVALID_ARGUMENT);
  for (int i = 0; i < 3; ++i) scenario.AddNode();
  ASSERT_TRUE(scenario.ChangeNodes(wire::AdminRequest::REMOVE, {0}));
  scenario.WaitUntilSettled();
  const wire::Placement placement = scenario.cluster().GetPlacement();
  EXPECT_THAT(GetLogMembers(placement), ElementsAre(1, 2, 3));
  EXPECT_EQ(placement.forest().nodes_size(), 3);
  EXPECT_EQ(placement.slots(0).nodes_size(), 3);
  scenario.CheckFinalState();
}

TEST(ResizeTest, ANodeReturnsAfterAllNodesThatItKnewHaveLeft) {
  ResizeScenario scenario(4, 2s);
  scenario.GetMachine(3).CutPower();
  for (int i = 0; i < 3; ++i) scenario.AddNode();
  while (!scenario.ChangeNodes(wire::AdminRequest::REMOVE, {0, 1, 2})) {
    ASSERT_LT(scenario.world().GetTime(), 60s);
  }
  scenario.WaitUntil(
      "the nodes are removed", [&] { return scenario.cluster().GetPlacement().nodes_size() == 4; },
      120s);
  scenario.GetMachine(3).Start();
  scenario.WaitUntilSettled();
  scenario.CheckFinalState();
}

TEST(ResizeTest, ADeadLogMemberIsReplacedAndIsRefusedAfterItsRemoval) {
  ResizeScenario scenario(SetLogMemberCount(MakeConfig(5, 2s), 3));
  scenario.GetMachine(1).CutPower();
  scenario.WaitUntil("node 3 is a log member", [&] {
    return GetLogMembers(scenario.cluster().GetPlacement()) == std::vector<NodeId>{0, 2, 3};
  });
  while (!scenario.ChangeNodes(wire::AdminRequest::REMOVE, {1})) {
    ASSERT_LT(scenario.world().GetTime(), 60s);
  }
  EXPECT_EQ(scenario.WaitUntilSettled().entries_size(), 4);
  scenario.GetMachine(1).Start();
  scenario.WaitUntil("node 1 has exited", [&] { return !scenario.GetMachine(1).IsUp(); });
  scenario.CheckFinalState();
}

TEST(ResizeTest, ANodeThatRestartsWithoutRolesDeletesItsFiles) {
  ResizeScenario scenario(4, 2s);
  constexpr NodeId kNode = 2;
  const auto open_directory = [&](ServiceKind kind) {
    return scenario.GetMachine(kNode).disk().OpenDirectory(kind);
  };
  const auto has_data = [&](ServiceKind kind) {
    const auto directory = open_directory(kind);
    return std::ranges::any_of(directory->ListFiles(), [&](const std::string& name) {
      constexpr uint64_t kMaxEmptySnapshotBytes = 256;
      if (name == "snapshot") return directory->OpenFile(name)->GetSize() > kMaxEmptySnapshotBytes;
      return name.ends_with(".checkpoint");
    });
  };
  const std::array kinds = {ServiceKind::kLog, ServiceKind::kForest, ServiceKind::kShard};
  scenario.WaitUntil("all roles have files", [&] { return std::ranges::all_of(kinds, has_data); });
  scenario.GetMachine(kNode).Crash();
  while (!scenario.ChangeNodes(wire::AdminRequest::DRAIN, {kNode})) {
    ASSERT_LT(scenario.world().GetTime(), 60s);
  }
  scenario.WaitUntilSettled();
  // The state after a crash that directly follows the write of the new map.
  WriteMembership(*open_directory(ServiceKind::kGateway),
                  {kNode, scenario.cluster().GetPlacement()});
  scenario.GetMachine(kNode).Start();
  scenario.world().RunFor(5s);
  for (const ServiceKind kind : kinds) EXPECT_FALSE(has_data(kind)) << GetServiceName(kind);
  scenario.CheckFinalState();
}

TEST(ResizeTest, ADrainedLeaderHoldsNothingUntilItGetsRolesAgain) {
  ResizeScenario scenario(4);
  const NodeId leader = scenario.monitor().status().leader;
  ASSERT_TRUE(scenario.ChangeNodes(wire::AdminRequest::DRAIN, {leader}));
  const wire::NodeList::Entry entry = scenario.WaitUntilSettled().entries(leader);
  EXPECT_FALSE(entry.is_log_member() || entry.has_forest() || entry.slot_count() > 0);
  EXPECT_TRUE(scenario.WriteOnce(leader, scenario.generator().DrawUpdates()));
  ASSERT_TRUE(scenario.ChangeNodes(wire::AdminRequest::SET_ROLES, {leader}));
  EXPECT_EQ(scenario.WaitUntilSettled().entries(leader).primary_count(), 1);
  scenario.CheckFinalState();
}

TEST(ResizeTest, SlotRecoversFromTheCheckpointOfAFormerReplica) {
  // With 20 gateways, one download does not ask all unassigned nodes.
  for (const NodeId gateway_count : {0, 20}) {
    SCOPED_TRACE(gateway_count);
    std::vector roles(3, NodeRoles{true, true, true});
    roles.resize(3 + gateway_count);
    roles.push_back({.shard = true});
    const NodeId former_replica = 3 + gateway_count;
    ClusterConfig config = MakeScenarioConfig(roles);
    config.options.replacement_timeout = 2s;
    Scenario scenario(config);
    scenario.WaitUntilTruncated(scenario.CommitRandomRequests(10));
    // No write follows, so the log continues the checkpoints of former_replica.
    ASSERT_TRUE(scenario.Administer(MakeAdminRequest(wire::AdminRequest::DRAIN, {former_replica})));
    scenario.WaitUntilSettled();
    const DirectoryImage former_files =
        scenario.GetMachine(former_replica).disk().TakeSnapshot()[ServiceKind::kShard];
    ASSERT_THAT(former_files, testing::Contains(testing::Key("slot-3.checkpoint")));
    for (const NodeId node : {0, 1, 2}) {
      Machine& machine = scenario.GetMachine(node);
      machine.CutPower();
      DiskImage image = machine.disk().TakeSnapshot();
      for (const auto& [name, content] : former_files) image[ServiceKind::kShard].erase(name);
      machine.disk().Restore(image);
      machine.Start();
    }
    scenario.WaitUntilSettled();
    scenario.CheckAllLinks();
  }
}

// While the three removed gateways count, no new node is established without dead_node.
TEST(ResizeTest, NewLeaderAcceptsTheConfirmationsOfEarlierRemovals) {
  enum class Fault : uint8_t { kLostConfirmations, kUncommittedConfirmations };
  for (const Fault fault : {Fault::kLostConfirmations, Fault::kUncommittedConfirmations}) {
    SCOPED_TRACE(static_cast<int>(fault));
    Scenario scenario(MakeConfig(3, 60s));
    SimulatedCluster& cluster = scenario.cluster();
    std::vector<NodeId> gateways(3);
    for (NodeId& node : gateways) node = scenario.AddNode(NodeRoles());
    const NodeId dead_node = scenario.AddNode(NodeRoles());
    scenario.world().RunFor(3s);
    scenario.GetMachine(dead_node).CutPower();

    const NodeId leader = scenario.monitor().status().leader;
    std::set<NodeId> confirming_nodes;
    cluster.SetMessageFilter([&](const Envelope& envelope) {
      if (envelope.message.cluster().membership().has_removal_confirmation()) {
        confirming_nodes.insert(envelope.sender.node);
        if (fault == Fault::kLostConfirmations) return Verdict::kDrop;
      }
      const bool has_entries = !envelope.message.log().raft().append_request().entries().empty();
      return has_entries && !confirming_nodes.empty() ? Verdict::kDrop : Verdict::kDeliver;
    });
    ASSERT_TRUE(
        scenario.Administer(MakeAdminRequest(wire::AdminRequest::REMOVE, gateways), leader));
    scenario.WaitUntil("all gateways have stored their removal",
                       [&] { return confirming_nodes.size() == gateways.size(); });
    scenario.world().RunFor(std::chrono::milliseconds(20));
    scenario.GetMachine(leader).CutPower();
    cluster.SetMessageFilter(nullptr);
    scenario.world().RunFor(5s);
    for (const NodeId node : gateways) EXPECT_FALSE(scenario.GetMachine(node).IsUp());

    scenario.GetMachine(leader).Start();
    const NodeId new_node = scenario.AddNode();
    scenario.world().RunFor(5s);
    EXPECT_GT(GetEstablishedIdLimit(cluster.GetPlacement()), new_node);
  }
}

}  // namespace
}  // namespace spantree::sim
