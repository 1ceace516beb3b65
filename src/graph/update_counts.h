// What the memory of a set of updates depends on. The counts are upper bounds, except delete_count.
#pragma once

#include <algorithm>
#include <cstdint>

namespace spantree {

struct UpdateCounts {
  uint64_t update_count = 0;
  uint64_t put_count = 0;
  uint64_t delete_count = 0;
  // The most updates, and the most puts, that belong to one slot.
  uint64_t slot_update_count = 0;
  uint64_t slot_put_count = 0;

  // Holds for any `count` updates.
  static constexpr UpdateCounts MakeWorstCase(uint64_t count) {
    return {count, count, /*delete_count=*/0, count, count};
  }
  // `count` puts that are divided equally among `slot_count` slots.
  static constexpr UpdateCounts MakeUniform(uint64_t count, uint64_t slot_count) {
    const uint64_t mean_count = (count + slot_count - 1) / slot_count;
    return {count, count, /*delete_count=*/0, mean_count, mean_count};
  }

  // The counts of `count` updates in the same proportions. Requires update_count > 0.
  constexpr UpdateCounts ScaleTo(uint64_t count) const {
    const auto scale = [&](uint64_t part) {
      return static_cast<uint64_t>((static_cast<__uint128_t>(part) * count + update_count - 1) /
                                   update_count);
    };
    return {count, scale(put_count), count - scale(update_count - delete_count),
            scale(slot_update_count), scale(slot_put_count)};
  }

  friend constexpr UpdateCounts operator+(const UpdateCounts& left, const UpdateCounts& right) {
    return {left.update_count + right.update_count, left.put_count + right.put_count,
            left.delete_count + right.delete_count,
            left.slot_update_count + right.slot_update_count,
            left.slot_put_count + right.slot_put_count};
  }
  friend bool operator==(const UpdateCounts&, const UpdateCounts&) = default;
};

// The largest count up to `counts.update_count` for which `fits` accepts `counts` at that scale.
// `fits` must not accept a count above one that it rejects.
template <class Predicate>
uint64_t FindMaxUpdateCount(const UpdateCounts& counts, Predicate fits) {
  if (counts.update_count == 0 || fits(counts)) return counts.update_count;
  uint64_t accepted_count = 0;
  for (uint64_t rejected_count = counts.update_count; accepted_count + 1 < rejected_count;) {
    const uint64_t count = accepted_count + (rejected_count - accepted_count) / 2;
    (fits(counts.ScaleTo(count)) ? accepted_count : rejected_count) = count;
  }
  return accepted_count;
}

}  // namespace spantree
