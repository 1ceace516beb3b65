// Column mappings, numbered rows, site names, repeated ids and GeoJSON.
#include <gmock/gmock.h>

#include <boost/json.hpp>
#include <random>
#include <sstream>

#include "format/csv_conversion.h"
#include "format/csv_writer.h"
#include "format/distinct_link_ids.h"
#include "format/duplicate_finder.h"
#include "format/geojson.h"
#include "format/json_responses.h"
#include "format/random_updates.h"
#include "format/site_fields.h"
#include "graph/check.h"
#include "graph/parallel_for.h"

namespace spantree {
namespace {

using testing::HasSubstr;

std::string ConvertRows(std::string_view text, const std::string& mapping = "",
                        uint64_t first_link_id = 1) {
  return ConvertCsv(text, {.layout = {mapping}, .first_link_id = LinkId(first_link_id)});
}

TEST(ColumnMappingTest, SelectsColumnsByTitle) {
  EXPECT_EQ(ConvertRows("A;B;Length, km;cost\n2;3;4,5;9\n", "site_a=a,site_b=B,cost=Length, km"),
            "1,2,3,4.5\n");
  EXPECT_EQ(ConvertRows("id,to,from,cost\n7,2,3,4\n", "link_id=", 5), "5,3,2,4\n");
  EXPECT_EQ(ConvertRows("id,to,cost\n7,2,4\n", "site_a=id"), "1,7,2,4\n");
  EXPECT_EQ(ConvertRows("from,to,长度,价格\n2,3,4,5\n", "cost=价格"), "1,2,3,5\n");
}

TEST(ColumnMappingTest, ErrorsNameTheColumnAndTheFix) {
  const std::string text = "From,To,km\n2,3,4\n2,3,\n";
  EXPECT_THAT(ConvertRows(text), HasSubstr("--columns 'cost=TITLE'"));
  EXPECT_THAT(ConvertRows(text, "cost=miles"), HasSubstr(R"(has no column "miles")"));
  EXPECT_THAT(ConvertRows(text, "price=km"), HasSubstr("expected FIELD=TITLE"));
  EXPECT_THAT(ConvertRows(text, "cost=km,link_id=km"), HasSubstr("maps two fields"));
  EXPECT_EQ(
      ConvertRows(text, "cost=km"),
      R"(error: line 3 (row 2): cost is missing; fill in the value or remove the row (column 3, "km"))");
  EXPECT_THAT(ConvertRows("from,to,cost\n2,3,4\n2,3,4\n", "", UINT64_MAX), HasSubstr("64 bits"));
  EXPECT_THAT(ConvertRows("op,cost\nreprice,4\n"), HasSubstr("no column link_id"));
}

TEST(ColumnMappingTest, UnquotedCommaInACostIsRefusedBeforeAnEmptyColumn) {
  const std::string header = "from,to,cost,note\n";
  EXPECT_THAT(ConvertRows(header + "1,2,3,5,\n"), HasSubstr("may continue in the next field"));
  EXPECT_THAT(ConvertRows(header + "1,2,3,500.25,\n"), HasSubstr("may continue in the next field"));
  EXPECT_EQ(ConvertRows(header + "1,2,3,5,\n1,2,3,x,\n1,2,3.5,5,\n"),
            "1,1,2,3\n2,1,2,3\n3,1,2,3.5\n");
}

TEST(SiteNamesTest, FirstRowDecidesWhetherAWordIsAName) {
  const std::string header(kGraphCsvHeader);
  const std::string rows = "1,A,a,1\n2,007,7,1\n3,7.5,18446744073709551616,1\n";
  EXPECT_EQ(ConvertRows(header + rows), rows);
  EXPECT_THAT(ConvertRows(header + "1,2,3,1\n" + rows), HasSubstr("--site-names"));
  EXPECT_THAT(ConvertRows(header + "1,2,x,1\n"), HasSubstr("--site-names"));
  EXPECT_THAT(ConvertRows(header + "1,1.2E+15,1.3E+15,1\n"), HasSubstr("lost digits"));
  for (const char* separator : {" ", "'", "\u2019", "\u00a0", "\u202f"}) {
    EXPECT_THAT(ConvertRows(fmt::format("{0}1,1{1}234,2{1}345,1\n", header, separator)),
                testing::Eq("1,1234,2345,1\n"));
  }
  for (const char* site :
       {"", "1.23E+15", "1,23e+15", "#N/A", "nan", "K\xf6ln", "a\nb", "A\u00a0"}) {
    EXPECT_THAT(ConvertRows(fmt::format("{}{}4,A,\"{}\",1\n", header, rows, site)),
                testing::AllOf(HasSubstr("line 5 (row 4): site_b"), HasSubstr("(column 3")));
  }
}

TEST(SiteNamesTest, NamesRoundTripThroughCsvAndJsonAndAreNeverFormulas) {
  const std::vector<std::string> parts = {"a", "0", "1", "'", "\"", ",", ";",
                                          "=", "+", "-", "@", "\\", "ö", "x y"};
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::string name;
    for (uint64_t count = 1 + random() % 4; count > 0; --count)
      name += parts[random() % parts.size()];
    SiteNameCollector collector(/*has_literal_names=*/true);
    const SiteNameTable& names = collector.table();
    const Link link = MakeLink(1, ParseSite("site_a", name, &collector).value, 2, "-3");
    std::string text(kGraphCsvHeader);
    AppendNamedCsvRows({&link, 1}, names, text);
    ASSERT_THAT(text, testing::Not(testing::ContainsRegex("\n1,\"?[-=+@]")));
    ASSERT_EQ(CsvReader(text, {.site_names = &collector}).ReadUpdates(1).at(0).link, link) << text;
    std::string json;
    AppendLinkJson(link, json);
    ASSERT_EQ(boost::json::parse(InsertSiteNames(json, names)).at("site_a"), name.c_str());
  }
}

TEST(SiteNamesTest, QueryDoesNotTakeAnUnknownNameForACollidingOne) {
  SiteResolver resolver{.stored_names = SiteNameTable()};
  const SiteId id = resolver.stored_names->AddName("site-12855586");
  EXPECT_EQ(resolver.ResolveSite("site_a", "site-12855586"), id);
  EXPECT_EQ(resolver.ResolveSite("site_a", "10"), SiteId(10));
  EXPECT_THROW(resolver.ResolveSite("site_a", "site-34307493"), InputError);
}

TEST(DuplicateFinderTest, FindsExactlyTheRepeatedIdInMemoryAndInSpilledBlocks) {
  std::mt19937_64 random(1);
  for (size_t ids_per_block = 1; ids_per_block < 20; ++ids_per_block) {
    std::vector<LinkId> ids(3000);
    for (LinkId& id : ids) id = LinkId(random());
    DuplicateFinder finder(ids_per_block);
    finder.AddIds(ids);
    ASSERT_EQ(finder.FindDuplicate(1), std::nullopt);
    const LinkId repeated_id = ids[random() % ids.size()];
    finder.AddIds({&repeated_id, 1});
    ASSERT_EQ(finder.FindDuplicate(2), repeated_id);
  }
}

TEST(DistinctLinkIdsTest, RefusesEveryEarlierIdAndNoOther) {
  std::mt19937_64 random(1);
  std::vector<LinkId> ids = {LinkId(UINT64_MAX)};
  for (uint64_t id = 0; id < 5000; ++id) ids.insert(ids.end(), {LinkId(id), LinkId(random())});
  DistinctLinkIds distinct_ids;
  distinct_ids.AddIds(ids);
  size_t row_number = ids.size();
  for (const LinkId& id : ids) {
    try {
      distinct_ids.AddIds({&id, 1});
      FAIL() << "link_id=" << id;
    } catch (const InputError& error) {
      ASSERT_EQ(error.what(), fmt::format("row {}: link_id {} appears twice; {}", ++row_number, id,
                                          kRepeatedLinkIdRemedy));
    }
  }
}

TEST(DistinctLinkIdsTest, NamesTheFirstRepeatedRowOnSeveralThreads) {
  std::vector<LinkId> ids(30'000);
  for (size_t index = 0; index < ids.size(); ++index) ids[index] = LinkId(index % 20'000);
  SetComputeThreadCount(3);
  for (size_t first_id = 0; first_id < 10; ++first_id) {
    EXPECT_THAT([&] { DistinctLinkIds().AddIds(std::span(ids).subspan(first_id)); },
                testing::ThrowsMessage<InputError>(
                    testing::StartsWith(fmt::format("row 20001: link_id {} ", first_id))));
  }
  SetComputeThreadCount(1);
}

// Returns the geometry of a link, or the error.
std::string FormatGeometry(const std::string& sites, SiteId site_a = SiteId(1)) {
  std::istringstream input("Sites\nID;Name;Lat;Lon\n" + sites);
  std::string feature;
  try {
    GeoJsonWriter(input).AppendFeatures(std::array{MakeLink(9, site_a.value, 2, "1")}, {}, feature);
  } catch (const InputError& error) {
    return error.what();
  }
  return feature.substr(feature.find("\"geometry\""));
}

TEST(GeoJsonTest, PositionsAreLongitudeFirstAndCutAtTheAntimeridian) {
  EXPECT_THAT(FormatGeometry("1;A;50,5;6\n2;A;-1;7.25\n"), HasSubstr("[[6,50.5],[7.25,-1]]"));
  EXPECT_THAT(FormatGeometry("1;A;10;170\n2;B;50;-150\n", HashSiteName("A")),
              HasSubstr("[[[170,10],[180,20]],[[-180,20],[-150,50]]]"));
}

TEST(GeoJsonTest, FindsASiteByItsComposedName) {
  EXPECT_THAT(FormatGeometry("1;O\u0308;1;2\n2;B;3;4\n", HashSiteName("\u00d6")),
              HasSubstr("[[2,1],[4,3]]"));
}

TEST(GeoJsonTest, NeverGuessesAPosition) {
  EXPECT_THAT(FormatGeometry("1;A;1;1\n2;A;2;2\n", HashSiteName("A")), HasSubstr(":null"));
  EXPECT_THAT(FormatGeometry("1;A;1;1\n"), HasSubstr(":null"));
  EXPECT_THAT(FormatGeometry("1;A;1;1\n1;B;2;2\n"),
              HasSubstr(R"(line 4: site_id "1" appears twice)"));
  for (const char* latitude : {"5623000", "", "nan", "50N"}) {
    EXPECT_THAT(FormatGeometry(fmt::format("1;A;{};1\n", latitude)), HasSubstr("line 3: latitude"));
  }
}

TEST(GeoJsonTest, SiteWithTwoMissingCoordinatesHasNoPosition) {
  for (const char* position : {";", "NA;NA", "None;None", "nan;nan", "-999;-999"}) {
    const std::string rows = fmt::format("1;A;1;2\n2;B;3;4\n3;C;{}\n", position);
    EXPECT_THAT(FormatGeometry(rows), HasSubstr("[[2,1],[4,3]]"));
    EXPECT_THAT(FormatGeometry(rows, SiteId(3)), HasSubstr(":null"));
  }
  EXPECT_THAT(FormatGeometry("1;A;-1;-9\n2;B;3;4\n"), HasSubstr("[[-9,-1],[4,3]]"));
}

TEST(PlannerFilesTest, TabsBeforeAQuotedFieldAreDropped) {
  EXPECT_EQ(
      ConvertCsv("from,\tto,\tcost\n\"Aue\",\t\"Hof\",\t1\n\t\"Hof\", \t \"Ulm, D\",\t\"2\"\n"),
      "1,Aue,Hof,1\n2,Hof,\"Ulm, D\",2\n");
  for (const char* text : {"from\tnote\tto\tcost\n\"Aue\"\t\t\"Hof\"\t1\n",
                           "\t\"first\nnote\"\tfrom\tto\tcost\n0\tx\tAue\tHof\t1\n",
                           "\t\"Duct 4\"\"\n(type)\"\tfrom\tto\tcost\n0\tx\tAue\tHof\t1\n",
                           "from,to,owner,type,cost\nAue,\tHof,\t\",\t\",\t1\n",
                           "from,to,cost,note\nAue,\tHof,\t1,\t\"\n"}) {
    EXPECT_EQ(ConvertCsv(text), "1,Aue,Hof,1\n") << text;
  }
}

TEST(PlannerFilesTest, DelimitersOfAnotherDialectAreNoPartOfAName) {
  for (const char* text :
       {"cost,from,to;;\n1,Aue,Hof;;\n", "cost;from;to,\n1;Aue;Hof,\n",
        "cost,from,to;;\n1,\"Aue\",\"Hof\";;\n", ";from,to,cost\n;Aue,Hof,1\n"}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("line 2", "but the delimiter is")) << text;
  }
  for (const char* text : {"cost,from,to;;\n1,Aue,Hof\n", "cost,from,to,note;;\n1,Aue,Hof,x;;\n",
                           "cost;from;to;;\n1;Aue;Hof;;\n"}) {
    EXPECT_EQ(ConvertCsv(text), "1,Aue,Hof,1\n") << text;
  }
  EXPECT_EQ(ConvertCsv("cost,from,to\n1,Aue,Hof;\n"), "1,Aue,\"Hof;\",1\n");
}

TEST(PlannerFilesTest, CostWithACurrencyMakesItsAliasAmbiguous) {
  for (const std::string title :
       {"Cost (EUR)", "cost USD", "COST [kEUR]", "Cost in EUR", "Cost centre", "cost_eur",
        "cost:Double", "unitPrice", "EURCost", "costs2027", "price", "totalcost", "UNITPRICE"}) {
    const std::string text = "from,to," + title + ",Weight\n5,6,1,40\n";
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("both name cost", title));
    EXPECT_EQ(ConvertRows(text, "cost=" + title), "1,5,6,1\n");
    EXPECT_EQ(ConvertRows(text, "cost=weight"), "1,5,6,40\n");
    EXPECT_EQ(ConvertCsv("from,to," + title + ",cost\n5,6,1,40\n"), "1,5,6,40\n");
  }
  for (const std::string title : {"Costa", "priced", "accosted"})
    EXPECT_EQ(ConvertCsv("from,to," + title + ",Weight\n5,6,1,40\n"), "1,5,6,40\n") << title;
}

TEST(PlannerFilesTest, HexColorBesideWordsIsNoComment) {
  const std::string table = "color,from,to,cost\n#ff0000,5,6,1\n";
  EXPECT_EQ(ConvertCsv(table + "blue,6,7,1\n"), "1,5,6,1\n2,6,7,1\n");
  for (const char* row : {"ffffff,6,7,1\n", "xy0001,6,7,1\n"})
    EXPECT_THAT(ConvertCsv(table + row), IsErrorWith("line 2 seems to be commented out")) << row;
  EXPECT_THAT(ConvertCsv("from,to,cost\nAue,Hof,1\n#ff0000,Hof,2\n"), IsErrorWith("commented out"));
}

TEST(PlannerFilesTest, TitleLineWithALabelAsItsLinkIdIsNoRow) {
  const std::string table = "link_id;site_a;site_b;cost\n1;5;6;7\n";
  EXPECT_EQ(ConvertCsv("Project:;FTTH North;Year:;2024\n" + table), "1,5,6,7\n");
  EXPECT_THAT(ConvertCsv("L2;Aue;Hof;2024\n" + table), IsErrorWith("the header follows the row"));
}

TEST(PlannerFilesTest, SingleLineWithCrLfShowsTheDecimalPointOfAnEarlierExport) {
  EXPECT_EQ(ConvertCsv(std::string(kGraphCsvHeader) + "1,5,6,950\n2,6,7,1.251\r\n"),
            "1,5,6,950\n2,6,7,1.251\n");
}

}  // namespace
}  // namespace spantree
