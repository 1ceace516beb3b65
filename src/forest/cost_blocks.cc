#include "forest/cost_blocks.h"

namespace spantree {

// The root's key has the cost 0, so it adds nothing to a sum.
CostBlocks::CostBlocks(std::span<const LinkKey> link_keys) : link_keys_(link_keys) {
  sums_.Build(link_keys.size(), [=](size_t node) { return GetSummand(link_keys[node].cost); });
  maxima_ = GenerateValues((link_keys.size() + kBlockSize - 1) / kBlockSize, [=](size_t block) {
    const size_t end = std::min((block + 1) * kBlockSize, link_keys.size());
    PackedKey maximum = PackKey(kEmptyPathKey);
    for (size_t node = std::max<size_t>(block * kBlockSize, 1); node < end; ++node) {
      if (link_keys[node].cost != kVirtualCost)
        maximum = std::max(maximum, PackKey(link_keys[node]));
    }
    return UnpackKey(maximum);
  });
}

void CostBlocks::AddCosts(uint32_t begin, uint32_t end, TotalCost& sum) const {
  sums_.AddRange(
      begin, end, [this](size_t node) { return GetSummand(link_keys_[node].cost); }, sum);
}

}  // namespace spantree
