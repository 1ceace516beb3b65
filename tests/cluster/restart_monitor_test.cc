#include "cluster/control/restart_monitor.h"

#include <gtest/gtest.h>

namespace spantree {
namespace {

using std::chrono_literals::operator""s;

// The replacement timeout and the checkpoint interval are 60 s.
class RestartMonitorTest : public testing::Test {
 protected:
  void ReportWithoutReplicas(Duration time, bool has_last_reply) {
    wire::ServiceReport report;
    if (has_last_reply) report.mutable_last_reply();
    monitor.RecordReport(report, TimePoint() + time, options, needs_truncation);
  }

  void ReportBoot(Duration time) {
    for (const bool has_last_reply : {false, true}) ReportWithoutReplicas(time, has_last_reply);
  }

  void ReportReplica(Duration time, bool is_serving, uint64_t checkpoint_version) {
    wire::ServiceReport report;
    report.mutable_last_reply();
    wire::ReplicaReport& replica = *report.add_replicas();
    replica.set_is_serving(is_serving);
    replica.set_checkpoint_version(checkpoint_version);
    replica.set_replayed_version(100);
    monitor.RecordReport(report, TimePoint() + time, options, needs_truncation);
  }

  void ReportServingBoots(uint64_t checkpoint_version) {
    for (int boot = 0; boot < 20; ++boot) {
      ReportBoot(boot * 20s);
      ReportReplica(boot * 20s + 1s, /*is_serving=*/true, checkpoint_version);
    }
  }

  ClusterOptions options;
  bool needs_truncation = true;
  RestartMonitor monitor;
};

TEST_F(RestartMonitorTest, SlowLoadAfterSeveralRestartsIsNoCrashLoop) {
  for (int boot = 0; boot < 5; ++boot) ReportBoot(boot * 10s);
  ReportReplica(1000s, /*is_serving=*/false, 0);
  EXPECT_FALSE(monitor.is_in_crash_loop());
}

TEST_F(RestartMonitorTest, RepeatedFirstReportIsOneBoot) {
  for (int count = 0; count < 10; ++count)
    ReportWithoutReplicas(count * 1s, /*has_last_reply=*/false);
  ReportReplica(100s, /*is_serving=*/false, 0);
  ReportBoot(101s);
  EXPECT_FALSE(monitor.is_in_crash_loop());
}

TEST_F(RestartMonitorTest, CrashesDuringLongLoadsAreACrashLoopUntilTheServiceRunsWithoutReplicas) {
  for (int boot = 0; boot < 3; ++boot) {
    ReportBoot(boot * 100s);
    ReportReplica(boot * 100s + 99s, /*is_serving=*/false, 0);
    EXPECT_EQ(monitor.is_in_crash_loop(), boot == 2);
  }
  ReportWithoutReplicas(328s, /*has_last_reply=*/true);
  EXPECT_TRUE(monitor.is_in_crash_loop());
  ReportWithoutReplicas(329s, /*has_last_reply=*/true);
  EXPECT_FALSE(monitor.is_in_crash_loop());
}

TEST_F(RestartMonitorTest, ServingWithoutCheckpointsIsACrashLoopUntilACheckpointAdvances) {
  ReportServingBoots(/*checkpoint_version=*/5);
  EXPECT_TRUE(monitor.is_in_crash_loop());
  ReportReplica(400s, /*is_serving=*/true, 6);
  EXPECT_FALSE(monitor.is_in_crash_loop());
}

TEST_F(RestartMonitorTest, ServingIsNoCrashLoopWhileTheLogHasSpace) {
  needs_truncation = false;
  ReportServingBoots(/*checkpoint_version=*/5);
  EXPECT_FALSE(monitor.is_in_crash_loop());
}

TEST_F(RestartMonitorTest, CurrentCheckpointNeedNotAdvance) {
  ReportServingBoots(/*checkpoint_version=*/100);
  EXPECT_FALSE(monitor.is_in_crash_loop());
}

}  // namespace
}  // namespace spantree
