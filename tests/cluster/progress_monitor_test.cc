#include "cluster/member/progress_monitor.h"

#include <gtest/gtest.h>

#include "io/rpc.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""s;

constexpr Duration kReplacementTimeout = 60s;

// One replica that reads the log, and reports once per second.
class ProgressMonitorTest : public testing::Test {
 protected:
  ProgressMonitorTest() { reply.add_serving_forests(0); }

  // The rates are in updates per second. Returns the longest stall that is reported.
  Duration RunFor(Duration duration, uint64_t log_rate, uint64_t replica_rate) {
    Duration max_stall{};
    for (const TimePoint end = now + duration; now < end; now += 1s) {
      reply.set_last_epoch_version(reply.last_epoch_version() + log_rate);
      version = std::min(version + replica_rate, reply.last_epoch_version());
      progress_count += replica_rate > 0 || has_steps ? 1 : 0;
      ReplicaReports replicas;
      wire::ReplicaReport& replica = *replicas.Add();
      replica.set_replayed_version(version);
      replica.set_progress_count(progress_count);
      monitor.MarkStalledReplicas(replicas, now, {});
      max_stall = std::max(max_stall, GetStallDuration(replica));
      monitor.RecordReply(replicas, reply, now, {},
                          is_transferring ? std::optional(now) : std::nullopt);
    }
    return max_stall;
  }

  ProgressMonitor monitor{kReplacementTimeout};
  wire::ReportReply reply;
  TimePoint now;
  uint64_t version = 0;
  uint64_t progress_count = 0;
  bool has_steps = false;  // Also while `version` stays.
  bool is_transferring = false;
};

TEST_F(ProgressMonitorTest, ReplicaThatIsSlowerThanTheLogIsStalledUntilItCatchesUp) {
  EXPECT_EQ(RunFor(kReplacementTimeout, 1000, 500), 0s);
  EXPECT_GT(RunFor(3 * kReplacementTimeout, 1000, 500), kReplacementTimeout);
  RunFor(2s, 0, 1'000'000);
  EXPECT_EQ(RunFor(10s, 1000, 1000), 0s);
}

TEST_F(ProgressMonitorTest, ReplicaThatGainsSlowlyOnALargeBacklogIsNotStalled) {
  RunFor(10s, 1000, 900);
  RunFor(1s, 1'000'000, 900);
  EXPECT_EQ(RunFor(20 * kReplacementTimeout, 1000, 1100), 0s);
}

TEST_F(ProgressMonitorTest, LongBulkEpochIsNoStall) {
  has_steps = true;
  RunFor(1s, 1'000'000, 0);
  EXPECT_EQ(RunFor(5 * kReplacementTimeout, 1000, 0), 0s);
  RunFor(1s, 1000, 1'000'000);
  EXPECT_EQ(RunFor(5 * kReplacementTimeout, 1000, 5000), 0s);
}

TEST_F(ProgressMonitorTest, SlowTransferPostponesAStallOnlyByItsMaximumTimeout) {
  is_transferring = true;
  EXPECT_EQ(RunFor(kMaxTransferTimeout, 0, 0), 0s);
  EXPECT_GT(RunFor(kReplacementTimeout + 5s, 0, 0), kReplacementTimeout);
}

TEST_F(ProgressMonitorTest, VersionBehindTheLogIsWorkOnlyForAServingSlot) {
  reply.set_last_epoch_version(2);
  ReplicaReports replicas;
  for (const TimePoint end = now + 2 * ProgressMonitor::kStallTimeout; now < end; now += 1s) {
    replicas.Clear();
    for (const Slot slot : {Slot(), Slot(0, 1)}) {
      wire::ReplicaReport& replica = *replicas.Add();
      replica.set_slot(slot.value);
      replica.set_is_serving(true);
      replica.set_version(1);
    }
    monitor.RecordReply(replicas, reply, now, {}, std::nullopt);
    monitor.MarkStalledReplicas(replicas, now, {});
  }
  EXPECT_EQ(GetStallDuration(replicas[0]), 0s);
  EXPECT_GT(GetStallDuration(replicas[1]), ProgressMonitor::kStallTimeout);
}

}  // namespace
}  // namespace spantree
