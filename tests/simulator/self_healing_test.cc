// The cluster replaces and repairs replicas without an operator, and names what it cannot repair.
#include <gmock/gmock.h>

#include "io/logging.h"
#include "simulator/catch_up_filter.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

// Nodes 0 to 6 have the log, 0 to 5 the slots and 6 to 8 the forest.
ClusterConfig MakeAutomaticConfig(Duration replacement_timeout) {
  ClusterConfig config = MakeScenarioConfig(ChooseRoles(9));
  config.has_fixed_roles = false;
  config.options.replacement_timeout = replacement_timeout;
  return config;
}

bool HasReplica(Scenario& scenario, Address service) {
  const wire::Placement& placement = scenario.cluster().GetPlacement();
  const auto contains_node = [&](const auto& nodes) {
    return std::ranges::count(nodes, service.node) > 0;
  };
  if (service.service == ServiceKind::kLog) return contains_node(GetLogMembers(placement));
  if (service.service == ServiceKind::kForest) return contains_node(placement.forest().nodes());
  return std::ranges::any_of(placement.slots(),
                             [&](const auto& slot) { return contains_node(slot.nodes()); });
}

// Commits a request every 500 ms until HasReplica equals `expected`. Returns the time taken.
Duration WriteUntilAssignmentIs(Scenario& scenario, Address service, bool expected) {
  const Duration start_time = scenario.world().GetTime();
  while (HasReplica(scenario, service) != expected &&
         scenario.world().GetTime() < start_time + 60s) {
    scenario.CommitRandomRequests(1);
    scenario.world().RunFor(500ms);
  }
  return scenario.world().GetTime() - start_time;
}

TEST(SelfHealingTest, DeadNodesAreReplacedAlthoughTheLeaderKeepsChanging) {
  Scenario scenario(MakeAutomaticConfig(20s));
  const std::vector<Address> services = {
      {0, ServiceKind::kLog}, {0, ServiceKind::kShard}, {8, ServiceKind::kForest}};
  const auto replace_leaders = [&](int count) {
    for (; count > 0; --count) {
      scenario.world().RunFor(3s);
      Machine& leader = scenario.GetMachine(scenario.monitor().status().leader);
      leader.Crash();
      leader.Start();
    }
  };
  for (const Address service : services) scenario.GetMachine(service.node).CutPower();
  replace_leaders(6);
  for (const Address service : services) EXPECT_TRUE(HasReplica(scenario, service));
  replace_leaders(4);
  for (const Address service : services) EXPECT_FALSE(HasReplica(scenario, service));
  scenario.CheckAllLinks();
}

TEST(SelfHealingTest, TimeWithoutALeaderReplacesNothing) {
  Scenario scenario(SetLogMemberCount(MakeAutomaticConfig(10s), 5));
  scenario.WaitUntilSettled();
  const uint64_t revision = scenario.cluster().GetPlacement().revision();
  scenario.GetMachine(0).CutPower();
  scenario.world().RunFor(3s);
  for (const NodeId node : {1, 2}) scenario.GetMachine(node).Pause();
  scenario.world().RunFor(30s);
  for (const NodeId node : {1, 2}) scenario.GetMachine(node).Resume();
  scenario.world().RunFor(4s);
  EXPECT_EQ(scenario.cluster().GetPlacement().revision(), revision);
}

class StuckReplicaTest : public testing::TestWithParam<ServiceKind> {};

TEST_P(StuckReplicaTest, IsReplacedAndReleasesTheLog) {
  Scenario scenario(MakeAutomaticConfig(6s));
  const ServiceKind kind = GetParam();
  const NodeId follower = (scenario.monitor().status().leader + 1) % 5;
  const Address service{kind == ServiceKind::kForest ? 8 : follower, kind};
  scenario.cluster().SetMessageFilter(MakeCatchUpFilter(service));
  const Duration duration = WriteUntilAssignmentIs(scenario, service, false);
  EXPECT_GT(duration, 6s);
  ASSERT_LT(duration, 15s);
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(1));
  scenario.WaitUntilHealthy();
  EXPECT_FALSE(HasReplica(scenario, service));

  scenario.cluster().SetMessageFilter(nullptr);
  if (kind != ServiceKind::kLog) {
    EXPECT_THAT(scenario.monitor().status().problems,
                Contains(HasSubstr(fmt::format("of node {} has not caught up", service.node))));
    EXPECT_LT(WriteUntilAssignmentIs(scenario, service, true), 15s);
  }
  scenario.WaitUntilSettled();
  scenario.CheckAllLinks();
}

INSTANTIATE_TEST_SUITE_P(Roles, StuckReplicaTest,
                         testing::Values(ServiceKind::kLog, ServiceKind::kForest,
                                         ServiceKind::kShard),
                         [](const auto& info) { return std::string(GetServiceName(info.param)); });

TEST(SelfHealingTest, ShardNodeGetsTheForestOnlyAfterTheLastReadReplicaIsLost) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 5, 4));
  config.options.replacement_timeout = 3s;
  Scenario scenario(config);
  const auto count_substitutes_after_loss = [&](NodeId node) {
    scenario.GetMachine(node).CutPower();
    scenario.WaitUntilTruncated(scenario.CommitRandomRequests(1));
    scenario.WaitUntilHealthy();
    return std::ranges::count_if(scenario.cluster().GetPlacement().forest().nodes(),
                                 [&](NodeId each) { return config.nodes[each].shard; });
  };
  EXPECT_EQ(count_substitutes_after_loss(2), 0);
  EXPECT_EQ(count_substitutes_after_loss(3), 1);
  scenario.CheckAllLinks();
}

TEST(SelfHealingTest, StatusAndErrorsNameALostSlot) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 5)));
  for (const NodeId node : {3, 4, 5}) scenario.GetMachine(node).CutPower();
  scenario.world().RunFor(5s);
  const auto names_slot = HasSubstr("slot 1 has no serving replica (node 3 is unreachable, node 4");
  EXPECT_THAT(
      scenario.monitor().status().problems,
      ElementsAre(names_slot, HasSubstr("unreachable: node 3 (:3), node 4 (:4), node 5 (:5);")));
  Result<VersionRange> result = scenario.WriteOnce(0, scenario.generator().DrawUpdates());
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, names_slot);
  scenario.cluster().StartAllNodes();
  scenario.WaitUntilHealthy();
  EXPECT_THAT(scenario.monitor().status().problems, ElementsAre());
}

}  // namespace
}  // namespace spantree::sim
