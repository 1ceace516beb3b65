#include "format/csv_reader.h"

#include <algorithm>

#include "format/csv_writer.h"
#include "format/site_fields.h"
#include "format/unicode_text.h"
#include "graph/check.h"
#include "graph/parallel_algorithms.h"

namespace spantree {
namespace {

constexpr size_t kMinPlainRowBytes = 8;
// Fewer rows do not repay starting the compute threads.
constexpr size_t kMinParallelRowCount = 16'384;
// These rows are parsed serially after each parallel step. They refill the buffer.
constexpr size_t kSerialRowCount = 32;
constexpr std::string_view kExtraColumnsRemedy =
    "pass --ignore-extra-columns (HTTP: ignore_extra_columns=true)";
constexpr std::string_view kLiteralNamesRemedy = "pass --literal-names (HTTP: literal_names=true)";

// Indexed by UpdateField.
constexpr auto kUpdateFields =
    std::to_array<CsvField>({{"op", {"operation", "action"}, CsvField::Kind::kOperation},
                             {"link_id", {"id", "edgeid"}},
                             {"site_a", {"source", "from"}},
                             {"site_b", {"target", "to"}},
                             {"cost", {"weight"}, CsvField::Kind::kNumber}});

bool IsPlainId(std::string_view text) {
  return HasOnlyDigits(text) && (text[0] != '0' || text.size() == 1);
}

bool IsInteger(std::string_view cost) {
  return IsNumber(cost) && cost.find_first_of(".,eE") == cost.npos;
}

bool ShowsDecimalPoint(std::string_view cost) {
  return cost.find('.') != cost.npos && !HasAmbiguousSeparator(cost);
}

// RRGGBB or RRGGBBAA.
bool IsHexColor(std::string_view text) {
  return (text.size() == 6 || text.size() == 8) &&
         text.find_first_not_of("0123456789abcdefABCDEF") == text.npos;
}

bool IsTotalsLabel(std::string_view text) {
  if (text.ends_with(':')) text.remove_suffix(1);
  return IsAnyWord(text, {"total", "totals", "grand total", "sum", "summe", "gesamt", "ergebnis",
                          "gesamtergebnis", "average", "mittelwert"});
}

// For a row under the header of an export: true if its quotes are the marker of GraphCsvWriter.
bool HasNameMarker(const CsvTokenizer& row) {
  const CsvRecord fields = row.fields();
  if (fields.size() != 4 || !row.IsQuoted(1) || !row.IsQuoted(2)) return false;
  // An export has plain link ids, and quotes a cost only beside a name that is not in NFC.
  return IsPlainId(fields[0]) && !(row.IsQuoted(3) && IsAscii(row.record_text())) &&
         row.IsQuoted(0) == (NeedsQuotes(fields[1]) && NeedsQuotes(fields[2]));
}

// The same for its marker of exact names. A program that quotes all fields quotes the link id too.
bool HasExactNameMarker(const CsvTokenizer& row) {
  const CsvRecord fields = row.fields();
  return fields.size() == 4 && row.IsQuoted(3) && !NeedsQuotes(fields[3]) &&
         (!row.IsQuoted(0) || HasNameMarker(row));
}

// An unquoted comma in every cost passes the check of the field count if the last column is empty.
void CheckCostIsNotSplit(const CsvHeader& header, CsvRecord record,
                         CsvNumberFormat& number_format) {
  if (record.size() <= header.column_count()) return;
  const std::string_view split_cost = JoinSplitCost(header, record, number_format);
  if (split_cost.empty()) return;
  throw InputError(fmt::format(
      "cost {} may continue in the next field: the row has {} fields, but the header "
      "has {}; quote {}; if these are two values, pass --no-row-names if the rows end with a "
      "delimiter, or --row-names if they start with a row name (HTTP: row_names)",
      QuoteValue(header.GetValue(record, kCostField)), record.size(), header.column_count(),
      QuoteValue(split_cost)));
}

// A column such as "action" may describe the work on a link instead of an update.
std::string DescribeOpRemedy(const CsvHeader& header) {
  return fmt::format(
      "if the column {} does not hold put, delete or reprice, ignore it with --columns op= (HTTP: "
      "columns)",
      QuoteValue(header.GetTitle(header.GetColumnIndex(kOpField))));
}

// A table of changes often repeats the whole link in a delete or a reprice. With a single site, the
// values may be in the wrong columns, so they remain and are refused.
void ClearUnusedFields(std::span<std::string_view> fields) {
  if (fields[kSiteAField].empty() != fields[kSiteBField].empty()) return;
  fields[kSiteAField] = fields[kSiteBField] = {};
  if (IsAnyWord(fields[kOpField], {"delete"})) fields[kCostField] = {};
}

// Appends a value for each of the plain rows at the start of `text` that end within `max_bytes`,
// and returns their length. parse_row(text, value) returns the length of a row, or 0 if it is not
// plain. A part starts after a line feed, which ends a row if all rows before it are plain.
template <class Value, class ParseRow>
size_t ParsePlainRows(std::string_view text, size_t max_bytes, size_t thread_count,
                      std::vector<Value>& output, ParseRow parse_row) {
  const auto find_start = [&](size_t part) {
    return text.substr(0, max_bytes * part / thread_count).rfind('\n') + 1;
  };
  std::vector<std::pair<size_t, std::vector<Value>>> parts(thread_count);
  RunInParallel(thread_count, thread_count, [&](size_t part) {
    std::vector<Value> values;
    size_t offset = find_start(part);
    for (const size_t end = find_start(part + 1); offset < end;) {
      const size_t length = parse_row(text.substr(offset), values.emplace_back());
      if (length == 0) {
        values.pop_back();
        break;
      }
      offset += length;
    }
    parts[part] = {offset, std::move(values)};
  });
  size_t byte_count = 0;
  for (size_t part = 0; part < thread_count && byte_count == find_start(part); ++part) {
    const auto& [end_offset, values] = parts[part];
    byte_count = end_offset;
    output.insert(output.end(), values.begin(), values.end());
  }
  return byte_count;
}

}  // namespace

CsvReader::CsvReader(std::istream& input, CsvOptions options)
    : tokenizer_(input, options.encoding, options.is_pipe),
      options_(std::move(options)),
      header_(tokenizer_, kUpdateFields, options_.layout) {
  CheckHeader();
}

CsvReader::CsvReader(std::string_view text, CsvOptions options)
    : tokenizer_(text, options.encoding),
      options_(std::move(options)),
      header_(tokenizer_, kUpdateFields, options_.layout) {
  CheckHeader();
}

void CsvReader::CheckHeader() {
  line_number_ = tokenizer_.line_number();
  // An editor or a checkout may have converted the line ends.
  const std::string_view line = tokenizer_.record_text();
  has_export_header_ = line.substr(0, line.find_first_of("\r\n")) ==
                       kGraphCsvHeader.substr(0, kGraphCsvHeader.size() - 1);
  // R quotes its titles, and rounds no id.
  has_shown_exact_ids_ = options_.layout.has_header && tokenizer_.IsQuoted(0);
  try {
    if (HasField(kOpField) || !options_.first_link_id) header_.RequireField(kLinkIdField);
  } catch (const InputError& error) {
    if (!HasField(kOpField)) throw;
    throw InputError(fmt::format("{}, or {}", error.what(), DescribeOpRemedy(header_)));
  }
  // A file of deletes or reprices needs no site columns.
  if (!HasField(kOpField)) {
    for (const UpdateField field : {kSiteAField, kSiteBField}) header_.RequireField(field);
    try {
      if (!options_.constant_cost) header_.RequireField(kCostField);
    } catch (const InputError& error) {
      throw InputError(fmt::format(
          "{}, or give all links a constant cost with --cost 1 (HTTP: cost)", error.what()));
    }
  }
  if (options_.constant_cost) {
    if (HasField(kCostField)) {
      throw InputError(
          "the input has a cost column; omit --cost, or ignore the column with --columns cost=");
    }
    normalized_fields_[kCostField] = options_.constant_cost->ToString();
  }
  if (!options_.ignores_extra_columns) extra_columns_.emplace(header_, number_format_);
  allows_plain_rows_ = tokenizer_.delimiter() == ',' &&
                       header_.HasOnlyFieldsFrom(HasField(kOpField) ? kOpField : kLinkIdField) &&
                       (options_.site_names == nullptr || options_.detects_site_names);
}

std::vector<Update> CsvReader::ReadUpdates(size_t max_count) {
  std::vector<Update> updates;
  updates.reserve(std::min(max_count, tokenizer_.GetUnreadText().size() / kMinPlainRowBytes));
  // A row that is not plain discards the work of later parts, so there is no further attempt.
  for (bool is_parallel = GetComputeThreadCount() > 1; updates.size() < max_count;
       is_parallel = is_parallel && ReadPlainRows(max_count, updates)) {
    const size_t end = std::min(max_count, updates.size() + kSerialRowCount);
    while (updates.size() < end) {
      if (ReadRow(updates.emplace_back())) continue;
      updates.pop_back();
      return updates;
    }
  }
  return updates;
}

bool CsvReader::ReadPlainRows(size_t max_count, std::vector<Update>& updates) {
  if (!allows_plain_rows_) return false;
  const std::string_view text = tokenizer_.GetBufferedText();
  const size_t mean_row_bytes = consumed_bytes() / row_count_;
  const size_t initial_count = updates.size();
  if (max_count - initial_count < kScanGrainSize ||
      row_count_ + text.size() / mean_row_bytes < kMinParallelRowCount) {
    return false;
  }
  const size_t max_bytes =
      std::min(max_count - initial_count, text.size() / mean_row_bytes) * mean_row_bytes;
  size_t byte_count =
      ParsePlainRows(text, max_bytes, std::min(GetComputeThreadCount(), kMaxThreadCount), updates,
                     [dialect = GetPlainDialect()](std::string_view row, Update& update) {
                       return ParsePlainCsvRow(row, dialect, update);
                     });
  const bool are_all_plain = text.find('\n', byte_count) >= max_bytes;
  for (; updates.size() > max_count; updates.pop_back()) {
    byte_count = text.rfind('\n', byte_count - 2) + 1;
  }
  for (size_t index = initial_count; index < updates.size() && !has_read_put_; ++index) {
    RecordOperation(updates[index].operation);
  }
  ConsumePlainRows(updates.size() - initial_count, byte_count);
  return are_all_plain && (byte_count > 0 || max_bytes < kSerialRowCount * mean_row_bytes);
}

// Returns false at the end of the input.
bool CsvReader::ReadRow(Update& update) {
  while (!allows_plain_rows_ || !ConsumePlainRows(1, ParsePlainCsvRow(tokenizer_.GetUnreadText(),
                                                                      GetPlainDialect(), update))) {
    if (!tokenizer_.ReadRecord()) return false;
    if (!header_.IsRow(tokenizer_.fields()) || header_.ConsumeFooter(tokenizer_, row_count_))
      continue;
    line_number_ = tokenizer_.line_number();
    ++row_count_;
    try {
      update = ParseRow();
      break;
    } catch (const InputError& error) {
      RejectRow(AppendRemedy(error.what()));
    }
  }
  if (!has_read_put_) [[unlikely]]
    RecordOperation(update.operation);
  return true;
}

void CsvReader::RecordOperation(Operation operation) {
  has_read_put_ |= operation == Operation::kPut;
  has_read_cost_ |= operation != Operation::kDelete;
}

// The field parsers also serve JSON, to which these options do not apply.
std::string CsvReader::AppendRemedy(std::string message) const {
  if (IsTotalsLabel(tokenizer_.fields()[0])) {
    message += "; remove a row of totals";
  } else if (message.starts_with("op ")) {
    message += "; correct the value, or " + DescribeOpRemedy(header_);
  } else if (message.ends_with(" is missing")) {
    message += "; fill in the value or remove the row";
  } else if (message.ends_with("thousands separators")) {
    message += ", or pass --decimal-separator (HTTP: decimal_separator)";
  } else if (message.ends_with("significant digits")) {
    message += "; pass --round-costs (HTTP: round_costs=true) to round to 17 digits";
  } else if (message.ends_with("is not a decimal number")) {
    message += IsMissingValueMarker(header_.GetValue(tokenizer_.fields(), kCostField))
                   ? ", but a missing-value marker; fill in the value or remove the row"
                   : "; write it like 1250.5, without a unit or a currency sign";
  } else if (has_read_name_marker_ && message.find("is a formatted number") != message.npos) {
    // A program that quotes grouped ids can write the same bytes as an export's marker.
    message += "; if all sites are ids, pass --no-site-names (HTTP: names=false) instead";
  } else if (message.starts_with("link_id") && tokenizer_.fields().size() > 1 &&
             options_.first_link_id && !HasField(kOpField)) {
    message += "; --columns link_id= ignores the column and numbers the rows";
  }
  return message;
}

uint64_t CsvReader::SkipRows(uint64_t max_count, RowSummary& summary) {
  summary.link_ids.clear();
  for (Update update; summary.link_ids.size() < max_count;
       summary.link_ids.push_back(update.link.id)) {
    if (allows_plain_rows_ && has_read_put_ &&
        ConsumePlainRows(
            1, MeasurePlainCsvRow(tokenizer_.GetUnreadText(), GetPlainDialect(), update.link.id))) {
      continue;
    }
    if (!ReadRow(update)) break;
    summary.has_only_puts &= update.operation == Operation::kPut;
  }
  summary.has_thousands_separators = number_format_.has_read_thousands_separator();
  summary.row_count += summary.link_ids.size();
  return summary.link_ids.size();
}

uint64_t CsvReader::SkipPlainRows(size_t thread_count, RowSummary& summary) {
  summary.link_ids.clear();
  if (!allows_plain_rows_ || !has_read_put_ || HasField(kOpField)) return 0;
  const std::string_view text = tokenizer_.GetBufferedText();
  const size_t byte_count =
      ParsePlainRows(text, text.size(), thread_count, summary.link_ids,
                     [dialect = GetPlainDialect()](std::string_view row, LinkId& id) {
                       return MeasurePlainCsvRow(row, dialect, id);
                     });
  ConsumePlainRows(summary.link_ids.size(), byte_count);
  summary.row_count += summary.link_ids.size();
  return summary.link_ids.size();
}

void CsvReader::RejectRow(std::string_view message) const {
  throw InputError(
      fmt::format("line {} (row {}): {}", line_number_, row_count_, header_.AppendColumn(message)));
}

PlainCsvDialect CsvReader::GetPlainDialect() const {
  return {HasField(kOpField), number_format_.has_decimal_point()};
}

// `byte_count` is 0 if the next row is not plain.
bool CsvReader::ConsumePlainRows(size_t row_count, size_t byte_count) {
  if (byte_count == 0) return false;
  tokenizer_.SkipRecords(row_count, byte_count);
  line_number_ = tokenizer_.line_number();
  row_count_ += row_count;
  return true;
}

Update CsvReader::ParseRow() {
  CheckRowIsNoComment();
  if (!has_read_cost_) {
    header_.DetectFieldCount(tokenizer_, /*is_first_row=*/row_count_ == 1);
    // Plain rows would bypass CheckFieldCount.
    allows_plain_rows_ &= header_.field_count() == header_.column_count();
  }
  // Extra fields are the cause of any invalid value. For a short row, the missing value is named.
  const size_t column_count = std::min(header_.field_count(), header_.column_count());
  if (tokenizer_.fields().size() > column_count) header_.CheckFieldCount(tokenizer_);
  std::array<std::string_view, kUpdateFields.size()> fields;
  for (size_t field = 0; field < fields.size(); ++field) {
    fields[field] = header_.GetValue(tokenizer_.fields(), field);
  }
  if (!HasField(kOpField)) fields[kOpField] = "put";
  if (!HasField(kLinkIdField)) fields[kLinkIdField] = "0";
  if (HasField(kOpField) && !IsAnyWord(fields[kOpField], {"put"})) {
    if (tokenizer_.fields().size() >= column_count) ClearUnusedFields(fields);
  } else if (options_.constant_cost) {
    fields[kCostField] = normalized_fields_[kCostField];
  }
  if (HasField(kCostField)) fields[kCostField] = NormalizeCost(fields[kCostField]);
  fields[kLinkIdField] = NormalizeId(kLinkIdField, fields[kLinkIdField]);
  if (options_.detects_site_names && ShowsSiteNames(fields[kSiteAField], fields[kSiteBField])) {
    options_.detects_site_names = false;
    allows_plain_rows_ = false;
  }
  SiteNameCollector* const site_names = options_.detects_site_names ? nullptr : options_.site_names;
  for (const UpdateField field : {kSiteAField, kSiteBField}) {
    fields[field] = site_names != nullptr ? RemoveFormulaGuard(fields[field])
                                          : NormalizeId(field, fields[field]);
  }
  if (site_names != nullptr && has_export_header_ && HasExactNameMarker(tokenizer_)) {
    for (const UpdateField field : {kSiteAField, kSiteBField})
      site_names->MarkExactName(fields[field]);
  }
  if (site_names != nullptr) {
    header_.CheckRowHasNoOtherDelimiter(tokenizer_);
    CheckRowHasNoTotals();
  }
  const size_t name_byte_count = site_names != nullptr ? site_names->table().lines().size() : 0;
  Update update = ParseUpdate(fields, site_names);
  if (site_names != nullptr && site_names->table().lines().size() > name_byte_count)
    CheckRowIsNoHeader(fields[kSiteAField], fields[kSiteBField]);
  const bool is_delete = update.operation == Operation::kDelete;
  header_.CheckFieldCount(tokenizer_);
  if (options_.layout.has_row_names != false)
    CheckCostIsNotSplit(header_, tokenizer_.fields(), number_format_);
  if (row_count_ == 1) header_.CheckRowsHaveNoNames(tokenizer_);
  if (extra_columns_) header_.CheckQuotesHideNoRow(tokenizer_, kExtraColumnsRemedy);
  if (extra_columns_ && !is_delete) extra_columns_->CheckRow(tokenizer_.fields(), update);
  if (!HasField(kLinkIdField)) {
    update.link.id = *options_.first_link_id + (row_count_ - 1);
    if (update.link.id < *options_.first_link_id) {
      throw InputError(fmt::format("numbering from {} exceeds 64 bits", *options_.first_link_id));
    }
  }
  return update;
}

bool CsvReader::StartsWithSite() const {
  return header_.GetColumnIndex(kSiteAField) == 0 || header_.GetColumnIndex(kSiteBField) == 0;
}

// A final row of totals is a valid link if it has a count in the column of the other site.
void CsvReader::CheckRowHasNoTotals() const {
  const std::string_view label = tokenizer_.fields()[0];
  if (!StartsWithSite() || !IsTotalsLabel(label) || row_count_ == 1 ||
      options_.site_names->table().FindName(HashSiteName(label)) == label) {
    return;
  }
  CsvTokenizer next_rows(tokenizer_.GetUnreadLines(), tokenizer_.delimiter());
  while (next_rows.TryReadRecord()) {
    if (!header_.IsRow(next_rows.fields())) continue;
    const std::string_view next_label = next_rows.fields()[0];
    if (next_label == label || !IsTotalsLabel(next_label)) return;
  }
  if (options_.site_names->AcceptsSuspectName(label)) return;
  throw InputError(fmt::format("a final row starts with {}; if that is a site, {}",
                               QuoteValue(label), kLiteralNamesRemedy));
}

// A line that is commented out is still a valid row if its first column holds any text. A marker
// can also be part of a value: of "#N/A", of every value of an extra column, of "#12" unless
// another value starts with a digit, or of an extra "#ff0000" unless another value may be a code.
void CsvReader::CheckRowIsNoComment() {
  const std::string_view value = tokenizer_.fields()[0];
  const bool is_site = StartsWithSite();
  const bool is_checked =
      is_site ? options_.site_names != nullptr : extra_columns_ && !header_.IsFieldColumn(0);
  if (!is_checked || value.empty()) return;
  const std::string_view suffix = value.substr(MeasureCommentMarker(value));
  const bool is_number = !suffix.empty() && IsDecimalDigit(suffix[0]);
  uint64_t line_number = 0;
  if (suffix.size() == value.size()) {
    marked_texts_.has_unmarked_value = true;
    marked_numbers_.has_unmarked_value |= is_number;
    marked_colors_.has_unmarked_value = marked_colors_.has_unmarked_value || is_site ||
                                        IsHexColor(value) ||
                                        std::ranges::any_of(value, IsDecimalDigit);
  } else if (!tokenizer_.IsQuoted(0) &&
             !(is_site
                   ? IsMissingValueMarker(value) || options_.site_names->AcceptsSuspectName(value)
                   : IsSpreadsheetError(value))) {
    MarkedValues& marked_words =
        value[0] == '#' && IsHexColor(value.substr(1)) ? marked_colors_ : marked_texts_;
    (is_number ? marked_numbers_ : marked_words).line_number = line_number_;
    if (!is_number && (is_site || suffix.empty() || suffix[0] == ' ')) line_number = line_number_;
  }
  for (const MarkedValues& values : {marked_texts_, marked_numbers_, marked_colors_}) {
    if (line_number == 0 && values.has_unmarked_value) line_number = values.line_number;
  }
  if (line_number == 0) return;
  throw InputError(
      fmt::format("line {} seems to be commented out; remove it, or if the marker is part of its "
                  "first value, quote that value or {}",
                  line_number, is_site ? kLiteralNamesRemedy : kExtraColumnsRemedy));
}

// Without a cost or an id, the header of a concatenated file is a valid row, whatever its spelling.
void CsvReader::CheckRowIsNoHeader(std::string_view site_a, std::string_view site_b) const {
  if (HasField(kCostField) || HasField(kLinkIdField) || !header_.IsFieldTitle(site_a) ||
      !header_.IsFieldTitle(site_b)) {
    return;
  }
  // Both names are looked up in the first pass of an HTTP request.
  const bool accepts_site_a = options_.site_names->AcceptsSuspectName(site_a);
  if (options_.site_names->AcceptsSuspectName(site_b) && accepts_site_a) return;
  throw InputError(
      fmt::format("{} and {} seem to be the titles of another header; remove the line, or pass "
                  "--literal-names (HTTP: literal_names=true) if they are sites",
                  QuoteValue(site_a), QuoteValue(site_b)));
}

// Among ids, a word is a damaged value and not a name, unless the row shows otherwise.
bool CsvReader::ShowsSiteNames(std::string_view site_a, std::string_view site_b) {
  if (options_.refuses_site_names) return false;
  const bool is_marked = has_export_header_ && ConsumeNameMarker();
  if (TryParseSiteId(site_a) && TryParseSiteId(site_b)) return false;
  if (is_marked || (!has_read_put_ && ResemblesSiteName(site_a) && ResemblesSiteName(site_b)))
    return true;
  return std::ranges::any_of(std::array{site_a, site_b}, [&](std::string_view site) {
    return !site.empty() && !TryParseSiteId(site) &&
           options_.site_names->IsStoredName(RemoveFormulaGuard(site)) &&
           !IsMissingValueMarker(site) && !number_format_.ParseFormattedId(site);
  });
}

// An export marks one row, and quotes no site before it. Other programs quote a whole column.
bool CsvReader::ConsumeNameMarker() {
  if (has_read_name_marker_ || !HasNameMarker(tokenizer_)) return false;
  has_read_name_marker_ = true;
  CsvTokenizer next_row(tokenizer_.GetUnreadLines(), tokenizer_.delimiter());
  return !next_row.TryReadRecord() || !HasNameMarker(next_row);
}

// For a site that is a number but no plain id, in an input that has not shown names.
void CsvReader::CheckSiteIsNoName(UpdateField field, std::string_view text) const {
  if (text[0] == '0' && HasOnlyDigits(text)) {
    throw InputError(
        fmt::format("{} {} has a leading zero; pass --site-names to keep it, or --no-site-names to "
                    "drop it (HTTP: names=true or names=false)",
                    kUpdateFieldNames[field], QuoteValue(text)));
  }
  if (options_.site_names->IsStoredName(text)) {
    throw InputError(
        fmt::format("{} {} is both an id and a stored name; pass --site-names or --no-site-names "
                    "(HTTP: names=true or names=false)",
                    kUpdateFieldNames[field], QuoteValue(text)));
  }
}

// For an id that MayBeRoundedId. Another id in this or the next rows can show that it is exact.
void CsvReader::CheckIdIsNotRounded(UpdateField field, std::string_view text) {
  const auto shows_exact_ids = [&](CsvRecord record) {
    return std::ranges::any_of(
        std::array{kLinkIdField, kSiteAField, kSiteBField},
        [&](auto id_field) { return ExcludesRoundedIds(header_.GetValue(record, id_field)); });
  };
  has_shown_exact_ids_ = shows_exact_ids(tokenizer_.fields());
  CsvTokenizer next_rows(tokenizer_.GetUnreadLines(), tokenizer_.delimiter());
  while (!has_shown_exact_ids_ && next_rows.TryReadRecord())
    has_shown_exact_ids_ = shows_exact_ids(next_rows.fields());
  if (has_shown_exact_ids_) return;
  throw InputError(
      fmt::format("{} {} may have lost digits, as in the format %g; write all ids in plain digits",
                  kUpdateFieldNames[field], QuoteValue(text)));
}

std::string_view CsvReader::NormalizeId(UpdateField field, std::string_view text) {
  has_shown_exact_ids_ = has_shown_exact_ids_ || ExcludesRoundedIds(text);
  if (text.size() <= 1 || IsPlainId(text)) return text;
  const std::optional<uint64_t> id = number_format_.ParseFormattedId(text);
  if (options_.detects_site_names && field != kLinkIdField) {
    if (id || HasOnlyDigits(text)) CheckSiteIsNoName(field, text);
  } else if (!id) {
    return RemoveLeadingZeros(text);
  }
  if (!id) return text;
  if (!has_shown_exact_ids_ && MayBeRoundedId(text, *id)) CheckIdIsNotRounded(field, text);
  return normalized_fields_[field] = fmt::to_string(*id);
}

std::string_view CsvReader::NormalizeCost(std::string_view text) {
  if (is_point_assumed_) CheckAssumedPoint(text);
  text = number_format_.NormalizeCost(text);
  if (!options_.rounds_costs) return text;
  return normalized_fields_[kCostField] = RoundCost(text);
}

// Between commas, the point is decimal unless an integer suggests that it groups thousands.
bool CsvReader::AssumeDecimalPoint(std::string_view cost) {
  if (tokenizer_.delimiter() != ',') return false;
  // The marker in HTTP exports of earlier builds: this is the only line that ends with CRLF.
  if (has_export_header_ && tokenizer_.record_text().ends_with("\r\n") &&
      !tokenizer_.follows_crlf() &&
      tokenizer_.GetUnreadLines().find('\r') == std::string_view::npos) {
    return true;
  }
  bool has_integer = has_read_cost_;
  bool has_padded_fraction = cost.ends_with('0');
  ScanNextCosts([&](std::string_view next_cost) {
    has_integer |= IsInteger(next_cost) && !(options_.is_api_encoding && next_cost == "0");
    has_padded_fraction |= next_cost.find('.') != next_cost.npos && next_cost.ends_with('0');
    return true;
  });
  // A program pads either all fractions with zeros or none, so it does not write 950 beside 1.250.
  if (options_.is_api_encoding) return !has_integer || !has_padded_fraction;
  if (has_integer) return false;
  // Plain rows would bypass CheckAssumedPoint.
  allows_plain_rows_ = false;
  is_point_assumed_ = true;
  return true;
}

// An integer may be beyond the rows that AssumeDecimalPoint has scanned, as in a sorted file.
void CsvReader::CheckAssumedPoint(std::string_view cost) {
  const auto keep_assumption = [&](std::string_view other_cost) {
    return is_point_assumed_ = !ShowsDecimalPoint(other_cost);
  };
  if (!keep_assumption(cost) || !IsInteger(cost)) return;
  ScanNextCosts(keep_assumption);
  if (!is_point_assumed_) return;
  throw InputError(fmt::format(
      "cost {} is an integer, so the point in the earlier costs is ambiguous: pass "
      "--decimal-separator point if they have fractions, or --decimal-separator comma if the point "
      "is a thousands separator (HTTP: decimal_separator)",
      QuoteValue(cost)));
}

void CsvReader::ScanNextCosts(const std::function<bool(std::string_view)>& on_cost) const {
  CsvTokenizer tokenizer(tokenizer_.GetUnreadLines(), tokenizer_.delimiter());
  while (tokenizer.TryReadRecord()) {
    const std::string_view cost = header_.GetValue(tokenizer.fields(), kCostField);
    // Another cost of a delete is that of its link, and so shows the notation.
    const bool is_placeholder =
        IsAnyWord(cost, {"0", "-1"}) &&
        IsAnyWord(header_.GetValue(tokenizer.fields(), kOpField), {"delete"});
    if (!is_placeholder && !on_cost(cost)) return;
  }
}

}  // namespace spantree
