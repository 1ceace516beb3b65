// When a coordinator asks secondary replicas. A secondary's search slows its node's primary in the
// next epoch, so the delay adapts until about a quarter of the hedges overtake a primary. In a
// large attempt that search blocks the node's next one. Otherwise the delay also shrinks in each
// epoch without a hedge, since a long delay would never show that a shorter one is useful.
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
    double& factor = is_large_attempt ? large_factor_ : small_factor_;
    if (has_hedged) {
      const bool has_overtaken = !std::ranges::includes(late_slots_, late_slots);
      factor *= has_overtaken ? 0.5 : 1.25;
    } else if (!is_large_attempt) {
      factor *= 0.98;
    }
    factor = std::clamp(factor, kMinFactor, kMaxFactor);
    late_slots_ = std::move(late_slots);
  }

 private:
  static constexpr double kMinFactor = 0.25;
  static constexpr double kMaxFactor = 2;

  double small_factor_ = kMinFactor;
  double large_factor_ = kMaxFactor;
  std::vector<Slot> late_slots_;
};

}  // namespace spantree
