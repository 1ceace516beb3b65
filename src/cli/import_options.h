// The arguments of `spantree import` and `spantree apply`.
#pragma once

#include "format/csv_reader.h"

namespace spantree {

struct ImportOptions {
  std::string path;
  CsvOptions csv{.first_link_id = LinkId(1)};
  bool has_explicit_first_link_id = false;
  std::optional<bool> has_site_names;
  bool has_literal_names = false;
  bool replaces_links = false;
  std::optional<std::string> job_name;
  bool confirms_resumption = false;
  bool restarts_job = false;
  uint64_t skipped_row_count = 0;
  std::optional<size_t> rows_per_request;
  std::optional<bool> is_bulk;
};

}  // namespace spantree
