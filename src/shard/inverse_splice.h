#pragma once

#include <vector>

#include "graph/splice.h"

namespace spantree {

// An index over a splice that maps fragments from its target coordinates back to its source
// coordinates. Immutable.
//
// Most exchanges move pieces within a small region, so a large fragment has many pieces but only a
// few intervals in source coordinates. Each piece therefore records the targets of its two
// neighbours in source order. It bounds an interval only if one of them is in another fragment.
// Each boundary is found from the side of the smaller fragment, so the largest is never read.
class InverseSplice {
 public:
  explicit InverseSplice(const Splice& splice);

  // Returns a function that equals ComposeAfterSplice(splice, fragments) outside the gaps of the
  // splice. `sizes` is indexed by fragment, and affects only the speed.
  StepFunction MapFragments(const StepFunction& fragments, std::span<const uint32_t> sizes) const;

 private:
  class Mapping;

  // All three are target positions.
  struct Piece {
    uint32_t last;
    uint32_t previous;  // Of the last position of the previous piece in source order.
    uint32_t next;      // Of the first position of the next one.
  };
  // Inclusive.
  struct Interval {
    uint32_t first;
    uint32_t last;

    bool ContainsPosition(uint32_t position) const { return position - first <= last - first; }
  };

  static constexpr size_t kPiecesPerZone = 16;

  StepFunction sources_;               // A piece's first target -> its first source.
  UninitializedVector<Piece> pieces_;  // Parallel to sources_.steps().
  // For each kPiecesPerZone pieces, the bounds of their Piece::previous and Piece::next.
  UninitializedVector<Interval> zones_;
};

// Estimates, from a fixed sample, the share of the pieces of `splice` that start in another
// fragment than the previous piece ends in. `fragments` is in the target coordinates.
double EstimateBoundaryShare(const Splice& splice, const StepFunction& fragments);

// Estimates the steps that mapping through `splice` adds to fragments of a quarter of the tour.
// They are few if the splice moves most pieces a short distance.
uint64_t EstimateLargeFragmentSteps(const Splice& splice);

}  // namespace spantree
