// The tour of a whole forest at once, in O(links).
#pragma once

#include "forest/base_nodes.h"
#include "forest/indexed_links.h"

namespace spantree {

// Returns a tour that is a function of the set of links alone, whatever the sites' indexes are.
// Takes about 20 bytes per site besides `forest` and the result.
std::shared_ptr<const BaseNodes> BuildCanonicalTour(const IndexedForest& forest);

}  // namespace spantree
