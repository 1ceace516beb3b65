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
//
// A shard's splices omit the pieces that hold no site (DropPieces). Their source positions are
// *gaps*, whose translation is arbitrary. The first and the last piece are never omitted.
class Splice {
 public:
  // The identity.
  Splice() = default;
  // Each value of `offsets` is added to the positions of its step, modulo 2^32.
  explicit Splice(StepFunction offsets) : offsets_(std::move(offsets)) {}
  // `last_sources` has GetLastSource of each step. Steps with a gap between them may have equal
  // values.
  Splice(StepFunction offsets, UninitializedVector<uint32_t> last_sources)
      : offsets_(std::move(offsets)), last_sources_(std::move(last_sources)) {}

  const StepFunction& offsets() const { return offsets_; }
  size_t piece_count() const { return offsets_.steps().size(); }
  bool MayHaveGaps() const { return !last_sources_.empty(); }
  // The source positions after this one, up to the next piece, are a gap.
  uint32_t GetLastSource(size_t piece_index) const {
    return MayHaveGaps() ? last_sources_[piece_index]
                         : GetLastArgument(offsets_.steps(), piece_index);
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
  UninitializedVector<uint32_t> last_sources_;
};

// Turns the pieces whose element of `is_dropped` is true into gaps, except the first and the last.
Splice DropPieces(const Splice& splice, const std::vector<bool>& is_dropped);

// Returns the splice that applies `first` and then `second`. O(pieces of both).
Splice ComposeSplices(const Splice& first, const Splice& second);

// `splice` must have no gaps. O(pieces).
Splice InvertSplice(const Splice& splice);

// Returns the function position -> function(splice.Translate(position)), which starts no step in a
// gap. O(pieces of both).
StepFunction ComposeAfterSplice(const Splice& splice, const StepFunction& function);

}  // namespace spantree
