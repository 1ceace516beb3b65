// Four 32-bit or two 64-bit integers in one register.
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
using WideVector = uint64_t __attribute__((vector_size(16)));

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

// Each lane of `exponents` is below 32. SSE has no shift by a count per lane, so this converts the
// float -2^exponent, which fits in an int32_t.
inline Vector GetPowersOfTwo(Vector exponents) {
  using FloatVector = float __attribute__((vector_size(16)));
  using SignedVector = int32_t __attribute__((vector_size(16)));
  constexpr int kMantissaBits = 23;
  constexpr uint32_t kMinusOne = 0xBF80'0000;
  const auto floats = reinterpret_cast<FloatVector>((exponents << kMantissaBits) + kMinusOne);
  return -reinterpret_cast<Vector>(__builtin_convertvector(floats, SignedVector));
}

}  // namespace spantree::simd
