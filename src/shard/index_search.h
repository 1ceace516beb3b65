// The cut search for few cuts (docs/algorithm.md), on one thread. It changes no tier.
//
// This is Kruskal's algorithm with lazily generated input. The runs of the position indexes are
// scanned in the order of their lightest links, and before each scan all candidates lighter than
// that link are decided. A scan then reports only links between the resulting groups of fragments.
#pragma once

#include "shard/cut_search_result.h"
#include "shard/net_changes.h"

namespace spantree {

// With this budget the search is never abandoned, and scans no run whole.
inline constexpr uint64_t kUnlimitedBudget = UINT64_MAX;

// False if a tier lacks a position index, or if the sizes of the inputs alone exceed `budget_ns`.
bool CanSearchIndex(std::span<const Tier> tiers, const Fragments& fragments, uint64_t budget_ns);

// Requires CanSearchIndex. Returns nullopt before the estimated time would exceed `budget_ns`.
std::optional<CutSearchResult> SearchIndex(std::span<const Tier> tiers, const NetChanges& attempt,
                                           const Fragments& fragments, uint64_t budget_ns);

}  // namespace spantree
