#pragma once

#include <cstddef>
#include <cstdint>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

namespace spantree {

// Disjoint sets of fragments. Unlike in UnionFind, the root of a large set seldom changes and paths
// are fully compressed, so comparing two parents nearly always recognizes fragments of one set.
class FragmentGroups {
 public:
  explicit FragmentGroups(size_t fragment_count)
      : parents_(fragment_count), ranks_(fragment_count), set_count_(fragment_count) {
    std::iota(parents_.begin(), parents_.end(), 0);
  }

  // By fragment. Fragments with equal parents are in one set.
  const uint32_t* parents() const { return parents_.data(); }

  size_t fragment_count() const { return parents_.size(); }
  size_t set_count() const { return set_count_; }
  bool IsConnected() const { return set_count_ == 1; }

  uint32_t FindRoot(uint32_t fragment) {
    uint32_t root = parents_[parents_[fragment]];
    while (parents_[root] != root) root = parents_[root] = parents_[parents_[root]];
    return parents_[fragment] = root;
  }

  // Makes each parent a root, and returns the parents.
  std::span<const uint32_t> FindAllRoots() {
    for (uint32_t fragment = 0; fragment < parents_.size(); ++fragment) FindRoot(fragment);
    return parents_;
  }

  // Returns false if both fragments were already in one set.
  bool UniteSets(uint32_t left, uint32_t right) {
    left = FindRoot(left);
    right = FindRoot(right);
    const bool are_distinct = left != right;
    const uint32_t root = ranks_[left] < ranks_[right] ? right : left;
    ranks_[root] +=
        static_cast<int>(are_distinct) & static_cast<int>(ranks_[left] == ranks_[right]);
    parents_[left] = parents_[right] = root;
    set_count_ -= static_cast<size_t>(are_distinct);
    return are_distinct;
  }

 private:
  std::vector<uint32_t> parents_;
  std::vector<uint8_t> ranks_;
  size_t set_count_;
};

}  // namespace spantree
