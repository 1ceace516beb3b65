// Operations on the tags of up to 127 consecutive tokens, 16 at a time.
//
// The tour is a sequence of balanced parentheses. The first token of a link is an opener and raises
// the depth by one; its second token is a closer and lowers it. All functions may read, and ignore,
// kTagVectorSize bytes on both sides of their range.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <utility>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace spantree {

enum TokenKind : uint8_t { kCloser, kSiteToken, kOpener };
enum Direction : uint8_t { kLeft, kRight };

inline constexpr int kTagVectorSize = 16;

// A TokenKind in the low two bits, and a hash of the token's reference in the others.
constexpr uint8_t MakeTag(uint32_t reference, TokenKind kind) {
  return (reference * 0x9e3779b1U >> 26 << 2) | kind;
}
constexpr TokenKind GetTokenKind(uint8_t tag) { return static_cast<TokenKind>(tag & 3); }

// The tokens of a range whose partners are outside it. The closers precede the openers.
struct UnmatchedCounts {
  int closer_count = 0;
  int opener_count = 0;

  int GetDepthChange() const { return opener_count - closer_count; }
};

namespace tag_vectors {

using Vector [[gnu::vector_size(kTagVectorSize)]] = int8_t;

inline constexpr Vector kLanes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

inline Vector LoadVector(const uint8_t* tags) {
  Vector vector;
  std::memcpy(&vector, tags, sizeof(vector));
  return vector;
}
inline Vector BroadcastValue(int value) { return Vector{} + static_cast<int8_t>(value); }
inline Vector GetMinima(Vector left, Vector right) { return left < right ? left : right; }

// Lane i of the result is lane kFirst + kStep * i of the concatenation of `low` and `high`.
template <int kFirst, int kStep>
Vector SelectLanes(Vector low, Vector high) {
  return [=]<int... kLane>(std::integer_sequence<int, kLane...>) {
    return __builtin_shufflevector(low, high, (kFirst + kStep * kLane)...);
  }(std::make_integer_sequence<int, kTagVectorSize>());
}
// Moves each value up by kCount lanes, and fills the first lanes with zeros.
template <int kCount>
Vector ShiftLanes(Vector vector) {
  return SelectLanes<kTagVectorSize - kCount, 1>(Vector{}, vector);
}
inline Vector BroadcastLastLane(Vector vector) { return SelectLanes<15, 0>(vector, vector); }

// Returns one bit per lane of a comparison's result.
inline uint32_t GetLaneMask(Vector comparison) {
#ifdef __SSE2__
  return _mm_movemask_epi8(std::bit_cast<__m128i>(comparison));
#else
  uint32_t mask = 0;
  for (int lane = 0; lane < kTagVectorSize; ++lane) mask |= (comparison[lane] & 1U) << lane;
  return mask;
#endif
}

// Lane i is the minimum of 0 and the lanes up to i.
inline Vector ComputePrefixMinima(Vector values) {
  values = GetMinima(values, ShiftLanes<1>(values));
  values = GetMinima(values, ShiftLanes<2>(values));
  values = GetMinima(values, ShiftLanes<4>(values));
  return GetMinima(values, ShiftLanes<8>(values));
}

// The relative depth after each of the next 16 tokens from `tags`, of which `count` exist.
template <Direction kDirection>
Vector SumSteps(const uint8_t* tags, int count) {
  Vector sums = LoadVector(kDirection == kRight ? tags : tags - kTagVectorSize) & 3;
  sums = kDirection == kRight ? sums - 1 : 1 - SelectLanes<15, -1>(sums, sums);
  sums &= kLanes < BroadcastValue(count);
  sums += ShiftLanes<1>(sums);
  sums += ShiftLanes<2>(sums);
  sums += ShiftLanes<4>(sums);
  return sums + ShiftLanes<8>(sums);
}

// A set of offsets below 128.
struct OffsetSet {
  uint64_t low = 0;
  uint64_t high = 0;

  void AddLanes(int first_offset, uint64_t lane_mask) {
    (first_offset < 64 ? low : high) |= lane_mask << first_offset % 64;
  }
  bool IsEmpty() const { return (low | high) == 0; }
  int TakeLowestOffset() {
    const int offset = low != 0 ? std::countr_zero(low) : 64 + std::countr_zero(high);
    high &= high - (low == 0 ? 1 : 0);
    low &= low - 1;
    return offset;
  }
};

inline UnmatchedCounts CountUnmatched(const uint8_t* tags, int count) {
  Vector depths = {};
  Vector minima = {};
  for (; count > 0; count -= kTagVectorSize, tags += kTagVectorSize) {
    depths = BroadcastLastLane(depths) + SumSteps<kRight>(tags, count);
    minima = GetMinima(minima, depths);
  }
  const int closer_count = -ComputePrefixMinima(minima)[15];
  return {closer_count, closer_count + depths[15]};
}

// Walks at most `count` tokens from `tags`. Skips the first `skip_count` links that lead toward the
// root, and calls visit(offset from `tags`) for the next `visit_count`, which must exist.
template <Direction kDirection, class Visit>
void VisitAscent(const uint8_t* tags, int count, int skip_count, int visit_count, Visit visit) {
  Vector depths = BroadcastValue(skip_count);
  Vector minima = {};
  OffsetSet offsets;
  for (int offset = 0; offset < count && minima[15] > -visit_count; offset += kTagVectorSize) {
    const uint8_t* next_tags = kDirection == kRight ? tags + offset : tags - offset;
    depths = BroadcastLastLane(depths) + SumSteps<kDirection>(next_tags, count - offset);
    const Vector next_minima = GetMinima(ComputePrefixMinima(depths), BroadcastLastLane(minima));
    offsets.AddLanes(offset, GetLaneMask(next_minima < SelectLanes<15, 1>(minima, next_minima)));
    minima = next_minima;
  }
  for (; visit_count > 0; --visit_count) {
    const int offset = offsets.TakeLowestOffset();
    visit(kDirection == kRight ? offset : -1 - offset);
  }
}

// Turns the first `flip_count` unmatched openers into closers, or the last -flip_count unmatched
// closers into openers. This is the only effect of rerooting on a range that stays together.
inline void FlipTags(uint8_t* tags, int count, int flip_count) {
  const auto [closer_count, opener_count] = CountUnmatched(tags, count);
  if (flip_count > 0) {
    VisitAscent<kLeft>(tags + count, count, opener_count - flip_count, flip_count,
                       [=](int offset) { tags[count + offset] ^= kOpener; });
  } else {
    VisitAscent<kRight>(tags, count, closer_count + flip_count, -flip_count,
                        [=](int offset) { tags[offset] ^= kOpener; });
  }
}

// Calls visit(offset) for each of the first `count` of kCapacity tags that equals `tag`, or differs
// only as an opener does from a closer.
template <int kCapacity, class Visit>
void VisitMatchingTags(const uint8_t* tags, int count, uint8_t tag, Visit visit) {
  OffsetSet offsets;
#pragma GCC unroll 8
  for (int offset = 0; offset < kCapacity; offset += kTagVectorSize) {
    const Vector values = LoadVector(tags + offset) | BroadcastValue(kOpener);
    offsets.AddLanes(offset, GetLaneMask((values == BroadcastValue(tag | kOpener)) &
                                         (kLanes < BroadcastValue(count - offset))));
  }
  while (!offsets.IsEmpty()) visit(offsets.TakeLowestOffset());
}

}  // namespace tag_vectors

using tag_vectors::CountUnmatched;
using tag_vectors::FlipTags;
using tag_vectors::VisitAscent;
using tag_vectors::VisitMatchingTags;

}  // namespace spantree
