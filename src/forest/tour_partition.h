// The fragments into which cuts divide a tour.
#pragma once

#include <span>

#include "forest/tree_link.h"

namespace spantree {

// Returns the fragment of each position in the tree without `links`, which must be in the order of
// their first tokens. Fragment 0 contains the root, and fragment f lies below links[f - 1].
StepFunction PartitionTour(std::span<const TreeLink> links);

}  // namespace spantree
