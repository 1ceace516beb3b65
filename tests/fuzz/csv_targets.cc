#include <boost/algorithm/string/split.hpp>
#include <boost/json/parse.hpp>
#include <sstream>

#include "format/csv_reader.h"
#include "format/csv_writer.h"
#include "format/geojson.h"
#include "format/json_responses.h"
#include "format/random_updates.h"
#include "format/site_fields.h"
#include "fuzz/fuzz_target.h"
#include "graph/check.h"

namespace spantree::fuzz {
namespace {

std::string FormatUpdatesCsv(std::span<const Update> updates) {
  std::string text(kUpdatesCsvHeader);
  AppendUpdatesCsvRows(updates, text);
  return text;
}

std::string GenerateCsv(Random& random) {
  constexpr std::array kDialects = {
      "link_id,site_a,site_b,cost\n1,2,3,4.5\n22,33,44,55\n333,444,555,0.666\n4444,5555,6666,7777\n"
      "55555,66666,77777,8888.8\n666666,777777,888888,999999\n",
      "\xef\xbb\xbfTitle\r\n\r\nWeight;Source;note;Target;LINK_ID\r\n\"1,5\";2;\"a\"\"\nb\";3;"
      "4\r\n",
      "link_id\tfrom\tto\tcost\n 1 \t2\t3\t-1.5e3\n\t\t\t\n",
      " id | from | to | cost | reverse_cost\n----+---\n1e+05|2,0|3|1.250|-1\n2|3|4|1.250,5|2 "
      "000\n(2 rows)\n",
      "change,id,from,to,cost,note,unit\nadd,1,2,3,\u22124,x,km\n,2,3,4,1'250.5,7,km\n"};
  if (random() % 2 == 0) return kDialects[random() % kDialects.size()];
  return FormatUpdatesCsv(GenerateUpdates(4, random()));
}

// Reading text, reading a stream and skipping rows have separate code, and must agree.
bool CheckCsv(std::string_view input) {
  const auto updates = TryParse<InputError>([&] { return CsvReader(input).ReadUpdates(SIZE_MAX); });
  RowSummary summary;
  const auto row_count =
      TryParse<InputError>([&] { return CsvReader(input).SkipRows(SIZE_MAX, summary); });
  FUZZ_EXPECT(row_count.has_value() == updates.has_value());
  // A stream reader allocates 4 MiB, which is too slow for every input.
  if (input.size() % 32 == 0) {
    std::istringstream stream((std::string(input)));
    FUZZ_EXPECT(updates ==
                TryParse<InputError>([&] { return CsvReader(stream).ReadUpdates(SIZE_MAX); }));
  }
  if (!updates) return false;
  const auto get_id = [](const Update& update) { return update.link.id; };
  FUZZ_EXPECT(std::ranges::equal(*updates, summary.link_ids, {}, get_id));
  FUZZ_EXPECT(summary.has_only_puts == EncodesOnlyPuts(EncodeUpdates(*updates)));
  const std::string text = FormatUpdatesCsv(*updates);
  FUZZ_EXPECT(CsvReader(text, {DecimalSeparator::kPoint}).ReadUpdates(SIZE_MAX) == updates);
  return true;
}

std::string GeneratePlainRow(Random& random) {
  const Link link = GenerateUpdates(1, random())[0].link;
  const std::string row =
      fmt::format("{},{},{},{}.25\n", link.id, link.site_a, link.site_b, random() % 1000);
  return (random() % 2 == 0 ? "put," : "") + row + std::string(100, '\n');
}

// The two fast paths accept only what the general field parser does, and with its result.
bool CheckPlainRow(std::string_view input) {
  const PlainCsvDialect dialect{!input.empty() && input[0] >= 'a', /*has_decimal_point=*/true};
  Update update;
  const size_t length = ParsePlainCsvRow(input, dialect, update);
  LinkId link_id;
  const size_t measured_length = MeasurePlainCsvRow(input, dialect, link_id);
  FUZZ_EXPECT(measured_length == 0 || (measured_length == length && link_id == update.link.id));
  if (length == 0) return false;
  FUZZ_EXPECT(length == input.find('\n') + 1);
  const std::string_view row = input.substr(0, input.find_first_of("\r\n"));
  std::vector<std::string_view> fields;
  boost::split(fields, row, [](char character) { return character == ','; });
  if (!dialect.has_op_column) fields.insert(fields.begin(), "put");
  FUZZ_EXPECT(fields.size() <= kUpdateFieldNames.size());
  fields.resize(kUpdateFieldNames.size());
  FUZZ_EXPECT(ParseUpdate(fields) == update);
  return true;
}

std::string GenerateNamedCsv(Random& random) {
  return fmt::format("source,target,weight\nK\xc3\xb6ln,\"a,\"\"b\",1\n'=x,{},2.5\n", random());
}

// Names survive an export and a second import, and stay text in JSON.
bool CheckNamesRoundTrip(std::string_view input, const CsvOptions& input_options) {
  SiteNameCollector collector;
  const SiteNameTable& names = collector.table();
  const auto read_links = [&](std::string_view text, CsvOptions options) {
    options.first_link_id = LinkId(1);
    options.site_names = &collector;
    std::vector<Link> links;
    CsvReader reader(text, options);
    for (const Update& update : reader.ReadUpdates(SIZE_MAX)) links.push_back(update.link);
    return links;
  };
  const auto links = TryParse<InputError>([&] { return read_links(input, input_options); });
  if (!links) return false;
  std::string text(kGraphCsvHeader);
  GraphCsvWriter().AppendRows(*links, names, text);
  FUZZ_EXPECT(read_links(text, {}) == links);
  for (const Link& link : *links) {
    const std::string_view name = names.FindName(link.site_a);
    if (name.empty()) continue;
    text.clear();
    AppendLinkJson(link, text);
    FUZZ_EXPECT(boost::json::parse(InsertSiteNames(text, names)).at("site_a").as_string() == name);
  }
  return true;
}

bool CheckNamedCsv(std::string_view input) {
  CheckNamesRoundTrip(
      input.substr(input.find('\n') + 1),
      {.layout = {.column_mapping = "site_a=1,site_b=2,cost=3", .has_header = false},
       .rounds_costs = true});
  return CheckNamesRoundTrip(input, {});
}

std::string GenerateSitesCsv(Random& random) {
  return fmt::format("id,name,lon,lat\n1,\"a\"\"\",{}.5,50\n2,b,-179,-1e1\n", random() % 180);
}

bool CheckSitesCsv(std::string_view input) {
  std::istringstream stream((std::string(input)));
  auto writer = TryParse<InputError>([&] { return GeoJsonWriter(stream); });
  if (!writer) return false;
  std::string feature;
  bool has_geometry = false;
  try {
    has_geometry = writer->AppendFeatures(std::array{MakeLink(1, 1, 2, "1")}, {}, feature).empty();
  } catch (const InputError& error) {
    // Only a site in the name column can be ambiguous.
    FUZZ_EXPECT(std::string_view(error.what()).find(" as the name on line ") != input.npos);
    return false;
  }
  FUZZ_EXPECT(boost::json::parse(feature).at("geometry").is_object() == has_geometry);
  return true;
}

}  // namespace

std::vector<Target> GetCsvTargets() {
  return {{"csv", GenerateCsv, CheckCsv},
          {"csv_plain_row", GeneratePlainRow, CheckPlainRow},
          {"csv_names", GenerateNamedCsv, CheckNamedCsv},
          {"csv_sites", GenerateSitesCsv, CheckSitesCsv}};
}

}  // namespace spantree::fuzz
