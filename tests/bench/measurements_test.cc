#include "bench/measurements.h"

#include <gtest/gtest.h>

#include <random>

namespace spantree::bench {
namespace {

using namespace std::chrono_literals;

// Updates are due at 0, 50, 100, ... ms.
WriterLog MakeWriter(uint64_t scheduled_count, std::vector<RequestRecord> requests) {
  return {.schedule = Schedule::MakeUniform(20),
          .scheduled_count = scheduled_count,
          .requests = std::move(requests)};
}

TEST(MeasurementsTest, LagRunsFromTheScheduledTimeToTheFirstReadOfTheRequestsLastVersion) {
  const WriterLog writer = MakeWriter(4, {{2, Version(11), 60ms}, {2, Version(13), 900ms}});
  const ReaderLog slow_reader{.versions = {{Version(11), 55ms}, {Version(12), 500ms}}};
  // It sees version 14 before the acknowledgement arrives, and never sees version 12 itself.
  const ReaderLog fast_reader{.versions = {{Version(13), 170ms}, {Version(14), 400ms}}};
  const Measurements result = ComputeMeasurements({writer}, {slow_reader, fast_reader}, 1s);

  ASSERT_EQ(result.intervals.size(), 2);
  EXPECT_EQ(result.intervals[0].max_lag, 170ms);
  EXPECT_EQ(result.intervals[1].max_lag, 300ms);
  EXPECT_EQ(result.intervals[0].max_acknowledgement_delay, 60ms);
  EXPECT_EQ(result.intervals[1].max_acknowledgement_delay, 800ms);
  EXPECT_NEAR(result.lag.GetPercentile(25).count(), 120'000, 1'200);
  EXPECT_NEAR(result.lag.GetPercentile(75).count(), 250'000, 2'500);
  EXPECT_EQ(result.lag.sample_count(), 4);
  EXPECT_EQ(result.invisible_count, 0);
  EXPECT_EQ(result.longest_write_stall, 800ms);
}

TEST(MeasurementsTest, UnreadUnacknowledgedAndUnsentUpdatesAreInvisible) {
  const WriterLog writer = MakeWriter(15, {{1, Version(1), 1ms}, {2, Version(2), 101ms}, {4}});
  const Measurements result =
      ComputeMeasurements({writer}, {ReaderLog{.versions = {{Version(2), 102ms}}}}, 5s);
  EXPECT_EQ(result.invisible_count, 2 + 4 + 8);
  EXPECT_EQ(result.lag.sample_count(), 15);
  EXPECT_EQ(result.lag.maximum(), 4950ms);
  EXPECT_EQ(result.acknowledgement_delay.sample_count(), 3);
  EXPECT_EQ(result.longest_write_stall, 4850ms);
}

TEST(MeasurementsTest, TheRepricingIsMeasuredApartFromTheSteadyUpdates) {
  const WriterLog steady_writer = MakeWriter(1, {{1, Version(1), 10ms}});
  const WriterLog repricing_writer{.is_burst = true,
                                   .schedule = Schedule::MakeSingleGroup(5, 1s),
                                   .scheduled_count = 5,
                                   .requests = {{2, Version(2), 2s}, {3, Version(4), 7s}},
                                   .is_repricing = true};
  const ReaderLog reader{.versions = {{Version(1), 20ms}, {Version(5), 3s}, {Version(6), 8s}}};
  const Measurements result = ComputeMeasurements({steady_writer, repricing_writer}, {reader}, 9s);
  EXPECT_EQ(result.repricing_lag.sample_count(), 5);
  EXPECT_EQ(result.repricing_lag.maximum(), 7s);
  EXPECT_EQ(result.lag.maximum(), 20ms);
  EXPECT_EQ(result.longest_write_stall, 10ms);
  EXPECT_EQ(result.intervals.size(), 1);
  EXPECT_EQ(result.invisible_count, 0);
}

TEST(MeasurementsTest, IdleTimeBetweenBurstsIsNoStall) {
  const WriterLog writer{.is_burst = true,
                         .schedule = {10e6, 3, 5s},
                         .scheduled_count = 6,
                         .requests = {{3, Version(1), 5020ms}, {3, Version(4), 15030ms}}};
  const ReaderLog reader{.versions = {{Version(3), 5100ms}, {Version(6), 15200ms}}};
  const Measurements result = ComputeMeasurements({writer}, {reader}, 20s);
  EXPECT_EQ(result.longest_write_stall, 30ms);
  EXPECT_EQ(result.burst_lag.maximum(), 200ms);
  EXPECT_EQ(result.steady_lag.sample_count(), 0);
}

TEST(ScheduleTest, CountAgreesWithDueTimes) {
  std::mt19937_64 random(1);
  for (const Schedule& schedule :
       {Schedule::MakeUniform(50'000), Schedule::MakeUniform(50'000 / 3.0),
        Schedule::MakeUniform(7e6), Schedule::MakeUniform(0.3), Schedule{1e5, 400, 50ms}}) {
    for (int round = 0; round < 100'000; ++round) {
      const Duration time(random() % 600'000'000);
      const uint64_t count = schedule.CountDueBefore(time);
      ASSERT_GE(schedule.GetDueTime(count), time);
      ASSERT_TRUE(count == 0 || schedule.GetDueTime(count - 1) < time);
    }
  }
}

TEST(HistogramTest, PercentilesAreUpperBoundsWithinOnePercent) {
  Histogram histogram;
  EXPECT_EQ(histogram.GetPercentile(50), 0us);
  for (int64_t value = 1; value <= 1'000'000; ++value) histogram.AddSample(Duration(value));
  for (const double percent : {0.01, 0.0257, 50.0, 99.0, 99.9, 100.0}) {
    const int64_t expected = std::llround(percent * 10'000);
    EXPECT_GE(histogram.GetPercentile(percent).count(), expected);
    EXPECT_LE(histogram.GetPercentile(percent).count(), expected * 1.01);
  }
}

}  // namespace
}  // namespace spantree::bench
