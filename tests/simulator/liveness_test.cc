// A working majority serves while the other members stay impaired.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;

// The leader runs for 5 ms of every 100 ms, and has the highest id, which wins ties.
TEST(LivenessTest, StarvedLeaderSkipsAFollowerWithANearlyFullDisk) {
  constexpr NodeId kFullNode = 0;
  constexpr NodeId kHealthyNode = 1;
  constexpr NodeId kStarvedNode = 2;
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(3, 1, 1)));
  const auto get_leader = [&] { return scenario.monitor().status().leader; };
  while (get_leader() != kStarvedNode) {
    Machine& machine = scenario.GetMachine(get_leader());
    machine.Pause();
    scenario.world().RunFor(2000ms);
    machine.Resume();
    scenario.WaitUntilHealthy();
  }
  Disk& disk = scenario.GetMachine(kFullNode).disk();
  disk.options().capacity_bytes =
      disk.GetUsedBytes() + scenario.cluster().config().options.log.min_free_disk_bytes / 2;
  const auto starve_node = [&](int period_count) {
    for (int period = 0; period < period_count; ++period) {
      scenario.GetMachine(kStarvedNode).Pause();
      scenario.world().RunFor(95ms);
      scenario.GetMachine(kStarvedNode).Resume();
      scenario.world().RunFor(5ms);
    }
  };
  starve_node(100);
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(get_leader(), kHealthyNode);
    starve_node(5);
  }
}

}  // namespace
}  // namespace spantree::sim
