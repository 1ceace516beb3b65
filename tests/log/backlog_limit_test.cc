#include "log/backlog_limit.h"

#include <gtest/gtest.h>

namespace spantree {
namespace {

using namespace std::chrono_literals;

class BacklogLimitTest : public testing::Test {
 protected:
  // Runs 10 s of epochs, each followed by `idle_duration`, and returns the limit after the last.
  uint64_t MeasureLimit(uint64_t update_count, Duration duration, Duration idle_duration = {}) {
    for (const Duration end_time = now + 10s; now < end_time;) {
      const Duration append_time = now + idle_duration;
      now = append_time + duration;
      limit.RecordEpoch(update_count, append_time, now);
    }
    return limit.GetUpdateLimit(now);
  }

  const LogOptions options{.burst_backlog_updates = 400'000, .call_timeout = 4s};
  BacklogLimit limit{options};
  Duration now{};
};

TEST_F(BacklogLimitTest, BacklogDrainsInHalfOfTheTimeout) {
  EXPECT_EQ(MeasureLimit(200'000, 250ms), 1'600'000);
  EXPECT_EQ(MeasureLimit(800'000, 1600ms), 1'000'000);
  EXPECT_EQ(MeasureLimit(200'000, 2500ms), 160'000);
}

TEST_F(BacklogLimitTest, IdleTimeDoesNotLowerTheRate) {
  EXPECT_EQ(MeasureLimit(200'000, 250ms, /*idle_duration=*/250ms), 1'600'000);
}

TEST_F(BacklogLimitTest, BurstIsAdmittedWithoutEvidenceAgainstIt) {
  EXPECT_EQ(limit.GetUpdateLimit(now), 400'000);
  EXPECT_EQ(MeasureLimit(1, 20ms), 400'000);
  MeasureLimit(200'000, 250ms);
  EXPECT_EQ(limit.GetUpdateLimit(now + 3s), 400'000);
}

TEST_F(BacklogLimitTest, LongEpochLowersTheBurstUntilAFasterOne) {
  EXPECT_EQ(MeasureLimit(1, 2s), 100'000);
  MeasureLimit(100'000, 1s);
  EXPECT_EQ(MeasureLimit(1, 20ms), 200'000);
  MeasureLimit(10'000, 20ms);
  EXPECT_EQ(limit.GetUpdateLimit(now + 3s), 400'000);
}

TEST_F(BacklogLimitTest, WriteIsAlwaysAdmittedWithoutABacklog) {
  const LogOptions small_options{.burst_backlog_updates = 2};
  BacklogLimit small_limit(small_options);
  small_limit.RecordEpoch(1, 0s, 10s);
  EXPECT_EQ(small_limit.GetUpdateLimit(10s), 1);
}

}  // namespace
}  // namespace spantree
