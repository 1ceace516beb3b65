// The text fields that CSV, JSON and URLs share. Every parser throws an InputError that starts with
// the field's name and its value; the caller adds the row.
#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <string>
#include <string_view>

#include "graph/decimal_digits.h"
#include "graph/update.h"

namespace spantree {

class SiteNameCollector;

enum UpdateField : uint8_t { kOpField, kLinkIdField, kSiteAField, kSiteBField, kCostField };
inline constexpr std::array<std::string_view, 5> kUpdateFieldNames = {"op", "link_id", "site_a",
                                                                      "site_b", "cost"};
// Indexed by Operation.
inline constexpr std::array<std::string_view, 3> kOperationNames = {"put", "delete", "reprice"};

// pandas stores an integer column with empty cells as doubles and writes "12.0". From 2^53 on, such
// a value may have been rounded.
inline constexpr uint64_t kMaxExactDouble = (uint64_t{1} << 53) - 1;

constexpr bool IsDecimalDigit(char character) { return character >= '0' && character <= '9'; }

inline bool HasOnlyDigits(std::string_view text) {
  if (text.size() < 8)
    return !text.empty() &&
           std::ranges::all_of(text, [](char byte) { return IsDecimalDigit(byte); });
  // Bit 7 of a byte is set if its value, after the exclusive or, exceeds 9.
  uint64_t excess_bits = 0;
  for (size_t offset = 0; offset < text.size(); offset += 8) {
    uint64_t word = 0;
    std::memcpy(&word, &text[std::min(offset, text.size() - 8)], sizeof(word));
    word ^= kEachByte * '0';
    excess_bits |= word | (word + kEachByte * 0x76);
  }
  return (excess_bits & kEachByte * 0x80) == 0;
}

// Ignores the case of the ASCII letters in `text`. `words` are in lower case.
[[gnu::always_inline]] inline bool IsAnyWord(std::string_view text,
                                             std::initializer_list<std::string_view> words) {
  const auto convert_case = [](char byte) {
    return byte >= 'A' && byte <= 'Z' ? byte | 0x20 : byte;
  };
  return std::ranges::any_of(words, [&](std::string_view word) {
    return std::ranges::equal(text, word, {}, convert_case);
  });
}

// True for what databases, statistics programs, spreadsheets and people write for a missing value.
bool IsMissingValueMarker(std::string_view text);
// True for an error value in any language, such as #N/A, #WERT!, #NAME? and Err:502.
bool IsSpreadsheetError(std::string_view text);

// Quotes, escapes and truncates user input for an error message.
std::string QuoteValue(std::string_view text);

uint64_t ParseUnsigned(std::string_view field_name, std::string_view text);

// `fields` is indexed by UpdateField; an absent field is empty. `site_names` is as in ParseSite.
Update ParseUpdate(std::span<const std::string_view> fields,
                   SiteNameCollector* site_names = nullptr);

}  // namespace spantree
