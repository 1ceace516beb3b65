// Restarts after which the log continues although some of its members stay down.
#include <gmock/gmock.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""s;

ClusterConfig MakeDefaultRolesConfig(size_t node_count) {
  ClusterConfig config = MakeScenarioConfig(ChooseRoles(node_count));
  config.has_fixed_roles = false;
  config.keeps_resume_tokens = true;
  return config;
}

void RestartAfterPowerLoss(Scenario& scenario, const std::set<NodeId>& absent_nodes) {
  const size_t node_count = scenario.cluster().GetNodeCount();
  for (NodeId node = 0; node < node_count; ++node) scenario.GetMachine(node).CutPower();
  for (NodeId node = 0; node < node_count; ++node) {
    if (!absent_nodes.contains(node)) scenario.GetMachine(node).Start();
  }
}

bool AcceptsWrite(Scenario& scenario, NodeId node) {
  return scenario.WriteOnce(node, scenario.generator().DrawUpdates()).has_value();
}

TEST(UnattendedRestartTest, PowerLossWithAnyOneMachineAbsent) {
  for (const size_t node_count : {4, 5, 6, 7, 9}) {
    for (NodeId absent_node = 0; absent_node < node_count; ++absent_node) {
      SCOPED_TRACE(fmt::format("node_count={} absent_node={}", node_count, absent_node));
      Scenario scenario(MakeDefaultRolesConfig(node_count), /*seed=*/56'000'000 + absent_node);
      scenario.CommitRandomRequests(5);
      RestartAfterPowerLoss(scenario, {absent_node});
      scenario.world().RunFor(8s);
      EXPECT_TRUE(AcceptsWrite(scenario, (absent_node + 1) % node_count));

      scenario.GetMachine(absent_node).Start();
      scenario.WaitUntilHealthy();
      scenario.CheckAllLinks();
    }
  }
}

TEST(UnattendedRestartTest, PowerLossAfterAThirdOfTheNodesWasReplaced) {
  ClusterConfig config = MakeDefaultRolesConfig(9);
  config.options.replacement_timeout = 3s;
  Scenario scenario(config);
  // One at a time, since they may be all the replicas of a slot.
  const std::set<NodeId> lost_nodes = {2, 5, 8};
  for (const NodeId node : lost_nodes) {
    scenario.GetMachine(node).CutPower();
    scenario.world().RunFor(10s);
    scenario.CommitRandomRequests(5);
    scenario.WaitUntilHealthy();
  }
  const wire::LogMembers members = scenario.cluster().GetPlacement().log_members();
  EXPECT_THAT(members.voters(), testing::ElementsAre(0, 1, 3, 4, 6, 7));
  EXPECT_EQ(members.max_lost_disk_count(), 2);

  RestartAfterPowerLoss(scenario, lost_nodes);
  scenario.WaitUntilHealthy();
  scenario.CommitRandomRequests(5);
  scenario.CheckAllLinks();
}

// Nodes 0 to 2 are the log, and node 2 is down.
class RestartWithMemberDownTest : public testing::Test {
 protected:
  void SetUp() override {
    scenario.GetMachine(2).CutPower();
    scenario.CommitRandomRequests(5);
  }

  bool AcceptsWriteAfterStart(NodeId node) {
    scenario.GetMachine(node).Start();
    scenario.world().RunFor(5s);
    return AcceptsWrite(scenario, 3);
  }

  void StopCleanly(NodeId node, bool reboots) {
    Machine& machine = scenario.GetMachine(node);
    scenario.cluster().StopNode(node, [&] { reboots ? machine.CutPower() : machine.Crash(); });
    scenario.WaitUntil("the node has exited", [&] { return !machine.IsUp(); }, 2s);
    scenario.world().RunFor(2s);
  }

  static ClusterConfig MakeConfig() {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 1, 3));
    config.keeps_resume_tokens = true;
    return config;
  }

  Scenario scenario{MakeConfig()};
};

TEST_F(RestartWithMemberDownTest, KilledProcessesResume) {
  for (const NodeId node : {0, 1, 0}) {
    scenario.GetMachine(node).Crash();
    EXPECT_TRUE(AcceptsWriteAfterStart(node)) << "node=" << node;
  }
  scenario.CheckAllLinks();
}

TEST_F(RestartWithMemberDownTest, LeadersAndFollowersResumeAfterPlannedReboots) {
  for (const NodeId node : {0, 1, 1, 0, 0}) {
    StopCleanly(node, /*reboots=*/true);
    EXPECT_TRUE(AcceptsWriteAfterStart(node)) << "node=" << node;
  }
  scenario.CheckAllLinks();
}

TEST_F(RestartWithMemberDownTest, DepositOutlivesTheProcessOfItsHolder) {
  StopCleanly(0, /*reboots=*/true);
  StopCleanly(1, /*reboots=*/false);
  EXPECT_FALSE(AcceptsWriteAfterStart(0));
  EXPECT_TRUE(AcceptsWriteAfterStart(1));
}

TEST_F(RestartWithMemberDownTest, DepositDetectsARollback) {
  Machine& machine = scenario.GetMachine(1);
  const DiskImage image = machine.disk().TakeSnapshot();
  scenario.CommitRandomRequests(5);
  StopCleanly(1, /*reboots=*/true);
  machine.disk().Restore(image);
  EXPECT_FALSE(AcceptsWriteAfterStart(1));
  EXPECT_TRUE(AcceptsWriteAfterStart(2));
  scenario.CheckAllLinks();
}

TEST_F(RestartWithMemberDownTest, PowerLossRemovesTheToken) {
  scenario.GetMachine(1).CutPower();
  EXPECT_FALSE(AcceptsWriteAfterStart(1));
  EXPECT_TRUE(AcceptsWriteAfterStart(2));
}

TEST_F(RestartWithMemberDownTest, TokenDetectsARollback) {
  Machine& machine = scenario.GetMachine(1);
  const DiskImage image = machine.disk().TakeSnapshot();
  scenario.CommitRandomRequests(5);
  machine.Crash();
  machine.disk().Restore(image);
  EXPECT_FALSE(AcceptsWriteAfterStart(1));
  EXPECT_TRUE(AcceptsWriteAfterStart(2));
  scenario.CheckAllLinks();
}

}  // namespace
}  // namespace spantree::sim
