// Numbers as spreadsheets and statistics programs write them, converted to the notation that
// Cost::Parse and ParseUnsigned accept.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "graph/cost.h"

namespace spantree {

enum class DecimalSeparator : uint8_t { kDetect, kPoint, kComma };

// Accepts "point" and "comma". Throws InputError.
DecimalSeparator ParseDecimalSeparator(std::string_view text);

// Parses the option `cost`. With kComma it may have a decimal comma, and a point that could group
// thousands is refused. Throws InputError.
Cost ParseConstantCost(std::string_view text, DecimalSeparator separator);

// True if `text` is a non-negative integer in some locale, as "12.0", "1,234" and "1e5" are.
bool MayBeFormattedInteger(std::string_view text);

// True if `text` is a number in some locale.
bool IsNumber(std::string_view text);

// True for a number such as "1.250", whose separator could also group thousands.
bool HasAmbiguousSeparator(std::string_view text);

// printf's %g writes an id from 10^6 on with an exponent and at most 6 digits, and no other id so.
// This is true for "1e+06", which stands for 1000000 in R's output and for 1000004 too in that of
// %g.
bool MayBeRoundedId(std::string_view text, uint64_t id);
// True for an id that %g would have written otherwise, such as "1000001" and "1e+05".
bool ExcludesRoundedIds(std::string_view text);

// Returns "7" for "007" and for "007.0", and any text but such an integer unchanged.
std::string_view RemoveLeadingZeros(std::string_view text);

// Replaces the minus sign, apostrophe and spaces of typesetting by ASCII, and removes directional
// marks. FoldLookAlikes is unsuitable, because it would read a superscript as a digit.
std::string ReplaceTypography(std::string_view text);

// Rounds a cost in the notation of Cost::Parse to 17 significant digits, half to even. Returns any
// other text unchanged, as well as a cost that needs no rounding.
std::string RoundCost(std::string_view text);

// The roles of the point and the comma in one input. Each has one role in all costs. A cost such as
// "1.250" fits both roles, so it takes the role that the other costs show.
class CsvNumberFormat {
 public:
  enum class Role : uint8_t { kUnknown, kDecimal, kThousands };
  // Passes the costs of the next rows to its argument, until that returns false.
  using CostScanner = std::function<void(const std::function<bool(std::string_view)>&)>;

  // Returns true if the point in this cost is decimal although no other cost shows that.
  using PointDefault = std::function<bool(std::string_view cost)>;

  // Without the two functions, only ParseFormattedId may be called.
  explicit CsvNumberFormat(DecimalSeparator separator, CostScanner scan_next_costs = {},
                           PointDefault is_point_default = {});

  // Returns a text that is no number unchanged. The result is valid until the next call. Throws
  // InputError if the cost is ambiguous, or contradicts the other costs.
  std::string_view NormalizeCost(std::string_view text);
  // Returns the value of an id in floating-point notation or with thousands separators, unless it
  // is ambiguous or may have been rounded.
  std::optional<uint64_t> ParseFormattedId(std::string_view text) const;
  // Like has_decimal_point(), but also considers the next rows.
  bool DetectDecimalPoint();

  bool has_decimal_point() const { return GetRole('.') == Role::kDecimal; }
  bool has_read_thousands_separator() const { return has_read_thousands_separator_; }

 private:
  Role GetRole(char separator) const { return roles_[separator == ',' ? 1 : 0]; }
  void AssignRole(char separator, Role role, std::string_view cost);
  Role FindRoleInNextRows(char separator) const;
  Role ResolveRole(char separator, std::string_view cost) const;

  std::array<Role, 2> roles_{};  // Of the point and the comma.
  bool is_separator_explicit_;
  CostScanner scan_next_costs_;
  PointDefault is_point_default_;
  bool has_read_thousands_separator_ = false;
  std::string normalized_cost_;
};

}  // namespace spantree
