#pragma once

#include <cstddef>
#include <cstdint>
#include <numeric>
#include <utility>
#include <vector>

namespace spantree {

// Disjoint sets over [0, element_count), with path halving. The smallest element is the root.
class UnionFind {
 public:
  explicit UnionFind(size_t element_count) : parents_(element_count) {
    std::iota(parents_.begin(), parents_.end(), 0);
  }

  size_t GetElementCount() const { return parents_.size(); }

  uint32_t FindRoot(uint32_t element) {
    while (parents_[element] != element) element = parents_[element] = parents_[parents_[element]];
    return element;
  }

  // Returns false if both elements were already in one set.
  bool Unite(uint32_t left, uint32_t right) {
    left = FindRoot(left);
    right = FindRoot(right);
    if (left == right) return false;
    if (left > right) std::swap(left, right);
    parents_[right] = left;
    return true;
  }

 private:
  std::vector<uint32_t> parents_;
};

}  // namespace spantree
