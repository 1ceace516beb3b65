#include "format/fields.h"

#include <algorithm>
#include <cctype>

#include "format/csv_numbers.h"
#include "format/site_fields.h"
#include "format/unicode_text.h"
#include "graph/check.h"
#include "graph/decimal_digits.h"

namespace spantree {
namespace {

std::string DescribeIdRemedy(std::string_view field_name, std::string_view text,
                             std::string_view suffix) {
  constexpr std::string_view kNameRemedy =
      "; if it is a name, pass --site-names (HTTP: names=true)";
  const bool is_site = field_name == "site_a" || field_name == "site_b";
  const bool is_number = suffix.size() < text.size() && !suffix.empty() && IsNumber(text);
  if (is_number && (suffix.find_first_of("eE") != suffix.npos || suffix.substr(1) == "0")) {
    return "; floating-point notation may have lost digits, so store the value as text";
  }
  if (is_number && !HasOnlyDigits(text)) {
    return fmt::format("{}; write an integer without a fraction or thousands separators",
                       is_site && !MayBeFormattedInteger(text) ? kNameRemedy : "");
  }
  if (IsMissingValueMarker(text))
    return ", but a missing-value marker; fill in the value or remove the row";
  if (text.size() <= kMaxSiteNameBytes && IsUtf8(text)) {
    if (const auto character = FindInvisibleCharacter(text))
      return fmt::format("; remove the character {}", *character);
  }
  return std::string(is_site ? kNameRemedy : "");
}

[[noreturn]] void RejectUnsigned(std::string_view field_name, std::string_view text,
                                 std::string_view suffix) {
  if (text.empty()) throw InputError(fmt::format("{} is missing", field_name));
  throw InputError(fmt::format("{} {} is not an unsigned 64-bit integer{}", field_name,
                               QuoteValue(text), DescribeIdRemedy(field_name, text, suffix)));
}

Operation ParseOperation(std::string_view text) {
  const auto matches = [](char actual, char expected) { return (actual | 0x20) == expected; };
  for (size_t i = 0; i < kOperationNames.size(); ++i) {
    if (std::ranges::equal(text, kOperationNames[i], matches)) return static_cast<Operation>(i);
  }
  if (text.empty()) throw InputError("op is missing");
  throw InputError(fmt::format("op {} is not put, delete or reprice", QuoteValue(text)));
}

}  // namespace

bool IsSpreadsheetError(std::string_view text) {
  return (text.starts_with('#') && text.find(' ') == text.npos &&
          (text.ends_with('!') || text.ends_with('?'))) ||
         text.starts_with("#N/") || text.starts_with("Err:") || IsAnyWord(text, {"#nv"});
}

bool IsMissingValueMarker(std::string_view text) {
  if (IsSpreadsheetError(text) ||
      IsAnyWord(text, {"\\n", "\\\\n", "-1", "-9", "-99", "-999", "-9999", "-99999", "-1.0"})) {
    return true;
  }
  // A pivot table's "(blank)" in other languages. Without the parentheses, Leer is a town.
  if (IsAnyWord(text, {"(leer)", "(vide)", "(en blanco)", "(vuoto)", "(vazio)", "(leeg)"}))
    return true;
  // Punctuation alone, such as "-" or "?", or around a word, as in "<NA>" and "(null)".
  const auto is_punctuation = [](unsigned char byte) { return std::ispunct(byte) != 0; };
  while (!text.empty() && is_punctuation(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_punctuation(text.back())) text.remove_suffix(1);
  // No program writes these in another letter case, in which they are names such as Nan and NAT.
  constexpr auto kExactMarkers =
      std::to_array<std::string_view>({"NA", "na", "NaN", "nan", "NAN", "NaT", "nil", "NIL"});
  if (std::ranges::count(kExactMarkers, text) > 0) return true;
  return IsAnyWord(text, {"",
                          "n/a",
                          "n.a",
                          "n. a",
                          "n\\a",
                          "n/d",
                          "n.d",
                          "k.a",
                          "k. a",
                          "null",
                          "none",
                          "inf",
                          "infinity",
                          "missing",
                          "undefined",
                          "undef",
                          "unknown",
                          "blank",
                          "empty",
                          "tbd",
                          "tba",
                          "nodata",
                          "no data",
                          "not available",
                          "not applicable",
                          "na_character",
                          "na_integer",
                          "na_real",
                          "1.#ind",
                          "1.#qnan"});
}

std::string QuoteValue(std::string_view text) {
  constexpr size_t kMaxLength = 64;
  return fmt::format("{:?}{}", text.substr(0, kMaxLength), text.size() > kMaxLength ? "..." : "");
}

uint64_t ParseUnsigned(std::string_view field_name, std::string_view text) {
  uint64_t value = 0;
  std::string_view suffix = text;
  if (!ConsumeDigits(suffix, value) ||
      !(suffix.empty() || (suffix == ".0" && value <= kMaxExactDouble))) {
    RejectUnsigned(field_name, text, suffix);
  }
  return value;
}

Update ParseUpdate(std::span<const std::string_view> fields, SiteNameCollector* site_names) {
  Update update{.operation = ParseOperation(fields[kOpField])};
  const auto check_unused = [&](UpdateField field) {
    if (fields[field].empty()) return;
    throw InputError(fmt::format("{} {} must be empty for op {}", kUpdateFieldNames[field],
                                 QuoteValue(fields[field]), fields[kOpField]));
  };

  update.link.id = LinkId(ParseUnsigned("link_id", fields[kLinkIdField]));
  if (update.operation == Operation::kPut) {
    update.link.site_a = ParseSite("site_a", fields[kSiteAField], site_names);
    update.link.site_b = ParseSite("site_b", fields[kSiteBField], site_names);
  } else {
    check_unused(kSiteAField);
    check_unused(kSiteBField);
  }
  if (update.operation == Operation::kDelete) {
    check_unused(kCostField);
  } else {
    if (fields[kCostField].empty()) throw InputError("cost is missing");
    update.link.cost = Cost::Parse(fields[kCostField]);
  }
  return update;
}

}  // namespace spantree
