// The time until a node of a large cluster reaches the log again after its hubs have failed.
#include <gtest/gtest.h>

#include "cluster/topology/cell_layout.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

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

}  // namespace
}  // namespace spantree::sim
