// The site counts and total costs of the parts that tree links separate from a site.
//
// Such a part is one or two intervals of the tour, whose length gives its site count. For its cost,
// each link counts at the position of one of its sites, its owner: the child for a link of the
// base, and site_a for an entry of a layer. The intervals are followed down through the layers'
// splices. Each layer contributes the costs that it adds and removes in them, and the base its
// prefix sums.
#pragma once

#include <memory>

#include "forest/forest_view.h"
#include "graph/analysis.h"

namespace spantree {

// Epochs do no work for it. It indexes a layer at the first query that reads it, and caches that
// index for the next. Not thread-safe.
class SubtreeCalculator {
 public:
  // Returns one element per link id, or nullopt if the forest lacks the root site.
  std::optional<std::vector<Subtree>> FindSubtrees(const ForestView& forest,
                                                   const SubtreesQuery& query);

  // An upper bound on the memory of the indexes for `forest`.
  static uint64_t EstimateBytes(const ForestView& forest);

 private:
  class LayerCosts;

  // Returns the sum of the costs in the intervals with each label, except label 0.
  std::vector<TotalCost> SumCosts(const LayeredTree& tree, std::vector<StepFunction::Step> labels,
                                  size_t label_count);
  void UpdateCache(const LayeredTree& tree);

  std::vector<std::shared_ptr<const LayerCosts>> cached_layers_;  // Of the last tree, by layer.
};

}  // namespace spantree
