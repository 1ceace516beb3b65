// Compares the cost parser with a reference that only moves digits within strings.
#include <regex>

#include "fuzz/fuzz_target.h"
#include "graph/check.h"
#include "graph/cost.h"

namespace spantree::fuzz {
namespace {

// std::regex recurses once per character.
constexpr size_t kMaxTextBytes = 100;

// Returns the text without exponent or superfluous zeros, or nullopt for an invalid cost.
std::optional<std::string> NormalizeCost(const std::string& text) {
  static const std::regex pattern(R"(([+-]?)([0-9]*)(?:\.([0-9]*))?(?:[eE]([+-]?[0-9]+))?)");
  std::smatch match;
  if (!std::regex_match(text, match, pattern)) return std::nullopt;
  std::string digits = match.str(2) + match.str(3);
  if (digits.empty()) return std::nullopt;
  const size_t first_index = digits.find_first_not_of('0');
  if (first_index == digits.npos) return "0";
  digits = digits.substr(first_index, digits.find_last_not_of('0') + 1 - first_index);

  // The value is 0.digits * 10^point_index.
  const int64_t exponent =
      std::clamp(std::strtol(match.str(4).c_str(), nullptr, 10), -1000L, 1000L);
  const int64_t point_index = match.length(2) - static_cast<int64_t>(first_index) + exponent;
  if (digits.size() > 17 || point_index < -19 || point_index > (digits == "1" ? 21 : 20)) {
    return std::nullopt;
  }
  if (point_index <= 0) {
    digits.insert(0, "0." + std::string(-point_index, '0'));
  } else if (point_index < std::ssize(digits)) {
    digits.insert(point_index, ".");
  } else {
    digits.resize(point_index, '0');
  }
  return (match.str(1) == "-" ? "-" : "") + digits;
}

std::string GenerateCost(Random& random) {
  std::string text = std::array{"", "-", "+"}[random() % 3];
  text += fmt::format("{}.", random() % 100'000'000);
  text += fmt::format("{:09}", random() % 1'000'000'000);
  if (random() % 2 == 0) text += fmt::format("e{}", static_cast<int>(random() % 23) - 11);
  return text;
}

bool CheckCost(std::string_view input) {
  input = input.substr(0, kMaxTextBytes);
  const auto cost = TryParse<InputError>([&] { return Cost::Parse(input); });
  const std::optional<std::string> expected_text = NormalizeCost(std::string(input));
  FUZZ_EXPECT(cost.has_value() == expected_text.has_value());
  if (!cost) return false;
  FUZZ_EXPECT(cost->ToString() == expected_text && Cost::IsValidKey(cost->key()));
  const auto [significand, exponent] = cost->ToDecimal();
  FUZZ_EXPECT(Cost::FromDecimal(significand, exponent) == cost);
  TotalCost total;
  total.Add(*cost);
  FUZZ_EXPECT(total.ToString() == expected_text && TotalCost::Parse(*expected_text) == total);
  return true;
}

}  // namespace

std::vector<Target> GetCostTargets() { return {{"cost", GenerateCost, CheckCost}}; }

}  // namespace spantree::fuzz
