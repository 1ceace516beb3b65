// The site counts and total costs of the parts that tree links separate from a site.
//
// Such a part is one or two intervals of the tour, whose length gives its site count. For its cost,
// the intervals are followed down through the layers' splices. Each layer contributes the costs
// that it adds and removes in them, and the base its prefix sums.
#pragma once

#include "forest/forest_view.h"
#include "forest/layer_costs.h"
#include "graph/analysis.h"

namespace spantree {

// Epochs do no work for it. It indexes a layer at the first query that reads it, and updates that
// index at later ones. Not thread-safe.
class SubtreeCalculator {
 public:
  // Returns one element per link id, or nullopt if the forest lacks the root site.
  std::optional<std::vector<Subtree>> FindSubtrees(const ForestView& forest,
                                                   const SubtreesQuery& query);

  // Does the indexing that a query on `forest` would do.
  void UpdateIndexes(const ForestView& forest);

  size_t CountBytes() const;
  // An upper bound on CountBytes() during either call for `forest`.
  size_t EstimatePeakBytes(const ForestView& forest) const;

 private:
  // Returns the sum of the costs in the intervals with each label, except label 0. The labels are
  // at most labels.size().
  std::vector<TotalCost> SumCosts(const ForestView& forest, std::vector<StepFunction::Step> labels);

  // Those of the last tree's layers from the lowest, then the others from the most recently used.
  std::vector<LayerCosts> indexes_;
};

}  // namespace spantree
