#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <numeric>
#include <string>
#include <string_view>
#include <vector>

namespace spantree {

// Collects the durations of one stage.
class Timer {
 public:
  // The default clock is the CPU time of the calling thread.
  template <class Function>
  double MeasureMilliseconds(const Function& function, clockid_t clock = CLOCK_THREAD_CPUTIME_ID) {
    const double start_ms = ReadMilliseconds(clock);
    function();
    return samples_ms_.emplace_back(ReadMilliseconds(clock) - start_ms);
  }
  void AddSample(double duration_ms) { samples_ms_.push_back(duration_ms); }
  double SumMilliseconds() const { return std::reduce(samples_ms_.begin(), samples_ms_.end()); }

  void PrintRow(std::string_view name) {
    std::ranges::sort(samples_ms_);
    const size_t count = samples_ms_.size();
    fmt::print(
        "{:<15} count={:<6} total_s={:<7.3f} mean_ms={:<8.3f} p99_ms={:<8.3f} max_ms={:.3f}\n",
        name, count, SumMilliseconds() / 1e3, SumMilliseconds() / static_cast<double>(count),
        samples_ms_[count * 99 / 100], samples_ms_.back());
  }

 private:
  static double ReadMilliseconds(clockid_t clock) {
    timespec time{};
    clock_gettime(clock, &time);
    return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
  }

  std::vector<double> samples_ms_;
};

// Returns a field of /proc/self/status, such as "VmHWM".
inline double ReadMemoryBytes(std::string_view field) {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field)) return 1024 * std::stod(line.substr(field.size() + 1));
  }
  return 0;
}

}  // namespace spantree
