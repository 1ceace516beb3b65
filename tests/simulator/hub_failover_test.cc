// The time until a node of a large cluster reaches the log again after its hubs have failed.
#include <gtest/gtest.h>

#include "cluster/topology/cell_layout.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

TEST(HubFailoverTest, WritesResumeSoonAfterAllForestNodesButOneHaveFailed) {
  constexpr NodeId kFirstShard = 19;
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 16, 10));
  config.options.max_direct_node_count = 0;
  config.options.shards_per_cell = 2;
  config.options.replacement_timeout = 600s;
  Scenario scenario(config);
  const NodeId survivor =
      CellLayout(CreatePlacement(config), config.options, kFirstShard).preferred_forests().back();
  for (const NodeId node : FindNodes(config, &NodeRoles::forest)) {
    if (node != survivor) scenario.GetMachine(node).CutPower();
  }

  scenario.world().RunFor(5s);
  const auto versions = scenario.WriteOnce(kFirstShard, scenario.generator().DrawUpdates());
  ASSERT_TRUE(versions) << versions.error().message;
  scenario.world().RunFor(3s);
  EXPECT_TRUE(scenario.Export(kFirstShard, scenario.client().floor()));
}

// A node without roles has no shard service, whose search for a cell also finds the failed hubs.
class GatewayFailoverTest : public testing::Test {
 protected:
  static constexpr NodeId kGateway = 29;

  static ClusterConfig MakeConfig() {
    std::vector<NodeRoles> nodes = MakeSeparateRoles(3, 16, 10);
    nodes.emplace_back();
    ClusterConfig config = MakeScenarioConfig(std::move(nodes));
    config.options.max_direct_node_count = 0;
    config.options.shards_per_cell = 2;
    config.options.replacement_timeout = 600s;
    return config;
  }

  // Repeats `request` until it succeeds, for at most 30 s. Returns the time taken.
  Duration MeasureOutage(const std::function<bool()>& request) {
    const Duration start_time = scenario.world().GetTime();
    while (!request() && scenario.world().GetTime() < start_time + 30s)
      scenario.world().RunFor(50ms);
    return scenario.world().GetTime() - start_time;
  }

  // Drops the messages of kGateway to `forests`, also those through a relay.
  void DropMessagesTo(const std::vector<NodeId>& forests) {
    scenario.cluster().SetMessageFilter([forests](const Envelope& envelope) {
      const wire::Message& message = envelope.message;
      const NodeId destination =
          message.has_route() ? message.route().destination().node() : envelope.destination.node;
      return envelope.sender.node == kGateway && std::ranges::count(forests, destination) > 0
                 ? Verdict::kDrop
                 : Verdict::kDeliver;
    });
  }

  bool FetchStatus() {
    return scenario
        .Await<ClusterStatus>(
            [&](auto callback) { scenario.client().GetStatus(kGateway, std::move(callback)); })
        .has_value();
  }

  const CellLayout layout{CreatePlacement(MakeConfig()), MakeConfig().options, kGateway};
  Scenario scenario{MakeConfig()};
};

TEST_F(GatewayFailoverTest, UnreachableHubsTimeOutConcurrently) {
  DropMessagesTo(layout.preferred_forests());
  EXPECT_LT(MeasureOutage([&] { return FetchStatus(); }), 4s);
}

TEST_F(GatewayFailoverTest, NodeSendsToTheLogIfNoRunningHubReachesIt) {
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const bool is_from_hub =
        std::ranges::count(layout.preferred_forests(), envelope.sender.node) > 0;
    return is_from_hub && envelope.destination.service == ServiceKind::kLog ? Verdict::kDrop
                                                                            : Verdict::kDeliver;
  });
  EXPECT_LT(MeasureOutage([&] { return FetchStatus(); }), 6s);
}

TEST_F(GatewayFailoverTest, ReadFindsTheOnlyReachableReplicaBeyondTheNearbyOnes) {
  std::vector<NodeId> forests = layout.preferred_forests();
  ASSERT_TRUE(layout.IsCell(forests.back()));
  forests.pop_back();
  DropMessagesTo(forests);
  EXPECT_LT(MeasureOutage([&] { return scenario.Export(kGateway, Version(0)).has_value(); }), 4s);
}

}  // namespace
}  // namespace spantree::sim
