// A slot's certificate (docs/algorithm.md), by the range indexes or else by the full scan.
#pragma once

#include "shard/cut_search_result.h"
#include "shard/net_changes.h"
#include "shard/search_policy.h"

namespace spantree {

// Returns nullopt if the full scan is needed.
std::optional<CutSearchResult> TrySearchWithoutFullScan(std::span<const Tier> tiers,
                                                        const NetChanges& attempt,
                                                        const Fragments& fragments, SearchMode mode,
                                                        SearchPolicy& policy);

}  // namespace spantree
