#include "format/geojson.h"

#include <fmt/compile.h>

#include <boost/json/serialize.hpp>
#include <charconv>
#include <cmath>

#include "format/csv_writer.h"
#include "format/fields.h"
#include "format/site_fields.h"
#include "format/text_builder.h"
#include "format/unicode_text.h"
#include "graph/check.h"

namespace spantree {
namespace {

enum SiteField : uint8_t { kSiteIdField, kNameField, kLongitudeField, kLatitudeField };
constexpr auto kSiteFields =
    std::to_array<CsvField>({{"site_id", {"id", "nodeid"}},
                             {"name", {"sitename", "site", "node"}},
                             {"longitude", {"lon", "lng", "long", "x"}, CsvField::Kind::kNumber},
                             {"latitude", {"lat", "y"}, CsvField::Kind::kNumber}});

constexpr int kMaxLongitude = 180;
constexpr int kMaxLatitude = 90;

// No valid value has a thousands separator, so a comma is the decimal separator.
std::optional<double> TryParseDegrees(std::string_view text, int limit) {
  std::string number = ReplaceTypography(text);
  if (number.starts_with('+') && !number.starts_with("+-")) number.erase(0, 1);
  std::ranges::replace(number, ',', '.');
  double degrees = NAN;
  const char* const end = number.data() + number.size();
  if (std::from_chars(number.data(), end, degrees).ptr == end && std::abs(degrees) <= limit) {
    return degrees;
  }
  return std::nullopt;
}

double ParseDegrees(std::string_view field_name, std::string_view text, int limit) {
  if (const std::optional<double> degrees = TryParseDegrees(text, limit)) return *degrees;
  throw InputError(fmt::format("{0} {1} is not a number of WGS 84 degrees from -{2} to {2}",
                               field_name, QuoteValue(text), limit));
}

// Some markers, such as -1, are valid degrees too. A single marker may be in the wrong column.
bool IsMissingPosition(std::string_view longitude, std::string_view latitude) {
  return IsMissingValueMarker(longitude) && IsMissingValueMarker(latitude) &&
         !(TryParseDegrees(longitude, kMaxLongitude) && TryParseDegrees(latitude, kMaxLatitude));
}

}  // namespace

GeoJsonWriter::GeoJsonWriter(std::istream& sites_input, const CsvLayout& layout,
                             std::string_view encoding, bool drops_leading_zeros, bool is_pipe)
    : drops_leading_zeros_(drops_leading_zeros) {
  CsvTokenizer tokenizer(sites_input, encoding, is_pipe);
  CsvHeader header(tokenizer, kSiteFields, layout);
  if (!header.HasField(kNameField)) header.RequireField(kSiteIdField);
  header.RequireField(kLongitudeField);
  header.RequireField(kLatitudeField);
  while (tokenizer.ReadRecord()) {
    if (!header.IsRow(tokenizer.fields()) || header.ConsumeFooter(tokenizer, sites_.size()))
      continue;
    try {
      if (sites_.empty()) header.DetectFieldCount(tokenizer, /*is_first_row=*/true);
      header.CheckFieldCount(tokenizer);
      if (sites_.empty()) header.CheckRowsHaveNoNames(tokenizer);
      header.CheckQuotesHideNoRow(tokenizer, "remove the line break");
      AddSite(header, tokenizer);
    } catch (const InputError& error) {
      throw InputError(
          fmt::format("line {}: {}", tokenizer.line_number(), header.AppendColumn(error.what())));
    }
  }
}

// Returns the sites that `import` may have stored for `text`, the most likely first.
std::vector<SiteId> GeoJsonWriter::ListMeanings(std::string_view text) const {
  if (drops_leading_zeros_) text = RemoveLeadingZeros(text);
  if (const std::optional<SiteId> id = TryParseSiteId(text)) return {*id};
  if (text.empty()) return {};
  std::vector<SiteId> ids;
  if (const std::optional<uint64_t> id = number_format_.ParseFormattedId(text))
    ids.emplace_back(*id);
  ids.push_back(HashSiteName(text));
  if (const std::string composed_name = ConvertToNfc(text); composed_name != text)
    ids.push_back(HashSiteName(composed_name));
  return ids;
}

// A site is found by its id and by its name, because the graph may use either.
void GeoJsonWriter::AddSite(const CsvHeader& header, const CsvTokenizer& tokenizer) {
  const CsvRecord record = tokenizer.fields();
  const size_t index = sites_.size();
  const std::string_view longitude = header.GetValue(record, kLongitudeField);
  const std::string_view latitude = header.GetValue(record, kLatitudeField);
  const bool has_position = !IsMissingPosition(longitude, latitude);
  sites_.push_back({has_position ? ParseDegrees("longitude", longitude, kMaxLongitude) : NAN,
                    has_position ? ParseDegrees("latitude", latitude, kMaxLatitude) : NAN,
                    std::string(RemoveFormulaGuard(header.GetValue(record, kNameField))),
                    tokenizer.line_number()});
  CheckUtf8("name", sites_[index].name);
  const SiteField key_field = header.HasField(kSiteIdField) ? kSiteIdField : kNameField;
  const std::string_view key_name = kSiteFields[key_field].name;
  const std::string_view key = RemoveFormulaGuard(header.GetValue(record, key_field));
  if (!TryParseSiteId(key)) CheckSiteName(key_name, key);
  for (const SiteId id : ListMeanings(key)) {
    if (std::exchange(row_indices_[id].by_key, index) == RowIndices::kNone) continue;
    throw InputError(fmt::format("{} {} appears twice", key_name, QuoteValue(key)));
  }
  for (const SiteId id : ListMeanings(sites_[index].name)) {
    RowIndices& rows = row_indices_[id];
    rows.has_repeated_name = rows.by_name != RowIndices::kNone;
    // A row that has the site in both columns takes precedence.
    if (!rows.has_repeated_name || rows.by_key == index) rows.by_name = index;
  }
}

const GeoJsonWriter::Site* GeoJsonWriter::FindSite(SiteId id) const {
  const auto position = row_indices_.find(id);
  if (position == row_indices_.end()) return nullptr;
  const auto [by_key, by_name, has_repeated_name] = position->second;
  if (by_key == RowIndices::kNone) {
    if (has_repeated_name) return nullptr;
    if (MayHaveName(id)) return &sites_[by_name];
    // The graph may use the site_id column, and the file lack this site.
    throw InputError(fmt::format(
        "the sites file has site {} only as the name on line {}; pass --columns name= if the graph "
        "uses the site_id column, or --columns site_id= if it uses the names",
        id, sites_[by_name].line_number));
  }
  if (by_name == RowIndices::kNone || by_name == by_key) return &sites_[by_key];
  throw InputError(fmt::format(
      "the sites file has site {} as the site_id on line {} and as the name on line {}; pass "
      "--columns name= if the graph uses that site_id, or --columns site_id= if it uses the name",
      QuoteValue(sites_[by_name].name), sites_[by_key].line_number, sites_[by_name].line_number));
}

bool GeoJsonWriter::HasPosition(const Site* site) {
  return site != nullptr && !std::isnan(site->longitude);
}

// Section 3.1.9 of the RFC cuts a line at the antimeridian.
void GeoJsonWriter::AppendLine(const Site& start, const Site& end, std::string& output) {
  const double wrapped_degrees = 360 - std::abs(start.longitude - end.longitude);
  if (wrapped_degrees >= 180) {
    std::array<char, 256> text;  // A double takes at most 24 characters.
    output.append(
        text.data(),
        fmt::format_to(text.data(),
                       FMT_COMPILE(R"({{"type":"LineString","coordinates":[[{},{}],[{},{}]]}})"),
                       start.longitude, start.latitude, end.longitude, end.latitude));
    return;
  }
  const double fraction =
      wrapped_degrees == 0 ? 0 : (180 - std::abs(start.longitude)) / wrapped_degrees;
  const double longitude = std::copysign(180, start.longitude);
  const double latitude = std::lerp(start.latitude, end.latitude, fraction);
  output += fmt::format(
      R"({{"type":"MultiLineString","coordinates":[[[{},{}],[{},{}]],[[{},{}],[{},{}]]]}})",
      start.longitude, start.latitude, longitude, latitude, -longitude, latitude, end.longitude,
      end.latitude);
}

void GeoJsonWriter::AppendFeature(const Link& link, const Site* start, const Site* end,
                                  const SiteNameTable& names, std::string_view properties,
                                  std::string& output) {
  AppendText(output, R"({"type":"Feature","properties":{"link_id":")", link.id, R"(","cost":)",
             link.cost);
  const auto append_site = [&](std::string_view site_key, std::string_view name_key, SiteId id,
                               const Site* site) {
    const boost::json::string_view name = names.FindName(id);
    output += site_key;
    if (name.empty()) {
      AppendText(output, "\"", id, "\"");
    } else {
      output += boost::json::serialize(name);
    }
    if (site != nullptr && !site->name.empty()) {
      output.append(name_key) += boost::json::serialize(boost::json::string_view(site->name));
    }
  };
  append_site(R"(,"site_a":)", R"(,"name_a":)", link.site_a, start);
  append_site(R"(,"site_b":)", R"(,"name_b":)", link.site_b, end);
  output.append(properties) += R"(},"geometry":)";
  if (HasPosition(start) && HasPosition(end)) {
    AppendLine(*start, *end, output);
  } else {
    output += "null";
  }
  output += '}';
}

std::vector<Link> GeoJsonWriter::AppendFeatures(std::span<const Link> links,
                                                const SiteNameTable& names, std::string& output,
                                                std::string_view properties) {
  // In a loop of their own, the cache misses of the lookups overlap.
  std::vector<std::pair<const Site*, const Site*>> ends;
  for (const Link& link : links) ends.emplace_back(FindSite(link.site_a), FindSite(link.site_b));
  std::vector<Link> unlocated_links;
  for (size_t index = 0; index < links.size(); ++index) {
    const auto [start, end] = ends[index];
    output += std::exchange(has_features_, true) ? ",\n" : "\n";
    AppendFeature(links[index], start, end, names, properties, output);
    if (!HasPosition(start) || !HasPosition(end)) unlocated_links.push_back(links[index]);
  }
  return unlocated_links;
}

}  // namespace spantree
