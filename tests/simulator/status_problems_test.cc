// The status lists the refusals that clients get, and the cause of each negative indicator.
#include <gmock/gmock.h>

#include "log/segment_format.h"
#include "log/segment_store.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

void WaitForProblem(Scenario& scenario, const std::string& text) {
  scenario.WaitUntil("the status has the problem: " + text, [&] {
    return testing::Value(scenario.monitor().status().problems, Contains(HasSubstr(text)));
  });
}

void ExpectReadyNode(Scenario& scenario, NodeId node) {
  EXPECT_TRUE(scenario.Await<Version>(
      [&](auto callback) { scenario.client().CheckReadiness(node, std::move(callback)); }));
}

std::vector<Update> MakeSinglePut() {
  return {Update::MakePut({LinkId(1'000'000), SiteId(1), SiteId(2), Cost()})};
}

// Nodes 0 to 2 are the log. It keeps its segments for the stopped shard node 5.
class CorruptLogScenario : public Scenario {
 public:
  CorruptLogScenario() : Scenario(MakeScenarioConfig(MakeSeparateRoles(3, 1, 2))) {
    GetMachine(5).Crash();
    CommitRandomRequests(50);
  }

  void CorruptRecord(NodeId node) {
    Disk& disk = GetMachine(node).disk();
    const uint64_t number = ListSegmentNumbers(*disk.OpenDirectory(ServiceKind::kLog)).at(1);
    disk.FlipBit(ServiceKind::kLog, GetSegmentName(number), kFileHeaderBytes + 20);
  }
};

TEST(StatusProblemsTest, FullDisksMakeTheClusterUnhealthyButItsNodesStayReady) {
  Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
  const auto set_free_bytes = [&](uint64_t byte_count) {
    for (const NodeId node : {0, 1, 2}) {
      Disk& disk = scenario.GetMachine(node).disk();
      disk.options().capacity_bytes = disk.GetUsedBytes() + byte_count;
    }
  };
  set_free_bytes(MakeScenarioConfig({}).options.log.min_free_disk_bytes);
  scenario.world().RunFor(3s);
  const Result<VersionRange> result = scenario.WriteOnce(0, MakeSinglePut());
  ASSERT_EQ(GetErrorCode(result), wire::DISK_FULL);
  const ClusterStatus& status = scenario.monitor().status();
  EXPECT_THAT(status.problems, ElementsAre("writes are refused: " + result.error().message,
                                           AllOf(HasSubstr("free space there"), HasSubstr("node 0"),
                                                 HasSubstr("node 1"), HasSubstr("node 2"))));
  EXPECT_FALSE(status.is_healthy);
  EXPECT_TRUE(status.is_available);
  ExpectReadyNode(scenario, 0);

  set_free_bytes(1 << 30);
  scenario.WaitUntilHealthy();
  scenario.WaitUntil("no problem remains", [&] { return status.problems.empty(); });
}

TEST(StatusProblemsTest, RefusalOfPutsIsListedAndPermitsARollingRestart) {
  Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
  for (const NodeId node : {0, 1, 2}) scenario.GetMachine(node).SetMemoryUtilization(0.95);
  scenario.world().RunFor(3s);
  const Result<VersionRange> result = scenario.WriteOnce(0, MakeSinglePut());
  ASSERT_EQ(GetErrorCode(result), wire::MEMORY_FULL);
  EXPECT_THAT(scenario.monitor().status().problems,
              Contains("puts are refused: " + result.error().message));
  EXPECT_TRUE(scenario.monitor().status().is_healthy);
}

TEST(StatusProblemsTest, DeadNodeOfAnyRoleIsListedUntilItReturns) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(3, 3, 3)));
  const ClusterStatus& status = scenario.monitor().status();
  for (const NodeId node : {(status.leader + 1) % 3, NodeId{4}, NodeId{7}}) {
    scenario.GetMachine(node).Crash();
    scenario.world().RunFor(3s);
    EXPECT_FALSE(status.is_healthy);
    EXPECT_THAT(status.problems,
                ElementsAre(testing::StartsWith(fmt::format("unreachable: node {} (", node))));
    scenario.GetMachine(node).Start();
    scenario.WaitUntilHealthy();
    EXPECT_THAT(status.problems, ElementsAre());
  }
}

TEST(StatusProblemsTest, DeadNodeIsStillListedAfterItsReplacement) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 4));
  config.options.replacement_timeout = 3s;
  Scenario scenario(config);
  scenario.GetMachine(2).Crash();
  WaitForProblem(scenario, "unreachable, and without replicas: node 2 (");
  scenario.WaitUntilHealthy();
}

TEST(StatusProblemsTest, NewNodeThatAwaitsItsReplicaIsNotShownAsReplaced) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 1)));
  const NodeId node = scenario.cluster().StartNewNode(NodeRoles{.shard = true});
  scenario.GetMachine(node).SetMemoryUtilization(0.95);
  scenario.world().RunFor(20s);
  EXPECT_EQ(scenario.monitor().GetServiceState(node, "shard"), "idle");
  EXPECT_THAT(scenario.monitor().status().problems, Contains(HasSubstr("has too few replicas")));
}

TEST(StatusProblemsTest, CorruptLogOfAFollowerIsListedUntilItsRepair) {
  CorruptLogScenario scenario;
  const ClusterStatus& status = scenario.monitor().status();
  const NodeId follower = (status.leader + 1) % 3;
  // A repair needs all three members.
  Machine& other_follower = scenario.GetMachine((status.leader + 2) % 3);
  other_follower.Crash();
  scenario.world().RunFor(2s);
  scenario.CorruptRecord(follower);
  WaitForProblem(scenario, fmt::format("the log of node {} has a corrupt file", follower));
  other_follower.Start();
  scenario.world().RunFor(10s);
  EXPECT_THAT(status.problems, testing::Not(Contains(HasSubstr("corrupt"))));
}

TEST(StatusProblemsTest, LeaderDemandsCheckpointsOnlyForDamageThatItsPeersCannotRepair) {
  for (const bool is_follower_down : {false, true}) {
    CorruptLogScenario scenario;
    const NodeId leader = scenario.monitor().status().leader;
    if (is_follower_down) scenario.GetMachine((leader + 1) % 3).Crash();
    scenario.world().RunFor(2s);
    bool demands_checkpoints = false;
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      demands_checkpoints |=
          envelope.message.cluster().report_reply().required_checkpoint_version() > 0;
      return Verdict::kDeliver;
    });
    scenario.CorruptRecord(leader);
    WaitForProblem(scenario, fmt::format("the log of node {} has a corrupt file", leader));
    scenario.world().RunFor(10s);
    scenario.cluster().SetMessageFilter(nullptr);
    EXPECT_EQ(demands_checkpoints, is_follower_down);
    EXPECT_EQ(testing::Value(scenario.monitor().status().problems, Contains(HasSubstr("corrupt"))),
              is_follower_down);
  }
}

}  // namespace
}  // namespace spantree::sim
