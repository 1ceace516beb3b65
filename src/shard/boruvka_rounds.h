// Borůvka's algorithm over groups of fragments, on the range indexes of several tiers.
#pragma once

#include "shard/fragment_groups.h"
#include "shard/tier_search.h"

namespace spantree {

// Extends `groups` to the minimum spanning forest of the links of `tiers` and `extra_links`, and
// appends the selected links to `selected`, in no order. `extra_links` are in LinkKey order, and
// `sizes` has the number of tour positions of each fragment.
//
// Returns false if `budget` is exceeded first. The links selected until then belong to that forest.
// The groups that no link leaves are then united with another, so that a scan need not try to.
bool RunBoruvkaRounds(std::span<TierSearch> tiers, std::span<const CrossingLink> extra_links,
                      std::span<const uint32_t> sizes, FragmentGroups& groups,
                      std::vector<CrossingLink>& selected, SearchBudget& budget);

}  // namespace spantree
