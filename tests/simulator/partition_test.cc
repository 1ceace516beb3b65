#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""s;

TEST(PartitionTest, MinorityRefusesQuicklyAndServesMinVersionReads) {
  Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
  const Version old_version = scenario.ReadTree().version;
  scenario.world().RunFor(1s);
  const NodeId node = scenario.monitor().status().leader;
  scenario.client().Isolate({node});
  const Version new_version = scenario.CommitRandomRequests(3);
  scenario.world().RunFor(2s);

  const auto expect_refusal = [&](const auto& operation) {
    const Duration start_time = scenario.world().GetTime();
    EXPECT_EQ(GetErrorCode(operation()), wire::UNAVAILABLE);
    EXPECT_LE(scenario.world().GetTime() - start_time, 3s);
  };
  expect_refusal([&] { return scenario.WriteOnce(node, scenario.generator().DrawUpdates()); });
  expect_refusal([&] { return scenario.Export(node); });
  expect_refusal([&] { return scenario.Export(node, new_version); });
  const Result<TreeSnapshot> old_tree = scenario.Export(node, old_version);
  ASSERT_TRUE(old_tree);
  EXPECT_EQ(old_tree->version, old_version);

  scenario.client().HealNetwork();
  scenario.WaitUntilHealthy();
  EXPECT_TRUE(scenario.Export(node, new_version));
}

TEST(PartitionTest, EpochsResumeSoonAfterLongIsolationOfShard) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 1)));
  scenario.client().Isolate({2});
  scenario.world().RunFor(8s);
  scenario.client().HealNetwork();
  const Duration heal_time = scenario.world().GetTime();
  scenario.CommitRandomRequests(1);
  scenario.ReadTree();
  EXPECT_LE(scenario.world().GetTime() - heal_time, 2s);
}

// The gateway has had no message from the last node. In the second cluster, that node has had
// none from the forest replica either.
TEST(PartitionTest, NodeThatIsNoRecentPeerBecomesTheRelay) {
  constexpr NodeId kGateway = 1;
  const NodeRoles all_roles{.log = true, .forest = true, .shard = true};
  for (const std::vector<NodeRoles>& nodes :
       {std::vector<NodeRoles>{all_roles, {}, {.shard = true}},
        std::vector<NodeRoles>{{.forest = true, .shard = true}, {}, {.log = true}, {}}}) {
    SCOPED_TRACE(fmt::format("node_count={}", nodes.size()));
    Scenario scenario({nodes});
    // Whether the gateway gets the periodic notices depends on its position in the map.
    scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
      return envelope.message.cluster().membership().has_cluster_notice() ? Verdict::kDrop
                                                                          : Verdict::kDeliver;
    });
    scenario.world().RunFor(2s);
    for (NodeId node = 0; node + 1 < nodes.size(); ++node) {
      if (node == kGateway) continue;
      scenario.world().network().Block(node, kGateway);
      scenario.world().network().Block(kGateway, node);
    }
    // The first requests start the search.
    scenario.WriteOnce(kGateway, scenario.generator().DrawUpdates());
    scenario.Export(kGateway);
    scenario.world().RunFor(1s);
    scenario.Export(kGateway);
    EXPECT_TRUE(scenario.WriteOnce(kGateway, scenario.generator().DrawUpdates()));
    EXPECT_TRUE(scenario.Export(kGateway));
  }
}

TEST(PartitionTest, DeposedLeaderServesNoStaleRead) {
  Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
  const NodeId leader = scenario.monitor().status().leader;
  const auto is_to_leader = [leader](const Envelope& envelope) {
    return envelope.destination.node == leader && envelope.sender.node != leader;
  };
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    return is_to_leader(envelope) ? Verdict::kHold : Verdict::kDeliver;
  });
  scenario.WaitUntil("replies to the leader are held",
                     [&] { return scenario.world().network().GetHeldMessageCount() >= 8; });
  scenario.GetMachine(leader).Pause();
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.client().Isolate({leader});
  scenario.world().RunFor(3s);
  ASSERT_TRUE(scenario.WriteOnce((leader + 1) % 3, scenario.generator().DrawUpdates()));

  const auto tree = scenario.Await<TreeSnapshot>([&](auto callback) {
    scenario.client().Export(leader, std::nullopt, std::move(callback));
    scenario.GetMachine(leader).Resume();
    scenario.world().network().ReleaseHeldMessages();
  });
  EXPECT_EQ(GetErrorCode(tree), wire::UNAVAILABLE);
}

}  // namespace
}  // namespace spantree::sim
