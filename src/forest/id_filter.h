// A Bloom filter of 64-bit ids, with all bits of an id in one word. At 12 bits per id about 1% of
// the other ids are false positives, and it is 16 times smaller than an IdMap.
#pragma once

#include <atomic>

#include "graph/ids.h"
#include "graph/large_vector.h"

namespace spantree {

class IdFilter {
 public:
  explicit IdFilter(size_t id_count) : words_(id_count * kBitsPerId / 64 + 1) {}

  // Without the attribute, GCC removes the call as having no effect.
  [[gnu::always_inline]] void Prefetch(uint64_t id) const {
    __builtin_prefetch(&words_[GetWordIndex(id)]);
  }
  bool MayContain(uint64_t id) const { return (GetBits(id) & ~words_[GetWordIndex(id)]) == 0; }
  // Returns MayContain(id) before the insertion. Insertions may be concurrent.
  bool Insert(uint64_t id) {
    const std::atomic_ref word(words_[GetWordIndex(id)]);
    return (GetBits(id) & ~word.fetch_or(GetBits(id), std::memory_order_relaxed)) == 0;
  }

 private:
  static constexpr size_t kBitsPerId = 12;

  size_t GetWordIndex(uint64_t id) const { return (HashClientId(id) >> 32) * words_.size() >> 32; }

  static uint64_t GetBits(uint64_t id) {
    const uint64_t hash = HashClientId(id);
    const auto get_bit = [hash](int shift) { return uint64_t{1} << (hash >> shift & 63); };
    return get_bit(0) | get_bit(6) | get_bit(12) | get_bit(18);
  }

  LargeVector<uint64_t> words_;
};

}  // namespace spantree
