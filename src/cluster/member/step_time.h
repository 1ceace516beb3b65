// The recent duration of one step that comparable nodes perform with equal work, such as the
// application of a delta. The controller compares them (cluster/control/slow_node_table.h).
#pragma once

#include <algorithm>
#include <cmath>

#include "io/runtime.h"

namespace spantree {

class StepTime {
 public:
  explicit StepTime(wire::StepTime::Step step) : step_(step) {}

  void AddSample(Duration duration, TimePoint now) {
    // One pause or one large epoch must not dominate the mean.
    const Microseconds mean = sample_count_ > 0 ? total_ / sample_count_ : Microseconds();
    const Microseconds sample =
        std::min<Microseconds>(duration, kMaxGrowth * mean + kMinSampleLimit);
    const double weight = GetWeight(now);
    total_ = weight * total_ + sample;
    sample_count_ = weight * sample_count_ + 1;
    sample_time_ = now;
  }

  // Approaches 0 without further samples.
  Duration GetMean(TimePoint now) const {
    const double weight = GetWeight(now);
    return duration_cast<Duration>(weight * total_ / (weight * sample_count_ + kZeroSampleCount));
  }

  void FillReport(TimePoint now, wire::ServiceReport& report) const {
    const Duration mean = GetMean(now);
    if (mean == Duration(0)) return;
    wire::StepTime& encoded = *report.add_step_times();
    encoded.set_step(step_);
    encoded.set_duration_us(mean.count());
  }

 private:
  using Microseconds = std::chrono::duration<double, std::micro>;

  static constexpr Microseconds kDecayTime = std::chrono::seconds(1);
  static constexpr double kMaxGrowth = 8;
  static constexpr Microseconds kMinSampleLimit = std::chrono::milliseconds(10);
  // The mean includes this many samples of 0, so that a few samples do not determine it.
  static constexpr double kZeroSampleCount = 2;

  double GetWeight(TimePoint now) const {
    return sample_count_ > 0 ? std::exp((sample_time_ - now) / kDecayTime) : 0;
  }

  const wire::StepTime::Step step_;
  Microseconds total_{};
  double sample_count_ = 0;
  TimePoint sample_time_;
};

}  // namespace spantree
