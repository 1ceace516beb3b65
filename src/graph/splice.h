#pragma once

#include "graph/ids.h"
#include "graph/step_function.h"

namespace spantree {

// A permutation of all tour positions that translates each of O(swaps) intervals. It fixes position
// 0 and every position from the start of its last interval on.
//
// Positions past the end of the tour are a free pool: an epoch takes the tokens of new sites from
// it and returns those of reclaimed sites to it. Therefore every composition of splices has an
// inverse, and a holder can express any current position in its own stored coordinates.
class Splice {
 public:
  // The identity.
  Splice() = default;
  // Each value of `offsets` is added to the positions of its step, modulo 2^32.
  explicit Splice(StepFunction offsets) : offsets_(std::move(offsets)) {}

  const StepFunction& offsets() const { return offsets_; }
  size_t piece_count() const { return offsets_.steps().size(); }
  uint32_t GetLastSource(size_t piece_index) const {
    return GetLastArgument(offsets_.steps(), piece_index);
  }

  TourPosition Translate(TourPosition position) const {
    return position + offsets_.GetValue(position.value);
  }

  // Translates the reference `get_position(index)` in place, for each index below `count`.
  template <class GetPosition>
  void TranslateAll(size_t count, GetPosition get_position) const {
    offsets_.GetValues(
        count, [&](size_t index) { return get_position(index).value; },
        [&](size_t index, uint32_t offset) { get_position(index).value += offset; });
  }

 private:
  StepFunction offsets_;
};

// Returns the splice that applies `first` and then `second`. O(pieces of both).
Splice ComposeSplices(const Splice& first, const Splice& second);

// O(pieces).
Splice InvertSplice(const Splice& splice);

// Returns the function position -> function(splice.Translate(position)). O(pieces of both).
StepFunction ComposeAfterSplice(const Splice& splice, const StepFunction& function);

}  // namespace spantree
