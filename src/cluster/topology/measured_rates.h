// The update rates that clusters with default roles have reached. docs/performance.md has the runs
// on 8 cores, and journal/figures-before-0.2.0.md the others and `metro` with 40M sites.
#pragma once

#include <array>
#include <cstdint>

namespace spantree {

struct MeasuredRate {
  uint32_t node_count;
  uint32_t core_count;
  uint64_t site_count;
  bool has_only_tree_hits;  // The worst workload; otherwise `metro`.
  uint64_t updates_per_second;
  bool is_overload = false;  // The run drained a backlog, in epochs too large for a lag of 2 s.

  // A cluster that had drained 247,000 updates/s then sustained 170,000.
  uint64_t GetSustainedRate() const { return updates_per_second * (is_overload ? 69 : 100) / 100; }
};

inline constexpr auto kMeasuredRates = std::to_array<MeasuredRate>({
    {8, 1, 5'000'000, false, 100'000},
    {16, 1, 5'000'000, false, 200'000},
    {32, 1, 5'000'000, false, 325'000},
    {64, 1, 5'000'000, false, 350'000},
    {64, 1, 5'000'000, true, 115'000},
    {12, 8, 40'000'000, true, 435'000, /*is_overload=*/true},
    {64, 8, 40'000'000, false, 1'740'000, /*is_overload=*/true},
    {32, 8, 115'000'000, true, 150'000, /*is_overload=*/true},
    {32, 8, 115'000'000, false, 787'000, /*is_overload=*/true},
});

}  // namespace spantree
