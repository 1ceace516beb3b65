// The arguments of `spantree import`, `apply` and `what-if`.
#pragma once

#include "client/bulk_writer.h"
#include "format/csv_reader.h"
#include "graph/check.h"

namespace spantree {

struct ImportOptions {
  std::string GetInputName() const { return path == "-" ? "stdin" : path; }

  void UseSiteNameCollector(SiteNameCollector& collector) {
    if (has_site_names.value_or(true)) csv.site_names = &collector;
    csv.detects_site_names = !has_site_names.has_value();
  }

  void CheckLinkIdColumn(const CsvReader& reader) const {
    if (!has_explicit_first_link_id || !reader.HasField(kLinkIdField)) return;
    throw InputError(
        "the input has a link_id column; omit --first-link-id, or ignore the column with "
        "--columns link_id=");
  }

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
  size_t prefetched_row_count = kMinBulkRowCount;  // Of a pipe.
  std::optional<bool> is_bulk;
  bool is_atomic = false;
};

}  // namespace spantree
