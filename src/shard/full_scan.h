// The cut search for large epochs (docs/algorithm.md): a Kruskal scan of all links, which
// translates each label to current coordinates.
#pragma once

#include "shard/cut_search_result.h"
#include "shard/net_changes.h"

namespace spantree {

// If `label_outputs` is not empty, the pass also writes the translated labels to it.
CutSearchResult ScanAllLinks(std::span<const Tier> tiers, const NetChanges& attempt,
                             const Fragments& fragments, LabelOutputs label_outputs = {});

}  // namespace spantree
