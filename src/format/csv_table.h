// Reads CSV files that programs write, whose header is fixed.
#pragma once

#include <fmt/ranges.h>

#include <functional>

#include "format/csv_tokenizer.h"
#include "graph/check.h"

namespace spantree {

using CsvFields = std::span<const std::string_view>;

// Calls `on_row` for each row after `header`. Adds the line number to any InputError.
inline void ReadCsvTable(std::istream& input, std::string_view header,
                         const std::function<void(CsvFields)>& on_row, bool is_pipe = false) {
  CsvTokenizer tokenizer(input, /*encoding=*/{}, is_pipe);
  if (!tokenizer.ReadRecord() || fmt::to_string(fmt::join(tokenizer.fields(), ",")) != header) {
    throw InputError(fmt::format("line 1: expected the header \"{}\"", header));
  }
  const size_t column_count = tokenizer.fields().size();
  while (tokenizer.ReadRecord()) {
    const CsvFields fields = tokenizer.fields();
    if (fields.size() == 1 && fields[0].empty()) continue;
    try {
      if (fields.size() != column_count) {
        throw InputError(fmt::format("expected {} fields, found {}", column_count, fields.size()));
      }
      on_row(fields);
    } catch (const InputError& error) {
      throw InputError(fmt::format("line {}: {}", tokenizer.line_number(), error.what()));
    }
  }
}

}  // namespace spantree
