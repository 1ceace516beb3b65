// The text fields that CSV, JSON and URLs share. Every parser throws an InputError that starts with
// the field's name and its value; the caller adds the row.
#pragma once

#include <array>
#include <span>
#include <string>
#include <string_view>

#include "graph/update.h"

namespace spantree {

class SiteNameTable;

enum UpdateField : uint8_t { kOpField, kLinkIdField, kSiteAField, kSiteBField, kCostField };
inline constexpr std::array<std::string_view, 5> kUpdateFieldNames = {"op", "link_id", "site_a",
                                                                      "site_b", "cost"};
// Indexed by Operation.
inline constexpr std::array<std::string_view, 3> kOperationNames = {"put", "delete", "reprice"};

// Quotes, escapes and truncates user input for an error message.
std::string QuoteValue(std::string_view text);

uint64_t ParseUnsigned(std::string_view field_name, std::string_view text);

// `fields` is indexed by UpdateField; an absent field is empty. `site_names` is as in ParseSite.
Update ParseUpdate(std::span<const std::string_view> fields, SiteNameTable* site_names = nullptr);

}  // namespace spantree
