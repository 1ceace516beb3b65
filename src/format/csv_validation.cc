#include "format/csv_validation.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "format/distinct_link_ids.h"
#include "format/duplicate_finder.h"
#include "format/site_name_collector.h"
#include "graph/check.h"
#include "graph/parallel_for.h"

namespace spantree {
namespace {

[[noreturn]] void RejectDuplicate(CsvReader reader, LinkId id) {
  RowSummary rows;
  uint64_t first_line_number = 0;
  while (reader.SkipRows(1, rows) > 0) {
    if (rows.link_ids[0] != id) continue;
    if (first_line_number != 0) break;
    first_line_number = reader.line_number();
  }
  reader.RejectRow(fmt::format("link_id {} appears twice, first on line {}; {}", id,
                               first_line_number, kRepeatedLinkIdRemedy));
}

}  // namespace

RowSummary ValidateCsvFile(InputFile& input, const CsvOptions& options,
                           const std::function<void(uint64_t row_count)>& on_progress) {
  CsvReader reader(input.stream(), options);
  DuplicateFinder finder;
  RowSummary rows;
  const size_t thread_count = std::min(GetCoreCount(), CsvReader::kMaxThreadCount);
  do {
    const uint64_t start_offset = reader.consumed_bytes();
    reader.SkipPlainRows(thread_count, rows);
    if (reader.NeedsDistinctIds()) finder.AddIds(rows.link_ids);
    // A row that is not plain discards the work of later parts, so the next attempt is deferred.
    const bool was_plain = reader.consumed_bytes() - start_offset > CsvTokenizer::kMaxRecordBytes;
    reader.SkipRows(was_plain ? 32 : 100'000, rows);
    if (reader.NeedsDistinctIds()) finder.AddIds(rows.link_ids);
    on_progress(rows.row_count);
  } while (!reader.IsAtEnd());
  input.FinishHash();
  input.Rewind();
  if (const std::optional<LinkId> id = finder.FindDuplicate(thread_count))
    RejectDuplicate(CsvReader(input.stream(), options), *id);
  return rows;
}

std::vector<Update> ReadValidatedCsv(std::string_view text, const CsvOptions& options,
                                     size_t max_count) {
  CsvReader reader(text, options);
  std::vector<Update> updates = reader.ReadUpdates(max_count);
  if (options.site_names != nullptr && !options.site_names->TakeRevisedName().empty())
    updates = CsvReader(text, options).ReadUpdates(max_count);
  const auto get_id = [](const Update& update) { return update.link.id; };
  // Ascending ids need no set.
  if (!reader.NeedsDistinctIds() ||
      std::ranges::adjacent_find(updates, std::greater_equal(), get_id) == updates.end()) {
    return updates;
  }
  boost::unordered_flat_set<LinkId> ids;
  ids.reserve(updates.size());
  for (const Update& update : updates) {
    if (!ids.insert(update.link.id).second)
      RejectDuplicate(CsvReader(text, options), update.link.id);
  }
  return updates;
}

void CheckPipeHasNoRevisedName(SiteNameCollector& site_names) {
  const std::string name = site_names.TakeRevisedName();
  if (name.empty()) return;
  throw InputError(fmt::format(
      "the site {} precedes another site whose name is equal in Unicode NFC; they can be kept "
      "apart only in a file, so save the pipe as one",
      QuoteValue(name)));
}

}  // namespace spantree
