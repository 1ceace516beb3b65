// Promise 4 while computation takes time. After ExpectHealthyCluster, CheckedClient requires that
// every read succeeds and contains the updates that were acknowledged 2 s before it.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// Nodes 0 to 2 are the log, nodes 3 to 5 lead the cells, and nodes 7 to 9 are the shards.
constexpr NodeId kReadReplica = 6;
constexpr NodeId kNodeCount = 10;
constexpr uint64_t kFirstPathId = 1'000'000;
constexpr uint64_t kPathLinkCount = 400;

class FreshnessTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Adds a path, each of whose links is in the tree.
  FreshnessTest() {
    std::vector<Update> puts;
    for (uint64_t id = kFirstPathId; id < kFirstPathId + kPathLinkCount; ++id) {
      puts.push_back(Update::MakePut({LinkId(id), SiteId(id), SiteId(id + 1), Cost()}));
    }
    scenario.CommitUpdates(puts);
    scenario.client().ExpectHealthyCluster();
    scenario.world().RunFor(2s);
  }

  void SetCostOnAllNodes(Computation computation, Duration cost) {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      scenario.GetMachine(node).SetComputationCost(computation, cost);
    }
  }

  // Deletes the next link of the path, and does not wait for the response.
  void StartCut() {
    const RequestId id = scenario.client().history().AddRequest(
        {Update::MakeDelete(LinkId(kFirstPathId + cut_count++))});
    scenario.client().Write(
        0, id,
        [this, send_time = scenario.world().GetTime()](const Result<VersionRange>& versions) {
          ASSERT_TRUE(versions) << versions.error().message;
          write_latencies.push_back(scenario.world().GetTime() - send_time);
        });
  }

  void ReadAtAllNodesFor(Duration duration) {
    for (Duration time{}; time < duration; time += 50ms) {
      for (NodeId node = 0; node < kNodeCount; ++node) {
        scenario.client().AnswerQueries(node, {TotalQuery{}}, Version(0), kIgnoreResponse);
      }
      scenario.world().RunFor(50ms);
    }
  }

  bool AnswersLocally(NodeId node) {
    const auto try_query = [this, node](Node& target, const Callback<bool>& respond) {
      respond(
          target.TryAnswerQueries({}, Version(0), scenario.GetMachine(node).GetTime()).has_value());
    };
    return *scenario.Await<bool>([&](auto callback) {
      scenario.cluster().Call<bool>(node, try_query, std::move(callback));
    });
  }

  Scenario scenario{{MakeSeparateRoles(3, 4, 3)}, /*seed=*/GetParam()};
  uint64_t cut_count = 0;
  std::vector<Duration> write_latencies;
};

INSTANTIATE_TEST_SUITE_P(Seeds, FreshnessTest, testing::Values(1, 2, 3));

TEST_P(FreshnessTest, WriteIsFreshAlthoughItsEpochIsFarSlowerThanTheEarlierOnes) {
  scenario.CommitRandomRequests(10);
  scenario.world().RunFor(50ms);  // The secondary replicas finish their searches.
  // The epoch also cuts the virtual link of the path's first site.
  SetCostOnAllNodes(Computation::kCutSearch, 1500ms);
  StartCut();
  ReadAtAllNodesFor(6s);
  ASSERT_EQ(write_latencies.size(), 1);
  EXPECT_GT(write_latencies.front(), 3s);
}

TEST_P(FreshnessTest, SlowReplicaDoesNotAnswerUntilItHasCaughtUp) {
  // It applies the deltas at a third of their rate.
  scenario.GetMachine(kReadReplica).SetComputationCost(Computation::kTreeChange, 150ms);
  for (int index = 0; index < 100; ++index) {
    StartCut();
    ReadAtAllNodesFor(50ms);
  }
  scenario.GetMachine(kReadReplica).SetComputationCost(Computation::kTreeChange, 0ms);
  ReadAtAllNodesFor(12s);
  EXPECT_EQ(write_latencies.size(), 100);
  EXPECT_TRUE(AnswersLocally(kReadReplica));
}

TEST_P(FreshnessTest, NodeForwardsReadsWhileItsForestThreadIsBusy) {
  scenario.GetMachine(kReadReplica).SetComputationCost(Computation::kTreeChange, 10s);
  for (int index = 0; index < 2; ++index) {
    StartCut();
    ReadAtAllNodesFor(2500ms);
  }
  EXPECT_FALSE(AnswersLocally(kReadReplica));
  const Duration start_time = scenario.world().GetTime();
  EXPECT_EQ(scenario.Export(kReadReplica, Version(0))->version, scenario.client().floor());
  EXPECT_LT(scenario.world().GetTime() - start_time, 50ms);
}

TEST_P(FreshnessTest, ReplicaAnswersWithoutInterruptionDuringAndAfterAPartition) {
  scenario.world().Isolate({kReadReplica});
  for (Duration time{}; time < 8s; time += 10ms) {
    if (time == 5s) scenario.world().network().Heal();
    ASSERT_TRUE(AnswersLocally(kReadReplica)) << "time_ms=" << time / 1ms;
    scenario.world().RunFor(10ms);
  }
}

TEST_P(FreshnessTest, ResumedReplicaDoesNotAnswerFromItsViewBeforeThePause) {
  scenario.GetMachine(kReadReplica).Pause();
  StartCut();
  scenario.world().RunFor(3s);
  scenario.GetMachine(kReadReplica).Resume();
  ReadAtAllNodesFor(1s);
  EXPECT_TRUE(AnswersLocally(kReadReplica));
}

TEST(CatchUpTest, ReplicaWhoseJobsWaitLongerThanAnEpochKeepsUp) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 4, 3)));
  constexpr NodeId kSlowReplica = 4;
  scenario.GetMachine(kSlowReplica).SetMaxBackgroundDelay(10ms);
  scenario.CommitRandomRequests(1000);
  scenario.world().RunFor(1s);
  scenario.world().Isolate({kSlowReplica});
  EXPECT_TRUE(scenario.Export(kSlowReplica, scenario.client().floor()));
}

}  // namespace
}  // namespace spantree::sim
