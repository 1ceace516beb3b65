// Disjoint sets that are too large for the cache, with union by size. The roots of a batch of
// elements are found level by level and without branches, so that their cache misses overlap.
#pragma once

#include <array>
#include <span>

#include "graph/large_vector.h"

namespace spantree {

class BatchUnionFind {
 public:
  static constexpr size_t kMaxBatchSize = 256;

  explicit BatchUnionFind(size_t element_count) : parents_(element_count, -1) {}

  // Replaces each of at most kMaxBatchSize elements by its root.
  void FindRoots(std::span<int32_t> elements) {
    std::array<int32_t, kMaxBatchSize> origins;
    std::array<uint16_t, kMaxBatchSize> pending;
    for (size_t index = 0; index < elements.size(); ++index) {
      __builtin_prefetch(&parents_[elements[index]]);
      origins[index] = elements[index];
      pending[index] = index;
    }
    for (size_t count = elements.size(); count > 0;) {
      for (const uint16_t index : std::span(pending).first(std::exchange(count, 0))) {
        const int32_t parent = parents_[elements[index]];
        const auto has_parent = static_cast<int32_t>(parent >= 0);
        elements[index] += (parent - elements[index]) & -has_parent;
        __builtin_prefetch(&parents_[elements[index]]);
        pending[count] = index;
        count += has_parent;
      }
    }
    for (size_t index = 0; index < elements.size(); ++index) {
      int32_t& parent = parents_[origins[index]];
      parent += (elements[index] - parent) & -static_cast<int32_t>(parent >= 0);
    }
  }

  // Returns false if both elements were already in one set. It is fast for recent roots.
  bool Unite(int32_t left, int32_t right) {
    while (parents_[left] >= 0) left = parents_[left];
    while (parents_[right] >= 0) right = parents_[right];
    const int32_t exchange_bits =
        (left ^ right) & -static_cast<int32_t>(parents_[left] > parents_[right]);
    const int32_t larger = left ^ exchange_bits;
    const int32_t smaller = right ^ exchange_bits;
    const int32_t added_size = parents_[smaller] & -static_cast<int32_t>(left != right);
    const int32_t size = parents_[larger] + added_size;
    parents_[smaller] = larger;
    parents_[larger] = size;
    return left != right;
  }

 private:
  LargeVector<int32_t> parents_;  // A root has its negated size.
};

}  // namespace spantree
