#pragma once

#include "forest/forest_view.h"

namespace spantree {

// Returns the `limit` heaviest tree links, or all if there are fewer, by descending LinkKey. It
// reads the layers' entries, and the blocks of the base that have the highest maxima.
std::vector<Link> FindHeaviestLinks(const ForestView& forest, size_t limit);

}  // namespace spantree
