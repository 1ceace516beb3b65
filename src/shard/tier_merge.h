#pragma once

#include "shard/tier.h"

namespace spantree {

// Returns one tier that can replace the consecutive `tiers`, with their live links in the
// coordinates of the last, and without a range index.
Tier MergeTiers(std::span<const Tier> tiers);
// Returns the same links in `part_count` tiers of consecutive key ranges and about equal sizes,
// whose splices are the identity.
std::vector<Tier> MergeIntoParts(std::span<const Tier> tiers, size_t part_count);

// Removes from `merged` the links that are live in `before` but not in its later state `after`.
void ReplayRemovals(const Tier& before, const Tier& after, std::span<Tier> merged);

}  // namespace spantree
