// New writes are refused while no epoch can commit, and only then.
#include <gmock/gmock.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// The parameter is the number of shard nodes. With 14, the reports go through hubs.
class OutageRefusalTest : public testing::TestWithParam<size_t> {
 protected:
  static ClusterConfig MakeConfig() {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 3, GetParam()));
    config.options.replacement_timeout = 600s;
    return config;
  }

  std::vector<NodeId> ListSlotNodes() {
    const auto nodes = scenario.cluster().GetPlacement().slots(0).nodes();
    return {nodes.begin(), nodes.end()};
  }

  Result<VersionRange> WriteOnce() {
    return scenario.WriteOnce(scenario.monitor().status().leader,
                              scenario.generator().DrawUpdates());
  }

  void ExpectRefusal(const std::string& cause) {
    const Result<VersionRange> versions = WriteOnce();
    ASSERT_EQ(GetErrorCode(versions), wire::UNAVAILABLE);
    EXPECT_THAT(versions.error().message, testing::ContainsRegex(cause));
  }

  void ExpectRefusalWhileDown(const std::vector<NodeId>& nodes, const std::string& cause) {
    const Version version = scenario.CommitRandomRequests(1);
    for (const NodeId node : nodes) scenario.GetMachine(node).Crash();
    scenario.world().RunFor(4s);
    ExpectRefusal(cause);
    scenario.GetMachine(nodes.back()).Start();
    scenario.WaitUntil("it is available", [&] { return scenario.monitor().status().is_available; });
    const Result<VersionRange> versions = WriteOnce();
    ASSERT_TRUE(versions) << versions.error().message;
    EXPECT_EQ(versions->first, version + 1);
  }

  const std::vector<NodeId> forest_nodes = FindNodes(MakeConfig(), &NodeRoles::forest);
  Scenario scenario{MakeConfig()};
};

TEST_P(OutageRefusalTest, WriteIsRefusedWithoutAForestReplica) {
  ExpectRefusalWhileDown(forest_nodes, "the forest, on nodes .* are unreachable");
}

TEST_P(OutageRefusalTest, WriteIsRefusedWithoutAReplicaOfOneSlot) {
  ExpectRefusalWhileDown(ListSlotNodes(), "slot 0, on nodes .* are unreachable");
}

TEST_P(OutageRefusalTest, WriteIsRefusedDuringALongRecovery) {
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
  for (const NodeId node : forest_nodes) {
    scenario.GetMachine(node).Crash();
    scenario.GetMachine(node).Start();
    scenario.GetMachine(node).disk().BeginStall(ServiceKind::kForest);
  }
  scenario.world().RunFor(8s);
  ExpectRefusal("the forest, on nodes .* are recovering");
}

TEST_P(OutageRefusalTest, WriteWaitsForAShortRecovery) {
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
  for (const NodeId node : forest_nodes) {
    scenario.GetMachine(node).Crash();
    scenario.GetMachine(node).Start();
    scenario.GetMachine(node).disk().BeginStall(ServiceKind::kForest);
  }
  scenario.world().RunFor(2s);
  for (const NodeId node : forest_nodes) scenario.GetMachine(node).disk().EndStalls();
  EXPECT_EQ(GetErrorCode(WriteOnce()), std::nullopt);
}

// In a partition, relays would still deliver these reports.
TEST_P(OutageRefusalTest, WriteIsAcceptedWhileOnlyTheCellsHearOfASlot) {
  scenario.cluster().SetMessageFilter([nodes = ListSlotNodes()](const Envelope& envelope) {
    const bool is_lost = envelope.message.cluster().has_report_batch() &&
                         std::ranges::count(nodes, envelope.sender.node) > 0;
    return is_lost ? Verdict::kDrop : Verdict::kDeliver;
  });
  for (int step = 0; step < 3; ++step) {
    scenario.world().RunFor(7s);
    ASSERT_FALSE(scenario.monitor().status().is_healthy);
    const Result<VersionRange> versions = WriteOnce();
    ASSERT_TRUE(versions) << "step " << step << ": " << versions.error().message;
  }
}

TEST_P(OutageRefusalTest, WriteIsAcceptedWhileASlotReachesOnlyTheCells) {
  scenario.world().network().Partition(ListSlotNodes(), FindNodes(MakeConfig(), &NodeRoles::log));
  for (int step = 0; step < 3; ++step) {
    scenario.world().RunFor(7s);
    const Result<VersionRange> versions = WriteOnce();
    ASSERT_TRUE(versions) << "step " << step << ": " << versions.error().message;
  }
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, OutageRefusalTest, testing::Values(4, 14));

TEST(SingleNodeOutageTest, NoWriteIsRefusedAfterAPause) {
  Scenario scenario(MakeScenarioConfig(ChooseRoles(1)));
  scenario.GetMachine(0).Pause();
  scenario.world().RunFor(10s);
  scenario.GetMachine(0).Resume();
  scenario.world().RunFor(1ms);
  for (int step = 0; step < 20; ++step) {
    const auto versions = scenario.WriteOnce(0, scenario.generator().DrawUpdates());
    ASSERT_TRUE(versions) << "step " << step << ": " << versions.error().message;
    scenario.world().RunFor(50ms);
  }
}

}  // namespace
}  // namespace spantree::sim
