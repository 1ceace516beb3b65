// The sum and the maximum of the real links of each block of base nodes. Immutable; 0.75 bytes per
// site.
#pragma once

#include <span>

#include "forest/sampled_sums.h"
#include "forest/tree_link.h"

namespace spantree {

// What a link contributes to a total cost.
constexpr Cost GetSummand(Cost cost) { return cost == kVirtualCost ? Cost() : cost; }

class CostBlocks {
 public:
  static constexpr size_t kBlockSize = SampledSums::kBlockSize;

  // `link_keys` are those of the nodes, and must outlive this object.
  explicit CostBlocks(std::span<const LinkKey> link_keys);

  // Adds to `sum` the costs of the links from the nodes [begin, end) to their parents.
  void AddCosts(uint32_t begin, uint32_t end, TotalCost& sum) const;
  // By block. It is kEmptyPathKey for a block without a real link.
  std::span<const LinkKey> maxima() const { return maxima_; }
  size_t CountBytes() const { return sums_.CountBytes() + maxima_.size() * sizeof(LinkKey); }

 private:
  std::span<const LinkKey> link_keys_;
  SampledSums sums_;
  UninitializedVector<LinkKey> maxima_;
};

}  // namespace spantree
