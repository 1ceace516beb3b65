// A cluster recovers without any further write, whatever checkpoints its replicas have. A write
// would start an epoch, which can end a livelock between replicas and so hide it.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

ClusterConfig DrawConfig(Random& random) {
  // More forest replicas than cells, so that labels and work come from different ones.
  const size_t forest_count = random.DrawBetween(4, 7);
  ClusterConfig config =
      MakeScenarioConfig(MakeSeparateRoles(1, forest_count, random.DrawBetween(4, 7)));
  ClusterOptions& options = config.options;
  options.checkpoint_interval = random.DrawElement({300ms, 2000ms, 60'000ms});
  options.replacement_timeout = random.DrawElement({1500ms, 3'600'000ms});
  options.shards_per_cell = random.DrawElement({1, 11, 11});
  options.history_bytes = random.DrawElement({1000, 96 << 20});
  options.max_epoch_updates = random.DrawElement({5, 200'000});
  options.log.bulk_quiet_time = options.log.bulk_backoff = 0s;
  options.bulk_idle_timeout = random.DrawElement({300ms, 3000ms});
  return config;
}

void StartBulkWrites(Scenario& scenario, size_t request_count) {
  for (size_t index = 0; index < request_count; ++index) {
    const RequestId id = scenario.client().history().AddRequest(scenario.generator().DrawPuts(0),
                                                                {}, 0, BulkRole::kContinuation);
    scenario.client().Write(0, id, kIgnoreResponse);
  }
}

void RunIdleRestart(uint64_t seed) {
  Random random(seed);
  const ClusterConfig config = DrawConfig(random);
  Scenario scenario(config, seed);
  const auto run_briefly = [&] {
    scenario.world().RunFor(random.DrawElement({0ms, 5ms, 50ms, 700ms, 2500ms}));
  };
  const auto draw_order = [&](NodeId first_node) {
    std::vector<NodeId> nodes;
    for (NodeId node = first_node; node < config.nodes.size(); ++node) {
      nodes.insert(nodes.begin() + random.DrawBelow(nodes.size() + 1), node);
    }
    return nodes;
  };

  for (const NodeId node : draw_order(1)) {
    if (random.DrawBool(0.3)) {
      StartBulkWrites(scenario, random.DrawBelow(5));
    } else {
      scenario.StartWrites(0, random.DrawBelow(4));
    }
    run_briefly();
    scenario.GetMachine(node).Crash();
  }
  scenario.GetMachine(0).Crash();
  const NodeId empty_node = random.DrawBetween(1, config.nodes.size() - 1);
  if (random.DrawBool(0.3)) scenario.GetMachine(empty_node).disk().Erase();
  for (const NodeId node : draw_order(0)) {
    scenario.GetMachine(node).Start();
    run_briefly();
  }

  scenario.WaitUntilHealthy();
  const ClusterStatus& status = scenario.monitor().status();
  scenario.WaitUntil("all updates are visible", [&] {
    return status.is_healthy && status.bounds.last_epoch_version == status.bounds.last_version;
  });
  scenario.world().RunFor(3s);
  EXPECT_FALSE(scenario.world().RunUntil([&] { return !status.is_healthy; }, 3s));
  scenario.CheckAllLinks();
}

// The parameter is the first seed. ctest runs the ranges in parallel.
using IdleRestartTest = testing::TestWithParam<uint64_t>;
constexpr uint64_t kSeedsPerTest = 25;

TEST_P(IdleRestartTest, ClusterBecomesAndStaysHealthy) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ASSERT_NO_THROW(RunIdleRestart(seed));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, IdleRestartTest, testing::Range<uint64_t>(1, 401, kSeedsPerTest));

}  // namespace
}  // namespace spantree::sim
