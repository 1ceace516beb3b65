// Durations in the fixed buckets that GET /metrics exports.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>

namespace spantree {

// Inclusive upper bounds. 2 s is the limit of the freshness promise.
inline constexpr auto kLatencyBoundsMicroseconds =
    std::to_array<int64_t>({100, 500, 1'000, 2'500, 5'000, 10'000, 25'000, 50'000, 100'000, 250'000,
                            500'000, 1'000'000, 2'000'000, 5'000'000, 10'000'000});

// `Count` is uint64_t, or its atomic for several threads.
template <class Count = uint64_t>
struct LatencyHistogram {
  void RecordDuration(std::chrono::microseconds duration, uint64_t sample_count = 1) {
    const auto& bounds = kLatencyBoundsMicroseconds;
    counts[std::ranges::lower_bound(bounds, duration.count()) - bounds.begin()] += sample_count;
    total_microseconds += duration.count() * sample_count;
  }

  std::array<Count, kLatencyBoundsMicroseconds.size() + 1> counts{};
  Count total_microseconds{};
};

}  // namespace spantree
