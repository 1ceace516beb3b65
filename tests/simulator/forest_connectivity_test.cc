// Partial partitions, in which the forest nodes lose their paths to the nodes of only one role.
#include <gtest/gtest.h>

#include "cluster/topology/cell_layout.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// The parameter is whether the cluster counts as large.
class ForestConnectivityTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr NodeId kFirstShard = 19;

  static ClusterConfig MakeConfig() {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 16, 10));
    if (GetParam()) config.options.max_direct_node_count = 0;
    config.options.shards_per_cell = 2;
    config.options.replacement_timeout = 600s;
    return config;
  }

  static std::vector<NodeId> ListPreferredForests() {
    const ClusterConfig config = MakeConfig();
    return CellLayout(CreatePlacement(config), config.options, kFirstShard).preferred_forests();
  }

  void PartitionForestsExcept(NodeId exception, bool NodeRoles::* role) {
    std::vector<NodeId> forests = ListPreferredForests();
    std::erase(forests, exception);
    scenario.world().network().Partition(forests, FindNodes(MakeConfig(), role));
  }

  void BlockMessagesToOtherForests(NodeId sender) {
    for (const NodeId destination : ListPreferredForests()) {
      if (destination != sender) scenario.world().network().Block(sender, destination);
    }
  }

  void ExpectWritesAndReads(NodeId gateway) {
    for (int step = 0; step < 10; ++step) {
      const auto versions = scenario.WriteOnce(gateway, scenario.generator().DrawUpdates());
      ASSERT_TRUE(versions) << "step " << step << ": " << versions.error().message;
      const auto tree = scenario.Export(gateway);
      ASSERT_TRUE(tree) << "step " << step << ": " << tree.error().message;
      scenario.world().RunFor(700ms);
    }
  }

  void ExpectTolerances(NodeId gateway) {
    LinksQuery query{.needs_tolerance = true};
    for (const auto& [id, link] : scenario.ReadTree().links) query.link_ids.push_back(id);
    const auto result = scenario.Await<AnalysisResult>([&](auto callback) {
      scenario.client().AnswerAnalysis(gateway, query, std::nullopt, std::move(callback));
    });
    EXPECT_TRUE(result) << result.error().message;
  }

  Scenario scenario{MakeConfig()};
};

TEST_P(ForestConnectivityTest, ShardsFindTheOnlyReplicaThatTheyReach) {
  PartitionForestsExcept(ListPreferredForests().back(), &NodeRoles::shard);
  scenario.world().RunFor(15s);
  ExpectWritesAndReads(kFirstShard);
}

TEST_P(ForestConnectivityTest, EveryGatewayFindsTheOnlyReplicaThatItReaches) {
  PartitionForestsExcept(ListPreferredForests().front(), &NodeRoles::shard);
  scenario.world().RunFor(15s);
  for (const NodeId gateway : FindNodes(MakeConfig(), &NodeRoles::shard)) {
    const auto tree = scenario.Export(gateway);
    EXPECT_TRUE(tree) << "node " << gateway << ": " << tree.error().message;
  }
}

TEST_P(ForestConnectivityTest, ShardsReachTheLogAlthoughOnlyOneHubDoes) {
  PartitionForestsExcept(ListPreferredForests().back(), &NodeRoles::log);
  scenario.world().RunFor(10s);
  scenario.CommitRandomRequests(1);  // The last replica takes over only while updates wait.
  ExpectWritesAndReads(kFirstShard);
}

TEST_P(ForestConnectivityTest, EpochsCommitWhileNoForestNodeReachesAnother) {
  for (const NodeId node : ListPreferredForests()) BlockMessagesToOtherForests(node);
  ExpectWritesAndReads(kFirstShard);
  ExpectTolerances(kFirstShard);

  scenario.GetMachine(scenario.monitor().status().leader).CutPower();
  scenario.world().RunFor(5s);
  ExpectWritesAndReads(kFirstShard);
  scenario.CheckAllLinks();
}

TEST_P(ForestConnectivityTest, BulkRunCommitsWhileNoForestNodeReachesAnother) {
  for (const NodeId node : ListPreferredForests()) BlockMessagesToOtherForests(node);
  scenario.world().RunFor(MakeConfig().options.log.bulk_quiet_time);
  for (const BulkRole role : {BulkRole::kContinuation, BulkRole::kContinuation, BulkRole::kEnd}) {
    const RequestId id =
        scenario.client().history().AddRequest(scenario.generator().DrawPuts(0), {}, 0, role);
    ASSERT_TRUE(scenario.Write(0, id));
  }
  scenario.CommitRandomRequests(1);
  scenario.CheckAllLinks();
}

TEST_P(ForestConnectivityTest, ReplicaThatReachesNoOtherAnswersTolerances) {
  const NodeId node = ListPreferredForests().back();
  BlockMessagesToOtherForests(node);
  ExpectTolerances(node);
}

INSTANTIATE_TEST_SUITE_P(SmallAndLarge, ForestConnectivityTest, testing::Bool());

}  // namespace
}  // namespace spantree::sim
