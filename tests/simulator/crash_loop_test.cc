// More recovery elections than a history lists, without a truncation of the log.
#include <gtest/gtest.h>

#include "io/diverged_file.h"
#include "raft/history.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""s;

constexpr NodeId kLogMemberCount = 3;

ClusterConfig MakeConfig() {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(kLogMemberCount, 1, 1));
  config.options.checkpoint_interval = 100'000s;
  config.options.checkpoint_interval_updates = 1000;
  return config;
}

class CrashLoopTest : public testing::Test {
 protected:
  // The snapshot ends in the second timeline, which is the first that a history omits.
  void SetUp() override {
    RestartLog();
    const std::vector<Update> updates(1000, Update::MakeDelete(LinkId(1)));
    scenario.WaitUntilTruncated(scenario.CommitUpdates(updates));
    scenario.CommitRandomRequests(3);
    for (int count = 0; count < kMaxTimelineCount + 4; ++count) RestartLog();
  }

  void RestartLog() {
    for (NodeId node = 0; node < kLogMemberCount; ++node) scenario.GetMachine(node).Crash();
    scenario.cluster().StartAllNodes();
    scenario.ReadTree();
  }

  void CheckFinalState() {
    scenario.CommitRandomRequests(2);
    scenario.WaitUntilHealthy();
    scenario.CheckAllLinks();
    scenario.client().history().CheckNothingLost();
    for (NodeId node = 0; node < kLogMemberCount; ++node) {
      for (const auto& name : scenario.GetMachine(node).disk().OpenDirectory()->ListFiles()) {
        EXPECT_FALSE(name.ends_with(kDivergedSuffix)) << "node=" << node << " name=" << name;
      }
    }
  }

  Scenario scenario{MakeConfig()};
};

TEST_F(CrashLoopTest, LogSurvivesAndAnEmptiedMemberCatchesUp) {
  scenario.RestartWithEmptyDisk(1);
  CheckFinalState();
}

TEST_F(CrashLoopTest, LogsThatAnEarlierReleaseRenamedAreRestored) {
  for (NodeId node = 0; node < kLogMemberCount; ++node) {
    scenario.GetMachine(node).Crash();
    const auto files = scenario.GetMachine(node).disk().OpenDirectory();
    for (const std::string& name : files->ListFiles()) RenameDivergedFile(*files, name);
  }
  scenario.cluster().StartAllNodes();
  CheckFinalState();
}

}  // namespace
}  // namespace spantree::sim
