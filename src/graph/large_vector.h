// Vectors for large arrays that are read at random, where TLB misses and page faults dominate.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "graph/large_array.h"

namespace spantree {

// How many iterations ahead a loop over random elements prefetches.
inline constexpr uint32_t kPrefetchDistance = 24;

// Puts large arrays on transparent huge pages.
template <class Value>
struct HugePageAllocator {
  using value_type = Value;

  static constexpr size_t kMinMappedBytes = size_t{1} << 20;

  HugePageAllocator() = default;
  template <class Other>
  explicit HugePageAllocator(const HugePageAllocator<Other>&) {}

  Value* allocate(size_t count) {
    const size_t byte_count = count * sizeof(Value);
    if (byte_count < kMinMappedBytes) return std::allocator<Value>().allocate(count);
    return static_cast<Value*>(AllocateHugePages(byte_count));
  }

  void deallocate(Value* values, size_t count) {
    if (count * sizeof(Value) < kMinMappedBytes) {
      std::allocator<Value>().deallocate(values, count);
    } else {
      FreeHugePages(values, count * sizeof(Value));
    }
  }

  friend bool operator==(HugePageAllocator, HugePageAllocator) = default;
};

template <class Value>
using LargeVector = std::vector<Value, HugePageAllocator<Value>>;

template <class Value>
struct UninitializedAllocator : HugePageAllocator<Value> {
  static_assert(std::is_trivially_copyable_v<Value>);
  using HugePageAllocator<Value>::HugePageAllocator;

  void construct(Value*) noexcept {}
};

// A LargeVector whose size constructor and resize() leave the new elements uninitialized, so that
// the threads that fill it are the first to write its cache lines.
template <class Value>
using UninitializedVector = std::vector<Value, UninitializedAllocator<Value>>;

}  // namespace spantree
