// The cut search for any input (docs/algorithm.md): one parallel pass over all labels in LinkKey
// order, which sorts no stored link.
#pragma once

#include "shard/cut_search_result.h"
#include "shard/net_changes.h"

namespace spantree {

// If `label_outputs` is not empty, the pass also writes the translated labels to it.
CutSearchResult ScanAllLinks(std::span<const Tier> tiers, const NetChanges& attempt,
                             const Fragments& fragments, LabelOutputs label_outputs = {});

}  // namespace spantree
