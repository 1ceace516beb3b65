#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <numeric>
#include <vector>

#include "graph/parallel_for.h"

namespace spantree {

inline double ReadClockMs(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1e3 + time.tv_nsec * 1e-6;
}

// With one thread its CPU time, which other processes on the machine disturb less than wall time.
double MeasureMs(const auto& function) {
  const clockid_t clock = GetComputeThreadCount() == 1 ? CLOCK_THREAD_CPUTIME_ID : CLOCK_MONOTONIC;
  const double start_ms = ReadClockMs(clock);
  function();
  return ReadClockMs(clock) - start_ms;
}

inline void PrintDistribution(std::string_view name, std::vector<double> values) {
  if (values.empty()) return;
  std::ranges::sort(values);
  const auto get_quantile = [&](double share) { return values[share * (values.size() - 1)]; };
  fmt::print(
      "  {:<16} n {:<6} mean {:<10.3f} p50 {:<10.3f} p99 {:<10.3f} p99.9 {:<10.3f} max {:.3f}\n",
      name, values.size(), std::reduce(values.begin(), values.end()) / values.size(),
      get_quantile(0.5), get_quantile(0.99), get_quantile(0.999), values.back());
}

}  // namespace spantree
