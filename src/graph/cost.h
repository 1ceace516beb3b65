// Exact decimal costs. No floating-point operation touches a cost.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace spantree {

// A decimal with at most 17 significant digits: zero, or of magnitude 1e-20 to 1e20. It is stored
// as one order-preserving key: 0 for zero, otherwise
//   sign * (1 + (exponent + 20) * 9e16 + (mantissa - 1e16))
// for the value mantissa * 10^(exponent - 16) with 1e16 <= mantissa < 1e17.
class Cost {
 public:
  struct Decimal {
    int64_t significand = 0;
    int exponent = 0;
  };

  // A sign, "0.", 19 zeros and 17 digits.
  static constexpr size_t kMaxTextLength = 39;

  constexpr Cost() = default;

  static constexpr Cost FromKey(int64_t key) {
    Cost cost;
    cost.key_ = key;
    return cost;
  }
  // Whether `key` is the key of a cost, which FromKey assumes.
  static bool IsValidKey(int64_t key);
  // Returns significand * 10^exponent. Throws InputError if that is not representable.
  static Cost FromDecimal(int64_t significand, int exponent = 0);
  // Accepts an optional sign, fraction and exponent. Throws InputError; never rounds.
  static Cost Parse(std::string_view text);

  constexpr int64_t key() const { return key_; }
  // The inverse of FromDecimal, without trailing zeros in the significand.
  Decimal ToDecimal() const;
  // Without exponent or trailing zeros.
  std::string ToString() const;
  // Writes ToString() to `output`, which has kMaxTextLength bytes, and returns the text's end.
  char* WriteText(char* output) const;

  friend constexpr auto operator<=>(Cost, Cost) = default;

 private:
  int64_t key_ = 0;
};

// The exact sum of up to 2^64 costs. Trivially copyable.
class TotalCost {
 public:
  // The inverse of ToString. Throws InputError.
  static TotalCost Parse(std::string_view text);

  void Add(Cost cost);
  void Subtract(Cost cost);
  // Several times as fast as adding them one by one.
  void AddAll(std::span<const Cost> costs);
  void Add(const TotalCost& other);
  void Subtract(const TotalCost& other);
  // Without exponent or trailing zeros.
  std::string ToString() const;

  friend bool operator==(const TotalCost&, const TotalCost&) = default;

 private:
  std::array<uint64_t, 4> limbs_{};  // Two's complement, little-endian, in units of 1e-36.
};

}  // namespace spantree
