// Joining nodes alone, on an unreliable network.
#include <gtest/gtest.h>

#include "cluster/joiner.h"
#include "io/logging.h"
#include "sim_runtime/world.h"
#include "simulator/cluster_config.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""s;

struct Founding {
  NodeId machine = 0;
  int node_count = 0;
  Duration time{};
};

// Starts 20 nodes at random times. `configure` changes a command, or returns false to omit the
// node.
std::vector<Founding> RunJoiners(
    uint64_t seed, const std::function<bool(NodeId, wire::FoundingPlan&)>& configure) {
  SetMinimumSeverity(Severity::kOff);
  std::vector<Founding> foundings;
  World world(seed);
  world.network().options().loss_probability = 0.05;
  world.network().options().duplication_probability = 0.05;
  for (NodeId node = 0; node < 20; ++node) {
    wire::JoinRequest identity = CreateIdentity(node, {}, /*last_seed=*/2);
    identity.mutable_plan()->set_expected_node_count(20);
    const bool starts = configure(node, *identity.mutable_plan());
    Machine& machine =
        world.AddMachine({ServiceKind::kGateway}, [&, node, identity](Runtime& runtime) {
          return std::make_unique<Joiner>(runtime, identity, 3s, [&, node](const auto& membership) {
            foundings.push_back({node, membership->placement.nodes_size(), world.GetTime()});
          });
        });
    if (starts)
      world.Schedule(world.random().DrawDuration(0s, 10s), [&machine] { machine.Start(); });
  }
  world.RunFor(90s);
  return foundings;
}

TEST(FoundingTest, OnlyTheFirstSeedFoundsAndOnlyWithAllSeedsAndEnoughNodes) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    const NodeId started_count = 17 + seed % 4;
    const auto foundings =
        RunJoiners(seed, [&](NodeId node, auto&) { return node < started_count; });
    ASSERT_EQ(foundings.size(), started_count >= 18 ? 1 : 0);
    for (const Founding& founding : foundings) {
      EXPECT_EQ(founding.machine, 0);
      EXPECT_EQ(founding.node_count, started_count);
      EXPECT_EQ(founding.time > 30s, started_count < 20);
    }

    const NodeId other_seed = seed % 3;
    EXPECT_TRUE(RunJoiners(seed, [&](NodeId node, wire::FoundingPlan& plan) {
                  if (node == other_seed) plan.mutable_seeds()->RemoveLast();
                  return node != other_seed || seed % 2 == 0;
                }).empty());
  }
}

}  // namespace
}  // namespace spantree::sim
