// Exact prefix sums of a sequence of costs that is stored elsewhere, at half a byte per element.
#pragma once

#include <algorithm>

#include "graph/cost.h"
#include "graph/parallel_algorithms.h"

namespace spantree {

class SampledSums {
 public:
  static constexpr size_t kBlockSize = 64;

  template <class GetCost>
  void Build(size_t count, const GetCost& get_cost) {
    prefix_sums_.assign(count / kBlockSize + 1, TotalCost());
    ForEachIndex(prefix_sums_.size() - 1, [&](size_t block) {
      prefix_sums_[block + 1] = SumElements(block * kBlockSize, kBlockSize, get_cost);
    });
    for (size_t block = 1; block < prefix_sums_.size(); ++block) {
      prefix_sums_[block].Add(prefix_sums_[block - 1]);
    }
  }

  // Adds the elements [begin, end) to `sum`. It reads fewer than 2 * kBlockSize of them.
  template <class GetCost>
  void AddRange(size_t begin, size_t end, const GetCost& get_cost, TotalCost& sum) const {
    if (end - begin < kBlockSize / 2) return AddDifference(begin, end, get_cost, sum);
    const size_t first_block = FindNearestBlock(begin);
    const size_t last_block = FindNearestBlock(end);
    AddDifference(begin, first_block * kBlockSize, get_cost, sum);
    sum.Subtract(prefix_sums_[first_block]);
    sum.Add(prefix_sums_[last_block]);
    AddDifference(last_block * kBlockSize, end, get_cost, sum);
  }

  size_t CountBytes() const { return prefix_sums_.size() * sizeof(TotalCost); }

 private:
  size_t FindNearestBlock(size_t index) const {
    return std::min((index + kBlockSize / 2) / kBlockSize, prefix_sums_.size() - 1);
  }

  // Adds the prefix sum at `end` minus that at `begin`, which may be the higher index.
  template <class GetCost>
  static void AddDifference(size_t begin, size_t end, const GetCost& get_cost, TotalCost& sum) {
    if (begin < end) sum.Add(SumElements(begin, end - begin, get_cost));
    if (end < begin) sum.Subtract(SumElements(end, begin - end, get_cost));
  }

  // `count` is at most kBlockSize.
  template <class GetCost>
  static TotalCost SumElements(size_t begin, size_t count, const GetCost& get_cost) {
    std::array<Cost, kBlockSize> costs;
    for (size_t index = 0; index < count; ++index) costs[index] = get_cost(begin + index);
    TotalCost sum;
    sum.AddAll(std::span(costs).first(count));
    return sum;
  }

  LargeVector<TotalCost> prefix_sums_;  // Element i is the sum of the first i blocks.
};

}  // namespace spantree
