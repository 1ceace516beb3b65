// The fields of the replicas' reports on which admission and the detection of stalls rely.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kForest = 1;
constexpr NodeId kShard = 2;

class ReportedProgressTest : public testing::Test {
 protected:
  static ClusterConfig MakeConfig() {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
    config.options.min_bulk_batch_updates = 1;
    config.options.bulk_idle_timeout = 10s;
    config.options.links_per_checkpoint_block = 4;
    return config;
  }

  ReportedProgressTest() {
    scenario.cluster().SetMessageFilter([this](const Envelope& envelope) {
      for (const wire::ServiceReport& report :
           envelope.message.cluster().report_batch().reports()) {
        if (!report.replicas().empty()) last_reports[envelope.sender.node] = report.replicas(0);
      }
      return Verdict::kDeliver;
    });
  }

  std::map<NodeId, wire::ReplicaReport> last_reports;
  Scenario scenario{MakeConfig(), /*seed=*/1, {.link_count = 200}};
};

TEST_F(ReportedProgressTest, OpenBulkRunCountsAsAccountedButNotAsReplayed) {
  const Version base_version = scenario.CommitRandomRequests(3);
  scenario.world().RunFor(scenario.cluster().config().options.log.bulk_quiet_time);
  const Result<VersionRange> staged =
      scenario.Write(0, scenario.client().history().AddRequest(scenario.generator().DrawPuts(0), {},
                                                               0, BulkRole::kContinuation));
  ASSERT_TRUE(staged);
  scenario.world().RunFor(3s);
  for (const NodeId node : {kForest, kShard}) {
    EXPECT_EQ(Version(last_reports.at(node).replayed_version()), base_version) << "node=" << node;
    EXPECT_EQ(Version(last_reports.at(node).accounted_version()), staged->last) << "node=" << node;
  }
}

TEST_F(ReportedProgressTest, EachBlockOfALoadingCheckpointIsProgress) {
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(1));
  Machine& shard = scenario.GetMachine(kShard);
  shard.Crash();
  shard.disk().options().bytes_per_second = 200;
  shard.Start();
  scenario.world().RunFor(4s);
  for (int step = 0; step < 3; ++step) {
    const uint64_t progress_count = last_reports.at(kShard).progress_count();
    scenario.world().RunFor(3s);
    ASSERT_FALSE(last_reports.at(kShard).has_replayed_version());
    EXPECT_GT(last_reports.at(kShard).progress_count(), progress_count) << "step=" << step;
  }
}

}  // namespace
}  // namespace spantree::sim
