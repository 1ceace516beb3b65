#include "graph/cost.h"

#include <gmock/gmock.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <random>

#include "graph/check.h"

namespace spantree {
namespace {

using boost::multiprecision::cpp_int;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct Sample {
  Cost cost;
  cpp_int units;  // Of 1e-36.
};

Sample GenerateSample(std::mt19937_64& random) {
  const std::string digits =
      std::to_string(random() % 99'999'999'999'999'999 + 1).substr(0, random() % 17 + 1);
  const int64_t significand = std::stoll(digits) * (random() % 2 == 0 ? 1 : -1);
  const int exponent = static_cast<int>(random() % 40) - 19 - static_cast<int>(digits.size());
  return {Cost::FromDecimal(significand, exponent), significand * pow(cpp_int(10), exponent + 36)};
}

cpp_int ConvertToUnits(const std::string& text) {
  cpp_int units = 0;
  for (const char character : text) {
    if (character != '-' && character != '.') units = units * 10 + (character - '0');
  }
  const size_t point_index = text.find('.');
  const size_t fraction_length = point_index == text.npos ? 0 : text.size() - point_index - 1;
  return units * pow(cpp_int(10), 36 - fraction_length) * (text[0] == '-' ? -1 : 1);
}

TEST(CostTest, PrintsCanonicalText) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"-0.00e999999999999999999999", "0"},
      {"+001.50", "1.5"},
      {".5", "0.5"},
      {"5.", "5"},
      {"12E+2", "1200"},
      {"0.0012e1", "0.012"},
      {"1e20", "100000000000000000000"},
      {"1234567890123456700.000", "1234567890123456700"},
      {"-1.2345678901234567e-20", "-0.000000000000000000012345678901234567"}};
  for (const auto& [text, expected] : cases) EXPECT_EQ(Cost::Parse(text).ToString(), expected);
}

TEST(CostTest, RejectsWhatItCannotRepresentExactly) {
  const auto expect_error = [](std::string_view text, const char* reason) {
    EXPECT_THAT([&] { Cost::Parse(text); }, ThrowsMessage<InputError>(HasSubstr(reason))) << text;
  };
  for (const char* text : {"", "-", ".", "e5", "1e", "1e+", "NaN", "inf", "1,5", "1.2.3", " 1"}) {
    expect_error(text, "not a decimal number");
  }
  expect_error("1.00000000000000001", "17 significant digits");
  for (const char* text : {"1.0000000000000001e20", "9.9e-21", "1e18446744073709551616"}) {
    expect_error(text, "out of range");
  }
}

TEST(CostTest, KeyOrderAndTextMatchArbitraryPrecisionArithmetic) {
  std::mt19937_64 random(1);
  Sample previous;
  for (int i = 0; i < 20'000; ++i) {
    const Sample sample = GenerateSample(random);
    ASSERT_EQ(ConvertToUnits(sample.cost.ToString()), sample.units);
    ASSERT_EQ(Cost::Parse(sample.cost.ToString()), sample.cost);
    ASSERT_EQ(sample.cost < previous.cost, sample.units < previous.units);
    previous = sample;
  }
}

TEST(TotalCostTest, MatchesArbitraryPrecisionArithmetic) {
  std::mt19937_64 random(2);
  for (int round = 0; round < 2'000; ++round) {
    TotalCost total;
    cpp_int expected = 0;
    for (int i = 0; i < round % 10; ++i) {
      const Sample added = GenerateSample(random);
      const Sample subtracted = GenerateSample(random);
      total.Add(added.cost);
      total.Subtract(subtracted.cost);
      expected += added.units - subtracted.units;
    }
    ASSERT_EQ(ConvertToUnits(total.ToString()), expected);
    ASSERT_EQ(TotalCost::Parse(total.ToString()), total);
  }
}

TEST(TotalCostTest, AddsSpansAndTotalsLikeSingleCosts) {
  std::mt19937_64 random(3);
  for (int round = 0; round < 300; ++round) {
    // The largest mantissas of one exponent would overflow a 64-bit sum.
    std::vector<Cost> costs(round, Cost::Parse(round % 2 == 0 ? "9.9999999999999999" : "-9.9"));
    for (int i = 0; i < round % 50; ++i) costs.push_back(GenerateSample(random).cost);
    costs.emplace_back();
    TotalCost expected;
    for (const Cost cost : costs) expected.Add(cost);
    TotalCost total;
    total.AddAll(costs);
    ASSERT_EQ(total, expected);

    total.Add(expected);
    for (const Cost cost : costs) total.Subtract(cost);
    ASSERT_EQ(total, expected);
    total.Subtract(expected);
    ASSERT_EQ(total, TotalCost());
  }
}

TEST(CostTest, FromDecimalEqualsParsingAtEveryPowerOfTwoAndTen) {
  for (const int64_t base : {2, 10}) {
    for (int64_t power = 1; power < 100'000'000'000'000'000; power *= base) {
      for (const int64_t significand : {power - 1, power, power + 1, -power}) {
        for (const int exponent : {-20, -4, 0, 3}) {
          ASSERT_EQ(Cost::FromDecimal(significand, exponent),
                    Cost::Parse(fmt::format("{}e{}", significand, exponent)));
        }
      }
    }
  }
}

}  // namespace
}  // namespace spantree
