#pragma once

#include "graph/ids.h"
#include "graph/step_function.h"

namespace spantree {

// An injective map of tour positions that translates each of O(swaps) intervals, its pieces. It
// fixes position 0 and every position from the start of its last piece on.
//
// Inside the forest a splice is a permutation. Positions past the end of the tour are a free pool:
// an epoch takes the tokens of new sites from it and returns those of reclaimed sites to it.
//
// The splice for the shards has gaps between its pieces, where tokens left the tour. No label of a
// remaining link refers to those (journal/splice-link-tokens.md).
class Splice {
 public:
  // The identity.
  Splice() = default;
  // Each value of `offsets` is added to the positions of its step, modulo 2^32.
  explicit Splice(StepFunction offsets) : offsets_(std::move(offsets)) {}
  // A splice with gaps: piece i ends at `last_sources[i]`, inclusive. The starts of `steps` must
  // increase from 0. Adjacent steps may have equal offsets.
  Splice(UninitializedVector<StepFunction::Step> steps, UninitializedVector<uint32_t> last_sources)
      : offsets_(StepFunction::AdoptSteps(std::move(steps))),
        last_sources_(std::move(last_sources)) {}

  const StepFunction& offsets() const { return offsets_; }
  size_t piece_count() const { return offsets_.steps().size(); }
  bool MayHaveGaps() const { return !last_sources_.empty(); }
  // The last position of a piece, inclusive.
  uint32_t GetLastSource(size_t piece_index) const {
    return MayHaveGaps() ? last_sources_[piece_index]
                         : GetLastArgument(offsets_.steps(), piece_index);
  }

  // The result for a position in a gap is arbitrary.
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
  UninitializedVector<uint32_t> last_sources_;  // By piece, or empty for a permutation.
};

// Returns the splice that applies `first` and then `second`, with the gaps of both. O(pieces of
// both).
Splice ComposeSplices(const Splice& first, const Splice& second);

// Requires a splice without gaps. O(pieces).
Splice InvertSplice(const Splice& splice);

// Returns the function position -> function(splice.Translate(position)). A gap has the value of the
// position before it. O(pieces of both).
StepFunction ComposeAfterSplice(const Splice& splice, const StepFunction& function);

}  // namespace spantree
