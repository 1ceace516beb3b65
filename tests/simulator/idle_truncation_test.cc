// The log of a cluster without updates is truncated too.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

TEST(IdleTruncationTest, LogIsTruncatedPastTheEpochOfARecomputedForest) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 1)));
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
  const Epoch previous_epoch = scenario.monitor().status().bounds.last_epoch;
  scenario.RestartWithEmptyDisk(1);
  scenario.WaitUntil("the new epoch is truncated", [&] {
    return scenario.monitor().status().bounds.truncated_epoch > previous_epoch;
  });
  scenario.RestartWithEmptyDisk(1);
  scenario.CheckAllLinks();
}

}  // namespace
}  // namespace spantree::sim
