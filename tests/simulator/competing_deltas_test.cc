// Coordinators that cannot hear each other, while deltas reach the log and the cells only at times.
#include <gtest/gtest.h>

#include "io/logging.h"
#include "log/seeds.h"
#include "simulator/competing_deltas_filter.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;

// Returns the number of discarded deltas.
uint64_t RunCompetingCoordinators(uint64_t seed) {
  Random random(seed);
  const size_t forest_count = random.DrawBetween(2, 3);
  ClusterConfig config =
      MakeScenarioConfig(MakeSeparateRoles(1, forest_count, random.DrawBetween(3, 6)));
  config.options.max_epoch_updates = random.DrawElement({30, 200'000});
  config.options.cuts_per_merge_member = 1;
  config.options.min_merge_saving_links = 0;
  TestBed bed(seed, config);
  Workload workload(bed.client(), {.max_write_delay = 100ms, .has_analysis_queries = true});
  bed.Start();
  bed.WaitUntilHealthy();
  workload.Start();
  for (int period = 0; period < 6; ++period) {
    const NodeId victim = random.DrawBetween(1, forest_count);
    const bool drops_own_deltas = random.DrawBool();
    bed.cluster().SetMessageFilter(MakeCompetingDeltasFilter(victim, drops_own_deltas));
    bed.world().RunFor(random.DrawDuration(700ms, 1500ms));
  }
  bed.cluster().SetMessageFilter(nullptr);
  bed.CheckRecovery(workload);
  return bed.cluster().counters()["forest.discarded_deltas_total"];
}

TEST(CompetingDeltasTest, ReadsWatchesAndSlotsStayExact) {
  SetMinimumSeverity(Severity::kOff);
  int seeds_with_discards = 0;
  RunSeeds(30, [&](uint64_t seed) {
    seeds_with_discards += RunCompetingCoordinators(seed) > 0 ? 1 : 0;
  });
  EXPECT_GE(seeds_with_discards, 10);
}

}  // namespace
}  // namespace spantree::sim
