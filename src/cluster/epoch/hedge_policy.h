// When a coordinator asks secondary replicas. A secondary's search delays its node's primary in the
// next epoch, so the delay adapts until about a quarter of the hedges overtake a primary.
#pragma once

#include <algorithm>
#include <vector>

#include "graph/slot.h"

namespace spantree {

class HedgePolicy {
 public:
  // For ScatterGather::Timing.
  double GetLatencyFactor(bool is_large_attempt) const {
    return is_large_attempt ? large_factor_ : small_factor_;
  }
  // Their primaries were overtaken in the last epoch, so they are hedged from the start.
  const std::vector<Slot>& late_slots() const { return late_slots_; }

  // `late_slots` is in ascending order.
  void RecordEpoch(bool is_large_attempt, bool has_hedged, std::vector<Slot> late_slots) {
    if (has_hedged) {
      double& factor = is_large_attempt ? large_factor_ : small_factor_;
      const bool has_overtaken = !std::ranges::includes(late_slots_, late_slots);
      factor = std::clamp(factor * (has_overtaken ? 0.5 : 1.25), kMinFactor, kMaxFactor);
    }
    late_slots_ = std::move(late_slots);
  }

 private:
  static constexpr double kMinFactor = 0.25;
  static constexpr double kMaxFactor = 2;

  double small_factor_ = kMinFactor;
  double large_factor_ = kMaxFactor;  // A secondary then has yet to advance and search.
  std::vector<Slot> late_slots_;
};

}  // namespace spantree
