#pragma once

#include <cmath>

#include "io/runtime.h"

namespace spantree {

// The wall time of a replica's recent deltas per tree change. Their weights decay with the later
// changes, not with time, so all replicas weigh the same deltas equally.
class ApplySpeed {
 public:
  static constexpr double kDecayChangeCount = 400'000;

  void RecordDelta(uint64_t change_count, Duration duration) {
    const double weight = std::exp(-static_cast<double>(change_count) / kDecayChangeCount);
    change_count_ = weight * change_count_ + static_cast<double>(change_count);
    duration_ = weight * duration_ + duration;
  }

  // 0 until enough changes have been applied.
  uint64_t GetNanosecondsPerChange() const {
    return change_count_ < kDecayChangeCount / 2 ? 0
                                                 : std::llround(duration_.count() / change_count_);
  }

 private:
  double change_count_ = 0;
  std::chrono::duration<double, std::nano> duration_{};
};

}  // namespace spantree
