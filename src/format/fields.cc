#include "format/fields.h"

#include <algorithm>

#include "format/site_fields.h"
#include "graph/check.h"
#include "graph/decimal_digits.h"

namespace spantree {
namespace {

// pandas stores an integer column with empty cells as doubles and writes "12.0". From 2^53 on, such
// a value may have been rounded.
constexpr uint64_t kMaxExactDouble = (uint64_t{1} << 53) - 1;

[[noreturn]] void RejectUnsigned(std::string_view field_name, std::string_view text,
                                 std::string_view suffix) {
  if (text.empty()) throw InputError(fmt::format("{} is missing", field_name));
  const bool may_be_rounded =
      suffix == ".0" || (suffix.size() < text.size() && suffix.find_first_of("eE") != suffix.npos &&
                         suffix.find_first_not_of("0123456789.,eE+") == suffix.npos);
  std::string_view advice;
  if (may_be_rounded) {
    advice = "; floating-point notation may have lost digits, so store the value as text";
  } else if ((field_name == "site_a" || field_name == "site_b") && ResemblesSiteName(text)) {
    advice = "; if it is a name, pass --site-names (HTTP: names=true)";
  }
  throw InputError(fmt::format("{} {} is not an unsigned 64-bit integer{}", field_name,
                               QuoteValue(text), advice));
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

Update ParseUpdate(std::span<const std::string_view> fields, SiteNameTable* site_names) {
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
