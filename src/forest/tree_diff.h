#pragma once

#include "forest/forest_view.h"
#include "graph/tree_snapshot.h"

namespace spantree {

// Adds to `output` the differences among the next links of the two trees. It stops once `output`
// has `link_count` links, or after it has compared 16 times as many, so `output` gets fewer than
// 3 * link_count. Start with cursor 0; returns the next cursor, or nullopt at the end.
std::optional<uint64_t> ReadTreeDiff(const ForestView& old_view, const ForestView& new_view,
                                     uint64_t cursor, size_t link_count, TreeDiffPart& output);

}  // namespace spantree
