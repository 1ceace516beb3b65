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

// `text` starts with the first row. Returns the delimiter under which the values of `columns` are
// most plausible in the first rows, or nullopt if none gives the first row those columns. Throws
// InputError if two delimiters give different values that are equally plausible.
std::optional<char> DetectRowDelimiter(std::string_view text,
                                       std::span<const MappedColumn> columns);

}  // namespace spantree
