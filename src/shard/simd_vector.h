// Four 32-bit or eight 16-bit integers in one register.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace spantree::simd {

using Vector = uint32_t __attribute__((vector_size(16)));
inline constexpr size_t kLaneCount = 4;
using ShortVector = uint16_t __attribute__((vector_size(16)));
inline constexpr size_t kShortLaneCount = 8;

inline Vector LoadVector(const uint32_t* values) {
  Vector vector;
  std::memcpy(&vector, values, sizeof(vector));
  return vector;
}

inline void StoreVector(Vector vector, uint32_t* values) {
  std::memcpy(values, &vector, sizeof(vector));
}

// Bit i of the result is the highest bit of lane i.
inline uint64_t GetSignBits(Vector vector) {
#ifdef __SSE2__
  return _mm_movemask_ps(reinterpret_cast<__m128>(vector));
#else
  vector >>= 31;
  return vector[0] | vector[1] << 1 | vector[2] << 2 | vector[3] << 3;
#endif
}

inline uint64_t GetSignBits(ShortVector vector) {
#ifdef __SSE2__
  return _mm_movemask_epi8(_mm_packs_epi16(reinterpret_cast<__m128i>(vector), __m128i{}));
#else
  uint64_t bits = 0;
  for (size_t lane = 0; lane < kShortLaneCount; ++lane) bits |= (vector[lane] >> 15U) << lane;
  return bits;
#endif
}

}  // namespace spantree::simd
