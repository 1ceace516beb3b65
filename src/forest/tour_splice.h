// The new tour after a batch of cuts and links, in O(changes).
//
// A cut and a link both exchange the successors of two points of the tour. Sorting these points and
// walking from position 0, with a jump to the partner at each one, yields the new tour as a
// sequence of old intervals and new tokens. List ranking divides that walk among the threads.
#pragma once

#include <span>
#include <vector>

#include "forest/link_ends.h"

namespace spantree {

struct SplicedTour {
  Splice splice;  // Translates the tokens of both tours. It has gaps for those that left.
  // Element 2 * i + side is TreeLink::tokens[side] of added link i.
  std::vector<TourPosition> added_tokens;
  std::vector<TourPosition> new_site_positions;
  UninitializedVector<TourInterval> intervals;  // In the order of the old tour.
};

// The changes must yield a tree, apart from sites without links, which leave the tour. Links added
// at one site enter the tour in the order of `added`.
SplicedTour SpliceTour(uint32_t tour_length, std::span<const TreeLink> removed_links,
                       const LinkEnds& added);

}  // namespace spantree
