// The tour of a whole forest at once, in O(links).
#pragma once

#include "forest/indexed_links.h"
#include "forest/tree_builder.h"

namespace spantree {

// Returns a tour that is a function of the set of links alone, whatever the sites' indexes are.
// Takes about 20 bytes per site besides `forest` and the result.
TreeBuilder BuildCanonicalTour(const IndexedForest& forest);

}  // namespace spantree
