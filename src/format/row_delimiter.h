// Finds the delimiter of an input without a header.
#pragma once

#include <optional>
#include <span>
#include <string_view>

namespace spantree {

struct MappedColumn {
  size_t index = 0;
  bool is_number = false;
};

// `text` starts with the first row. Returns the first of tab, ';', '|', ',' and space that gives
// valid values in `columns`, or nullopt if none gives the first row those columns. Throws
// InputError if another delimiter gives the first rows other values that are valid too.
std::optional<char> DetectRowDelimiter(std::string_view text,
                                       std::span<const MappedColumn> columns);

}  // namespace spantree
