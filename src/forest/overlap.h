// The steps that let the slots search for the next epoch while the current one is planned and
// applied. Pure functions of the forest at the current epoch's base. docs/algorithm.md has the
// proof, under "Overlapped epochs".
#pragma once

#include <string_view>

#include "forest/epoch.h"
#include "graph/net_updates.h"
#include "graph/splice.h"

namespace spantree {

// The updates of the next epoch, and their effect on the tree at the current epoch's base.
struct NextUpdates {
  NetUpdates net_updates;
  EpochCuts cuts;
};

// Links for the cut rule of the next epoch. They may contain duplicates, in any order.
struct CarriedLinks {
  std::vector<LabelledLink> labelled;  // In the tour of the current epoch's base.
  std::vector<Link> unlabelled;        // With a site that the current epoch adds.
};

NextUpdates ResolveNextUpdates(const ForestView& forest, std::span<const Update> updates);

// The cut rule without the epoch's changed links. `certificates` and `carried` come from the
// previous epoch, and `splice` leads from its base to `forest`.
std::vector<LabelledLink> FindReplacements(const ForestView& forest, const EpochCuts& cuts,
                                           std::vector<LabelledLink> certificates,
                                           const CarriedLinks& carried, const Splice& splice);

// The fragments for the next epoch's search: the components of the uncut links and `replacements`,
// without the links that `next` changes. A fragment can be any union of intervals.
Fragments FindNextFragments(const ForestView& forest, const EpochCuts& cuts,
                            std::span<const LabelledLink> replacements, const NextUpdates& next);

// The links that this search omits, although the next epoch may need them: those of `replacements`
// and `changed_links` that `encoded_delta` does not put into the tree, and the links that it
// evicts. They have their state after `next`, and are dropped unless that is unchanged or dearer.
CarriedLinks ListCarriedLinks(const ForestView& forest, const EpochCuts& cuts,
                              std::span<const LabelledLink> replacements,
                              std::span<const Link> changed_links, std::string_view encoded_delta,
                              const NextUpdates& next);

}  // namespace spantree
