#include "format/csv_validation.h"

#include "format/duplicate_finder.h"
#include "graph/check.h"
#include "io/checksum.h"

namespace spantree {
namespace {

[[noreturn]] void RejectDuplicate(InputFile& input, const CsvOptions& options, LinkId id) {
  CsvReader reader(input.stream(), options);
  RowSummary rows;
  uint64_t first_line_number = 0;
  while (reader.SkipRows(1, rows) > 0) {
    if (rows.link_ids[0] != id) continue;
    if (first_line_number != 0) break;
    first_line_number = reader.line_number();
  }
  reader.RejectRow(
      fmt::format("link_id {} appears twice, first on line {}", id, first_line_number));
}

}  // namespace

ValidatedFile ValidateCsvFile(InputFile& input, const CsvOptions& options,
                              const std::function<void(uint64_t row_count)>& on_progress) {
  CsvReader reader(input.stream(), options);
  DuplicateFinder finder;
  RowSummary rows;
  while (reader.SkipRows(4096, rows) > 0) {
    if (reader.HasField(kLinkIdField) && !reader.HasField(kOpField)) finder.AddIds(rows.link_ids);
    on_progress(rows.row_count);
  }
  const uint64_t content_hash = input.Rewind();
  if (const std::optional<LinkId> id = finder.FindDuplicate()) RejectDuplicate(input, options, *id);
  const std::string option_text =
      fmt::format("{} {}", options.first_link_id.value_or(LinkId()), options.column_mapping);
  return {std::move(rows), ComputeChecksum(option_text, content_hash)};
}

}  // namespace spantree
