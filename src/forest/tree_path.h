#pragma once

#include "forest/forest_view.h"
#include "graph/analysis.h"

namespace spantree {

// Returns nullopt if the path has more than `max_link_count` links. It splits the path at its
// maximum recursively, which takes one path-max query per link, in batches by recursion depth.
std::optional<TreePath> FindTreePath(const ForestView& forest, const PathQuery& query,
                                     size_t max_link_count);

// Returns the union of the tree paths between the sites at `positions`, or nullopt if it has more
// than `max_link_count` links. The paths between neighbors in the tour cover it, each link at most
// twice.
std::optional<ConnectingSubtree> FindConnectingSubtree(const ForestView& forest,
                                                       std::vector<TourPosition> positions,
                                                       size_t max_link_count);

}  // namespace spantree
