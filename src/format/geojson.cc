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
constexpr auto kSiteFields = std::to_array<CsvField>({{"site_id", {"id", "nodeid"}},
                                                      {"name", {"sitename", "site", "node"}},
                                                      {"longitude", {"lon", "lng", "long", "x"}},
                                                      {"latitude", {"lat", "y"}}});

// No valid value has a thousands separator, so a comma is the decimal separator.
double ParseDegrees(std::string_view field_name, std::string_view text, int limit) {
  std::string number(text.substr(text.starts_with('+') ? 1 : 0));
  std::ranges::replace(number, ',', '.');
  double degrees = NAN;
  const char* const end = number.data() + number.size();
  if (std::from_chars(number.data(), end, degrees).ptr == end && std::abs(degrees) <= limit) {
    return degrees;
  }
  throw InputError(fmt::format("{0} {1} is not a number of WGS 84 degrees from -{2} to {2}",
                               field_name, QuoteValue(text), limit));
}

}  // namespace

GeoJsonWriter::GeoJsonWriter(std::istream& sites_input, const std::string& column_mapping,
                             std::string_view encoding) {
  CsvTokenizer tokenizer(sites_input, encoding);
  const CsvHeader header(tokenizer, kSiteFields, {column_mapping});
  if (!header.HasField(kNameField)) header.RequireField(kSiteIdField);
  header.RequireField(kLongitudeField);
  header.RequireField(kLatitudeField);
  while (tokenizer.ReadRecord()) {
    if (!header.IsRow(tokenizer.fields())) continue;
    try {
      header.CheckFieldCount(tokenizer, /*allows_fewer=*/false);
      AddSite(header, tokenizer.fields());
    } catch (const InputError& error) {
      throw InputError(
          fmt::format("line {}: {}", tokenizer.line_number(), header.AppendColumn(error.what())));
    }
  }
}

// A site is found by its id and by its name, because the graph may use either.
void GeoJsonWriter::AddSite(const CsvHeader& header, CsvRecord record) {
  const Site site{ParseDegrees("longitude", header.GetValue(record, kLongitudeField), 180),
                  ParseDegrees("latitude", header.GetValue(record, kLatitudeField), 90),
                  std::string(RemoveFormulaGuard(header.GetValue(record, kNameField)))};
  CheckUtf8("name", site.name);
  const SiteField key_field = header.HasField(kSiteIdField) ? kSiteIdField : kNameField;
  const std::string_view key_name = kSiteFields[key_field].name;
  const std::string_view key = RemoveFormulaGuard(header.GetValue(record, key_field));
  const bool is_name = key_field == kNameField ? !TryParseSiteId(key) : ResemblesSiteName(key);
  if (is_name) CheckSiteName(key_name, key);
  const SiteId id = is_name ? HashSiteName(key) : SiteId(ParseUnsigned(key_name, key));
  if (!sites_.emplace(id, site).second) {
    throw InputError(fmt::format("{} {} appears twice", key_name, QuoteValue(key)));
  }
  const auto add_name = [&](std::string_view name) {
    if (name.empty() || HashSiteName(name) == id) return;
    const auto [position, is_new] = sites_.emplace(HashSiteName(name), site);
    position->second.is_ambiguous = !is_new;
  };
  add_name(site.name);
  const std::string_view name = is_name ? key : site.name;
  const std::string composed_name = ConvertToNfc(name);
  if (composed_name != name && composed_name != site.name) add_name(composed_name);
}

const GeoJsonWriter::Site* GeoJsonWriter::FindSite(SiteId id) const {
  const auto position = sites_.find(id);
  return position == sites_.end() || position->second.is_ambiguous ? nullptr : &position->second;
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
                                  const SiteNameTable& names, std::string& output) {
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
  output += R"(},"geometry":)";
  if (start != nullptr && end != nullptr) {
    AppendLine(*start, *end, output);
  } else {
    output += "null";
  }
  output += '}';
}

std::vector<Link> GeoJsonWriter::AppendFeatures(std::span<const Link> links,
                                                const SiteNameTable& names, std::string& output) {
  // In a loop of their own, the cache misses of the lookups overlap.
  std::vector<std::pair<const Site*, const Site*>> ends;
  for (const Link& link : links) ends.emplace_back(FindSite(link.site_a), FindSite(link.site_b));
  std::vector<Link> unlocated_links;
  for (size_t index = 0; index < links.size(); ++index) {
    const auto [start, end] = ends[index];
    output += std::exchange(has_features_, true) ? ",\n" : "\n";
    AppendFeature(links[index], start, end, names, output);
    if (start == nullptr || end == nullptr) unlocated_links.push_back(links[index]);
  }
  return unlocated_links;
}

}  // namespace spantree
