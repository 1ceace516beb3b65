#include "format/site_fields.h"

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "format/fields.h"
#include "format/unicode_text.h"
#include "graph/check.h"
#include "graph/decimal_digits.h"

namespace spantree {
namespace {

// Canonical decomposition at most triples the size of UTF-8.
constexpr size_t kMaxDecomposedNameBytes = 3 * kMaxSiteNameBytes;

constexpr size_t kMinDeduplicatedIdCount = 1 << 16;

// Spreadsheets also group thousands with apostrophes and no-break spaces.
bool ResemblesNumber(std::string_view text) {
  constexpr std::string_view kNumberBytes = "0123456789.,+-eE '\u2019\u00a0\u202f";
  return text.find_first_not_of(kNumberBytes) == text.npos && text.find_first_of("eE") != 0;
}

std::string_view FindNameDefect(std::string_view text) {
  const auto is_control = [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; };
  if (text.empty()) return "is a missing value";
  if (TryParseSiteId(text)) return "is an id, not a name";
  if (text.size() > kMaxSiteNameBytes) return "is longer than 255 bytes";
  if (text.starts_with(' ') || text.ends_with(' ')) return "starts or ends with a space";
  if (std::ranges::any_of(text, is_control)) return "has a line break or another control character";
  return {};
}

// Calls on_site(id, digits). Inside a JSON string every quote is escaped, so only keys match.
template <class OnSite>
void ScanNamedSites(std::string_view json, OnSite on_site) {
  constexpr std::string_view kKeyPrefix = "\"site_";
  for (size_t start = json.find(kKeyPrefix); start != json.npos; start = json.find(kKeyPrefix)) {
    json.remove_prefix(start + kKeyPrefix.size());
    if (!json.starts_with(R"(a":")") && !json.starts_with(R"(b":")")) continue;
    json.remove_prefix(4);
    // The value may already be a name that starts with digits.
    const std::string_view digits = json.substr(0, json.find('"'));
    if (const auto id = TryParseSiteId(digits); id && MayHaveName(*id)) on_site(*id, digits);
  }
}

}  // namespace

std::optional<SiteId> TryParseSiteId(std::string_view text) {
  SiteId id;
  const bool has_leading_zero = text.size() > 1 && text[0] == '0';
  if (has_leading_zero || !ConsumeDigits(text, id.value) || !text.empty()) return std::nullopt;
  return id;
}

bool ResemblesSiteName(std::string_view text) { return !ResemblesNumber(text); }

void CheckUtf8(std::string_view field_name, std::string_view text) {
  if (IsUtf8(text)) return;
  throw InputError(
      fmt::format("{} {} is not UTF-8; save the file as CSV UTF-8, or pass its encoding, as in "
                  "--encoding windows-1252 (HTTP: encoding)",
                  field_name, QuoteValue(text)));
}

void CheckSiteName(std::string_view field_name, std::string_view text) {
  if (const std::string_view defect = FindNameDefect(text); !defect.empty()) {
    throw InputError(fmt::format("{} {} {}", field_name, QuoteValue(text), defect));
  }
  CheckUtf8(field_name, text);
}

SiteId ParseSite(std::string_view field_name, std::string_view text, SiteNameCollector* names) {
  if (const std::optional<SiteId> id = TryParseSiteId(text)) return *id;
  if (names != nullptr && !text.empty()) return names->AddName(field_name, text);
  const uint64_t id = ParseUnsigned(field_name, text);
  throw InputError(
      fmt::format("{} {} is a name and not the id {}; write that id in plain digits, or pass "
                  "--site-names (HTTP: names=true)",
                  field_name, QuoteValue(text), id));
}

std::optional<bool> SiteResolver::LookUpName(std::string_view name) {
  if (stored_names) return stored_names->FindName(HashSiteName(name)) == name;
  // A name that is not in NFC is looked up in each of its rows, so an id can repeat millions of
  // times. The spare capacity amortizes the sort.
  if (name_ids.size() == name_ids.capacity() && name_ids.size() >= kMinDeduplicatedIdCount) {
    std::ranges::sort(name_ids);
    name_ids.erase(std::ranges::unique(name_ids).begin(), name_ids.end());
    name_ids.reserve(2 * name_ids.size());
  }
  name_ids.push_back(HashSiteName(name));
  return std::nullopt;
}

std::string SiteResolver::LookUpVariant(std::string_view name, uint64_t key) {
  const SiteId id = HashSiteName(name);
  if (stored_variants) return stored_variants->contains(id) ? stored_variants->at(id) : "";
  keyed_names.push_back({id, key});
  return {};
}

SiteId SiteResolver::ResolveSite(std::string_view field_name, std::string_view text) {
  if (const std::optional<SiteId> id = TryParseSiteId(text)) return *id;
  if (text.empty()) throw InputError(fmt::format("{} is missing", field_name));
  if (text.size() <= kMaxDecomposedNameBytes) {
    const std::optional<bool> is_stored = LookUpName(text);
    if (is_stored != true && !IsAscii(text)) {
      const std::string composed_name = ConvertToNfc(text);
      if (LookUpName(composed_name) == true) return HashSiteName(composed_name);
    }
    if (is_stored != false) return HashSiteName(text);
  }
  throw InputError(fmt::format(
      "{} {} is not an unsigned 64-bit integer or a stored site name{}", field_name,
      QuoteValue(text),
      ResemblesSiteName(text) ? "" : "; write an id in plain digits, without a leading zero"));
}

std::vector<SiteId> FindNamedSites(std::span<const Link> links) {
  std::vector<SiteId> ids;
  for (const Link& link : links) {
    if (MayHaveName(link.site_a)) ids.push_back(link.site_a);
    if (MayHaveName(link.site_b)) ids.push_back(link.site_b);
  }
  return ids;
}

std::vector<SiteId> FindNamedSites(const TreeDiffPart& part) {
  std::vector<SiteId> ids;
  for (const std::vector<Link>* links : {&part.entered, &part.left, &part.repriced})
    std::ranges::copy(FindNamedSites(*links), std::back_inserter(ids));
  return ids;
}

std::vector<SiteId> FindNamedSites(std::span<const SiteComponent> rows) {
  std::vector<SiteId> ids;
  for (const auto [site, component] : rows) {
    if (MayHaveName(site)) ids.push_back(site);
    if (MayHaveName(component)) ids.push_back(component);
  }
  return ids;
}

std::vector<SiteId> FindNamedSites(std::string_view json) {
  std::vector<SiteId> ids;
  ScanNamedSites(json, [&](SiteId id, std::string_view) { ids.push_back(id); });
  return ids;
}

std::string InsertSiteNames(std::string_view json, const SiteNameTable& names) {
  std::string output;
  const char* copied_end = json.begin();
  ScanNamedSites(json, [&](SiteId id, std::string_view digits) {
    const std::string_view name = names.FindName(id);
    if (name.empty()) return;
    output.append(copied_end, digits.begin() - 1);
    output += boost::json::serialize(boost::json::string_view(name));
    copied_end = digits.end() + 1;
  });
  return output.append(copied_end, json.end());
}

}  // namespace spantree
