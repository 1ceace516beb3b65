// The distinct sites of a slot's links.
#pragma once

#include <span>

#include "graph/large_vector.h"
#include "shard/segment.h"

namespace spantree {

// Returns the distinct sites of the links of `segments`, and overwrites each position of their
// labels with the index of its site. The order of the sites depends only on the links.
// Takes about 16 bytes per link besides the result.
UninitializedVector<SiteId> NumberSites(std::span<const Segment> segments);

}  // namespace spantree
