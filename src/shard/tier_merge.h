#pragma once

#include "shard/tier.h"

namespace spantree {

// Returns one tier that can replace the consecutive `tiers`, with their live links in the
// coordinates of the last, and without a range index. If `is_bottom`, no tier is below them and
// their splices are dropped.
Tier MergeTiers(std::span<const Tier> tiers, bool is_bottom);

// Removes from `merged` the links that are live in `before` but not in its later state `after`.
void ReplayRemovals(const Tier& before, const Tier& after, Tier& merged);

}  // namespace spantree
