// A what-if query is an attempt at an epoch (docs/algorithm.md) that is never committed. These are
// its steps, as functions of a view and of the slots' links at the same epoch.
#pragma once

#include "forest/epoch.h"
#include "graph/what_if.h"
#include "shard/link_store.h"

namespace spantree {

// Step 2, for the `updates` of one slot. Returns the slot's encoded output.
std::string SearchWhatIfSlot(LinkStore& store, const Fragments& fragments,
                             std::span<const Update> updates);

// Merges outputs of SearchWhatIfSlot or of itself. They may overlap.
std::string MergeWhatIfOutputs(const Fragments& fragments, std::span<const std::string> outputs);

// Steps 3 to 7. `cuts` is FindCuts(view, updates). `output` covers every slot that has an update,
// and all others too if a link is cut.
WhatIfResult PlanWhatIf(const ForestView& view, std::span<const Update> updates,
                        const EpochCuts& cuts, std::string_view output);

}  // namespace spantree
