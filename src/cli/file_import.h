// Stores the rows of a CSV file or pipe exactly once, across interruptions.
//
// A file is validated before anything is sent. The rows are written within a job (log/catalog.h)
// whose key is the input's hash, so the cluster knows how many an earlier run has stored. By
// default they are skipped only if no other update, which could have overwritten them, has been
// stored.
#pragma once

#include "cli/client_command.h"
#include "format/csv_reader.h"

namespace spantree {

struct ImportOptions {
  std::string path;
  CsvOptions csv{.first_link_id = LinkId(1)};
  bool has_explicit_first_link_id = false;
  std::optional<bool> has_site_names;
  bool replaces_links = false;
  std::optional<std::string> job_name;
  bool resumes_after_other_updates = false;
  bool restarts_job = false;
  uint64_t skipped_row_count = 0;
  std::optional<size_t> rows_per_request;
  std::optional<bool> is_bulk;
};

// Prints the tree's summary once all rows are visible. Otherwise throws a std::runtime_error that
// says which rows were stored.
void ImportFile(ClientCommand& command, const ImportOptions& options);

}  // namespace spantree
