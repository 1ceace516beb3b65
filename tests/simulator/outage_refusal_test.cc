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

  // The leader has not noticed the loss yet, so it stores the write.
  void ExpectCommittedVersionAfterLoss(const std::vector<NodeId>& nodes) {
    const Version version = scenario.CommitRandomRequests(1);
    const NodeId follower = (scenario.monitor().status().leader + 1) % 3;
    for (const NodeId node : nodes) scenario.GetMachine(node).Crash();
    const Link link{LinkId(1'000'000), SiteId(1'000'000), SiteId(1'000'001), Cost()};
    // The harness adds a second update.
    const Result<VersionRange> versions = scenario.WriteOnce(follower, {Update::MakePut(link)});
    ASSERT_EQ(GetErrorCode(versions), wire::OUTCOME_UNKNOWN);
    EXPECT_EQ(versions.error().committed_version, version.value + 2);
    for (const NodeId node : nodes) scenario.GetMachine(node).Start();
    scenario.WaitUntilHealthy();
    const Result<TreeSnapshot> tree = scenario.Export(follower, version + 2);
    ASSERT_TRUE(tree) << tree.error().message;
    EXPECT_TRUE(tree->links.contains(link.id));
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

TEST_P(OutageRefusalTest, WriteDirectlyAfterTheLossOfTheForestGetsItsVersion) {
  ExpectCommittedVersionAfterLoss(forest_nodes);
}

TEST_P(OutageRefusalTest, WriteDirectlyAfterTheLossOfASlotGetsItsVersion) {
  ExpectCommittedVersionAfterLoss(ListSlotNodes());
}

TEST_P(OutageRefusalTest, UncommittedWriteGetsNoVersion) {
  const NodeId leader = scenario.monitor().status().leader;
  for (NodeId node = 0; node < 3; ++node) {
    if (node != leader) scenario.GetMachine(node).disk().BeginStall(ServiceKind::kLog);
  }
  const Result<VersionRange> versions = WriteOnce();
  ASSERT_EQ(GetErrorCode(versions), wire::OUTCOME_UNKNOWN);
  EXPECT_EQ(versions.error().committed_version, std::nullopt);
}

TEST_P(OutageRefusalTest, OverdueWriteIsStillAcknowledged) {
  const Version version = scenario.CommitRandomRequests(1);
  for (const NodeId node : forest_nodes) scenario.GetMachine(node).Pause();
  scenario.world().Schedule(3500ms, [&] {
    for (const NodeId node : forest_nodes) scenario.GetMachine(node).Resume();
  });
  const Result<VersionRange> versions = WriteOnce();
  ASSERT_TRUE(versions) << versions.error().message;
  EXPECT_EQ(versions->first, version + 1);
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

// The simulator checks that no read index exceeds the last epoch at the new version.
TEST(FinalizationOutageTest, FinalizationAwaitsTheEpochOfInheritedWrites) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 1, 1));
  config.protocol_version = GetSupportedProtocols().min_version;
  Scenario scenario(config);
  const NodeId leader = scenario.monitor().status().leader;
  const NodeId follower = (leader + 1) % 3;
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.message.cluster().has_slot_result() ? Verdict::kDrop : Verdict::kDeliver;
  });
  ASSERT_FALSE(scenario.WriteOnce(follower, scenario.generator().DrawUpdates()));
  scenario.GetMachine(leader).Pause();
  scenario.world().RunFor(2s);
  scenario.GetMachine(leader).Resume();
  scenario.world().RunFor(2s);

  wire::AdminRequest request;
  request.set_action(wire::AdminRequest::FINALIZE_UPGRADE);
  request.set_protocol_version(GetSupportedProtocols().max_version);
  const Result<wire::NodeList> refusal = scenario.Administer(request, follower);
  ASSERT_EQ(GetErrorCode(refusal), wire::UNAVAILABLE);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("awaits the epoch"));

  scenario.cluster().SetMessageFilter(nullptr);
  scenario.WaitUntilHealthy();
  const Result<wire::NodeList> nodes = scenario.Administer(request, follower);
  ASSERT_TRUE(nodes) << nodes.error().message;
  EXPECT_EQ(nodes->protocol_version(), request.protocol_version());
  EXPECT_TRUE(scenario.Export(follower));
}

}  // namespace
}  // namespace spantree::sim
