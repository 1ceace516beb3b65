#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace spantree {

// One cache line with the longest steps of a function on at most 2^15 consecutive positions.
class StepBucket {
 public:
  static constexpr int kMaxWidthBits = 15;
  // Set in Value::fragment by FindValue if no step contains the position.
  static constexpr uint32_t kMissFlag = 1U << 31;

  struct Value {
    uint32_t fragment;
    uint32_t offset;
  };

  // In a full bucket, the shortest step is dropped.
  void AddStep(uint32_t start, uint32_t length, Value value) {
    size_t index = flagged_step_count_++ - kMissFlag;
    if (index >= kStepCount) {
      int32_t shortest = INT32_MAX;
#pragma GCC unroll 5
      for (int32_t other = 0; other < kStepCount; ++other) {
        shortest = std::min(shortest, 8 * lengths_[other] + other);
      }
      index = shortest & 7;
      if (AddBias(length) <= lengths_[index]) return;
    }
    starts_[index] = AddBias(start);
    lengths_[index] = AddBias(length);
    values_[index] = value;
  }

  // Has no branches. Returns the bytes of a Value. On a miss, it reads 4 bytes past this object.
  uint64_t FindValue(uint32_t position) const {
    return LoadBytes<uint64_t>(offsetof(StepBucket, values_) +
                               sizeof(Value) / 2 * FindDoubledIndex(position));
  }

 private:
  static constexpr int kStepCount = 5;

  // Subtracts 2^15 modulo 2^16, because SSE2 has only signed comparisons.
  static int16_t AddBias(uint32_t value) { return static_cast<int16_t>(value ^ 0x8000); }

  template <class Result>
  Result LoadBytes(size_t offset) const {
    Result result;
    std::memcpy(&result, reinterpret_cast<const std::byte*>(this) + offset, sizeof(result));
    return result;
  }

  // Twice the index of the step that contains `position`, or 2 * kStepCount.
  size_t FindDoubledIndex(uint32_t position) const {
    uint32_t is_inside = 1U << 2 * kStepCount;
#ifdef __SSE2__
    // The lanes from kStepCount on hold other members, and cannot change the lowest set bit.
    const __m128i distances = _mm_sub_epi16(_mm_set1_epi16(static_cast<int16_t>(position)),
                                            LoadBytes<__m128i>(offsetof(StepBucket, starts_)));
    is_inside |= _mm_movemask_epi8(
        _mm_cmplt_epi16(distances, LoadBytes<__m128i>(offsetof(StepBucket, lengths_))));
#else
    for (int index = 0; index < kStepCount; ++index) {
      is_inside |= uint32_t{static_cast<int16_t>(position - starts_[index]) < lengths_[index]}
                   << 2 * index;
    }
#endif
    return static_cast<uint32_t>(std::countr_zero(is_inside));
  }

  // Both are biased. An unused step has length 0.
  std::array<int16_t, kStepCount> starts_{};
  std::array<int16_t, kStepCount> lengths_{INT16_MIN, INT16_MIN, INT16_MIN, INT16_MIN, INT16_MIN};
  std::array<Value, kStepCount> values_{};
  // Counts dropped steps too. It has the address of values_[kStepCount].fragment.
  uint32_t flagged_step_count_ = kMissFlag;
};
static_assert(sizeof(StepBucket) == 64);

}  // namespace spantree
