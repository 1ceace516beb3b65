// The cut search that translates no stored label (docs/algorithm.md). It changes no tier.
//
// It maps the fragments down to the coordinates of each tier, scans the tiers that are small or
// have no range index, and runs Borůvka's algorithm on the indexes of the others.
#pragma once

#include "shard/cut_search_result.h"
#include "shard/net_changes.h"

namespace spantree {

// False if a large tier lacks a range index, or if the input sizes alone exceed `budget_ns`.
bool CanSearchIndex(std::span<const Tier> tiers, const Fragments& fragments, uint64_t budget_ns);

// Once the estimated CPU time in the indexes exceeds `budget_ns`, it finishes with a scan. With
// SearchBudget::kUnlimitedNs, it uses every index that the tiers have, however small.
CutSearchResult SearchIndex(std::span<const Tier> tiers, const NetChanges& attempt,
                            const Fragments& fragments, uint64_t budget_ns);

}  // namespace spantree
