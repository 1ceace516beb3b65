#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

#include "graph/large_vector.h"

namespace spantree {

// One bit for each link of a segment.
class LinkBitmap {
 public:
  LinkBitmap() = default;
  // All bits are set.
  explicit LinkBitmap(size_t size) : words_((size + kWordBits - 1) / kWordBits, UINT64_MAX) {
    if (size % kWordBits != 0) words_.back() = (uint64_t{1} << (size % kWordBits)) - 1;
  }

  bool IsSet(size_t index) const { return (words_[index / kWordBits] >> (index % kWordBits)) & 1; }
  void PrefetchBit(size_t index) const { __builtin_prefetch(&words_[index / kWordBits]); }
  void ClearBit(size_t index) {
    words_[index / kWordBits] &= ~(uint64_t{1} << (index % kWordBits));
  }
  // Clears the bits of the indexes [begin, end).
  void ClearRange(size_t begin, size_t end) {
    for (size_t word = begin / kWordBits; word * kWordBits < end; ++word) {
      words_[word] ^= GetMaskedWord(word, begin, end);
    }
  }
  // `other` must have the same size.
  void ClearBits(const LinkBitmap& other) {
    for (size_t word = 0; word < words_.size(); ++word) words_[word] &= ~other.words_[word];
  }

  // `size` must not exceed the size of this bitmap.
  LinkBitmap CopyPrefix(size_t size) const {
    LinkBitmap prefix;
    prefix.words_.assign(words_.data(), words_.data() + (size + kWordBits - 1) / kWordBits);
    if (size % kWordBits != 0) prefix.words_.back() = GetMaskedWord(size / kWordBits, 0, size);
    return prefix;
  }

  // Of the indexes [begin, end).
  size_t CountSetBits(size_t begin, size_t end) const {
    size_t count = 0;
    for (size_t word = begin / kWordBits; word * kWordBits < end; ++word) {
      count += std::popcount(GetMaskedWord(word, begin, end));
    }
    return count;
  }

  // Returns the first set bit from `begin` on, or SIZE_MAX.
  size_t FindSetBit(size_t begin) const {
    for (size_t word = begin / kWordBits; word < words_.size(); ++word) {
      const uint64_t bits = GetMaskedWord(word, begin, SIZE_MAX);
      if (bits != 0) return word * kWordBits + std::countr_zero(bits);
    }
    return SIZE_MAX;
  }

  // Calls `visit(index)` for each set bit in [begin, end), in increasing order.
  template <class Visit>
  void VisitSetBits(size_t begin, size_t end, Visit visit) const {
    for (size_t word = begin / kWordBits; word * kWordBits < end; ++word) {
      for (uint64_t bits = GetMaskedWord(word, begin, end); bits != 0; bits &= bits - 1) {
        visit(word * kWordBits + std::countr_zero(bits));
      }
    }
  }
  template <class Visit>
  void VisitSetBits(Visit visit) const {
    VisitSetBits(0, words_.size() * kWordBits, visit);
  }

 private:
  static constexpr size_t kWordBits = 64;

  // Clears the bits whose indexes are outside [begin, end).
  uint64_t GetMaskedWord(size_t word, size_t begin, size_t end) const {
    uint64_t bits = words_[word];
    if (word == begin / kWordBits) bits &= UINT64_MAX << (begin % kWordBits);
    if (word == end / kWordBits) bits &= ~(UINT64_MAX << (end % kWordBits));
    return bits;
  }

  LargeVector<uint64_t> words_;
};

}  // namespace spantree
