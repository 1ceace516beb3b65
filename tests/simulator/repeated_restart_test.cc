// A node that restarts repeatedly does not block the truncation of the log.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""s;

constexpr Duration kReplacementTimeout = 12s;

ClusterConfig MakeConfig() {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 2, 4));
  config.options.replacement_timeout = kReplacementTimeout;
  config.options.checkpoint_interval = kReplacementTimeout;
  return config;
}

// Nodes 0 to 2 have the log, 3 and 4 the forest, and 5 to 8 the slots.
class RepeatedRestartTest : public testing::Test {
 protected:
  static constexpr NodeId kOtherForest = 3;
  static constexpr NodeId kForest = 4;
  static constexpr NodeId kShard = 8;

  RepeatedRestartTest() { scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5)); }

  // A load begins with a request to the log. The reports pass through the gateway.
  void BlockLoads(NodeId node, std::optional<NodeId> other_node = std::nullopt) {
    scenario.cluster().SetMessageFilter([node, other_node](const Envelope& envelope) {
      return (envelope.sender.node == node || envelope.sender.node == other_node) &&
                     envelope.sender.service != ServiceKind::kGateway &&
                     envelope.destination.service == ServiceKind::kLog
                 ? Verdict::kDrop
                 : Verdict::kDeliver;
    });
  }

  void RestartNode(NodeId node, int restart_count) {
    for (int count = 0; count < restart_count; ++count) {
      scenario.GetMachine(node).Crash();
      scenario.GetMachine(node).Start();
      scenario.world().RunFor(kReplacementTimeout / 4);
    }
  }

  void ExpectTruncationDuringRestarts(NodeId node, int restart_count) {
    scenario.GetMachine(node).Crash();
    const Version version = scenario.CommitRandomRequests(5);
    scenario.GetMachine(node).Start();
    RestartNode(node, restart_count);
    EXPECT_GE(scenario.monitor().status().bounds.truncated_version, version);
  }

  void ExpectReplacementAndReturn(NodeId node, std::string_view role) {
    ExpectTruncationDuringRestarts(node, 12);
    EXPECT_EQ(scenario.monitor().GetServiceState(node, role), "replaced");
    const uint64_t revision = GetRevision();
    RestartNode(node, 8);
    EXPECT_EQ(GetRevision(), revision);

    scenario.cluster().SetMessageFilter(nullptr);
    scenario.WaitUntilSettled();
    scenario.WaitUntilHealthy();
    EXPECT_EQ(scenario.monitor().GetServiceState(node, role), "serving");
    scenario.CheckAllLinks();
  }

  uint64_t GetRevision() { return scenario.cluster().GetPlacement().revision(); }

  Scenario scenario{MakeConfig()};
};

TEST_F(RepeatedRestartTest, SlotsThatNeverLoadAreReplaced) {
  BlockLoads(kShard);
  ExpectReplacementAndReturn(kShard, "shard");
}

TEST_F(RepeatedRestartTest, ForestThatNeverLoadsIsReplaced) {
  BlockLoads(kForest);
  ExpectReplacementAndReturn(kForest, "forest");
}

TEST_F(RepeatedRestartTest, NewNodeThatNeverLoadsIsReplaced) {
  BlockLoads(scenario.cluster().GetNodeCount());
  ExpectReplacementAndReturn(scenario.AddNode(NodeRoles{.shard = true}), "shard");
}

TEST_F(RepeatedRestartTest, BootsAreCountedAcrossLeaders) {
  BlockLoads(kShard);
  const auto restart_under_changing_leaders = [&] {
    for (int round = 0; round < 5; ++round) {
      const NodeId leader = scenario.monitor().status().leader;
      scenario.GetMachine(leader).Pause();
      scenario.world().RunFor(1s);
      scenario.GetMachine(leader).Resume();
      RestartNode(kShard, 2);
    }
  };
  restart_under_changing_leaders();
  EXPECT_EQ(scenario.monitor().GetServiceState(kShard, "shard"), "replaced");
  const uint64_t revision = GetRevision();
  restart_under_changing_leaders();
  EXPECT_EQ(GetRevision(), revision);
}

TEST_F(RepeatedRestartTest, ReplicaThatServesBetweenRestartsIsKeptWhileTheLogHasSpace) {
  const uint64_t revision = GetRevision();
  scenario.GetMachine(kForest).Crash();
  scenario.CommitRandomRequests(5);
  scenario.GetMachine(kForest).Start();
  RestartNode(kForest, 30);
  EXPECT_EQ(GetRevision(), revision);
  scenario.CheckAllLinks();
}

TEST_F(RepeatedRestartTest, FirstReplicaThatRecoversDoesNotReplaceOneThatStillLoads) {
  const uint64_t revision = GetRevision();
  BlockLoads(kForest, kOtherForest);
  for (int round = 0; round < 8; ++round) {
    scenario.GetMachine(kOtherForest).Crash();
    scenario.GetMachine(kOtherForest).Start();
    RestartNode(kForest, 1);
  }
  BlockLoads(kForest);
  scenario.CommitRandomRequests(1);
  scenario.world().RunFor(2s);
  EXPECT_EQ(GetRevision(), revision);
}

TEST_F(RepeatedRestartTest, RollingRestartsAndPowerLossesReplaceNothing) {
  const uint64_t revision = GetRevision();
  const NodeId node_count = scenario.cluster().GetNodeCount();
  for (int round = 0; round < 5; ++round) {
    for (NodeId node = 0; node < node_count; ++node) {
      scenario.CommitRandomRequests(1);
      RestartNode(node, 1);
    }
  }
  for (int round = 0; round < 5; ++round) {
    for (NodeId node = 0; node < node_count; ++node) scenario.GetMachine(node).Crash();
    scenario.cluster().StartAllNodes();
    scenario.CommitRandomRequests(1);
    scenario.world().RunFor(kReplacementTimeout / 2);
  }
  EXPECT_EQ(GetRevision(), revision);
  scenario.CheckAllLinks();
}

class RestartingLogMemberTest : public testing::Test {
 protected:
  static ClusterConfig MakeAutomaticConfig(ClusterConfig config) {
    config.has_fixed_roles = false;
    config.keeps_resume_tokens = true;
    config.options.replacement_timeout = kReplacementTimeout;
    return config;
  }

  explicit RestartingLogMemberTest(
      ClusterConfig config = SetLogMemberCount(MakeScenarioConfig(ChooseRoles(5)), 3))
      : scenario(MakeAutomaticConfig(std::move(config))) {
    scenario.WaitUntilSettled();
  }

  void RestartNodes(const std::vector<NodeId>& nodes, int restart_count) {
    for (int count = 0; count < restart_count; ++count) {
      for (const NodeId node : nodes) {
        scenario.GetMachine(node).Crash();
        scenario.GetMachine(node).Start();
        scenario.world().RunFor(kReplacementTimeout / 4 / nodes.size());
      }
    }
  }

  std::vector<NodeId> GetMembers() { return GetLogMembers(scenario.cluster().GetPlacement()); }

  Scenario scenario;
};

class LogWithoutSpareNodeTest : public RestartingLogMemberTest {
 protected:
  LogWithoutSpareNodeTest() : RestartingLogMemberTest(MakeScenarioConfig(ChooseRoles(5))) {}
};

TEST_F(LogWithoutSpareNodeTest, RestartingMemberStays) {
  ASSERT_EQ(GetMembers().size(), 5);
  RestartNodes({4}, 12);
  EXPECT_EQ(GetMembers().size(), 5);
}

TEST_F(LogWithoutSpareNodeTest, MemberThatStaysDownAfterACrashLoopLeaves) {
  RestartNodes({4}, 12);
  scenario.GetMachine(4).Crash();
  scenario.world().RunFor(3 * kReplacementTimeout);
  EXPECT_EQ(GetMembers().size(), 4);
}

TEST_F(RestartingLogMemberTest, MemberIsReplacedAlthoughItAnswersInEachBoot) {
  const NodeId node = scenario.monitor().status().leader;
  RestartNodes({node}, 4);
  EXPECT_EQ(std::ranges::count(GetMembers(), node), 1);
  RestartNodes({node}, 6);
  const std::vector<NodeId> members = GetMembers();
  EXPECT_EQ(std::ranges::count(members, node), 0);
  EXPECT_EQ(members.size(), 3);
  RestartNodes({node}, 10);
  EXPECT_EQ(GetMembers(), members);
  scenario.WaitUntilHealthy();
  scenario.CheckAllLinks();
}

TEST_F(RestartingLogMemberTest, NoMemberIsReplacedIfAMajorityRestarts) {
  const std::vector<NodeId> members = GetMembers();
  RestartNodes(members, 12);
  scenario.world().RunFor(2 * kReplacementTimeout);
  EXPECT_EQ(GetMembers(), members);
}

}  // namespace
}  // namespace spantree::sim
