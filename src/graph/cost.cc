#include "graph/cost.h"

#include <algorithm>
#include <bit>
#include <boost/multiprecision/cpp_int.hpp>
#include <charconv>
#include <cstdlib>
#include <utility>

#include "graph/check.h"
#include "graph/decimal_digits.h"

namespace spantree {
namespace {

using Limbs = std::array<uint64_t, 4>;
using Uint128 = unsigned __int128;
using Uint256 = boost::multiprecision::uint256_t;

constexpr int kMaxDigitCount = 17;
constexpr int kMaxExponent = 20;
constexpr int kTotalFractionDigitCount = kMaxExponent + kMaxDigitCount - 1;
constexpr uint64_t kMinMantissa = 10'000'000'000'000'000;
constexpr uint64_t kMantissasPerExponent = 9 * kMinMantissa;
constexpr size_t kMaxQuotedLength = 64;

constexpr Limbs MultiplyLimbs(Limbs limbs, uint64_t factor) {
  Uint128 carry = 0;
  for (uint64_t& limb : limbs) {
    carry += static_cast<Uint128>(limb) * factor;
    limb = static_cast<uint64_t>(carry);
    carry >>= 64;
  }
  return limbs;
}

constexpr auto kPowersOfTen = [] {
  std::array<Limbs, 2 * kMaxExponent + 1> powers{Limbs{1}};
  for (size_t i = 1; i < powers.size(); ++i) powers[i] = MultiplyLimbs(powers[i - 1], 10);
  return powers;
}();

// The magnitude mantissa * 10^(exponent - 16) of a nonzero cost.
struct Magnitude {
  uint64_t mantissa;
  int exponent;
};

Magnitude DecodeMagnitude(int64_t key) {
  const auto index = static_cast<uint64_t>(std::abs(key)) - 1;
  return {index % kMantissasPerExponent + kMinMantissa,
          static_cast<int>(index / kMantissasPerExponent) - kMaxExponent};
}

void AddLimbs(const Limbs& term, bool negates_term, Limbs& total) {
  const uint64_t complement_mask = negates_term ? ~uint64_t{0} : 0;
  Uint128 carry = negates_term ? 1 : 0;
  for (size_t i = 0; i < total.size(); ++i) {
    carry += static_cast<Uint128>(total[i]) + (term[i] ^ complement_mask);
    total[i] = static_cast<uint64_t>(carry);
    carry >>= 64;
  }
}

void AddKey(int64_t key, Limbs& total) {
  if (key == 0) return;
  const auto [mantissa, exponent] = DecodeMagnitude(key);
  AddLimbs(MultiplyLimbs(kPowersOfTen[exponent + kMaxExponent], mantissa), key < 0, total);
}

// Writes 0.`digits` * 10^`point_index` in positional notation. `digits` is not all zeros.
char* WritePositional(std::string_view digits, int point_index, char* output) {
  digits = digits.substr(0, digits.find_last_not_of('0') + 1);
  if (point_index <= 0) {
    output = std::fill_n(std::copy_n("0.", 2, output), -point_index, '0');
    return std::ranges::copy(digits, output).out;
  }
  const auto integer_digit_count = static_cast<size_t>(point_index);
  output = std::ranges::copy(digits.substr(0, integer_digit_count), output).out;
  if (integer_digit_count >= digits.size()) {
    return std::fill_n(output, integer_digit_count - digits.size(), '0');
  }
  *output++ = '.';
  return std::ranges::copy(digits.substr(integer_digit_count), output).out;
}

constexpr bool IsDigit(char character) { return character >= '0' && character <= '9'; }

// Removes an optional sign and returns whether it was a minus.
bool ConsumeSign(std::string_view& text) {
  const bool is_negative = text.starts_with('-');
  if (is_negative || text.starts_with('+')) text.remove_prefix(1);
  return is_negative;
}

[[noreturn]] void RejectCost(std::string_view text, std::string_view reason) {
  throw InputError(fmt::format("cost {:?} {}", text.substr(0, kMaxQuotedLength), reason));
}

// Parses `suffix`, the part of `text` after the significand.
int64_t ParseExponent(std::string_view suffix, std::string_view text) {
  if (suffix.empty()) return 0;
  if (suffix.front() != 'e' && suffix.front() != 'E') RejectCost(text, "is not a decimal number");
  suffix.remove_prefix(1);
  const bool is_negative = ConsumeSign(suffix);
  if (suffix.empty() || !std::ranges::all_of(suffix, IsDigit)) {
    RejectCost(text, "is not a decimal number");
  }
  // No text is long enough for its zeros to compensate a saturated exponent.
  constexpr int64_t kSaturatedExponent = int64_t{1} << 56;
  int64_t exponent = 0;
  for (const char digit : suffix) {
    exponent = std::min(exponent * 10 + (digit - '0'), kSaturatedExponent);
  }
  return is_negative ? -exponent : exponent;
}

constexpr int64_t EncodeMagnitude(Magnitude magnitude) {
  return static_cast<int64_t>(1 + (magnitude.exponent + kMaxExponent) * kMantissasPerExponent +
                              (magnitude.mantissa - kMinMantissa));
}

}  // namespace

bool Cost::IsValidKey(int64_t key) {
  constexpr int64_t kMaxKey = EncodeMagnitude({kMinMantissa, kMaxExponent});
  return key >= -kMaxKey && key <= kMaxKey;
}

Cost Cost::FromDecimal(int64_t significand, int exponent) {
  if (significand > 0 && significand < int64_t{10 * kMinMantissa} && exponent >= -kMaxExponent &&
      exponent <= kMaxExponent - kMaxDigitCount) [[likely]] {
    // 1233 / 4096 approximates log10(2).
    const auto value = static_cast<uint64_t>(significand);
    auto digit_count = static_cast<int>(std::bit_width(value)) * 1233 >> 12;
    digit_count += value >= kPowersOfTen[digit_count][0] ? 1 : 0;
    return FromKey(EncodeMagnitude(
        {value * kPowersOfTen[kMaxDigitCount - digit_count][0], exponent + digit_count - 1}));
  }
  std::array<char, 40> text;
  char* end = std::to_chars(text.data(), text.data() + 20, significand).ptr;
  *end++ = 'e';
  return Parse({text.data(), std::to_chars(end, end + 11, exponent).ptr});
}

Cost::Decimal Cost::ToDecimal() const {
  if (key_ == 0) return {};
  auto [mantissa, exponent] = DecodeMagnitude(key_);
  exponent -= kMaxDigitCount - 1;
#pragma GCC unroll 5
  for (const int zero_count : {16, 8, 4, 2, 1}) {
    const uint64_t divisor = kPowersOfTen[zero_count][0];
    if (mantissa % divisor != 0) continue;
    mantissa /= divisor;
    exponent += zero_count;
  }
  return {static_cast<int64_t>(mantissa) * (key_ < 0 ? -1 : 1), exponent};
}

Cost Cost::Parse(std::string_view text) {
  std::string_view rest = text;
  const bool is_negative = ConsumeSign(rest);

  uint64_t significand = 0;
  int64_t significant_digit_count = 0;  // From the first nonzero digit.
  bool has_excess_digit = false;
  size_t length = 0;
  const auto consume_digits = [&] {
    const size_t start = length;
    for (; length < rest.size() && IsDigit(rest[length]); ++length) {
      if (significant_digit_count < kMaxDigitCount) [[likely]] {
        significand = significand * 10 + (rest[length] - '0');
      } else {
        has_excess_digit |= rest[length] != '0';
      }
      significant_digit_count += significand != 0 ? 1 : 0;
    }
    return static_cast<int64_t>(length - start);
  };
  const int64_t integer_digit_count = consume_digits();
  int64_t fraction_digit_count = 0;
  if (length < rest.size() && rest[length] == '.') {
    ++length;
    fraction_digit_count = consume_digits();
  }
  if (integer_digit_count + fraction_digit_count == 0) RejectCost(text, "is not a decimal number");
  const int64_t exponent =
      ParseExponent(rest.substr(length), text) + significant_digit_count - fraction_digit_count - 1;

  if (significand == 0) return {};
  if (has_excess_digit) RejectCost(text, "has more than 17 significant digits");
  const uint64_t mantissa =
      significand * kPowersOfTen[std::max<int64_t>(kMaxDigitCount - significant_digit_count, 0)][0];
  if (std::abs(exponent) > kMaxExponent || (exponent == kMaxExponent && mantissa > kMinMantissa)) {
    RejectCost(text, "is out of range: the magnitude must be zero or between 1e-20 and 1e20");
  }
  const int64_t key = EncodeMagnitude({mantissa, static_cast<int>(exponent)});
  return FromKey(is_negative ? -key : key);
}

char* Cost::WriteText(char* output) const {
  if (key_ == 0) return std::fill_n(output, 1, '0');
  if (key_ < 0) *output++ = '-';
  const auto [mantissa, exponent] = DecodeMagnitude(key_);
  const uint64_t high_word = SplitDigits(mantissa / kWordScale % kWordScale);
  const uint64_t low_word = SplitDigits(mantissa % kWordScale);
  std::array<char, size_t{2} * kMaxDigitCount> digits{
      static_cast<char>('0' + mantissa / kMinMantissa)};
  StoreDigits(high_word, &digits[1]);
  StoreDigits(low_word, &digits[9]);
  const int point_index = exponent + 1;
  if (point_index < 1 || point_index > kMaxDigitCount) {
    return WritePositional({digits.data(), kMaxDigitCount}, point_index, output);
  }
  // Copies of a fixed size need no branches.
  std::memcpy(output, digits.data(), kMaxDigitCount);
  output[point_index] = '.';
  std::memcpy(output + point_index + 1, &digits[point_index], kMaxDigitCount - 1);
  const int zero_count =
      low_word != 0 ? std::countl_zero(low_word) / 8 : 8 + std::countl_zero(high_word) / 8;
  const int digit_count = kMaxDigitCount - zero_count;
  return output + (digit_count > point_index ? digit_count + 1 : point_index);
}

std::string Cost::ToString() const {
  SPANTREE_CHECK(key_ == 0 || DecodeMagnitude(key_).exponent <= kMaxExponent, "key={}", key_);
  std::array<char, kMaxTextLength> text;
  return {text.data(), WriteText(text.data())};
}

TotalCost TotalCost::Parse(std::string_view text) {
  constexpr size_t kMaxIntegerDigitCount = 40;
  std::string_view rest = text;
  const bool is_negative = ConsumeSign(rest);
  const std::string_view integer = rest.substr(0, rest.find('.'));
  const std::string_view fraction = rest.substr(std::min(integer.size() + 1, rest.size()));
  std::string digits = fmt::format("{}{:0<{}}", integer, fraction, kTotalFractionDigitCount);
  if (integer.empty() || integer.size() > kMaxIntegerDigitCount ||
      fraction.size() > kTotalFractionDigitCount || !std::ranges::all_of(digits, IsDigit)) {
    RejectCost(text, "is not a total in positional notation");
  }
  Uint256 units = 0;
  for (const char digit : digits) units = units * 10 + (digit - '0');
  if (is_negative) units = ~units + 1;
  TotalCost total;
  export_bits(units, total.limbs_.begin(), 64, /*msv_first=*/false);
  return total;
}

void TotalCost::Add(Cost cost) { AddKey(cost.key(), limbs_); }

void TotalCost::Subtract(Cost cost) { AddKey(-cost.key(), limbs_); }

// The mantissas of each exponent are summed first, which saves most of the wide multiplications.
void TotalCost::AddAll(std::span<const Cost> costs) {
  constexpr size_t kMaxTermCount = INT64_MAX / (10 * kMinMantissa);
  std::array<int64_t, kPowersOfTen.size()> sums{};
  for (size_t begin = 0; begin < costs.size(); begin += kMaxTermCount) {
    uint64_t used_exponents = 0;
    for (const Cost cost : costs.subspan(begin, std::min(kMaxTermCount, costs.size() - begin))) {
      if (cost.key() == 0) continue;
      const auto [mantissa, exponent] = DecodeMagnitude(cost.key());
      sums[exponent + kMaxExponent] += static_cast<int64_t>(mantissa) * (cost.key() >> 63 | 1);
      used_exponents |= uint64_t{1} << (exponent + kMaxExponent);
    }
    for (; used_exponents != 0; used_exponents &= used_exponents - 1) {
      const int index = std::countr_zero(used_exponents);
      const int64_t sum = std::exchange(sums[index], 0);
      AddLimbs(MultiplyLimbs(kPowersOfTen[index], std::abs(sum)), sum < 0, limbs_);
    }
  }
}

void TotalCost::Add(const TotalCost& other) {
  AddLimbs(other.limbs_, /*negates_term=*/false, limbs_);
}

void TotalCost::Subtract(const TotalCost& other) {
  AddLimbs(other.limbs_, /*negates_term=*/true, limbs_);
}

std::string TotalCost::ToString() const {
  Uint256 units;
  import_bits(units, limbs_.begin(), limbs_.end(), 64, /*msv_first=*/false);
  if (units == 0) return "0";
  const bool is_negative = bit_test(units, 255);
  const std::string digits = (is_negative ? ~units + 1 : units).str();
  std::array<char, 96> text{'-'};
  const int point_index = static_cast<int>(digits.size()) - kTotalFractionDigitCount;
  return {text.data(), WritePositional(digits, point_index, &text[is_negative ? 1 : 0])};
}

}  // namespace spantree
