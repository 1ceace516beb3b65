// Disjoint sets that are too large for the cache, with union by size. The roots of a batch of
// elements are found level by level and without branches, so that their cache misses overlap.
//
// One thread may call Unite while any number call FindRoots. The former writes only to roots. The
// latter write only to other elements, and only an ancestor, which stays one.
#pragma once

#include <array>
#include <atomic>
#include <span>
#include <utility>

#include "graph/parallel_algorithms.h"

namespace spantree {

class BatchUnionFind {
 public:
  static constexpr size_t kMaxBatchSize = 256;

  explicit BatchUnionFind(size_t element_count)
      : parents_(GenerateValues(element_count, [](size_t) { return int32_t{-1}; })) {}

  // Replaces each of at most kMaxBatchSize elements by an element that was its root during the
  // call.
  void FindRoots(std::span<int32_t> elements) {
    std::array<int32_t, kMaxBatchSize> origins;
    std::array<uint16_t, kMaxBatchSize> pending;
    for (size_t index = 0; index < elements.size(); ++index) {
      Prefetch(elements[index]);
      origins[index] = elements[index];
      pending[index] = index;
    }
    size_t pending_count = elements.size();
    const auto ascend_level = [&] {
      for (const uint16_t index : std::span(pending).first(std::exchange(pending_count, 0))) {
        const int32_t parent = GetParent(elements[index]);
        const auto has_parent = static_cast<int32_t>(parent >= 0);
        elements[index] += (parent - elements[index]) & -has_parent;
        Prefetch(elements[index]);
        pending[pending_count] = index;
        pending_count += has_parent;
      }
    };
    ascend_level();
    ascend_level();
    // Compressing a shorter path would only take its cache line from the other threads.
    const std::array<uint16_t, kMaxBatchSize> deep_indexes = pending;
    const size_t deep_count = pending_count;
    while (pending_count > 0) ascend_level();
    for (const uint16_t index : std::span(deep_indexes).first(deep_count)) {
      SetParent(origins[index], elements[index]);
    }
  }

  // Without the attribute, GCC removes the call as having no effect.
  [[gnu::always_inline]] void Prefetch(int32_t element) const {
    __builtin_prefetch(&parents_[element]);
  }

  // Returns false if both elements were already in one set. It is fast for recent roots.
  bool Unite(int32_t left, int32_t right) {
    int32_t left_parent = GetParent(left);
    int32_t right_parent = GetParent(right);
    while (left_parent >= 0) left_parent = GetParent(left = left_parent);
    while (right_parent >= 0) right_parent = GetParent(right = right_parent);
    if (left == right) return false;
    const int32_t exchange_bits =
        (left ^ right) & -static_cast<int32_t>(left_parent > right_parent);
    SetParent(right ^ exchange_bits, left ^ exchange_bits);
    SetParent(left ^ exchange_bits, left_parent + right_parent);
    return true;
  }

 private:
  int32_t GetParent(int32_t element) {
    return std::atomic_ref(parents_[element]).load(std::memory_order_relaxed);
  }
  void SetParent(int32_t element, int32_t parent) {
    std::atomic_ref(parents_[element]).store(parent, std::memory_order_relaxed);
  }

  UninitializedVector<int32_t> parents_;  // A root has its negated size.
};

}  // namespace spantree
