// A growing hash map from 64-bit ids to indexes, for batches of lookups whose cache misses overlap.
//
// A bucket is one cache line, searched without branches; a full bucket overflows into the next.
#pragma once

#include <array>
#include <utility>

#include "graph/ids.h"
#include "graph/parallel_algorithms.h"

namespace spantree {

class IdMap {
 public:
  static constexpr uint32_t kNotFound = ~uint32_t{0};

  size_t size() const { return size_; }

  // Makes room for `id_count` ids in all, on the compute threads.
  void Reserve(size_t id_count);

  // Without the attribute, GCC removes the call as having no effect.
  [[gnu::always_inline]] void Prefetch(uint64_t id) const {
    __builtin_prefetch(&buckets_[GetHomeBucket(id)]);
  }

  uint32_t FindIndex(uint64_t id) const { return buckets_[FindBucket(id)].FindIndex(id); }

  // Returns the index of `id`, which becomes `index` if the id is new. Requires reserved room.
  uint32_t Insert(uint64_t id, uint32_t index) {
    Bucket& bucket = buckets_[FindBucket(id)];
    if (const uint32_t found = bucket.FindIndex(id); found != kNotFound) return found;
    bucket.AddEntry(id, index);
    ++size_;
    return index;
  }

  // Returns the ids by index. Requires that the indexes are 0 to size() - 1.
  UninitializedVector<uint64_t> ListIds() const {
    UninitializedVector<uint64_t> ids(size_);
    ForEachIndex(buckets_.size(), [&](size_t index) {
      const Bucket& bucket = buckets_[index];
      for (uint32_t slot = 0; slot < bucket.size; ++slot)
        ids[bucket.indexes[slot]] = bucket.ids[slot];
    });
    return ids;
  }

 private:
  static constexpr uint32_t kBucketSize = 5;

  struct alignas(64) Bucket {
    std::array<uint64_t, kBucketSize> ids{};
    std::array<uint32_t, kBucketSize> indexes = {kNotFound, kNotFound, kNotFound, kNotFound,
                                                 kNotFound};
    uint32_t size = 0;

    void AddEntry(uint64_t id, uint32_t index) {
      ids[size] = id;
      indexes[size++] = index;
    }

    uint32_t FindIndex(uint64_t id) const {
      uint32_t index = kNotFound;
#pragma GCC unroll kBucketSize
      for (uint32_t slot = 0; slot < kBucketSize; ++slot) {
        index &= indexes[slot] | -static_cast<uint32_t>(ids[slot] != id);
      }
      return index;
    }
  };

  size_t GetHomeBucket(uint64_t id) const {
    return ((HashClientId(id) >> 32) * buckets_.size()) >> 32;
  }

  // Returns the bucket that has `id`, or else the first with room for it.
  size_t FindBucket(uint64_t id) const {
    size_t bucket = GetHomeBucket(id);
    while (buckets_[bucket].size == kBucketSize && buckets_[bucket].FindIndex(id) == kNotFound) {
      if (++bucket == buckets_.size()) bucket = 0;
    }
    return bucket;
  }

  UninitializedVector<Bucket> buckets_ = {Bucket()};
  size_t size_ = 0;
};

}  // namespace spantree
