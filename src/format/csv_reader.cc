#include "format/csv_reader.h"

#include <algorithm>

#include "format/csv_writer.h"
#include "format/site_fields.h"
#include "graph/check.h"
#include "graph/parallel_for.h"

namespace spantree {
namespace {

constexpr size_t kMinPlainRowBytes = 8;

// Indexed by UpdateField.
constexpr auto kUpdateFields = std::to_array<CsvField>({{"op", {"operation", "action"}},
                                                        {"link_id", {"id", "edgeid"}},
                                                        {"site_a", {"source", "from"}},
                                                        {"site_b", {"target", "to"}},
                                                        {"cost", {"weight"}}});

// Whether the separator at `index` could also group thousands, as in 1,234 or 1.234.
bool MayGroupThousands(std::string_view cost, size_t index) {
  const size_t start = cost.find_first_not_of("+-");
  return index > start && index - start <= 3 && cost[start] != '0' && cost.size() == index + 4;
}

bool HasOnlyDigits(std::string_view text) {
  return !text.empty() && text.find_first_not_of("0123456789") == text.npos;
}

// An unquoted comma in a cost passes the check of the field count if the last column is empty.
void CheckCostIsNotSplit(const CsvHeader& header, const CsvTokenizer& tokenizer) {
  const CsvRecord record = tokenizer.fields();
  if (tokenizer.delimiter() != ',' || record.size() <= header.column_count()) return;
  const std::string_view cost = header.GetValue(record, kCostField);
  const std::string_view next_value = header.GetValue(record.subspan(1), kCostField);
  if (cost.empty() || cost.find('.') != cost.npos ||
      !HasOnlyDigits(next_value.substr(0, next_value.find('.')))) {
    return;
  }
  throw InputError(fmt::format(
      "cost {} may continue in the next field {}: the row has {} fields, but the header has {}",
      QuoteValue(cost), QuoteValue(next_value), record.size(), header.column_count()));
}

}  // namespace

DecimalSeparator ParseDecimalSeparator(std::string_view text) {
  if (text == "point") return DecimalSeparator::kPoint;
  if (text == "comma") return DecimalSeparator::kComma;
  throw InputError(fmt::format("decimal_separator {} is not point or comma", QuoteValue(text)));
}

CsvReader::CsvReader(std::istream& input, CsvOptions options)
    : tokenizer_(input),
      options_(std::move(options)),
      header_(tokenizer_, kUpdateFields, options_.column_mapping) {
  CheckHeader();
}

CsvReader::CsvReader(std::string_view text, CsvOptions options)
    : tokenizer_(text),
      options_(std::move(options)),
      header_(tokenizer_, kUpdateFields, options_.column_mapping) {
  CheckHeader();
}

void CsvReader::CheckHeader() {
  line_number_ = tokenizer_.line_number();
  if (HasField(kOpField) || !options_.first_link_id) header_.RequireField(kLinkIdField);
  // A file of deletes or reprices needs no site columns.
  if (!HasField(kOpField)) {
    for (const UpdateField field : {kSiteAField, kSiteBField, kCostField}) {
      header_.RequireField(field);
    }
  }
  allows_plain_rows_ = tokenizer_.delimiter() == ',' &&
                       header_.HasOnlyFieldsFrom(HasField(kOpField) ? kOpField : kLinkIdField) &&
                       (options_.site_names == nullptr || options_.detects_site_names);
}

std::vector<Update> CsvReader::ReadUpdates(size_t max_count) {
  std::vector<Update> updates;
  updates.reserve(std::min(max_count, tokenizer_.GetUnreadText().size() / kMinPlainRowBytes));
  while (updates.size() < max_count) {
    if (ReadRow(updates.emplace_back())) continue;
    updates.pop_back();
    break;
  }
  return updates;
}

// Returns false at the end of the input.
bool CsvReader::ReadRow(Update& update) {
  while (!allows_plain_rows_ || !ConsumePlainRow(ParsePlainCsvRow(tokenizer_.GetUnreadText(),
                                                                  GetPlainDialect(), update))) {
    if (!tokenizer_.ReadRecord()) return false;
    if (IsBlank(tokenizer_.fields())) continue;
    line_number_ = tokenizer_.line_number();
    ++row_count_;
    try {
      update = ParseRow();
      break;
    } catch (const InputError& error) {
      RejectRow(error.what());
    }
  }
  has_read_put_ |= update.operation == Operation::kPut;
  return true;
}

uint64_t CsvReader::SkipRows(uint64_t max_count, RowSummary& summary) {
  summary.link_ids.clear();
  for (Update update; summary.link_ids.size() < max_count;
       summary.link_ids.push_back(update.link.id)) {
    if (allows_plain_rows_ && has_read_put_ &&
        ConsumePlainRow(
            MeasurePlainCsvRow(tokenizer_.GetUnreadText(), GetPlainDialect(), update.link.id))) {
      continue;
    }
    if (!ReadRow(update)) break;
    summary.has_only_puts &= update.operation == Operation::kPut;
  }
  summary.row_count += summary.link_ids.size();
  return summary.link_ids.size();
}

// A part starts after a line feed, which ends a row if all rows before it are plain.
uint64_t CsvReader::SkipPlainRows(size_t thread_count, RowSummary& summary) {
  summary.link_ids.clear();
  if (!allows_plain_rows_ || !has_read_put_ || HasField(kOpField)) return 0;
  const std::string_view text = tokenizer_.GetBufferedText();
  const auto find_start = [&](size_t part) {
    return text.substr(0, text.size() * part / thread_count).rfind('\n') + 1;
  };
  std::vector<std::pair<size_t, std::vector<LinkId>>> parts(thread_count);
  RunInParallel(thread_count, thread_count, [&, dialect = GetPlainDialect()](size_t part) {
    std::vector<LinkId> ids;
    size_t offset = find_start(part);
    for (const size_t end = find_start(part + 1); offset < end;) {
      LinkId id;
      const size_t length = MeasurePlainCsvRow(text.substr(offset), dialect, id);
      if (length == 0) break;
      ids.push_back(id);
      offset += length;
    }
    parts[part] = {offset, std::move(ids)};
  });
  size_t byte_count = 0;
  for (size_t part = 0; part < thread_count && byte_count == find_start(part); ++part) {
    const auto& [end_offset, ids] = parts[part];
    byte_count = end_offset;
    summary.link_ids.insert(summary.link_ids.end(), ids.begin(), ids.end());
  }
  if (byte_count > 0) tokenizer_.SkipRecords(summary.link_ids.size(), byte_count);
  row_count_ += summary.link_ids.size();
  summary.row_count += summary.link_ids.size();
  return summary.link_ids.size();
}

void CsvReader::RejectRow(std::string_view message) const {
  throw InputError(
      fmt::format("line {} (row {}): {}", line_number_, row_count_, header_.AppendColumn(message)));
}

PlainCsvDialect CsvReader::GetPlainDialect() const {
  return {HasField(kOpField), options_.decimal_separator == DecimalSeparator::kPoint};
}

// `length` is 0 if the next row is not plain.
bool CsvReader::ConsumePlainRow(size_t length) {
  if (length == 0) return false;
  tokenizer_.SkipRecords(1, length);
  line_number_ = tokenizer_.line_number();
  ++row_count_;
  return true;
}

Update CsvReader::ParseRow() {
  std::array<std::string_view, kUpdateFields.size()> fields;
  for (size_t field = 0; field < fields.size(); ++field) {
    fields[field] = header_.GetValue(tokenizer_.fields(), field);
  }
  if (!HasField(kOpField)) fields[kOpField] = "put";
  if (!HasField(kLinkIdField)) fields[kLinkIdField] = "0";
  fields[kCostField] = NormalizeCost(fields[kCostField]);
  for (const UpdateField field : {kSiteAField, kSiteBField}) {
    fields[field] = RemoveFormulaGuard(fields[field]);
  }
  Update update = ParseUpdate(fields, SelectSiteNames(fields[kSiteAField], fields[kSiteBField]));
  header_.CheckFieldCount(tokenizer_, /*allows_fewer=*/update.operation == Operation::kDelete);
  CheckCostIsNotSplit(header_, tokenizer_);
  if (!HasField(kLinkIdField)) {
    update.link.id = *options_.first_link_id + (row_count_ - 1);
    if (update.link.id < *options_.first_link_id) {
      throw InputError(fmt::format("numbering from {} exceeds 64 bits", *options_.first_link_id));
    }
  }
  return update;
}

// Among ids, a word is a damaged value and not a name.
SiteNameTable* CsvReader::SelectSiteNames(std::string_view site_a, std::string_view site_b) {
  if (options_.detects_site_names && !has_read_put_ && ResemblesSiteName(site_a) &&
      ResemblesSiteName(site_b)) {
    options_.detects_site_names = false;
    allows_plain_rows_ = false;
  }
  if (!options_.detects_site_names) return options_.site_names;
  for (const auto& [field_name, text] :
       {std::pair("site_a", site_a), std::pair("site_b", site_b)}) {
    if (text.size() > 1 && text[0] == '0' && HasOnlyDigits(text)) {
      throw InputError(fmt::format(
          "{} {} has a leading zero; pass --site-names to keep it, or --no-site-names to drop it",
          field_name, QuoteValue(text)));
    }
    if (text.ends_with(".0") && options_.is_stored_name && options_.is_stored_name(text)) {
      throw InputError(
          fmt::format("{} {} is both an id and a stored name; pass --site-names or --no-site-names",
                      field_name, QuoteValue(text)));
    }
  }
  return nullptr;
}

// The first cost with a separator decides for the whole input, unless it is ambiguous.
std::string_view CsvReader::NormalizeCost(std::string_view text) {
  const auto separator = std::ranges::find_if(
      text, [](char character) { return character == '.' || character == ','; });
  if (separator == text.end()) return text;
  const size_t index = separator - text.begin();
  const bool is_comma = *separator == ',';
  const DecimalSeparator actual = is_comma ? DecimalSeparator::kComma : DecimalSeparator::kPoint;
  if (!is_comma && actual == options_.decimal_separator) return text;

  if (text.find_first_of(".,", index + 1) != text.npos) {
    throw InputError(
        fmt::format("cost {} has two separators; remove thousands separators", QuoteValue(text)));
  }
  if (options_.decimal_separator == DecimalSeparator::kDetect) {
    // Spreadsheets write semicolons in the locales that group thousands with a point.
    if ((is_comma || tokenizer_.delimiter() == ';') && MayGroupThousands(text, index)) {
      throw InputError(fmt::format(
          "cost {} is ambiguous: remove thousands separators, or pass --decimal-separator {} "
          "(HTTP: decimal_separator)",
          QuoteValue(text), is_comma ? "comma" : "point"));
    }
    options_.decimal_separator = actual;
  }
  if (actual != options_.decimal_separator) {
    throw InputError(fmt::format("cost {} has a {}, but the input's decimal separator is the {}",
                                 QuoteValue(text), is_comma ? "comma" : "point",
                                 is_comma ? "point" : "comma"));
  }
  normalized_cost_ = text;
  normalized_cost_[index] = '.';
  return normalized_cost_;
}

}  // namespace spantree
