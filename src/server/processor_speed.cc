#include "server/processor_speed.h"

#include <algorithm>
#include <chrono>
#include <ctime>
#include <random>
#include <vector>

namespace spantree {
namespace {

constexpr uint32_t kKeyCount = 1 << 16;
// The fastest round counts: the clock frequency rises during the first ones.
constexpr int kRoundCount = 10;

std::chrono::nanoseconds GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

uint32_t MeasureProcessorSpeed() {
  std::vector<uint64_t> keys(kKeyCount);
  auto min_duration = std::chrono::nanoseconds::max();
  for (int round = 0; round < kRoundCount; ++round) {
    std::ranges::generate(keys, std::mt19937_64(keys[kKeyCount / 2]));
    const auto start_time = GetThreadCpuTime();
    std::ranges::sort(keys);
    min_duration = std::min(min_duration, GetThreadCpuTime() - start_time);
  }
  // A clock that advances only with the scheduler's tick cannot measure a round.
  return min_duration.count() == 0 ? 0 : std::chrono::milliseconds(kKeyCount) / min_duration;
}

}  // namespace spantree
