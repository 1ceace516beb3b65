// The update rates that clusters with default roles have reached; see docs/scaling.md.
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
    {15, 8, 40'000'000, true, 354'000, /*is_overload=*/true},
    {64, 8, 40'000'000, true, 452'000, /*is_overload=*/true},
    {64, 8, 40'000'000, false, 1'740'000, /*is_overload=*/true},
});

}  // namespace spantree
