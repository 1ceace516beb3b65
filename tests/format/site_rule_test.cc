// A site's text means the same site in every format.
#include <boost/algorithm/string/replace.hpp>
#include <random>
#include <regex>
#include <set>
#include <sstream>

#include "format/csv_conversion.h"
#include "format/geojson.h"
#include "format/json_requests.h"
#include "format/random_updates.h"
#include "format/site_fields.h"
#include "format/unicode_text.h"

namespace spantree {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

SiteNameCollector MakeCollector(const std::string& stored_name, bool has_literal_names = false) {
  return SiteNameCollector(has_literal_names,
                           [=](std::string_view name) { return name == stored_name; });
}

TEST(SiteRuleTest, QueryNeverReadsAnUnknownNameAsAnId) {
  SiteResolver resolver{.stored_names = SiteNameTable()};
  for (const char* name : {"01067", "00", "12.0", "012.0"}) {
    EXPECT_THAT([&] { resolver.ResolveSite("site_a", name); },
                ThrowsMessage<InputError>(HasSubstr("or a stored site name")));
    const SiteId expected = resolver.stored_names->AddName(name);
    EXPECT_EQ(resolver.ResolveSite("site_a", name), expected);
  }
  EXPECT_EQ(resolver.ResolveSite("site_a", "0"), SiteId(0));
}

TEST(SiteRuleTest, JsonStringIsNeverReadAsAnotherId) {
  const auto parse_site = [](std::string_view value) {
    return ParseUpdatesRequest(
               fmt::format(
                   R"({{"updates":[{{"op":"put","link_id":1,"site_a":{},"site_b":2,"cost":1}}]}})",
                   value))
        .updates.at(0)
        .link.site_a;
  };
  for (const char* value : {"12", "12.0", R"("12")"}) EXPECT_EQ(parse_site(value), SiteId(12));
  for (const char* value : {R"("012")", R"("12.0")"}) {
    EXPECT_THAT([&] { parse_site(value); }, ThrowsMessage<InputError>(HasSubstr("names=true")));
  }
  EXPECT_THROW(parse_site("9007199254740992.0"), InputError);
  EXPECT_THAT([&] { parse_site("false"); },
              ThrowsMessage<InputError>(HasSubstr("site_a must be a string or a number")));
}

TEST(SiteRuleTest, QueryRefusesAFieldThatItDoesNotUse) {
  for (const char* query : {R"("type":"total","site_a":1)", R"("type":"total","link_id":1)",
                            R"("type":"in_tree","link_id":1,"site_b":2)",
                            R"("type":"path_max","link_id":1,"site_a":1,"site_b":2)"}) {
    EXPECT_THAT([&] { ParseQueriesRequest(fmt::format(R"({{"queries":[{{{}}}]}})", query)); },
                ThrowsMessage<InputError>(HasSubstr("must be empty for type")));
  }
}

TEST(SiteRuleTest, LeadingZeroIsDroppedOnlyOnRequest) {
  const std::string text = "link_id,site_a,site_b,cost\n1,007,00,1\n";
  EXPECT_THAT(ConvertCsv(text), IsErrorWith("leading zero"));
  EXPECT_EQ(CsvReader(text).ReadUpdates(1).at(0).link, MakeLink(1, 7, 0, "1"));
  EXPECT_THAT(ConvertCsv("from,to,cost\n1,007.0,1\n"), IsErrorWith("--site-names"));
}

TEST(SiteRuleTest, StoredNameNeedsNoOptionAmongIds) {
  for (const std::string name : {"Aachen", "A", "01067", "3-4"}) {
    const std::string rows = "1,5,6,1\n2,6," + name + ",1\n";
    const std::string text = std::string(kGraphCsvHeader) + rows;
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("line 3"));
    EXPECT_EQ(ConvertCsv(text, {}, MakeCollector(name)), rows);
  }
  EXPECT_THAT(ConvertCsv("from,to,cost\n1,NA,1\n", {}, MakeCollector("NA")),
              IsErrorWith("missing-value marker"));
}

TEST(SiteRuleTest, LiteralNamesAreComposedUnlessStoredAsWritten) {
  const std::string text = "from,to,cost\nNone,Forli\u0300,1\n";
  EXPECT_EQ(ConvertCsv(text, {}, MakeCollector("", true)), "1,None,Forl\u00ec,1\n");
  EXPECT_EQ(ConvertCsv(text, {}, MakeCollector("Forli\u0300", true)), "1,None,Forli\u0300,1\n");
}

TEST(SiteRuleTest, LiteralNamesAreNotMergedByComposition) {
  const auto convert_sites = [](const std::string& sites, const std::string& stored_name = "") {
    return ConvertCsv("from,to,cost\n" + sites + ",1\n", {}, MakeCollector(stored_name, true));
  };
  for (const char* sites : {"Ko\u0308ln,K\u00f6ln", "K\u00f6ln,Ko\u0308ln", "A\u030a,\u212b"})
    EXPECT_THAT(convert_sites(sites), IsErrorWith("equal in Unicode NFC")) << sites;
  EXPECT_EQ(convert_sites("Ko\u0308ln,Ko\u0308ln"), "1,K\u00f6ln,K\u00f6ln,1\n");
  EXPECT_EQ(convert_sites("K\u00f6ln,Ko\u0308ln", "Ko\u0308ln"), "1,K\u00f6ln,Ko\u0308ln,1\n");
}

TEST(SiteRuleTest, ExportOfANumericNameIsNeverReadAsAnId) {
  const std::vector<std::string> sites = {"7", "12,0", "1,200,000", "1,5", "18446744073709551616"};
  for (const std::string& site_a : sites) {
    for (const std::string& site_b : sites) {
      SiteNameCollector names(/*has_literal_names=*/true);
      const std::array links = {MakeLink(1, ParseSite("site_a", site_a, &names).value,
                                         ParseSite("site_b", site_b, &names).value, "1")};
      std::string text(kGraphCsvHeader);
      GraphCsvWriter().AppendRows(links, names.table(), text);
      std::string expected;
      AppendNamedCsvRows(links, names.table(), expected);
      EXPECT_EQ(ConvertCsv(text, {}, MakeCollector("", true)), expected);
      EXPECT_THAT(ConvertCsv(text), testing::AnyOf(expected, IsErrorWith("--literal-names")));
    }
  }
}

TEST(SiteRuleTest, QuotedColumnsAreNotTheMarkerOfAnExport) {
  const std::string header(kGraphCsvHeader);
  const std::string id_row = "1,\"5\",\"6\",1\n";
  for (const char* site : {"014", "-14", "14.5", "x"}) {
    const std::string row = fmt::format("2,\"6\",\"{}\",1\n", site);
    EXPECT_THAT(ConvertCsv(fmt::format("{}{}{}", header, id_row, row)), IsErrorWith("line 3"));
    EXPECT_THAT(ConvertCsv(fmt::format("{}{}{}", header, row, id_row)), IsErrorWith("line 2"));
  }
  EXPECT_EQ(ConvertCsv(header + id_row + "2,\"12.0\",\"1 400\",1\n"), "1,5,6,1\n2,12,1400,1\n");
}

// Replaces the leading zero of a cost by the CRLF with which earlier builds marked its line.
std::string ConvertToCrLfMarker(const std::string& text) {
  static const std::regex marked_cost(R"(,("?-?)0([1-9]\d*\.\d{3}"?)\n)");
  return std::regex_replace(text, marked_cost, ",$1$2\r\n");
}

TEST(SiteRuleTest, EveryExportIsReadBackWithoutAnOption) {
  const std::vector<std::string> sites = {"7",  "0",    "10115", "01067", "Aachen", "3-4",
                                          "=x", "a\"b", "1.5",   "# x",   "-5",     "Halle, S"};
  const std::vector<std::string> costs = {"950", "1.251", "-2.304", "999.001", "1234", "4.5"};
  std::mt19937_64 random(1);
  for (int round = 0; round < 5000; ++round) {
    SiteNameCollector collector;
    GraphCsvWriter writer(round % 2 == 0 ? GraphCsvWriter::PointMarker::kLeadingZero
                                         : GraphCsvWriter::PointMarker::kTrailingZero);
    std::string text(kGraphCsvHeader);
    std::vector<Link> links;
    const auto draw_site = [&] {
      return ParseSite("site_a", sites[random() % sites.size()], &collector).value;
    };
    for (uint64_t part_count = 1 + random() % 3; part_count > 0; --part_count) {
      const size_t start = links.size();
      for (uint64_t link_count = random() % 3; link_count > 0; --link_count)
        links.push_back(
            MakeLink(links.size(), draw_site(), draw_site(), costs[random() % costs.size()]));
      writer.AppendRows(std::span(links).subspan(start), collector.table(), text);
    }
    std::string expected;
    AppendNamedCsvRows(links, collector.table(), expected);
    ASSERT_EQ(ConvertCsv(text), expected) << text;
    ASSERT_EQ(ConvertCsv(ConvertToCrLfMarker(text)), expected) << text;
  }
}

class CrLfMarkerTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(SiteRuleTest, CrLfMarkerTest, testing::Bool());

TEST_P(CrLfMarkerTest, ExportKeepsSpellingsThatCompositionWouldMerge) {
  // The names with one first letter are equal in NFC.
  const std::vector<std::string> sites = {"Ko\u0308ln", "K\u00f6ln", "A\u030a, S", "\u00c5, S",
                                          "=o\u0308",   "=\u00f6",   "Bonn",       "7"};
  const std::vector<std::string> costs = {"950", "1.251", "4.5"};
  std::mt19937_64 random(1);
  for (int round = 0; round < 5000; ++round) {
    SiteNameTable names;
    std::set<size_t> site_indices;
    const auto draw_site = [&] {
      const size_t index = *site_indices.insert(random() % sites.size()).first;
      return sites[index] == "7" ? 7 : names.AddName(sites[index]).value;
    };
    std::vector<Link> links;
    for (uint64_t link_count = 1 + random() % 3; link_count > 0; --link_count)
      links.push_back(MakeLink(link_count, draw_site(), draw_site(), costs[random() % 3]));
    std::string text(kGraphCsvHeader);
    GraphCsvWriter(round % 2 == 0 ? GraphCsvWriter::PointMarker::kLeadingZero
                                  : GraphCsvWriter::PointMarker::kTrailingZero)
        .AppendRows(links, names, text);
    if (GetParam()) text = ConvertToCrLfMarker(text);
    std::string expected;
    AppendNamedCsvRows(links, names, expected);
    const auto is_stored = [&](std::string_view name) {
      return names.FindName(HashSiteName(name)) == name;
    };
    ASSERT_EQ(ConvertCsv(text, {}, SiteNameCollector(false, is_stored)), expected) << text;
    const auto has_both_spellings = [&](size_t index) {
      return site_indices.contains(index) && site_indices.contains(index + 1);
    };
    SiteNameCollector literal_names(/*has_literal_names=*/true, is_stored);
    ASSERT_EQ(ConvertCsv(text, {}, std::move(literal_names)), expected) << text;
    std::string expected_if_literal = expected;
    for (const size_t index : {0, 2, 4}) {
      if (!has_both_spellings(index))
        boost::replace_all(expected_if_literal, sites[index], sites[index + 1]);
    }
    ASSERT_EQ(ConvertCsv(text, {}, MakeCollector("", true)), expected_if_literal) << text;
    if (std::ranges::any_of(std::array{0, 2, 4}, has_both_spellings)) {
      ASSERT_THAT(ConvertCsv(text), IsErrorWith("equal in Unicode NFC", "--literal-names")) << text;
    } else {
      ASSERT_EQ(ConvertCsv(text), ConvertToNfc(expected)) << text;
    }
  }
}

TEST(SiteRuleTest, ExportKeepsItsMarkersIfItsLineEndsAreConverted) {
  for (const char* line_end : {"\r\n", "\r"}) {
    const auto convert_rows = [&](const char* rows) {
      return ConvertCsv(
          boost::replace_all_copy(std::string(kGraphCsvHeader) + rows, "\n", line_end));
    };
    EXPECT_EQ(convert_rows("1,\"7\",\"Aue\",9\n2,Hof,3,1\n"), "1,7,Aue,9\n2,Hof,3,1\n");
    EXPECT_EQ(convert_rows("1,5,6,950\n2,6,7,1.2510\n"), "1,5,6,950\n2,6,7,1.251\n");
    EXPECT_THAT(convert_rows("1,Aue,Ko\u0308ln,\"1\"\n2,Aue,K\u00f6ln,2\n"),
                IsErrorWith("equal in Unicode NFC"));
  }
}

TEST(SiteRuleTest, LastOfSeveralLinesWithCrLfIsNoMarkerOfAnExport) {
  for (const std::string header :
       {"link_id,site_a,site_b,cost\n", "link_id,site_a,site_b,cost\r\n"}) {
    for (const char* rows : {"1,5,6,950\r\n2,6,7,1.251\r\n", "1,Aue,Hof,950\r\n2,Hof,7,1.251\r\n"})
      EXPECT_THAT(ConvertCsv(header + rows), IsErrorWith("is ambiguous")) << header << rows;
  }
}

TEST(SiteRuleTest, OrdinaryFileMayMixComposedAndDecomposedNames) {
  for (const char* rows :
       {"1,Bonn,Ko\u0308ln,5\n2,Bonn,K\u00f6ln,7\n",
        "1,\"Bonn\",\"Ko\u0308ln\",5\n2,\"Bonn\",\"K\u00f6ln\",7\n",
        "\"1\",\"Bonn\",\"Ko\u0308ln\",\"5\"\n\"2\",\"Bonn\",\"K\u00f6ln\",\"7\"\n",
        "1,Bonn,Ko\u0308ln,\"5,0\"\n2,Bonn,K\u00f6ln,\"7,0\"\n"}) {
    EXPECT_EQ(ConvertCsv(std::string(kGraphCsvHeader) + rows),
              "1,Bonn,K\u00f6ln,5\n2,Bonn,K\u00f6ln,7\n");
  }
}

TEST(SiteRuleTest, OrdinaryQuotesDoNotMakeADamagedIdAName) {
  const std::string header(kGraphCsvHeader);
  for (const std::string& text :
       {header + "1,5,6,1\n2,6,\"x, y\",1\n", header + "1,5,6,1\n\"2\",\"6\",\"x\",\"1\"\n",
        std::string("\"link_id\",\"site_a\",\"site_b\",\"cost\"\n1,5,6,1\n2,\"6\",\"x\",1\n")}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("line 3", "--site-names")) << text;
  }
  EXPECT_EQ(ConvertCsv(header + "1,\"1,200,000\",\"1,300,000\",1\n"), "1,1200000,1300000,1\n");
}

// Returns the feature of a link from `site` to the last row, or the error.
std::string LocateSite(const std::string& rows, SiteId site, bool drops_leading_zeros = false) {
  std::istringstream input("id|name|lon|lat\n99|Last|0|0\n" + rows);
  std::string feature;
  try {
    GeoJsonWriter(input, {}, {}, drops_leading_zeros)
        .AppendFeatures(std::array{MakeLink(9, site.value, 99, "1")}, {}, feature);
  } catch (const InputError& error) {
    return error.what();
  }
  return feature;
}

TEST(SiteRuleTest, SitesFileResolvesBothColumnsLikeAnImport) {
  const auto is_located = HasSubstr("[[6,50],[0,0]]");
  for (const std::string name : {"01067", "10-20", "3E", "10.0.0.1"}) {
    EXPECT_THAT(LocateSite(name + "||6|50\n", HashSiteName(name)), is_located) << name;
    EXPECT_THAT(LocateSite("1|" + name + "|6|50\n", HashSiteName(name)), is_located) << name;
  }
  for (const std::string id : {"100000", "1e+05", "100000.0", "1.00000e+05"}) {
    EXPECT_THAT(LocateSite(id + "||6|50\n", SiteId(100'000)), is_located) << id;
  }
  EXPECT_THAT(LocateSite("01067||6|50\n", SiteId(1067)), HasSubstr(":null"));
  EXPECT_THAT(LocateSite("01067||6|50\n", SiteId(1067), /*drops_leading_zeros=*/true), is_located);
  EXPECT_THAT(LocateSite("1|1|6|50\n2|1|7|51\n(3 rows)\n", SiteId(1)), is_located);
  EXPECT_THAT(LocateSite("1||\u22126,5|50\n", SiteId(1)), HasSubstr("[[-6.5,50],[0,0]]"));
}

TEST(SiteRuleTest, SitesFileTakesANumericNameForAnIdOnlyOnRequest) {
  for (const std::string name : {"7", "7.0"})
    EXPECT_THAT(LocateSite("3|" + name + "|6|50\n", SiteId(7)), HasSubstr("--columns site_id="));
  for (const auto& [columns, expected] :
       {std::pair("site_id=", "[[6,50],[0,0]]"), {"name=", ":null"}}) {
    std::istringstream input("id|name|lon|lat\n99|99|0|0\n3|7|6|50\n");
    std::string feature;
    GeoJsonWriter(input, {columns})
        .AppendFeatures(std::array{MakeLink(9, 7, 99, "1")}, {}, feature);
    EXPECT_THAT(feature, HasSubstr(expected));
  }
}

TEST(SiteRuleTest, SitesFileRefusesQuotesThatHideARow) {
  EXPECT_THAT(LocateSite("1|\"|6|50\n2|\"|7|51\n", SiteId(1)), HasSubstr("ditto marks"));
}

TEST(SiteRuleTest, SitesFileRefusesASiteThatTwoColumnsClaim) {
  for (const char* rows : {"1|Aachen|6|50\n3|1|13|52\n", "3|1|13|52\n1|Aachen|6|50\n"}) {
    EXPECT_THAT(LocateSite(rows, SiteId(1)), HasSubstr("--columns name="));
    EXPECT_THAT(LocateSite(rows, SiteId(3)), HasSubstr("[[13,52],[0,0]]"));
  }
}

}  // namespace
}  // namespace spantree
