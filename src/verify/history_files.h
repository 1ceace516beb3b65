// Loads a history from CSV. Both functions throw InputError for a malformed file. `is_pipe` is as
// in CsvTokenizer.
#pragma once

#include <istream>

#include "format/csv_reader.h"
#include "verify/history.h"

namespace spantree::verify {

// Reads graph.csv or updates.csv, whose rows take the versions after `base_version`. Returns the
// version of the last row.
Version ReadConsecutiveUpdates(std::istream& input, Version base_version, History& history,
                               const CsvOptions& options = {});

// Reads rows of "version,op,link_id,site_a,site_b,cost", in any order, after that header.
void ReadVersionedUpdates(std::istream& input, History& history, bool is_pipe = false);

}  // namespace spantree::verify
