// A streaming parser for the one shape that request bodies have: an object with scalar fields and
// one array of rows, each row an object with scalar fields. Scalars are delivered as their text, so
// no number passes through a double; null and absent fields are empty. The number 12.0 is "12".
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace spantree {

struct JsonTableSchema {
  std::span<const std::string_view> scalar_names;
  std::string_view array_name;  // Empty for an object without rows.
  std::span<const std::string_view> column_names;
  size_t max_row_count = 0;  // Parsing stops after the first row above it.
};

using JsonRowCallback = std::function<void(std::span<const std::string_view> columns)>;

// Returns the top-level scalars. Throws InputError for invalid JSON and for an unknown, repeated or
// mistyped field, and adds the row to an InputError from `on_row`.
std::vector<std::string> ParseJsonTable(std::string_view json, const JsonTableSchema& schema,
                                        const JsonRowCallback& on_row);

}  // namespace spantree
