// A single-pass parser for the rows that programs write: the columns of graph.csv or updates.csv in
// their canonical order, with commas, and without quotes, spaces, signs, exponents or padded ids.
#pragma once

#include <string_view>

#include "graph/update.h"

namespace spantree {

struct PlainCsvDialect {
  bool has_op_column = false;
  bool has_decimal_point = false;  // Otherwise only integer costs are plain.
};

// Parses the first row of `text` into `update`, and returns its length with the line terminator.
// Returns 0 for a row that is incomplete or not plain, and so for every invalid row.
size_t ParsePlainCsvRow(std::string_view text, PlainCsvDialect dialect, Update& update);

// Checks the first row of `text` and converts only its `link_id`. Returns what ParsePlainCsvRow
// returns, or 0 for some plain rows too: all with an op column, and those near the end of `text`.
size_t MeasurePlainCsvRow(std::string_view text, PlainCsvDialect dialect, LinkId& link_id);

}  // namespace spantree
