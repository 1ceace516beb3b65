// The lag of 12 nodes, of which one computes at a third of the others' speed, in simulated time.
#include <gmock/gmock.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""us;

constexpr NodeId kNodeCount = 12;
constexpr NodeId kGateway = 8;
constexpr Duration kDetectionTime = 8000ms;

class SlowNodeTest : public testing::Test {
 protected:
  SlowNodeTest() {
    scenario.world().network().options() = {.min_latency = 1200us, .max_latency = 1300us};
    for (NodeId node = 0; node < kNodeCount; ++node) SetSlowdown(node, 1);
    scenario.cluster().SetMessageFilter([this](const Envelope& envelope) {
      if (envelope.message.cluster().has_report_reply()) {
        const auto& nodes = envelope.message.cluster().report_reply().slow_nodes();
        slow_nodes = {nodes.begin(), nodes.end()};
        if (slow_node_history.back() != slow_nodes) slow_node_history.push_back(slow_nodes);
      }
      return Verdict::kDeliver;
    });
  }

  void SetSlowdown(NodeId node, double factor) {
    for (const auto& [computation, cost] : {std::pair(Computation::kCutSearch, 800us),
                                            {Computation::kTreeChange, 250us},
                                            {Computation::kCut, 50us},
                                            {Computation::kPlan, 100us}}) {
      scenario.GetMachine(node).SetComputationCost(computation,
                                                   duration_cast<Duration>(factor * cost));
    }
  }

  // Writes every 4 ms, and returns the 99th percentile of the time until the acknowledgement.
  Duration RunLoad(Duration duration) {
    std::vector<Duration> lags;
    size_t write_count = 0;
    CheckedClient& client = scenario.client();
    for (Duration time{}; time < duration; time += 4ms, ++write_count) {
      client.Write(kGateway, client.history().AddRequest(scenario.generator().DrawUpdates()),
                   [&, send_time = scenario.world().GetTime()](const Result<VersionRange>& result) {
                     // A write without a session is not repeated after a change of the leader.
                     EXPECT_TRUE(result || result.error().code == wire::OUTCOME_UNKNOWN);
                     lags.push_back(scenario.world().GetTime() - send_time);
                   });
      scenario.world().RunFor(4ms);
    }
    scenario.WaitUntil("all writes have a response", [&] { return lags.size() == write_count; });
    std::ranges::sort(lags);
    return lags[lags.size() * 99 / 100];
  }

  void ExpectLagWithinAQuarter(NodeId node) {
    const uint64_t revision = scenario.cluster().GetPlacement().revision();
    const Duration normal_lag = RunLoad(4000ms);
    SetSlowdown(node, 3);
    RunLoad(kDetectionTime);
    EXPECT_LE(RunLoad(4000ms) / 1us, normal_lag * 5 / 4 / 1us);
    EXPECT_EQ(slow_node_history, (std::vector<std::set<NodeId>>{{}, {node}}));
    EXPECT_EQ(scenario.cluster().GetPlacement().revision(), revision);
  }

  NodeId GetCoordinator() { return scenario.monitor().status().coordinator.value(); }

  Scenario scenario{{ChooseRoles(kNodeCount)}, 1, {.site_count = 300, .link_count = 600}};
  std::set<NodeId> slow_nodes;
  std::vector<std::set<NodeId>> slow_node_history = {{}};
};

TEST_F(SlowNodeTest, Shard) { ExpectLagWithinAQuarter(kGateway - 1); }

TEST_F(SlowNodeTest, PrimaryStaysIfItIsFasterThanTwoSearchesOfASubstitute) {
  SetSlowdown(kGateway - 1, 1.75);
  RunLoad(kDetectionTime);
  EXPECT_EQ(slow_node_history.size(), 1);
}

TEST_F(SlowNodeTest, Cell) { ExpectLagWithinAQuarter(kNodeCount - 1); }

TEST_F(SlowNodeTest, Coordinator) {
  const NodeId coordinator = GetCoordinator();
  ExpectLagWithinAQuarter(coordinator);
  EXPECT_NE(GetCoordinator(), coordinator);
}

// The next leader's controller continues with the same slow nodes.
TEST_F(SlowNodeTest, Leader) {
  const NodeId leader = scenario.monitor().status().leader;
  ExpectLagWithinAQuarter(leader);
  EXPECT_NE(scenario.monitor().status().leader, leader);
}

TEST_F(SlowNodeTest, NodesRegainTheirJobsOnlyOnceTheyHaveRecovered) {
  const NodeId coordinator = GetCoordinator();
  const std::set<NodeId> nodes = {kGateway - 1, coordinator};
  for (const NodeId node : nodes) SetSlowdown(node, 3);
  RunLoad(16'000ms);
  EXPECT_EQ(slow_nodes, nodes);
  EXPECT_LE(slow_node_history.size(), 3);
  for (const NodeId node : nodes) SetSlowdown(node, 1);
  RunLoad(14'000ms);
  EXPECT_THAT(slow_nodes, testing::IsEmpty());
  EXPECT_EQ(GetCoordinator(), coordinator);
}

TEST_F(SlowNodeTest, LocalReadsAvoidTheLateViewOfTheirOwnNode) {
  constexpr NodeId kForest = kNodeCount - 1;
  SetSlowdown(kForest, 3);
  RunLoad(kDetectionTime);
  // The replica now falls behind, but keeps its read lease for more than a second.
  SetSlowdown(kForest, 30);
  CheckedClient& client = scenario.client();
  std::optional<Version> read_version;
  Version acknowledged_version;
  // Any replica publishes an epoch shortly after its acknowledgement.
  scenario.world().Schedule(700ms, [&] { acknowledged_version = client.floor(); });
  scenario.world().Schedule(800ms, [&] {
    client.AnswerQueries(
        kForest, {TotalQuery{}}, Version(0),
        [&](const Result<QueryResults>& results) { read_version = results->version; });
  });
  RunLoad(1000ms);
  EXPECT_GE(read_version, acknowledged_version);
}

TEST_F(SlowNodeTest, BriefSlowdownDoesNotMoveTheLeader) {
  const NodeId leader = scenario.monitor().status().leader;
  SetSlowdown(leader, 3);
  while (slow_nodes.empty()) RunLoad(200ms);
  SetSlowdown(leader, 1);
  RunLoad(5000ms);
  EXPECT_THAT(slow_nodes, testing::IsEmpty());
  EXPECT_EQ(scenario.monitor().status().leader, leader);
}

// As on a host that withholds the processors for a few milliseconds at a time.
TEST(SlowLeaderTest, ShortPausesMoveALeaderThatHasNoOtherRole) {
  Scenario scenario({MakeSeparateRoles(3, 3, 3)});
  const NodeId leader = scenario.monitor().status().leader;
  for (int period = 0; period < 2500; ++period) {
    const Duration run_duration = scenario.cluster().random().DrawDuration(1ms, 3ms);
    scenario.GetMachine(leader).Pause();
    scenario.world().RunFor(2 * run_duration);
    scenario.GetMachine(leader).Resume();
    scenario.world().RunFor(run_duration);
  }
  EXPECT_NE(scenario.monitor().status().leader, leader);
}

TEST_F(SlowNodeTest, OnePauseDoesNotMoveTheLeader) {
  const NodeId leader = scenario.monitor().status().leader;
  scenario.GetMachine(leader).Pause();
  scenario.world().RunFor(200ms);
  scenario.GetMachine(leader).Resume();
  scenario.world().RunFor(15000ms);
  EXPECT_EQ(scenario.monitor().status().leader, leader);
  EXPECT_THAT(slow_nodes, testing::IsEmpty());
}

TEST_F(SlowNodeTest, LeadershipDoesNotCycleIfItMakesEveryLeaderSlow) {
  std::vector<NodeId> leaders = {scenario.monitor().status().leader};
  for (int second = 0; second < 20; ++second) {
    SetSlowdown(leaders.back(), 3);
    RunLoad(1000ms);
    if (scenario.monitor().status().leader == leaders.back()) continue;
    SetSlowdown(leaders.back(), 1);
    leaders.push_back(scenario.monitor().status().leader);
  }
  EXPECT_EQ(leaders.size(), 2);
}

TEST_F(SlowNodeTest, PausesAndAGeneralSlowdownMakeNoNodeSlow) {
  for (const NodeId node : {kGateway - 1, kNodeCount - 1}) {
    RunLoad(2000ms);
    scenario.GetMachine(node).Pause();
    scenario.world().Schedule(200ms, [this, node] { scenario.GetMachine(node).Resume(); });
  }
  RunLoad(2000ms);
  for (NodeId node = 0; node < kNodeCount; ++node) SetSlowdown(node, 2);
  RunLoad(3000ms);
  EXPECT_EQ(slow_node_history.size(), 1);
}

}  // namespace
}  // namespace spantree::sim
