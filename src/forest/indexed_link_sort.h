#pragma once

#include <span>

#include "forest/indexed_links.h"

namespace spantree {

// Sorts by key, and replaced links last among equal keys. In place, on the compute threads.
void SortIndexedLinks(std::span<IndexedLink> links);

}  // namespace spantree
