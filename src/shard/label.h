#pragma once

#include <algorithm>

#include "graph/splice.h"

namespace spantree {

// The tour positions of a link's two sites. A self-loop has position 0 twice.
struct Label {
  TourPosition position_a;
  TourPosition position_b;

  uint32_t GetHigh() const { return std::max(position_a.value, position_b.value); }
};

inline void TranslateInPlace(const Splice& splice, std::span<Label> labels) {
  if (splice.piece_count() == 1) return;
  // The array is read as two positions per element.
  auto* const positions = reinterpret_cast<TourPosition*>(labels.data());
  splice.TranslateAll(2 * labels.size(), [=](size_t index) -> auto& { return positions[index]; });
}

}  // namespace spantree
