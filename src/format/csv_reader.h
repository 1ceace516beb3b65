// Reads graph.csv and updates.csv; the header decides which. docs/files.md lists the accepted
// dialects. A value is read exactly or rejected with an InputError that names the line, the column
// and the value. Memory use is independent of the input size.
#pragma once

#include <functional>
#include <istream>
#include <optional>
#include <string_view>
#include <vector>

#include "format/csv_header.h"
#include "format/csv_numbers.h"
#include "format/extra_columns.h"
#include "format/fields.h"
#include "format/plain_csv_row.h"

namespace spantree {

struct CsvOptions {
  DecimalSeparator decimal_separator = DecimalSeparator::kDetect;
  CsvLayout layout;
  // If set, a graph.csv may lack link ids, and its rows are numbered from here.
  std::optional<LinkId> first_link_id;
  // If set, sites may be names, which are added to this collector.
  SiteNameCollector* site_names = nullptr;
  // If true, that holds only from the row on that shows it. Before it, a name is refused.
  bool detects_site_names = false;
  std::string encoding;  // As in CsvTokenizer.
  // The cost of every put, for an input without a cost column.
  std::optional<Cost> constant_cost;
  bool rounds_costs = false;
  bool ignores_extra_columns = false;  // Disables the checks of ExtraColumns.
  bool refuses_site_names = false;     // With detects_site_names: no row shows names.
  // The input is the API's CSV encoding of updates, whose decimal separator is the point.
  bool is_api_encoding = false;
  bool is_pipe = false;  // As in CsvTokenizer.
};

struct RowSummary {
  uint64_t row_count = 0;
  bool has_only_puts = true;
  bool has_thousands_separators = false;  // In a cost. The keys of stored jobs depend on it.
  std::vector<LinkId> link_ids;           // Of the last call only.
};

class CsvReader {
 public:
  // More threads gain nothing, because one reads the input.
  static constexpr size_t kMaxThreadCount = 8;

  // Both constructors read the header. `input` and `text` must outlive the reader.
  explicit CsvReader(std::istream& input, CsvOptions options = {});
  explicit CsvReader(std::string_view text, CsvOptions options = {});

  // Returns the next rows: fewer than `max_count` only at the end of the input. A row of graph.csv
  // is a put. Plain rows are parsed on the compute threads.
  std::vector<Update> ReadUpdates(size_t max_count);
  // Consumes and validates the same rows as ReadUpdates, but faster, and adds them to `summary`.
  // Returns their count.
  uint64_t SkipRows(uint64_t max_count, RowSummary& summary);
  // Like SkipRows, for the plain rows at the start of the buffer, which may be none.
  uint64_t SkipPlainRows(size_t thread_count, RowSummary& summary);
  // True if no byte remains.
  bool IsAtEnd() { return tokenizer_.IsAtEnd(); }

  // Throws an InputError for the last row. `message` starts with the name of a field, if any.
  [[noreturn]] void RejectRow(std::string_view message) const;

  bool HasField(UpdateField field) const { return header_.HasField(field); }
  std::vector<std::string> ListIgnoredColumns() const { return header_.ListExtraTitles(); }
  // True for a graph.csv with link ids, where a repeated id would silently replace a link.
  bool NeedsDistinctIds() const { return HasField(kLinkIdField) && !HasField(kOpField); }
  // The line on which the last row returned, or else the header, starts. The first line is 1.
  uint64_t line_number() const { return line_number_; }
  uint64_t consumed_bytes() const { return tokenizer_.consumed_bytes(); }

 private:
  // For the first column: the last line whose value starts with a comment marker,
  // and whether a comparable value has none.
  struct MarkedValues {
    uint64_t line_number = 0;
    bool has_unmarked_value = false;
  };

  void CheckHeader();
  bool ReadRow(Update& update);
  // Appends the plain rows at the start of the buffer, up to a size of `max_count`. Returns false
  // if it met another row.
  bool ReadPlainRows(size_t max_count, std::vector<Update>& updates);
  void RecordOperation(Operation operation);
  PlainCsvDialect GetPlainDialect() const;
  bool ConsumePlainRows(size_t row_count, size_t byte_count);
  Update ParseRow();
  bool StartsWithSite() const;
  void CheckRowHasNoTotals() const;
  void CheckRowIsNoComment();
  void CheckRowIsNoHeader(std::string_view site_a, std::string_view site_b) const;
  bool ShowsSiteNames(std::string_view site_a, std::string_view site_b);
  bool ConsumeNameMarker();
  void CheckSiteIsNoName(UpdateField field, std::string_view text) const;
  void CheckIdIsNotRounded(UpdateField field, std::string_view text);
  std::string_view NormalizeId(UpdateField field, std::string_view text);
  std::string_view NormalizeCost(std::string_view text);
  void ScanNextCosts(const std::function<bool(std::string_view)>& on_cost) const;
  bool AssumeDecimalPoint(std::string_view cost);
  void CheckAssumedPoint(std::string_view cost);
  std::string AppendRemedy(std::string message) const;

  CsvTokenizer tokenizer_;
  CsvOptions options_;
  CsvHeader header_;
  CsvNumberFormat number_format_{options_.decimal_separator,
                                 std::bind_front(&CsvReader::ScanNextCosts, this),
                                 std::bind_front(&CsvReader::AssumeDecimalPoint, this)};
  std::optional<ExtraColumns> extra_columns_;
  bool has_export_header_ = false;
  bool has_read_name_marker_ = false;
  bool is_point_assumed_ = false;  // No cost has shown that it is decimal.
  bool allows_plain_rows_ = false;
  bool has_read_put_ = false;
  bool has_read_cost_ = false;
  bool has_shown_exact_ids_ = false;
  uint64_t row_count_ = 0;
  MarkedValues marked_colors_;
  MarkedValues marked_texts_;
  MarkedValues marked_numbers_;
  uint64_t line_number_ = 0;
  std::array<std::string, kUpdateFieldNames.size()> normalized_fields_;
};

}  // namespace spantree
