// Kruskal's algorithm over two sorted lists of links, on the compute threads.
#pragma once

#include <span>

#include "forest/indexed_links.h"

namespace spantree {

// Returns the minimum spanning forest of both lists, in key order. Of two links with equal keys,
// that of `new_links` counts as lighter. It frees `new_links` before it allocates the result.
IndexedLinks SelectForestLinks(std::span<const IndexedLink> old_links, IndexedLinks new_links,
                               size_t site_count);

}  // namespace spantree
