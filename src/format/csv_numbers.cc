#include "format/csv_numbers.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "format/fields.h"
#include "format/unicode_text.h"
#include "graph/check.h"

namespace spantree {
namespace {

using Role = CsvNumberFormat::Role;

struct NumberParts {
  Role GetRole(char separator) const {
    if (separator == thousands_separator) return Role::kThousands;
    return separator == decimal_separator && !is_ambiguous ? Role::kDecimal : Role::kUnknown;
  }

  std::string_view sign;
  std::string_view integer;  // Including thousands separators.
  std::string_view fraction;
  std::string_view exponent;  // Including the letter.
  char thousands_separator = 0;
  char decimal_separator = 0;
  bool is_ambiguous = false;  // The decimal separator could also group thousands.
};

std::string_view ConsumePrefix(std::string_view& text, size_t length) {
  return std::exchange(text, text.substr(length)).substr(0, length);
}

size_t CountLeadingDigits(std::string_view text) {
  return std::ranges::find_if_not(text, [](char byte) { return IsDecimalDigit(byte); }) -
         text.begin();
}

size_t MeasureSign(std::string_view text) {
  return text.starts_with('-') || text.starts_with('+') ? 1 : 0;
}

// Returns the length of the groups, such as ",234,567", at the start of `text`. Indian notation has
// two digits in all but the last.
size_t MeasureDigitGroups(std::string_view text) {
  if (text.empty() || std::string_view(".,' ").find(text[0]) == text.npos) return 0;
  const size_t group_size = text[0] == ',' && CountLeadingDigits(text.substr(1)) == 2 ? 2 : 3;
  size_t length = 0;
  while (length < text.size() && text[length] == text[0]) {
    const size_t digit_count = CountLeadingDigits(text.substr(length + 1));
    length += 1 + digit_count;
    if (digit_count != (text.substr(length).starts_with(text[0]) ? group_size : 3)) return 0;
  }
  return length;
}

std::optional<NumberParts> SplitNumber(std::string_view text) {
  NumberParts parts{.sign = ConsumePrefix(text, MeasureSign(text))};
  size_t length = CountLeadingDigits(text);
  if (length >= 1 && length <= 3 && text[0] != '0') {
    const size_t group_length = MeasureDigitGroups(text.substr(length));
    const std::string_view suffix = text.substr(length + group_length);
    if (group_length == 4 && (text[length] == '.' || text[length] == ',') &&
        !suffix.starts_with('.') && !suffix.starts_with(',')) {
      parts.is_ambiguous = suffix.empty();
    } else if (group_length > 0) {
      parts.thousands_separator = text[length];
      length += group_length;
    }
  }
  parts.integer = ConsumePrefix(text, length);
  if (text.starts_with('.') || text.starts_with(',')) {
    parts.decimal_separator = ConsumePrefix(text, 1)[0];
    parts.fraction = ConsumePrefix(text, CountLeadingDigits(text));
  }
  if (parts.integer.empty() && parts.fraction.empty()) return std::nullopt;
  parts.exponent = text;
  if (text.empty()) return parts;
  if (text[0] != 'e' && text[0] != 'E') return std::nullopt;
  text.remove_prefix(1);
  return HasOnlyDigits(text.substr(MeasureSign(text))) ? std::optional(parts) : std::nullopt;
}

// Returns the digits of a number without sign or thousands separator, if it is an integer.
std::optional<std::string> ExpandInteger(const NumberParts& parts) {
  uint8_t exponent = 0;
  if (!parts.exponent.empty()) {
    const std::string_view digits = parts.exponent.substr(parts.exponent[1] == '+' ? 2 : 1);
    if (std::from_chars(digits.begin(), digits.end(), exponent).ec != std::errc())
      return std::nullopt;
  }
  if (parts.fraction.find_first_not_of('0', exponent) != parts.fraction.npos) return std::nullopt;
  std::string digits = std::string(parts.integer).append(parts.fraction);
  digits.resize(parts.integer.size() + exponent, '0');
  return digits;
}

// R writes 100000 as 1e+05, because that is shorter, and rounds nothing below 1e15. A spreadsheet
// writes a rounded value with a capital E or from 12 digits on, and printf's %g with 6 digits.
bool IsAbbreviationOfR(const NumberParts& parts, size_t text_length, size_t digit_count) {
  return parts.exponent.starts_with("e+") && parts.integer.size() == 1 &&
         !parts.fraction.ends_with('0') && text_length < digit_count && digit_count < 12;
}

bool MayBeIpAddress(std::string_view text) { return std::ranges::count(text, '.') == 3; }

// A spreadsheet replaces the digits after the 15th by zeros.
std::optional<uint64_t> ParseGroupedId(std::string_view text) {
  std::string digits(text);
  std::erase_if(digits, std::not_fn(IsDecimalDigit));
  if (digits.size() > 15 || MayBeIpAddress(text)) return std::nullopt;
  return std::stoull(digits);
}

std::string_view GetSeparatorName(char separator) { return separator == ',' ? "comma" : "point"; }

char GetOtherSeparator(char separator) { return separator == ',' ? '.' : ','; }

}  // namespace

DecimalSeparator ParseDecimalSeparator(std::string_view text) {
  if (text == "point") return DecimalSeparator::kPoint;
  if (text == "comma") return DecimalSeparator::kComma;
  throw InputError(fmt::format("decimal_separator {} is not point or comma", QuoteValue(text)));
}

Cost ParseConstantCost(std::string_view text, DecimalSeparator separator) {
  if (separator != DecimalSeparator::kComma) return Cost::Parse(text);
  if (text.find('.') != text.npos && HasAmbiguousSeparator(text)) {
    throw InputError(fmt::format(
        "--cost {} is ambiguous with --decimal-separator comma; write a fraction with a comma, or "
        "omit the thousands separator (HTTP: cost, decimal_separator)",
        QuoteValue(text)));
  }
  std::string normalized_text(text);
  if (text.find('.') == text.npos) std::ranges::replace(normalized_text, ',', '.');
  return Cost::Parse(normalized_text);
}

bool MayBeFormattedInteger(std::string_view text) {
  const std::optional<NumberParts> parts = SplitNumber(text);
  return parts && parts->sign != "-" && !MayBeIpAddress(text) &&
         (parts->is_ambiguous || ExpandInteger(*parts) || parts->exponent.find('+') != text.npos);
}

bool IsNumber(std::string_view text) {
  const std::string ascii_text = ReplaceTypography(text);
  return SplitNumber(ascii_text) && !ascii_text.ends_with(',');
}

bool HasAmbiguousSeparator(std::string_view text) {
  const std::string ascii_text = ReplaceTypography(text);
  const std::optional<NumberParts> parts = SplitNumber(ascii_text);
  return parts && parts->is_ambiguous;
}

bool MayBeRoundedId(std::string_view text, uint64_t id) {
  return text.find("e+") != text.npos && id >= 1'000'000 &&
         text == fmt::format("{:g}", static_cast<double>(id));
}

bool ExcludesRoundedIds(std::string_view text) {
  return HasOnlyDigits(text) ? text.size() > 6 : text.ends_with("e+05");
}

std::string_view RemoveLeadingZeros(std::string_view text) {
  const std::string_view digits = text.substr(0, text.size() - (text.ends_with(".0") ? 2 : 0));
  if (!text.starts_with('0') || !HasOnlyDigits(digits)) return text;
  const std::string_view integer =
      digits.substr(std::min(digits.find_first_not_of('0'), digits.size() - 1));
  // With more digits, a floating-point value may have been rounded.
  return digits.size() == text.size() || integer.size() <= 15 ? integer : text;
}

std::string ReplaceTypography(std::string_view text) {
  constexpr auto kReplacements =
      std::to_array<std::pair<std::string_view, std::string_view>>({{"\u00a0", " "},
                                                                    {"\u202f", " "},
                                                                    {"\u2009", " "},
                                                                    {"\u2007", " "},
                                                                    {"\u2212", "-"},
                                                                    {"\u2019", "'"},
                                                                    {"\u200e", ""},
                                                                    {"\u200f", ""},
                                                                    {"\ufeff", ""}});
  std::string result;
  while (!text.empty()) {
    const auto is_next = [&](const auto& entry) { return text.starts_with(entry.first); };
    const auto entry = IsAscii(text.substr(0, 1)) ? kReplacements.end()
                                                  : std::ranges::find_if(kReplacements, is_next);
    result += entry == kReplacements.end() ? text.substr(0, 1) : entry->second;
    text.remove_prefix(entry == kReplacements.end() ? 1 : entry->first.size());
  }
  result.erase(result.find_last_not_of(' ') + 1);
  return result.erase(0, result.find_first_not_of(' '));
}

std::string RoundCost(std::string_view text) {
  constexpr size_t kMaxDigitCount = 17;
  const auto parts = text.size() > kMaxDigitCount ? SplitNumber(text) : std::nullopt;
  if (!parts) return std::string(text);
  // The leading zero takes a carry.
  std::string digits = fmt::format("0{}{}", parts->integer, parts->fraction);
  const size_t end = std::min(digits.find_first_not_of('0'), digits.size()) + kMaxDigitCount;
  if (digits.find_first_not_of('0', end) == digits.npos) return std::string(text);
  const bool is_tie = digits[end] == '5' && digits.find_last_not_of('0') == end;
  size_t last_index = end - 1;
  if (is_tie ? digits[last_index] % 2 == 1 : digits[end] >= '5') {
    last_index = digits.find_last_not_of('9', last_index);
    ++digits[last_index];
  }
  std::fill(digits.begin() + last_index + 1, digits.end(), '0');
  digits.insert(parts->integer.size() + 1, ".");
  return fmt::format("{}{}{}", parts->sign, digits, parts->exponent);
}

CsvNumberFormat::CsvNumberFormat(DecimalSeparator separator, CostScanner scan_next_costs,
                                 PointDefault is_point_default)
    : is_separator_explicit_(separator != DecimalSeparator::kDetect),
      scan_next_costs_(std::move(scan_next_costs)),
      is_point_default_(std::move(is_point_default)) {
  if (separator == DecimalSeparator::kPoint) roles_ = {Role::kDecimal, Role::kThousands};
  if (separator == DecimalSeparator::kComma) roles_ = {Role::kThousands, Role::kDecimal};
}

std::string_view CsvNumberFormat::NormalizeCost(std::string_view text) {
  const std::string_view suffix = text.substr(CountLeadingDigits(text));
  if (suffix.empty()) return text;
  if ((suffix[0] == '.' || suffix[0] == ',') && GetRole(suffix[0]) == Role::kDecimal &&
      HasOnlyDigits(suffix.substr(1))) {
    if (suffix[0] == '.') return text;
    normalized_cost_ = text;
    normalized_cost_[text.size() - suffix.size()] = '.';
    return normalized_cost_;
  }
  const std::string ascii_text = IsAscii(text) ? std::string() : ReplaceTypography(text);
  const std::string_view number = ascii_text.empty() ? text : ascii_text;
  std::optional<NumberParts> parts = SplitNumber(number);
  if (!parts) return text;
  if (std::exchange(parts->is_ambiguous, false) &&
      ResolveRole(parts->decimal_separator, text) == Role::kThousands) {
    std::swap(parts->decimal_separator, parts->thousands_separator);
  }
  for (const char separator : {'.', ','}) AssignRole(separator, parts->GetRole(separator), text);
  normalized_cost_ = number;
  if (parts->thousands_separator != 0) {
    has_read_thousands_separator_ = true;
    std::erase(normalized_cost_, parts->thousands_separator);
  }
  std::ranges::replace(normalized_cost_, ',', '.');
  return normalized_cost_;
}

void CsvNumberFormat::AssignRole(char separator, Role role, std::string_view cost) {
  if (role == Role::kUnknown || role == GetRole(separator)) return;
  const char other_separator = GetOtherSeparator(separator);
  if (GetRole(separator) != Role::kUnknown || GetRole(other_separator) == role) {
    throw InputError(fmt::format(
        "cost {} has a {} as its {} separator, but the input's decimal separator is the {}; write "
        "all costs in one notation",
        QuoteValue(cost), GetSeparatorName(separator),
        role == Role::kDecimal ? "decimal" : "thousands",
        GetSeparatorName(role == Role::kDecimal ? other_separator : separator)));
  }
  roles_[separator == ',' ? 1 : 0] = role;
}

Role CsvNumberFormat::FindRoleInNextRows(char separator) const {
  Role role = Role::kUnknown;
  scan_next_costs_([&](std::string_view cost) {
    const std::string ascii_text = ReplaceTypography(cost);
    if (const auto parts = SplitNumber(ascii_text)) role = parts->GetRole(separator);
    return role == Role::kUnknown;
  });
  return role;
}

Role CsvNumberFormat::ResolveRole(char separator, std::string_view cost) const {
  if (GetRole(separator) != Role::kUnknown) return GetRole(separator);
  if (const Role role = FindRoleInNextRows(separator); role != Role::kUnknown) return role;
  if (separator == '.' && GetRole(',') != Role::kDecimal && is_point_default_(cost))
    return Role::kDecimal;
  throw InputError(fmt::format(
      "cost {0} is ambiguous: pass --decimal-separator {1} if it has a fraction, or "
      "--decimal-separator {2} if the {1} is a thousands separator (HTTP: decimal_separator)",
      QuoteValue(cost), GetSeparatorName(separator),
      GetSeparatorName(GetOtherSeparator(separator))));
}

bool CsvNumberFormat::DetectDecimalPoint() {
  if (GetRole('.') == Role::kUnknown && GetRole(',') != Role::kDecimal &&
      FindRoleInNextRows('.') == Role::kDecimal) {
    AssignRole('.', Role::kDecimal, {});
  }
  return has_decimal_point();
}

std::optional<uint64_t> CsvNumberFormat::ParseFormattedId(std::string_view text) const {
  const std::string ascii_text = IsAscii(text) ? std::string() : ReplaceTypography(text);
  if (!ascii_text.empty()) text = ascii_text;
  const std::optional<NumberParts> parts = SplitNumber(text);
  if (!parts || !parts->sign.empty() || (parts->integer.size() > 1 && parts->integer[0] == '0')) {
    return std::nullopt;
  }
  if (parts->is_ambiguous && !is_separator_explicit_) return std::nullopt;
  if (parts->is_ambiguous ? GetRole(parts->decimal_separator) == Role::kThousands
                          : parts->thousands_separator != 0) {
    return parts->is_ambiguous || parts->integer == text ? ParseGroupedId(text) : std::nullopt;
  }
  const std::string digits = ExpandInteger(*parts).value_or("");
  const bool has_all_digits = digits.size() <= parts->integer.size() + parts->fraction.size();
  uint64_t id = 0;
  if (std::from_chars(digits.data(), digits.data() + digits.size(), id).ec != std::errc() ||
      id > kMaxExactDouble ||
      !(has_all_digits || IsAbbreviationOfR(*parts, text.size(), digits.size()))) {
    return std::nullopt;
  }
  return id;
}

}  // namespace spantree
