// The indicators on which operators and load balancers act: readiness, `is_healthy`, `is_settled`,
// and the guard of a removal.
#include <gmock/gmock.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

ClusterConfig MakeAutomaticConfig(size_t node_count) {
  ClusterConfig config = MakeScenarioConfig(ChooseRoles(node_count));
  config.has_fixed_roles = false;
  return config;
}

Result<Version> CheckReadiness(Scenario& scenario, NodeId node) {
  return scenario.Await<Version>(
      [&](auto callback) { scenario.client().CheckReadiness(node, std::move(callback)); });
}

Result<ClusterStatus> FetchStatus(Scenario& scenario, NodeId node) {
  return scenario.Await<ClusterStatus>(
      [&](auto callback) { scenario.client().GetStatus(node, std::move(callback)); });
}

bool IsHealthy(Scenario& scenario, NodeId node) {
  const Result<ClusterStatus> status = FetchStatus(scenario, node);
  return status && status->is_healthy;
}

bool IsSettled(Scenario& scenario, NodeId node) {
  const Result<wire::NodeList> list = scenario.Administer({}, node);
  return list && list->is_settled();
}

// Unlike TestBed::WaitUntil, it allows a `condition` that runs the simulation.
void PollUntil(Scenario& scenario, const std::function<bool()>& condition) {
  const Duration deadline = scenario.world().GetTime() + 120s;
  while (!condition()) {
    ASSERT_LT(scenario.world().GetTime(), deadline) << scenario.monitor().DescribeStatus();
    scenario.world().RunFor(20ms);
  }
}

Result<wire::NodeList> RemoveNode(Scenario& scenario, NodeId node, NodeId gateway) {
  wire::AdminRequest request;
  request.set_action(wire::AdminRequest::REMOVE);
  request.add_nodes(node);
  const Result<wire::NodeList> list = scenario.Administer(request, gateway);
  // The first attempt may have been sent to a dead leader.
  return GetErrorCode(list) == wire::OUTCOME_UNKNOWN ? scenario.Administer(request, gateway) : list;
}

// Node 2 has the only replica of the slot, and the log is truncated.
class GrowthTest : public testing::Test {
 protected:
  static constexpr NodeRoles kShardRole{.shard = true};

  GrowthTest() { scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5)); }

  void RebuildFirstShardAfter(const std::function<bool()>& indicator) {
    for (int count = 0; count < 2; ++count) scenario.AddNode(kShardRole);
    PollUntil(scenario, indicator);
    scenario.RestartWithEmptyDisk(2);
    scenario.WaitUntilHealthy();
    scenario.CheckAllLinks();
  }

  Scenario scenario{MakeScenarioConfig(MakeSeparateRoles(1, 1, 1))};
};

TEST_F(GrowthTest, FirstShardCanBeRebuiltOnceTheNewNodesAreReady) {
  RebuildFirstShardAfter([&] {
    EXPECT_TRUE(CheckReadiness(scenario, 2));
    return CheckReadiness(scenario, 3) && CheckReadiness(scenario, 4);
  });
}

TEST_F(GrowthTest, FirstShardCanBeRebuiltOnceTheClusterIsHealthy) {
  RebuildFirstShardAfter([&] { return IsHealthy(scenario, 0); });
}

TEST_F(GrowthTest, NoIndicatorIsPositiveWhileTheNewNodesLackMemory) {
  for (int count = 0; count < 2; ++count) {
    const NodeId node = scenario.cluster().StartNewNode(kShardRole);
    scenario.GetMachine(node).SetMemoryUtilization(0.95);
    scenario.WaitUntil("it has joined", [&] { return !scenario.cluster().IsNodeJoining(); });
  }
  scenario.world().RunFor(20s);
  EXPECT_FALSE(IsHealthy(scenario, 0));
  EXPECT_FALSE(IsSettled(scenario, 0));
  EXPECT_TRUE(CheckReadiness(scenario, 2));
  const Result<Version> readiness = CheckReadiness(scenario, 3);
  ASSERT_FALSE(readiness);
  EXPECT_THAT(readiness.error().message, testing::HasSubstr("needs free memory"));

  for (const NodeId node : {3, 4}) scenario.GetMachine(node).SetMemoryUtilization(0);
  scenario.WaitUntilSettled();
  PollUntil(scenario, [&] { return IsHealthy(scenario, 0) && CheckReadiness(scenario, 3); });
}

TEST(HealthTest, FounderCanBeRebuiltOnceTwoFurtherNodesAreReady) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Scenario scenario(MakeAutomaticConfig(1), seed);
    scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
    for (int count = 0; count < 2; ++count) scenario.AddNode();
    PollUntil(scenario, [&] { return CheckReadiness(scenario, 1) && CheckReadiness(scenario, 2); });
    EXPECT_EQ(scenario.cluster().GetPlacement().slots(0).nodes_size(), 3);
    scenario.RestartWithEmptyDisk(0);
    scenario.WaitUntilHealthy();
    scenario.CheckAllLinks();
  }
}

TEST(HealthTest, NoIndicatorIsPositiveRightAfterANodeOfAnyRoleDies) {
  // With 20 nodes the reports and the probes go through hubs.
  for (const size_t shard_count : {3, 14}) {
    Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(3, 3, shard_count)));
    const NodeId leader = scenario.monitor().status().leader;
    for (const NodeId node : {(leader + 1) % 3, NodeId{4}, NodeId{7}}) {
      for (const auto indicator : {IsHealthy, IsSettled}) {
        SCOPED_TRACE(fmt::format("shard_count={} node={}", shard_count, node));
        PollUntil(scenario, [&] { return indicator(scenario, leader); });
        scenario.GetMachine(node).Crash();
        EXPECT_FALSE(indicator(scenario, leader));
        scenario.world().RunFor(5s);
        EXPECT_FALSE(indicator(scenario, leader));
        scenario.GetMachine(node).Start();
      }
    }
  }
}

// The leader probes no node whose reports have timed out, and caches the health of the reports.
TEST(HealthTest, StatusIsNotHealthyJustAfterTheReportsOfADeadNodeHaveTimedOut) {
  constexpr NodeId kForest = 4;
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 3, 3));
  config.options.max_direct_node_count = 0;
  Scenario scenario(config);
  const NodeId leader = scenario.monitor().status().leader;
  for (Duration delay = 1s; delay < 1700ms; delay += 20ms) {
    PollUntil(scenario, [&] { return IsHealthy(scenario, leader); });
    scenario.world().RunFor(2s);
    scenario.GetMachine(kForest).Crash();
    scenario.world().RunFor(delay);
    EXPECT_FALSE(IsHealthy(scenario, leader)) << "delay_ms=" << delay / 1ms;
    scenario.GetMachine(kForest).Start();
  }
}

TEST(HealthTest, StatusIsNotHealthyOnTheReportsOfANodeThatHasJustBeenEmptied) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 3)));
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
  scenario.GetMachine(3).disk().options().sync_latency = 1s;
  scenario.RestartWithEmptyDisk(3);
  EXPECT_FALSE(IsHealthy(scenario, 0));
  scenario.WaitUntilHealthy();
}

TEST(HealthTest, NodesStayReadyWhileTheyLoadTheReplicasOfAFailedNode) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 4));
  config.options.replacement_timeout = 3s;
  Scenario scenario(config);
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
  for (const NodeId node : {3, 4, 5}) scenario.GetMachine(node).disk().options().sync_latency = 1s;
  scenario.GetMachine(2).Crash();
  // The first readiness check comes during the repair.
  scenario.WaitUntil("a substitute is loading", [&] {
    return scenario.monitor().GetServiceState(3, "shard") == "recovering";
  });
  PollUntil(scenario, [&] {
    for (const NodeId node : {3, 4, 5}) EXPECT_TRUE(CheckReadiness(scenario, node));
    return IsHealthy(scenario, 0);
  });
}

TEST(HealthTest, ReturningNodeIsNotReadyBeforeItsReplicasAreBack) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 2, 1));
  config.options.replacement_timeout = 3s;
  Scenario scenario(config);
  scenario.GetMachine(1).Crash();
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
  scenario.GetMachine(1).Start();
  PollUntil(scenario, [&] { return CheckReadiness(scenario, 1).has_value(); });
  const Result<wire::NodeList> list = scenario.Administer({}, 0);
  ASSERT_TRUE(list);
  EXPECT_TRUE(list->entries(1).has_forest());
}

TEST(HealthTest, NodeStaysReadyDuringALeadershipTransfer) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(3, 2, 3)));
  const NodeId leader = scenario.monitor().status().leader;
  ASSERT_TRUE(CheckReadiness(scenario, 6));
  scenario.Await<bool>([&](auto callback) {
    scenario.cluster().Call<bool>(
        leader, [](Node& node, const auto& respond) { respond(node.TransferLeadership()); },
        std::move(callback));
  });
  PollUntil(scenario, [&] {
    EXPECT_TRUE(CheckReadiness(scenario, 6));
    return scenario.monitor().status().leader != leader && scenario.monitor().status().is_healthy;
  });
}

TEST(HealthTest, ReplacedLeaderReportsNoOlderVersionOrMap) {
  Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
  const NodeId leader = scenario.monitor().status().leader;
  // It resumes without the messages that would tell it of its successor.
  scenario.world().Isolate({leader});
  scenario.GetMachine(leader).Pause();
  scenario.world().RunFor(1s);
  const Version version = scenario.CommitRandomRequests(1);
  std::vector<std::optional<wire::ErrorCode>> error_codes;
  const auto record = [&](const auto& result) { error_codes.push_back(GetErrorCode(result)); };
  scenario.GetMachine(leader).Resume();
  scenario.client().GetStatus(leader, record);
  scenario.client().CheckReadiness(leader, record);
  scenario.cluster().Call<wire::NodeList>(
      leader, [](Node& node, const auto& respond) { node.GetApi().AdministerNodes({}, respond); },
      record);
  scenario.WaitUntil("all requests are complete", [&] { return error_codes.size() == 3; });
  EXPECT_THAT(error_codes, testing::Each(wire::UNAVAILABLE));

  scenario.world().network().Heal();
  scenario.WaitUntilHealthy();
  EXPECT_EQ(*CheckReadiness(scenario, leader), version);
}

TEST(HealthTest, ForestReplicaBehindASlowLinkGivesNoStaleAnswer) {
  constexpr NodeId kSlowNode = 6;
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(3, 4, 3)));
  // Each message to or from the node takes 1 s longer.
  bool is_delayed_copy = false;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    if (is_delayed_copy ||
        (envelope.sender.node == kSlowNode) == (envelope.destination.node == kSlowNode)) {
      return Verdict::kDeliver;
    }
    scenario.world().Schedule(1s, [&, envelope] {
      is_delayed_copy = true;
      scenario.world().network().Send(envelope);
      is_delayed_copy = false;
    });
    return Verdict::kDrop;
  });
  scenario.world().RunFor(5s);
  VersionTimeline acknowledgements;
  for (int count = 0; count < 50; ++count) {
    const Result<VersionRange> versions = scenario.WriteOnce(0, scenario.generator().DrawUpdates());
    ASSERT_TRUE(versions);
    acknowledgements.Record(scenario.world().GetTime(), versions->last);
    scenario.client().AnswerQueries(
        kSlowNode, {TotalQuery{}}, Version(0),
        [expected_version = acknowledgements.GetVersionAt(scenario.world().GetTime() - 2s)](
            const Result<QueryResults>& results) {
          if (!results) return;
          EXPECT_GE(results->version, expected_version);
        });
    scenario.world().RunFor(200ms);
  }
  EXPECT_FALSE(IsHealthy(scenario, 0));
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.world().RunFor(2s);
  scenario.WaitUntilHealthy();
  EXPECT_EQ(scenario.Export(kSlowNode, Version(0))->version, scenario.client().floor());
}

TEST(HealthTest, StatusAndNodeListDoNotWaitForASlowTransfer) {
  Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
  const Address leader{scenario.monitor().status().leader, ServiceKind::kLog};
  const NodeId slow_node = (leader.node + 1) % 3;
  // The probes of one node are queued behind a transfer that makes progress for 30 s.
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const bool is_probe = envelope.message.cluster().has_health_probe();
    return is_probe && envelope.destination.node == slow_node ? Verdict::kDrop : Verdict::kDeliver;
  });
  Envelope report{leader, leader};
  wire::TransferProgress& progress = *report.message.mutable_transfer_progress();
  progress.set_node(slow_node);
  progress.set_service(static_cast<uint32_t>(ServiceKind::kGateway));
  progress.set_is_acknowledgement(true);
  for (Duration delay{}; delay < 30s; delay += 100ms) {
    scenario.world().Schedule(delay, [&] { scenario.world().network().Send(report); });
  }
  const Result<ClusterStatus> status = FetchStatus(scenario, leader.node);
  ASSERT_TRUE(status) << status.error().message;
  EXPECT_FALSE(status->is_healthy);
  const Result<wire::NodeList> list = scenario.Administer({}, leader.node);
  ASSERT_TRUE(list) << list.error().message;
  EXPECT_FALSE(list->entries(static_cast<int>(slow_node)).is_healthy());
}

TEST(HealthTest, RolesOfARestartedNodeAreRecoveringWithoutALeader) {
  Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
  for (const NodeId node : {0, 1, 2}) scenario.GetMachine(node).Crash();
  scenario.GetMachine(0).Start();
  scenario.world().RunFor(3s);
  const Result<NodeStatus> status = scenario.Await<NodeStatus>([&](auto callback) {
    scenario.cluster().Call<NodeStatus>(
        0, [](Node& node, const auto& respond) { node.GetApi().GetNodeStatus(respond); },
        std::move(callback));
  });
  std::map<std::string, std::string> states;
  for (const ServiceStatus& service : status->services) states[service.role] = service.state;
  EXPECT_EQ(states["forest"], "recovering");
  EXPECT_EQ(states["shard"], "recovering");
}

TEST(RemovalGuardTest, CountsOnlyRunningNodes) {
  for (const Duration downtime : {0s, 10s}) {
    for (const bool is_leader_dead : {false, true}) {
      SCOPED_TRACE(fmt::format("downtime_s={} is_leader_dead={}", downtime / 1s, is_leader_dead));
      Scenario scenario(MakeAutomaticConfig(4));
      const NodeId dead_node = (scenario.monitor().status().leader + (is_leader_dead ? 0 : 1)) % 3;
      const NodeId running_node = (dead_node + 1) % 3;
      scenario.GetMachine(dead_node).Crash();
      scenario.world().RunFor(downtime);
      EXPECT_EQ(GetErrorCode(RemoveNode(scenario, running_node, 3)), wire::INVALID_ARGUMENT);
      EXPECT_TRUE(RemoveNode(scenario, dead_node, 3));
    }
  }
}

TEST(RemovalGuardTest, CountsAGatewayThatGetsARoleOnlyIfItRuns) {
  for (const bool is_running : {true, false}) {
    Scenario scenario(MakeAutomaticConfig(4));
    wire::AdminRequest request;
    request.set_action(wire::AdminRequest::SET_ROLES);
    request.add_nodes(scenario.AddNode(NodeRoles()));
    wire::NodeInfo node;
    SetRoles(node, {.forest = true});
    request.set_role_mask(node.role_mask());
    if (!is_running) scenario.GetMachine(request.nodes(0)).Crash();
    // Another node would give up the forest role.
    EXPECT_EQ(GetErrorCode(scenario.Administer(request, 0)),
              is_running ? std::nullopt : std::optional(wire::INVALID_ARGUMENT));
  }
}

}  // namespace
}  // namespace spantree::sim
