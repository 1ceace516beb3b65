// What the controller does about failed and full nodes, also across leaders.
#include <gmock/gmock.h>

#include "cluster/control/membership_file.h"
#include "cluster/topology/placement.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""s;

// Nodes 0 to 2 are the log, node 3 is the forest, and nodes 4 to 6 are the only shard nodes.
class ThirdCopyTest : public testing::Test {
 protected:
  static ClusterConfig MakeConfig() {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 1, 3));
    config.options.replacement_timeout = 3s;
    return config;
  }

  // Returns the version of the updates that node 6 has missed.
  Version FailThirdShard() {
    scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
    scenario.GetMachine(6).Crash();
    const Version version = scenario.CommitRandomRequests(10);
    scenario.world().RunFor(15s);
    return version;
  }

  // Returns the last acknowledged version.
  Version FillRetainedLog() {
    scenario.GetMachine(3).SetMemoryUtilization(0.9);
    for (const NodeId node : {0, 1, 2}) {
      scenario.GetMachine(node).disk().options().capacity_bytes = 1 << 20;
    }
    Version version = FailThirdShard();
    const auto write_updates = [&] {
      return scenario.WriteOnce(0, scenario.generator().DrawUpdates());
    };
    Result<VersionRange> result = write_updates();
    const auto write_until_failure = [&] {
      for (int count = 0; result && count < 10'000; ++count, result = write_updates()) {
        version = result->last;
      }
    };
    write_until_failure();
    // A leader whose disk fills first yields to a follower, possibly during a write.
    if (GetErrorCode(result) == wire::OUTCOME_UNKNOWN) {
      scenario.world().RunFor(1s);
      version = std::max(version, scenario.ReadTree().version);
      result = write_updates();
      write_until_failure();
    }
    EXPECT_EQ(GetErrorCode(result), wire::DISK_FULL);
    scenario.world().RunFor(15s);
    result = write_updates();
    EXPECT_THAT(result ? "" : result.error().message, testing::HasSubstr("replica of node 6"));
    EXPECT_EQ(scenario.ReadTree().version, version);
    return version;
  }

  void CheckLossOfTheOtherShards() {
    for (const NodeId node : {4, 5}) scenario.RestartWithEmptyDisk(node);
    scenario.GetMachine(6).Start();
    scenario.WaitUntilSettled();
    scenario.CheckAllLinks();
  }

  Scenario scenario{MakeConfig()};
};

TEST_F(ThirdCopyTest, ForestNodeSubstitutesForTheShardNodeUntilItReturns) {
  scenario.WaitUntilTruncated(FailThirdShard());
  EXPECT_TRUE(scenario.monitor().status().is_healthy);
  CheckLossOfTheOtherShards();
  EXPECT_EQ(scenario.WaitUntilSettled().entries(3).slot_count(), 0);
}

TEST_F(ThirdCopyTest, NewShardNodeRelievesTheForestNode) {
  scenario.WaitUntilTruncated(FailThirdShard());
  const NodeId node = scenario.AddNode(NodeRoles{.shard = true});
  scenario.world().RunFor(10s);
  for (const wire::ReplicaSet& replicas : scenario.cluster().GetPlacement().slots()) {
    EXPECT_EQ(std::set(replicas.nodes().begin(), replicas.nodes().end()), (std::set{4U, 5U, node}));
  }
  scenario.CheckAllLinks();
}

TEST_F(ThirdCopyTest, LogIsRetainedWithoutASubstitute) {
  scenario.GetMachine(3).SetMemoryUtilization(0.9);
  const Version version = FailThirdShard();
  EXPECT_LT(scenario.monitor().status().bounds.truncated_version, version);
  CheckLossOfTheOtherShards();
}

TEST_F(ThirdCopyTest, FullLogRefusesWritesAndSurvivesTheLossOfTheOtherShards) {
  FillRetainedLog();
  CheckLossOfTheOtherShards();
}

TEST_F(ThirdCopyTest, FullLogIsTruncatedWhenANodeIsAdded) {
  const Version version = FillRetainedLog();
  scenario.AddNode(NodeRoles{.shard = true});
  scenario.WaitUntilTruncated(version);
  scenario.CheckAllLinks();
}

TEST_F(ThirdCopyTest, FullLogIsTruncatedWhenASubstituteHasMemory) {
  const Version version = FillRetainedLog();
  scenario.GetMachine(3).SetMemoryUtilization(0);
  scenario.WaitUntilTruncated(version);
  scenario.CheckAllLinks();
}

TEST(ReplacementTest, LogIsRetainedDuringADiskStallOnALogMember) {
  std::vector<NodeRoles> roles(3, {.log = true, .forest = true});
  roles.resize(6, {.shard = true});
  ClusterConfig config = MakeScenarioConfig(roles);
  config.options.replacement_timeout = 8s;
  Scenario scenario(config);
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
  scenario.GetMachine(5).Crash();
  const Version version = scenario.CommitRandomRequests(10);
  scenario.world().RunFor(2s);
  scenario.GetMachine(0).disk().BeginStall(ServiceKind::kForest);
  scenario.CommitRandomRequests(1);
  for (const NodeId node : {0, 1, 2}) scenario.GetMachine(node).SetMemoryUtilization(0.9);
  scenario.world().RunFor(7s);
  ASSERT_EQ(scenario.monitor().GetServiceState(0, "forest"), "stalled");
  scenario.GetMachine(0).disk().EndStalls();
  scenario.world().RunFor(10s);
  ASSERT_LT(scenario.monitor().status().bounds.truncated_version, version);

  for (const NodeId node : {3, 4}) scenario.RestartWithEmptyDisk(node);
  scenario.GetMachine(5).Start();
  scenario.WaitUntilSettled();
  scenario.CheckAllLinks();
}

TEST(ReplacementTest, TimeoutContinuesAcrossLeaders) {
  ClusterConfig config = MakeScenarioConfig(ChooseRoles(9));
  config.has_fixed_roles = false;
  config.options.replacement_timeout = 20s;
  Scenario scenario(config);
  const NodeId dead_node = (scenario.monitor().status().leader + 1) % 5;
  scenario.GetMachine(dead_node).Crash();
  const Version version = scenario.CommitRandomRequests(5);
  const auto has_replica = [&] {
    const wire::Placement& placement = scenario.cluster().GetPlacement();
    return std::pair(std::ranges::count(GetLogMembers(placement), dead_node) > 0,
                     std::ranges::any_of(placement.slots(), [&](const auto& replicas) {
                       return std::ranges::count(replicas.nodes(), dead_node) > 0;
                     }));
  };
  for (int term_count = 1; term_count <= 6; ++term_count) {
    scenario.world().RunFor(4s);
    if (term_count <= 3) {
      EXPECT_EQ(has_replica(), std::pair(true, true)) << "term_count=" << term_count;
    }
    Machine& leader = scenario.GetMachine(scenario.monitor().status().leader);
    leader.Pause();
    scenario.world().RunFor(1s);
    leader.Resume();
  }
  EXPECT_EQ(has_replica(), std::pair(false, false));
  scenario.WaitUntilTruncated(version);
  scenario.CheckAllLinks();
}

// Node 6 of the shard nodes 4 to 7 is down, and `end_term` runs after each `term_duration`.
void CheckReplacementInShortTerms(Duration term_duration,
                                  const std::function<void(Scenario&)>& end_term) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 1, 4));
  config.options.replacement_timeout = 10s;
  Scenario scenario(config);
  scenario.GetMachine(6).Crash();
  const Duration start_time = scenario.world().GetTime();
  while (!FindReplica(scenario.cluster().GetPlacement().slots(0), 7)) {
    ASSERT_LT(scenario.world().GetTime() - start_time, 2 * config.options.replacement_timeout);
    end_term(scenario);
    scenario.ReadTree();
    scenario.world().RunFor(term_duration);
  }
  EXPECT_GT(scenario.world().GetTime() - start_time, 10s);
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(1));
  scenario.CheckAllLinks();
}

void RestartLogMembers(Scenario& scenario) {
  for (const NodeId node : {0, 1, 2}) scenario.GetMachine(node).CutPower();
  for (const NodeId node : {0, 1, 2}) scenario.GetMachine(node).Start();
}

TEST(ReplacementTest, TimeoutContinuesAcrossRestartsOfAllLogMembers) {
  CheckReplacementInShortTerms(4s, RestartLogMembers);
}

TEST(ReplacementTest, TimeoutContinuesAcrossTermsOfOneSecond) {
  CheckReplacementInShortTerms(std::chrono::milliseconds(800), [](Scenario& scenario) {
    Machine& leader = scenario.GetMachine(scenario.monitor().status().leader);
    leader.Pause();
    scenario.world().RunFor(std::chrono::milliseconds(700));
    leader.Resume();
  });
}

TEST(ReplacementTest, MemberForgetsAnOutageWhoseEndItHasMissed) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 1, 4));
  config.options.replacement_timeout = 20s;
  Scenario scenario(config);
  const uint64_t revision = scenario.cluster().GetPlacement().revision();
  scenario.GetMachine(6).Crash();
  scenario.world().RunFor(17s);
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.message.cluster().has_outage_notice() ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.GetMachine(6).Start();
  scenario.world().RunFor(10s);
  for (const NodeId node : {0, 1, 2}) {
    const auto files = scenario.GetMachine(node).disk().OpenDirectory(ServiceKind::kGateway);
    EXPECT_EQ(ReadMembership(*files).value_or(Membership()).outages, "") << "node=" << node;
  }
  EXPECT_EQ(scenario.cluster().GetPlacement().revision(), revision);
}

TEST(PutRefusalTest, OutlastsARestartOfAllLogMembers) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(3, 1, 3)));
  const Update put = Update::MakePut({LinkId(1'000'000), SiteId(1), SiteId(2), Cost()});
  scenario.GetMachine(4).SetMemoryUtilization(0.95);
  scenario.world().RunFor(2s);
  scenario.GetMachine(4).Crash();
  RestartLogMembers(scenario);
  scenario.ReadTree();
  EXPECT_EQ(GetErrorCode(scenario.WriteOnce(3, {put})), wire::MEMORY_FULL);

  scenario.GetMachine(4).SetMemoryUtilization(0);
  scenario.GetMachine(4).Start();
  scenario.world().RunFor(3s);
  EXPECT_TRUE(scenario.WriteOnce(3, {put}));
}

TEST(PutRefusalTest, OutlastsAnElectionAndARestartOfTheFullNode) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 1, 3));
  config.options.replacement_timeout = 10s;
  Scenario scenario(config);
  const auto write_put = [&] {
    const Update put = Update::MakePut({LinkId(1'000'000), SiteId(1), SiteId(2), Cost()});
    return GetErrorCode(scenario.WriteOnce(3, {put}));
  };
  const auto expect_refusals = [&] {
    for (const Duration end = scenario.world().GetTime() + 3s; scenario.world().GetTime() < end;) {
      ASSERT_NE(write_put(), std::nullopt);
      scenario.world().RunFor(std::chrono::milliseconds(10));
    }
    EXPECT_EQ(write_put(), wire::MEMORY_FULL);
  };
  scenario.GetMachine(4).SetMemoryUtilization(0.95);
  scenario.world().RunFor(2s);
  scenario.GetMachine(scenario.monitor().status().leader).Crash();
  expect_refusals();
  scenario.GetMachine(4).Crash();
  expect_refusals();

  scenario.GetMachine(4).SetMemoryUtilization(0);
  scenario.GetMachine(4).Start();
  scenario.world().RunFor(3s);
  EXPECT_EQ(write_put(), std::nullopt);

  // A full node that stays down is replaced.
  scenario.GetMachine(5).SetMemoryUtilization(0.95);
  scenario.world().RunFor(2s);
  scenario.GetMachine(5).Crash();
  scenario.world().RunFor(12s);
  EXPECT_EQ(write_put(), std::nullopt);
}

TEST(ReplacementTest, ForestReturnsToAnEqualNodeAlthoughItsEstimateExceedsThatNode) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 2, 1));
  config.options.replacement_timeout = 3s;
  config.options.history_bytes = uint64_t{5} << 30;  // A node has 4 GiB.
  Scenario scenario(config);
  scenario.GetMachine(3).SetMemoryUtilization(0.5);
  scenario.GetMachine(1).Crash();
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
  ASSERT_EQ(scenario.cluster().GetPlacement().forest().nodes_size(), 1);
  scenario.GetMachine(1).Start();
  EXPECT_TRUE(scenario.WaitUntilSettled().entries(1).has_forest());
  scenario.GetMachine(2).Crash();
  scenario.CheckAllLinks();
}

TEST(ReplacementTest, SubstituteReleasesItsFreePagesForAReplica) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 2, 1));
  config.options.replacement_timeout = 3s;
  Scenario scenario(config);
  // The node is not full, but has less free memory than the forest's history needs.
  scenario.GetMachine(3).SetFreePageUtilization(0.79);
  scenario.world().RunFor(10s);
  scenario.GetMachine(1).Crash();
  scenario.WaitUntil("node 3 serves the forest",
                     [&] { return scenario.monitor().GetServiceState(3, "forest") == "serving"; });
  scenario.GetMachine(2).Crash();
  scenario.CheckAllLinks();
}

TEST(ReplacementTest, RoleChangeIsNotRefusedForFreePages) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 2)));
  scenario.GetMachine(2).SetFreePageUtilization(0.79);
  scenario.GetMachine(3).SetMemoryUtilization(0.89);
  scenario.world().RunFor(10s);
  const auto add_forest_role = [&](NodeId node) {
    wire::NodeInfo roles;
    SetRoles(roles, {.forest = true, .shard = true});
    wire::AdminRequest request;
    request.set_action(wire::AdminRequest::SET_ROLES);
    request.add_nodes(node);
    request.set_role_mask(roles.role_mask());
    return GetErrorCode(scenario.Administer(request));
  };
  EXPECT_EQ(add_forest_role(2), std::nullopt);
  EXPECT_TRUE(scenario.WaitUntilSettled().entries(2).has_forest());
  EXPECT_EQ(add_forest_role(3), wire::INVALID_ARGUMENT);
}

}  // namespace
}  // namespace spantree::sim
