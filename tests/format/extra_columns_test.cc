#include "format/csv_conversion.h"

namespace spantree {
namespace {

std::string FormatTable(std::string_view titles, std::string_view first_values,
                        std::string_view second_values) {
  return fmt::format("from,to,cost,{}\n1,2,{}\n2,3,{}\n", titles, first_values, second_values);
}

void ExpectRefusedUnlessIgnored(const std::string& text, const std::string& cause) {
  EXPECT_THAT(ConvertCsv(text), IsErrorWith("line 3", cause, "--ignore-extra-columns")) << text;
  EXPECT_THAT(ConvertCsv(text, {.ignores_extra_columns = true}),
              testing::StartsWith("1,1,2,6\n2,2,3,"));
}

TEST(ExtraColumnsTest, RefusesARowThatIsMarkedAsDeleted) {
  ExpectRefusedUnlessIgnored(FormatTable("todo", "6,keep", "7,Remove"), "has no column op");
  ExpectRefusedUnlessIgnored(FormatTable("Change type", "6,I", "7,D"), "has no column op");
  ExpectRefusedUnlessIgnored(FormatTable("is_deleted", "6,f", "7,t"), "would be stored");
  ExpectRefusedUnlessIgnored(FormatTable("deleted_at", "6,\\N", "7,2026-05-01"), "would be stored");
  ExpectRefusedUnlessIgnored(FormatTable("Active", "6,TRUE", "7,FALSE"), "would be stored");
}

TEST(ExtraColumnsTest, RefusesACostThatAnotherColumnChanges) {
  ExpectRefusedUnlessIgnored(FormatTable("reverse_cost", "6,-1", "-1,7"), "negative cost -1");
  ExpectRefusedUnlessIgnored(FormatTable("rcost", "6,8", "7,6.5"), "less than the cost 7");
  ExpectRefusedUnlessIgnored(FormatTable("Currency", "6,EUR", "7,USD"), "one unit");
  ExpectRefusedUnlessIgnored(FormatTable("cost_unit", "6,km", "700,m"), "one unit");
  EXPECT_THAT(
      ConvertCsv(FormatTable("reverse_cost", "6,6", "7,-1"), {.layout = {"cost=reverse_cost"}}),
      IsErrorWith("negative cost -1"));
}

TEST(ExtraColumnsTest, ValuesTellUnitsFromCounts) {
  for (const char* title : {"unit_name", "Unit code", "units"}) {
    ExpectRefusedUnlessIgnored(FormatTable(title, "6,km", "700,m"), "one unit");
    ExpectRefusedUnlessIgnored(FormatTable(title, "6,Miles", "700,feet"), "one unit");
    ExpectRefusedUnlessIgnored(FormatTable(title, "6,EUR", "7,USD"), "one unit");
    for (const char* values : {"7,km", "7,KM", "7,NA", "7,"})
      EXPECT_EQ(ConvertCsv(FormatTable(title, "6,km", values)), "1,1,2,6\n2,2,3,7\n");
    EXPECT_EQ(ConvertCsv(FormatTable(title, "6,12", "7,40")), "1,1,2,6\n2,2,3,7\n");
  }
}

TEST(ExtraColumnsTest, RefusesAnyTwoCurrencies) {
  for (const char* title : {"unit_code", "W\u00e4hrung", "Devise", "curr"}) {
    for (const std::string currency : {"HUF", "ron", "KRW", "XOF", "TEUR", "\u20b9", "R$"})
      ExpectRefusedUnlessIgnored(FormatTable(title, "6,EUR", "700," + currency), "one unit");
    EXPECT_EQ(ConvertCsv(FormatTable(title, "6,HUF", "7,HUF")), "1,1,2,6\n2,2,3,7\n");
  }
}

TEST(ExtraColumnsTest, RefusesACostThatMayContinueInAColumnOfText) {
  ExpectRefusedUnlessIgnored(FormatTable("Comments", "6,", "7,25"), "\"7,25\" is one cost");
  ExpectRefusedUnlessIgnored(FormatTable("year,remark", "6,2020,", "7,25,2021"),
                             "\"7,25\" is one cost");
  ExpectRefusedUnlessIgnored(FormatTable("owner", "6,city", "7,25"), "unquoted decimal comma");
  ExpectRefusedUnlessIgnored(FormatTable("owner", "6,5", "7,city"), "\"6,5\" is one cost");
  ExpectRefusedUnlessIgnored(FormatTable("note", "6.0,", "7,250.5"), "thousands separator");
}

TEST(ExtraColumnsTest, IgnoresOtherColumns) {
  for (const std::string& text :
       {FormatTable("capacity", "6,10", "7,400"), FormatTable("capacity", "6,NA", "7,400"),
        FormatTable("type", "6,feeder", "7,drop"), FormatTable("note", "6,12", "7.0,x"),
        FormatTable("note", "6,\"12\"", "7,"), FormatTable("unit,deleted", "6,km,0", "7,km,"),
        FormatTable("reverse_cost", "6,-1", "7,7")}) {
    EXPECT_EQ(ConvertCsv(text), "1,1,2,6\n2,2,3,7\n") << text;
  }
  EXPECT_EQ(ConvertCsv(FormatTable("note", "-1,subsidy", "7,")), "1,1,2,-1\n2,2,3,7\n");
}

}  // namespace
}  // namespace spantree
