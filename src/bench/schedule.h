// When each operation of an open-loop stream is due. Times are relative to the start of the run.
// A backlog is the difference of two counters, so it takes no memory.
#pragma once

#include <cmath>
#include <cstdint>

#include "io/runtime.h"

namespace spantree::bench {

// `group_size` operations are due at `offset`, and as many again after every `period_us`.
struct Schedule {
  static Schedule MakeUniform(double operations_per_s) { return {1e6 / operations_per_s}; }
  // The period is 31 years.
  static Schedule MakeSingleGroup(uint64_t operation_count, Duration due_time) {
    return {1e15, operation_count, due_time};
  }

  Duration GetDueTime(uint64_t index) const {
    const uint64_t group_index = index / group_size;
    return offset + Duration(static_cast<int64_t>(group_index * period_us));
  }

  // The number of operations whose due time is before `time`.
  uint64_t CountDueBefore(Duration time) const {
    if (time <= offset) return 0;
    auto count = static_cast<uint64_t>(std::ceil((time - offset).count() / period_us)) * group_size;
    // The division may round differently from the multiplication in GetDueTime.
    if (GetDueTime(count - 1) >= time) count -= group_size;
    return count;
  }

  double period_us = 1;
  uint64_t group_size = 1;
  Duration offset{};
};

}  // namespace spantree::bench
