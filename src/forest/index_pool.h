// A growing array whose elements never move, with a free list of indexes. Readers may access
// allocated elements while writers allocate further ones.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <mutex>
#include <numeric>
#include <span>
#include <utility>

#include "graph/check.h"
#include "graph/large_vector.h"

namespace spantree {

inline constexpr size_t kCacheLineBytes = 64;

template <class Value>
Value LoadAcquire(const Value& value) {
  return __atomic_load_n(&value, __ATOMIC_ACQUIRE);
}
template <class Value>
void StoreRelease(Value& target, Value value) {
  __atomic_store_n(&target, value, __ATOMIC_RELEASE);
}

// The empty asm statement keeps GCC from removing a loop or a call that only prefetches.
[[gnu::always_inline]] inline void PrefetchLine(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}
[[gnu::always_inline]] inline void PrefetchBytes(const void* address, size_t byte_count) {
  const auto* bytes = static_cast<const char*>(address);
  for (size_t offset = 0; offset + 1 < byte_count; offset += kCacheLineBytes) {
    PrefetchLine(bytes + offset);
  }
  PrefetchLine(bytes + byte_count - 1);
}
template <class Value>
[[gnu::always_inline]] inline void PrefetchValue(const Value& value) {
  PrefetchBytes(&value, sizeof(value));
}

// Index 0 is allocated from the start. An element is zero bytes until its first use.
template <class Value>
class IndexPool {
 public:
  IndexPool() { AppendIndexes(1); }

  Value& operator[](uint32_t index) const {
    const int shift = GetShift(index);
    return segments_[GetSegment(index, shift)][index & ((1U << shift) - 1)];
  }

  // Must not be called during an allocation.
  uint32_t index_limit() const { return index_limit_; }

  // Allocates `count` consecutive indexes that were never used, and returns the first.
  uint32_t AppendIndexes(size_t count) {
    SPANTREE_CHECK(index_limit_ + count <= kMaxIndexLimit, "index_limit={} count={}", index_limit_,
                   count);
    while (capacity_ < index_limit_ + count) {
      const int shift = GetShift(capacity_);
      size_t byte_count = (sizeof(Value) << shift) + kCacheLineBytes;
      void* bytes = allocations_.emplace_back(byte_count).data();
      segments_[GetSegment(capacity_, shift)] = static_cast<Value*>(
          std::align(kCacheLineBytes, sizeof(Value) << shift, bytes, byte_count));
      capacity_ += 1U << shift;
    }
    return std::exchange(index_limit_, index_limit_ + count);
  }

  // Both are thread-safe.
  void AllocateIndexes(std::span<uint32_t> indexes) {
    const std::scoped_lock lock(mutex_);
    const size_t reused_count = std::min(indexes.size(), free_indexes_.size());
    std::ranges::copy(std::span(free_indexes_).last(reused_count), indexes.begin());
    free_indexes_.resize(free_indexes_.size() - reused_count);
    std::iota(indexes.begin() + reused_count, indexes.end(),
              AppendIndexes(indexes.size() - reused_count));
  }
  void FreeIndexes(std::span<const uint32_t> indexes) {
    const std::scoped_lock lock(mutex_);
    free_indexes_.insert(free_indexes_.end(), indexes.begin(), indexes.end());
  }

 private:
  // Each doubling of the capacity takes 8 segments, so at most an eighth of it is unused.
  static constexpr int kSegmentBits = 3;
  static constexpr int kMinShift = 3;
  static constexpr uint32_t kMaxIndexLimit = 1U << 30;

  // The binary logarithm of the size of the segment that has `index`.
  static int GetShift(uint32_t index) {
    return std::bit_width(index >> (kSegmentBits + 1) | 1U << (kMinShift - 1));
  }
  static size_t GetSegment(uint32_t index, int shift) {
    return (static_cast<size_t>(shift) << kSegmentBits) + (index >> shift);
  }

  std::array<Value*, 32 << kSegmentBits> segments_{};
  std::vector<LargeArray<std::byte>> allocations_;
  uint32_t capacity_ = 0;
  uint32_t index_limit_ = 0;
  std::mutex mutex_;
  std::vector<uint32_t> free_indexes_;
};

// Allocates single indexes for one task, and takes the pool's mutex once per batch.
template <class Value>
class IndexAllocator {
 public:
  explicit IndexAllocator(IndexPool<Value>& pool) : pool_(pool) {}
  IndexAllocator(const IndexAllocator&) = delete;
  IndexAllocator& operator=(const IndexAllocator&) = delete;
  ~IndexAllocator() { pool_.FreeIndexes(indexes_); }

  // Also prefetches the element of the next call.
  uint32_t AllocateIndex() {
    if (indexes_.size() < 2) {
      indexes_.insert(indexes_.begin(), batch_size_, 0);
      pool_.AllocateIndexes(std::span(indexes_).first(batch_size_));
      batch_size_ = std::min(2 * batch_size_, kMaxBatchSize);
    }
    const uint32_t index = indexes_.back();
    indexes_.pop_back();
    PrefetchValue(pool_[indexes_.back()]);
    return index;
  }

 private:
  static constexpr size_t kMaxBatchSize = 128;

  IndexPool<Value>& pool_;
  std::vector<uint32_t> indexes_;
  size_t batch_size_ = 2;
};

}  // namespace spantree
