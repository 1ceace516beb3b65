#pragma once

#include "graph/fragments.h"
#include "shard/net_changes.h"

namespace spantree {

// What an attempt changes in the input of a cut search.
class AttemptLinks {
 public:
  AttemptLinks(std::span<const Tier> tiers, const NetChanges& attempt,
               const StepFunction& fragments);

  // The link indexes of a tier whose stored state is no candidate, in increasing order.
  std::span<const uint32_t> GetChangedIndexes(size_t tier_index) const {
    return changed_indexes_[tier_index];
  }
  // The crossing links that it makes dearer, at their new costs and in LinkKey order.
  std::span<const CrossingLink> repriced_links() const { return repriced_links_; }

 private:
  std::vector<UninitializedVector<uint32_t>> changed_indexes_;
  std::vector<CrossingLink> repriced_links_;
};

}  // namespace spantree
