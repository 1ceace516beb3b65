#pragma once

#include <string_view>

namespace spantree {

inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// Throws an InputError with the format's name and a remedy if `text`, the start of an input, shows
// that it is not CSV in a superset of ASCII.
void CheckCsvSignature(std::string_view text);

}  // namespace spantree
