#pragma once

#include <functional>

#include "format/csv_reader.h"
#include "format/input_file.h"

namespace spantree {

struct ValidatedFile {
  RowSummary rows;
  // Of the content and the options that determine its rows.
  uint64_t hash = 0;
};

// Reads all rows of a seekable input and rewinds it. Throws InputError for the first invalid row,
// and for a link id that a graph.csv has twice.
ValidatedFile ValidateCsvFile(InputFile& input, const CsvOptions& options,
                              const std::function<void(uint64_t row_count)>& on_progress);

}  // namespace spantree
