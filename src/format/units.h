// Recognizes the units of costs in titles and values.
#pragma once

#include <string_view>

namespace spantree {

// Also in thousands or millions, as in kEUR, TEUR and M$.
bool IsCurrency(std::string_view value);
// Units of length and time, and currencies.
bool IsKnownUnit(std::string_view value);

}  // namespace spantree
