#pragma once

#include <array>
#include <bit>
#include <optional>
#include <span>

#include "graph/large_array.h"
#include "graph/link.h"

namespace spantree {

// An immutable hash table from link id to the index in an array of links with distinct ids. It uses
// linear probing over buckets of one cache line. An entry has 32 bits: the index plus one, and hash
// bits in the remaining high bits, so that a probe seldom reads a link with another id.
class IdIndex {
 public:
  IdIndex() = default;
  explicit IdIndex(std::span<const Link> links);

  static uint64_t HashId(LinkId id) { return HashClientId(id.value); }

  void PrefetchBucket(uint64_t hash) const { __builtin_prefetch(&buckets_[GetFirstBucket(hash)]); }

  // Returns the first index with matching hash bits that satisfies `is_match(index)`. The indexed
  // array must not be empty.
  template <class IsMatch>
  std::optional<uint32_t> FindIndex(uint64_t hash, IsMatch is_match) const {
    const uint32_t tag = GetTag(hash);
    for (size_t index = GetFirstBucket(hash);; index = GetNextBucket(index)) {
      const Bucket& bucket = buckets_[index];
      uint32_t matches = 0;  // The compiler vectorizes this loop.
      for (size_t entry = 0; entry < kBucketSize; ++entry) {
        matches |=
            -static_cast<uint32_t>((bucket[entry] & ~index_mask_) == tag) & kEntryBits[entry];
      }
      for (; matches != 0; matches &= matches - 1) {
        const uint32_t value = bucket[std::countr_zero(matches)] & index_mask_;
        if (value != 0 && is_match(value - 1)) return value - 1;
      }
      if (bucket.back() == 0) return std::nullopt;
    }
  }

 private:
  static constexpr size_t kBucketSize = 16;
  using Bucket = std::array<uint32_t, kBucketSize>;  // Filled from the front; 0 is empty.
  static constexpr Bucket kEntryBits = [] {
    Bucket bits{};
    for (size_t entry = 0; entry < kBucketSize; ++entry) bits[entry] = 1U << entry;
    return bits;
  }();

  size_t GetFirstBucket(uint64_t hash) const { return ((hash >> 32) * bucket_count_) >> 32; }
  size_t GetNextBucket(size_t index) const { return index + 1 == bucket_count_ ? 0 : index + 1; }
  uint32_t GetTag(uint64_t hash) const { return static_cast<uint32_t>(hash) & ~index_mask_; }

  size_t bucket_count_ = 0;
  uint32_t index_mask_ = 0;
  LargeArray<Bucket> buckets_;
};

}  // namespace spantree
