#include <random>

#include "format/csv_conversion.h"

namespace spantree {
namespace {

// Returns the costs separated by spaces, or the error.
std::string ConvertCosts(char delimiter, const std::vector<std::string>& costs,
                         const CsvOptions& options = {}) {
  std::string text = fmt::format("from{0}to{0}cost\n", delimiter);
  for (const std::string& cost : costs) text += fmt::format("1{0}2{0}\"{1}\"\n", delimiter, cost);
  std::string rows = ConvertCsv(text, options);
  if (rows.starts_with("error")) return rows;
  std::string result;
  for (CsvTokenizer tokenizer(rows); tokenizer.ReadRecord();)
    result.append(" ").append(tokenizer.fields()[3]);
  return result.substr(1);
}

TEST(CsvNumbersTest, ReadsUnambiguousCostsOfAnyLocaleWithAnyDelimiter) {
  const std::vector<std::pair<std::string, char>> locales = {
      {",", '.'},      {".", ','}, {" ", ','},      {"\u00a0", ','},
      {"\u202f", ','}, {"'", '.'}, {"\u2019", '.'}, {"", ','}};
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    const auto& [thousands_separator, decimal_separator] = locales[random() % locales.size()];
    std::vector<std::string> costs = {"1234.5"};
    for (int count = 0; count < 4; ++count) {
      const auto significand = static_cast<int64_t>(random()) >> (24 + random() % 38);
      costs.push_back(Cost::FromDecimal(significand, -static_cast<int>(random() % 4)).ToString());
    }
    std::ranges::shuffle(costs, random);
    std::string expected;
    for (std::string& cost : costs) {
      expected += " " + cost;
      size_t index = std::min(cost.find('.'), cost.size());
      std::ranges::replace(cost, '.', decimal_separator);
      while (index > (cost[0] == '-' ? 4U : 3U)) cost.insert(index -= 3, thousands_separator);
      if (cost[0] == '-' && round % 2 == 0) cost.replace(0, 1, "\u2212");
    }
    ASSERT_EQ(ConvertCosts(",;\t|"[random() % 4], costs), expected.substr(1));
  }
  EXPECT_EQ(ConvertCosts(';', {"12,34,567.5", "1e\u22122", "\u00a07\u00a0"}), "1234567.5 0.01 7");
}

TEST(CsvNumbersTest, AmbiguousCostNeedsAnotherRowOrTheOption) {
  for (const char delimiter : {',', ';', '\t', '|'}) {
    for (const std::string cost : {"2.750", "2,750"}) {
      const bool has_point = cost[1] == '.';
      EXPECT_THAT(ConvertCosts(delimiter, {"640", cost}), IsErrorWith("line 3", "ambiguous"));
      EXPECT_THAT(ConvertCosts(delimiter, {cost, "640"}),
                  IsErrorWith("line 2", "--decimal-separator"));
      EXPECT_THAT(ConvertCosts(delimiter, {has_point ? "0,5" : "0.5", cost}),
                  IsErrorWith("ambiguous"));
      EXPECT_EQ(ConvertCosts(delimiter, {"640", cost, has_point ? "0.5" : "0,5"}), "640 2.75 0.5");
      EXPECT_EQ(ConvertCosts(delimiter, {cost}, {DecimalSeparator::kPoint}),
                has_point ? "2.75" : "2750");
      EXPECT_EQ(ConvertCosts(delimiter, {cost}, {DecimalSeparator::kComma}),
                has_point ? "2750" : "2.75");
    }
  }
  EXPECT_THAT(ConvertCosts('\t', {"2.751", "3.125"}), IsErrorWith("ambiguous"));
}

TEST(CsvNumbersTest, PointBetweenCommasIsAmbiguousBesideAnInteger) {
  for (std::vector<std::string> costs :
       {std::vector<std::string>{"640", "2.751"}, {"1.251", "-640"}, {"2.750", "0"}}) {
    EXPECT_THAT(ConvertCosts(',', costs), IsErrorWith("ambiguous", "--decimal-separator point"));
    costs.insert(costs.end(), 5000, "7");
    costs.emplace_back("0.125");
    EXPECT_THAT(ConvertCosts(',', costs), testing::EndsWith(" 7 0.125"));
  }
}

TEST(CsvNumbersTest, PointBetweenCommasIsDecimalWithoutAnInteger) {
  EXPECT_EQ(ConvertCosts(',', {"12.345", "7.001"}), "12.345 7.001");
  EXPECT_EQ(ConvertCosts(',', {"640.000", "2.750"}), "640 2.75");
  EXPECT_THAT(ConvertCosts(';', {"12.345", "7.001"}), IsErrorWith("ambiguous"));
}

TEST(CsvNumbersTest, PlaceholderCostOfADeleteDoesNotMakeThePointAmbiguous) {
  const std::string text = "op,id,from,to,cost\nput,1,5,6,1.251\n";
  for (const char* row : {"delete,2,,,0\n", "DELETE,2,0,0,0\n", "delete,2,-1,-1,-1\n"})
    EXPECT_EQ(ConvertCsv(text + row), "1,5,6,1.251\ndelete,2,,,\n") << row;
  for (const char* row : {"delete,2,6,7,950\n", "reprice,2,,,0\n"})
    EXPECT_THAT(ConvertCsv(text + row), IsErrorWith("ambiguous")) << row;
}

TEST(CsvNumbersTest, IntegerBeyondTheLookaheadMakesThePointAmbiguous) {
  std::string text(kGraphCsvHeader);
  for (int id = 10; text.size() < 2 * CsvTokenizer::kMaxRecordBytes; ++id)
    text += fmt::format("{},5,6,1.251\n", id);
  EXPECT_THAT(ConvertCsv(text + "1,5,6,950\n"), IsErrorWith("ambiguous", "--decimal-separator"));
  for (const char* rows : {"1,5,6,950\n2,5,6,0.5\n", "1,5,6,0.5\n2,5,6,950\n"})
    EXPECT_TRUE(ConvertCsv(text + rows) == text.substr(kGraphCsvHeader.size()) + rows) << rows;
}

TEST(CsvNumbersTest, PointIsDecimalInTheEncodingOfTheApi) {
  const CsvOptions options{.is_api_encoding = true};
  EXPECT_EQ(ConvertCosts(',', {"640", "2.751"}, options), "640 2.751");
  EXPECT_EQ(ConvertCosts(',', {"640.000", "2.750"}, options), "640 2.75");
  EXPECT_THAT(ConvertCosts(',', {"640", "2.750"}, options), IsErrorWith("ambiguous"));
}

TEST(CsvNumbersTest, OrdinaryLineEndsAreNotTheMarkerOfAnExport) {
  for (const char* text : {"link_id,site_a,site_b,cost\r\n1,5,6,950\r\n2,6,7,1.251\r\n",
                           "link_id,site_a,site_b,cost\n1,5,6,1.251\r\n2,6,7,950\r\n"}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("ambiguous")) << text;
  }
}

TEST(CsvNumbersTest, RefusesMalformedAndContradictoryCosts) {
  for (const char* cost : {"1,25.5", "1.2.3", "12 34", "1 234.567.8", "1234,567.5", "0,123.5",
                           "1,234,5", "5\u00b2", "$5", "5 km", "1.234 567", "1.25.000"}) {
    EXPECT_THAT(ConvertCosts(';', {cost}), IsErrorWith("is not a decimal number; write it like"))
        << cost;
  }
  EXPECT_THAT(ConvertCosts(';', {"NA"}), IsErrorWith("missing-value marker"));
  for (const char* cost : {"2.5", "1,250.5", "1,250,000"}) {
    EXPECT_THAT(ConvertCosts(';', {"2,5", cost}),
                IsErrorWith("line 3", "decimal separator is the comma"));
    EXPECT_THAT(ConvertCosts(';', {"1.250.000", cost}),
                IsErrorWith("line 3", "decimal separator is the comma"));
  }
}

TEST(CsvNumbersTest, RoundsHalfToEvenOnlyOnRequest) {
  EXPECT_THAT(ConvertCosts(',', {"0.66666666666666666667"}), IsErrorWith("--round-costs"));
  EXPECT_EQ(ConvertCosts(',',
                         {"0.066666666666666666667", "-9.999999999999999995e2",
                          "1.00000000000000005", "1.00000000000000015", "1.000000000000000050001",
                          "123456789012345678901e-2", "0.0000000000000000000", "2.5"},
                         {.rounds_costs = true}),
            "0.066666666666666667 -1000 1 1.0000000000000002 1.0000000000000001 "
            "1234567890123456800 0 2.5");
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    const double value =
        std::ldexp(static_cast<double>(random() >> 11), -static_cast<int>(random() % 70));
    ASSERT_EQ(Cost::Parse(RoundCost(fmt::format("{:.70f}", value))),
              Cost::Parse(fmt::format("{:.16e}", value)));
  }
}

TEST(CsvNumbersTest, ReadsFormattedIdsUnlessTheyMayBeRounded) {
  const auto convert_id = [](std::string_view id) {
    return ConvertCsv(fmt::format("id;from;to;cost\n{0};{0};1;1\n", id));
  };
  for (const auto& [text, expected] : {std::pair("7,0", 7),
                                       {"7.00", 7},
                                       {"7 000", 7000},
                                       {"1,234,567", 1'234'567},
                                       {"3e+05", 300'000},
                                       {"4.200000000000000000e+01", 42},
                                       {"0.000e+00", 0},
                                       {"1.23E+02", 123}}) {
    EXPECT_EQ(convert_id(text), fmt::format("{0},{0},1,1\n", expected));
  }
  for (const char* text :
       {"1.23457e+06", "1.2E+07", "1.20e+09", "1e+15", "9.007199254740992000e+15", "1e+999"}) {
    EXPECT_THAT(convert_id(text), IsErrorWith("may have lost digits")) << text;
  }
  for (const char* text : {"7.000", "7,000", "10.100.200.250", "1 234 567 890 123 450", "7 000,5",
                           "7.5", "-7.0", "7e-01"}) {
    EXPECT_THAT(convert_id(text), IsErrorWith("is not an unsigned")) << text;
  }
  EXPECT_EQ(ConvertCsv("from;to;cost\n7.000;7,000;1\n", {DecimalSeparator::kComma}),
            "1,7000,7,1\n");
}

TEST(CsvNumbersTest, ReadsAnAbbreviatedIdOnlyIfTheInputShowsThatIdsAreExact) {
  const std::string row = "5;1.2e+07;1\n";
  EXPECT_THAT(ConvertCsv("from;to;cost\n" + row + "1e+06;999999;1\n"),
              IsErrorWith("line 2", "may have lost digits"));
  for (const std::string& text :
       {"\"from\";\"to\";\"cost\"\n" + row, "from;to;cost\n" + row + "5;1000001;1\n",
        "from;to;cost\n5;1e+05;1\n" + row, "from;to;cost\n12000001;5;1\n" + row}) {
    EXPECT_THAT(ConvertCsv(text), testing::HasSubstr(",5,12000000,1\n")) << text;
  }
}

}  // namespace
}  // namespace spantree
