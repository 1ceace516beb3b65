#pragma once

#include <functional>

#include "format/csv_reader.h"
#include "format/input_file.h"

namespace spantree {

// Reads all rows of a seekable input, finishes its hash and rewinds it. Throws InputError for the
// first invalid row, and for a link id that a graph.csv has twice.
RowSummary ValidateCsvFile(InputFile& input, const CsvOptions& options,
                           const std::function<void(uint64_t row_count)>& on_progress);

// Returns up to `max_count` rows of `text`, with the same checks.
std::vector<Update> ReadValidatedCsv(std::string_view text, const CsvOptions& options,
                                     size_t max_count);

// For a pipe, which cannot be read again as SiteNameCollector::TakeRevisedName demands. Throws
// InputError if a name was revised.
void CheckPipeHasNoRevisedName(SiteNameCollector& site_names);

}  // namespace spantree
