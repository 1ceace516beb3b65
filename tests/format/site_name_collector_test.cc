#include "format/csv_conversion.h"
#include "format/site_fields.h"

namespace spantree {
namespace {

using Names = std::vector<std::string>;

// Returns the canonical rows of a star with these sites.
std::string FormatRows(const Names& sites) {
  SiteNameTable names;
  std::string rows = "0,Core,Edge,1\n";
  LinkId id;
  for (const std::string& site : sites) {
    id = id + 1;
    const Link link{.id = id, .site_a = names.AddName("Core"), .site_b = names.AddName(site)};
    AppendNamedCsvRows({&link, 1}, names, rows);
  }
  return rows;
}

// Makes the two passes of an HTTP request.
std::string ConvertSites(const Names& sites, const Names& stored_names = {},
                         bool has_literal_names = false) {
  SiteResolver resolver;
  const SiteNameCollector collector(
      has_literal_names, [&](std::string_view name) { return resolver.LookUpName(name); });
  const std::string text = std::string(kGraphCsvHeader) + FormatRows(sites);
  std::string result = ConvertCsv(text, {}, collector);
  if (result.starts_with("error") || resolver.name_ids.empty()) return result;
  resolver.stored_names.emplace();
  for (const std::string& name : stored_names) {
    if (std::ranges::count(resolver.name_ids, HashSiteName(name)) > 0)
      resolver.stored_names->AddName(name);
  }
  return ConvertCsv(text, {}, collector);
}

void ExpectAcceptedOnlyIfStoredOrLiteral(const Names& sites, const std::string& cause) {
  EXPECT_THAT(ConvertSites(sites),
              IsErrorWith(fmt::format("line {} ", sites.size() + 2), cause, "--literal-names"));
  EXPECT_EQ(ConvertSites(sites, sites), FormatRows(sites));
  EXPECT_EQ(ConvertSites(sites, {}, /*has_literal_names=*/true), FormatRows(sites));
}

TEST(SiteNameCollectorTest, RefusesMissingValueMarkers) {
  const Names markers = {"NA",    "na",     "N/A",  "n.a.",    "#N/A",      "#NA",     "<NA>",
                         "\\N",   "NULL",   "Null", "(null)",  "[NULL]",    "None",    "nil",
                         "NaN",   "-nan",   "NaT",  "missing", "undefined", "(blank)", "-",
                         "--",    "\u2014", ".",    "?",       "#NUM!",     "#WERT!",  "#NV",
                         "#####", "-9999",  "Inf"};
  for (const std::string& name : markers)
    ExpectAcceptedOnlyIfStoredOrLiteral({name}, "missing-value marker");
}

TEST(SiteNameCollectorTest, AcceptsNamesThatNoProgramWritesForAMissingValue) {
  const Names names = {"Nan", "Nat", "NAT", "Na", "Nil"};
  EXPECT_EQ(ConvertSites(names, {}, /*has_literal_names=*/false), FormatRows(names));
}

TEST(SiteNameCollectorTest, SiteCodeWithoutLettersGetsTheRemedyForNames) {
  for (const std::string site : {"198.51.100.7", "40-017", "3.1.4", "3.1", "12-E1", "+49 30"}) {
    EXPECT_THAT(ConvertCsv("from,to,cost\n" + site + ",1,1\n"), IsErrorWith("--site-names"));
    EXPECT_EQ(ConvertSites({site}, {}, /*has_literal_names=*/false), FormatRows({site}));
  }
}

TEST(SiteNameCollectorTest, AcceptsAStoredNameThatIsTooLongInNfc) {
  std::string name;
  while (name.size() < 240) name += "\u0958";  // NFC doubles its 3 bytes.
  for (const bool has_literal_names : {false, true}) {
    EXPECT_EQ(ConvertSites({name, name}, {name}, has_literal_names), FormatRows({name, name}));
    EXPECT_THAT(ConvertSites({name}, {}, has_literal_names),
                testing::HasSubstr("longer than 255 bytes"));
  }
}

TEST(SiteNameCollectorTest, RefusesFormattedIds) {
  const Names formatted_ids = {"12.0",  "12.00",   "12,0",        "12.",         "+12",   "1e5",
                               "1e+05", "1.2E+01", "1.23457E+11", "1,250",       "1.250", "1 250",
                               "1'250", "'12",     "=\"12\"",     "\uff11\uff12"};
  for (const std::string& name : formatted_ids)
    ExpectAcceptedOnlyIfStoredOrLiteral({name}, "formatted number");
}

TEST(SiteNameCollectorTest, RefusesInvisibleDifferences) {
  const std::vector<std::pair<std::string, std::string>> spellings = {
      {"Old\u00a0Mill", "U+00A0"},        {"Old\u202fMill", "U+202F"},
      {"Old\u3000Mill", "U+3000"},        {"Mill\u2003", "U+2003"},
      {"Mi\u200bll", "U+200B"},           {"Mi\u200dll", "U+200D"},
      {"Mi\u00adll", "U+00AD"},           {"\ufeffMill", "U+FEFF"},
      {"Mill\u200e", "U+200E"},           {"Mill\u2028", "U+2028"},
      {"Mill\xc2\x85", "U+0085"},         {"Mill\u3164", "U+3164"},
      {"Mill\ufe0f", "U+FE0F"},           {"M\ufffdhle", "U+FFFD"},
      {"Old  Mill", "consecutive spaces"}};
  for (const auto& [name, cause] : spellings) ExpectAcceptedOnlyIfStoredOrLiteral({name}, cause);
  ExpectAcceptedOnlyIfStoredOrLiteral({"Old Mill", "Old\u00a0Mill"}, "U+00A0");
}

TEST(SiteNameCollectorTest, RefusesLookAlikesOnlyTogether) {
  const std::vector<Names> pairs = {
      {"St John's", "St John\u2019s"}, {"East-1", "East\u20131"}, {"POP", "P\u041eP"},
      {"Office", "O\ufb03ce"},         {"B2", "\uff22\uff12"},    {"East\u20101", "East\u20131"}};
  for (const Names& pair : pairs) {
    ExpectAcceptedOnlyIfStoredOrLiteral(pair, "looks like the site");
    ExpectAcceptedOnlyIfStoredOrLiteral({pair[1], pair[0]}, "looks like the site");
    EXPECT_THAT(ConvertSites(pair, {pair[1]}), IsErrorWith("looks like the site"));
    EXPECT_EQ(ConvertSites({pair[1]}), FormatRows({pair[1]}));
  }
  EXPECT_THAT(ConvertSites({"East\u20131"}, {"East-1"}),
              IsErrorWith("has U+2013 where that has U+002D"));
}

TEST(SiteNameCollectorTest, ComposesAccentsUnlessTheDecomposedNameIsStored) {
  const std::string decomposed = "Mu\u0308hle";
  const std::string composed = "M\u00fchle";
  EXPECT_EQ(ConvertSites({decomposed, composed}), FormatRows({composed, composed}));
  for (const Names& sites : {Names{decomposed}, Names{decomposed, composed}}) {
    EXPECT_EQ(ConvertSites(sites, sites), FormatRows(sites));
  }
  SiteResolver resolver{.stored_names = SiteNameTable()};
  for (const std::string& name : {composed, decomposed}) {
    const SiteId expected = resolver.stored_names->AddName(name);
    EXPECT_EQ(resolver.ResolveSite("site_a", decomposed), expected);
  }
}

TEST(SiteNameCollectorTest, AcceptsOrdinaryNames) {
  const Names sites = {
      "Nantes",      "NA-1",     "Köln",
      "köln",        "Koln",     "A",
      "A'",          "#12",      "007",
      "1.5",         "12a",      "E1",
      "3-4",         "10.0.0.1", "192.168.100.200",
      "Москва",      "東京",     "\u062e\u0631\u0645\u200c\u0622\u0628\u0627\u062f",
      "\u260e\ufe0f"};
  EXPECT_EQ(ConvertSites(sites), FormatRows(sites));
}

TEST(SiteNameCollectorTest, AmongIdsAStoredNameIsNotTakenForAnId) {
  for (const std::string site : {"12.0", "12.00", "1e+05"}) {
    const SiteNameCollector collector(false, [&](std::string_view name) { return name == site; });
    EXPECT_THAT(ConvertCsv("from,to,cost\n1," + site + ",1\n", {}, collector),
                IsErrorWith("both an id and a stored name"));
  }
  EXPECT_THAT(ConvertCsv("from,to,cost\n1,NA,1\n"), IsErrorWith("missing-value marker"));
  EXPECT_THAT(ConvertCsv("from,to,cost\n1,2\u200b,1\n"), IsErrorWith("U+200B"));
}

}  // namespace
}  // namespace spantree
