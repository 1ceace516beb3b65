// Finds the differences between texts that a display does not show.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>

namespace spantree {

inline bool IsAscii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
}
bool IsUtf8(std::string_view text);

// Returns "U+00A0" or the like for the first non-ASCII character that is invisible, white space
// other than U+0020, or the replacement character. Joiners and variation selectors are exempt after
// a character of the scripts and emoji whose spelling needs them.
std::optional<std::string> FindInvisibleCharacter(std::string_view text);
// Returns "U+2019" or the like for the first character of `text` that differs from `other`.
std::string DescribeFirstDifference(std::string_view text, std::string_view other);

// These return a text that is not UTF-8 unchanged.
std::string ConvertToNfc(std::string_view text);
// Maps texts that look alike to one text: NFKC, without invisible characters, with single U+0020
// between words, and with ASCII for typographic punctuation and for Greek and Cyrillic homoglyphs.
// It keeps case and accents.
std::string FoldLookAlikes(std::string_view text);
std::string RemovePunctuationAndCurrencySigns(std::string_view text);

// True if `text` has a percent sign or a character of Unicode's category S, such as $ or +.
bool HasSymbol(std::string_view text);
}  // namespace spantree
