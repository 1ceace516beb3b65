#include "format/csv_header.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <optional>
#include <ranges>

#include "format/fields.h"
#include "format/input_signature.h"
#include "format/site_fields.h"
#include "format/unicode_text.h"
#include "graph/check.h"

namespace spantree {
namespace {

constexpr size_t kMaxRecordsBeforeHeader = 100;

std::string QuoteLine(std::string_view line) {
  return QuoteValue(line.substr(0, line.find_last_not_of("\r\n") + 1));
}

std::string JoinNames(std::span<const CsvField> fields) {
  return fmt::to_string(fmt::join(fields | std::views::transform(&CsvField::name), ", "));
}

class ColumnMatcher {
 public:
  ColumnMatcher(std::span<const CsvField> fields, std::string_view mapping)
      : fields_(fields), mapped_titles_(fields.size()) {
    std::string* title = nullptr;
    for (const auto range : std::views::split(mapping, ',')) {
      const std::string_view item(range.begin(), range.end());
      const std::string name = NormalizeTitle(item.substr(0, item.find('=')));
      const auto field = std::ranges::find_if(
          fields, [&](const CsvField& field) { return NormalizeTitle(field.name) == name; });
      if (item.find('=') == item.npos && title != nullptr) {
        title->append(",").append(item);
      } else if (item.find('=') == item.npos || field == fields.end() ||
                 mapped_titles_[field - fields.begin()]) {
        throw InputError(fmt::format("--columns has {}; expected FIELD=TITLE, once for any of {}",
                                     QuoteValue(item), JoinNames(fields)));
      } else {
        title = &mapped_titles_[field - fields.begin()].emplace(item.substr(item.find('=') + 1));
      }
    }
  }

  // A field's name takes precedence over its aliases, and an exact title over a similar one.
  std::vector<size_t> FindColumns(CsvRecord titles, size_t field) const {
    const std::optional<std::string>& mapped_title = mapped_titles_[field];
    const std::string expected = NormalizeTitle(mapped_title ? *mapped_title : fields_[field].name);
    std::vector<size_t> exact_matches;
    std::vector<size_t> other_matches;
    for (size_t index = 0; index < titles.size(); ++index) {
      const std::string title = NormalizeTitle(titles[index]);
      if (titles[index].empty() || (!mapped_title && IsMapped(title))) continue;
      if (mapped_title ? titles[index] == *mapped_title : title == expected) {
        exact_matches.push_back(index);
      } else if (!title.empty() &&
                 (mapped_title ? title == expected
                               : std::ranges::count(fields_[field].aliases, title) > 0)) {
        other_matches.push_back(index);
      }
    }
    return exact_matches.empty() ? other_matches : exact_matches;
  }

  size_t CountFoundFields(CsvRecord record) const {
    const auto is_found = [&](size_t field) { return !FindColumns(record, field).empty(); };
    return std::ranges::count_if(std::views::iota(size_t{0}, fields_.size()), is_found);
  }

  // For an input without a header, whose titles are indices.
  size_t GetMaxMappedIndex() const {
    size_t max_index = 0;
    for (const std::optional<std::string>& title : mapped_titles_) {
      if (title && !title->empty()) {
        max_index = std::max<size_t>(max_index, ParseUnsigned("the column index", *title));
      }
    }
    if (max_index > 0) return max_index;
    throw InputError("--no-header needs column indices, as in --columns site_a=1,site_b=2,cost=3");
  }

  std::string GetMappedTitle(size_t field) const { return mapped_titles_[field].value_or(""); }

 private:
  bool IsMapped(std::string_view normalized_title) const {
    return std::ranges::any_of(mapped_titles_, [&](const std::optional<std::string>& title) {
      return title && NormalizeTitle(*title) == normalized_title;
    });
  }

  std::span<const CsvField> fields_;
  std::vector<std::optional<std::string>> mapped_titles_;  // An empty one matches no column.
};

// Distinguishes a row, which must not be skipped, from a title.
bool ResemblesRow(CsvRecord record) {
  const auto is_value = [](std::string_view field) {
    return std::ranges::count(kOperationNames, NormalizeTitle(field)) > 0 ||
           (!field.empty() && field.find_first_not_of("0123456789") == field.npos);
  };
  return std::ranges::count_if(record, is_value) >= 2;
}

CsvRecord RereadRecord(CsvTokenizer& tokenizer, char delimiter) {
  tokenizer.UnreadRecord();
  tokenizer.set_delimiter(delimiter);
  tokenizer.ReadRecord();
  return tokenizer.fields();
}

// Returns the delimiters to try, and sets the first.
std::string StartDelimiterSearch(CsvTokenizer& tokenizer, const CsvLayout& layout) {
  // In a row, a comma may be a decimal separator.
  std::string delimiters = layout.has_header ? ",;\t|" : "\t;|, ";
  if (layout.delimiter) delimiters = *layout.delimiter;
  tokenizer.set_delimiter(delimiters[0]);
  return delimiters;
}

// Returns the titles, and appends the lines before them to `skipped_lines`.
std::vector<std::string> SeekHeader(CsvTokenizer& tokenizer, const ColumnMatcher& matcher,
                                    std::span<const CsvField> fields, const CsvLayout& layout,
                                    std::vector<std::string>& skipped_lines) {
  const std::string delimiters = StartDelimiterSearch(tokenizer, layout);
  std::string first_line;
  while (skipped_lines.size() < kMaxRecordsBeforeHeader && tokenizer.ReadRecord()) {
    bool resembles_row = false;
    for (const char delimiter : delimiters) {
      CsvRecord record = RereadRecord(tokenizer, delimiter);
      const bool is_comment = delimiter == ' ' && record[0] == "#";
      if (is_comment) record = record.subspan(1);
      if (matcher.CountFoundFields(record) >= 2) return {record.begin(), record.end()};
      resembles_row |= !is_comment && ResemblesRow(record);
    }
    if (first_line.empty() && !IsBlank(tokenizer.fields())) {
      first_line = fmt::format(
          "line {} is {}; --columns FIELD=TITLE,... maps other titles, and --delimiter sets "
          "another delimiter, such as space; "
          "if the header is missing, pass --no-header (HTTP: header=false) with column indices, as "
          "in --columns site_a=1,site_b=2,cost=3",
          tokenizer.line_number(), QuoteLine(tokenizer.record_text()));
    }
    if (resembles_row) break;
    skipped_lines.emplace_back(tokenizer.record_text());
  }
  throw InputError(fmt::format("expected a header with columns among {}, but {}", JoinNames(fields),
                               first_line.empty() ? "the input is empty" : first_line));
}

// A name may start with the comment character, as "#12" does.
bool IsComment(std::string_view line) {
  const size_t length = line.find_first_not_of("#%");
  return length > 0 && (length == line.npos || line.find_first_of(" \r\n") == length);
}

// Consumes the comments before the first row, and returns the indices of that row's columns.
std::vector<std::string> SeekFirstRow(CsvTokenizer& tokenizer, const ColumnMatcher& matcher,
                                      std::span<const CsvField> fields, const CsvLayout& layout) {
  const size_t min_column_count = matcher.GetMaxMappedIndex();
  const std::string delimiters = StartDelimiterSearch(tokenizer, layout);
  do {
    if (!tokenizer.ReadRecord()) throw InputError("the input has no rows");
  } while (IsBlank(tokenizer.fields()) || IsComment(tokenizer.record_text()));
  const std::string line =
      fmt::format("line {}: {}", tokenizer.line_number(), QuoteLine(tokenizer.record_text()));
  for (const char delimiter : delimiters) {
    const CsvRecord record = RereadRecord(tokenizer, delimiter);
    if (record.size() < min_column_count) continue;
    if (ColumnMatcher(fields, "").CountFoundFields(record) >= 2) {
      throw InputError(line + " is a header; omit --no-header (HTTP: header=false)");
    }
    std::vector<std::string> titles;
    while (titles.size() < record.size()) titles.push_back(fmt::to_string(titles.size() + 1));
    tokenizer.UnreadRecord();
    return titles;
  }
  throw InputError(fmt::format("{} has fewer than {} columns; check --columns and --delimiter",
                               line, min_column_count));
}

bool IsHorizontalRule(CsvRecord record) {
  const auto is_rule = [](std::string_view field) {
    return field.empty() || (!IsDecimalDigit(field[0]) && field.size() > 1 &&
                             field.find_first_not_of("-+:= ") == field.npos);
  };
  return std::ranges::all_of(record, is_rule);
}

}  // namespace

char ParseDelimiter(std::string_view text) {
  constexpr auto kNames = std::to_array<std::pair<std::string_view, char>>({{"comma", ','},
                                                                            {"semicolon", ';'},
                                                                            {"pipe", '|'},
                                                                            {"tab", '\t'},
                                                                            {"\\t", '\t'},
                                                                            {"space", ' '}});
  for (const auto& [name, delimiter] : kNames) {
    if (text == name || text == std::string_view(&delimiter, 1)) return delimiter;
  }
  if (text.size() == 1 && std::ispunct(static_cast<unsigned char>(text[0])) != 0 &&
      text.find_first_of("\".+-") == text.npos) {
    return text[0];
  }
  throw InputError(
      fmt::format("delimiter {} is not comma, semicolon, pipe, tab, space, or a punctuation "
                  "character that is no quote or part of a number",
                  QuoteValue(text)));
}

std::string NormalizeTitle(std::string_view title) {
  std::string normalized;
  for (const unsigned char byte : FoldLookAlikes(title)) {
    if (byte >= 0x80 || std::isalnum(byte) != 0)
      normalized += static_cast<char>(std::tolower(byte));
  }
  return normalized;
}

bool IsBlank(CsvRecord record) { return std::ranges::all_of(record, &std::string_view::empty); }

CsvHeader::CsvHeader(CsvTokenizer& tokenizer, std::span<const CsvField> fields,
                     const CsvLayout& layout)
    : fields_(fields), has_titles_(layout.has_header) {
  const ColumnMatcher matcher(fields, layout.column_mapping);
  std::vector<std::string> skipped_lines;
  titles_ = has_titles_ ? SeekHeader(tokenizer, matcher, fields, layout, skipped_lines)
                        : SeekFirstRow(tokenizer, matcher, fields, layout);
  const std::vector<std::string_view> titles(titles_.begin(), titles_.end());
  line_number_ = tokenizer.line_number();
  for (size_t field = 0; field < fields.size(); ++field) {
    const std::vector<size_t> matches = matcher.FindColumns(titles, field);
    if (matches.size() > 1) {
      throw InputError(fmt::format(
          "line {}: columns {} and {} both name {}; select one by --columns", line_number_,
          QuoteValue(titles_[matches[0]]), QuoteValue(titles_[matches[1]]), fields[field].name));
    }
    if (matches.empty() && !matcher.GetMappedTitle(field).empty()) {
      throw InputError(fmt::format("line {}: the header {} has no column {}", line_number_,
                                   QuoteValue(fmt::to_string(fmt::join(titles_, ","))),
                                   QuoteValue(matcher.GetMappedTitle(field))));
    }
    if (!matches.empty() && IsFieldColumn(matches[0])) {
      throw InputError(
          fmt::format("--columns maps two fields to {}", QuoteValue(titles_[matches[0]])));
    }
    column_indices_.push_back(matches.empty() ? kNoColumn : matches[0]);
  }
  for (const std::string& line : skipped_lines) CheckLineIsNoRow(line, tokenizer.delimiter());
}

// Sorting a file moves rows above its header, where they would be skipped as title lines.
void CsvHeader::CheckLineIsNoRow(std::string_view line, char delimiter) const {
  CsvTokenizer tokenizer(line, delimiter);
  if (IsComment(line) || !tokenizer.ReadRecord()) return;
  const CsvRecord record = tokenizer.fields();
  if (record.size() != titles_.size() || !IsRow(record)) return;
  for (size_t field = 0; field < fields_.size(); ++field) {
    if (HasField(field) && GetValue(record, field).empty()) return;
  }
  if (ResemblesSiteName(GetValue(record, fields_.size() - 1))) return;
  throw InputError(
      fmt::format("line {}: the header follows the row {}; move the header above all rows",
                  line_number_, QuoteLine(line)));
}

bool CsvHeader::IsRow(CsvRecord record) const {
  if (IsHorizontalRule(record)) return false;
  // Each of several concatenated files may start with a byte order mark.
  const std::string_view first_field =
      record[0].substr(record[0].starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  return !has_titles_ || first_field != titles_[0] ||
         !std::ranges::equal(record.subspan(1), std::span(titles_).subspan(1));
}

// psql ends a table with "(3 rows)", and sqlcmd with "(3 rows affected)".
bool CsvHeader::ConsumeFooter(const CsvTokenizer& tokenizer, uint64_t row_count) {
  std::string_view text = tokenizer.fields()[0];
  if (tokenizer.fields().size() > 1 || !text.starts_with('(')) return false;
  text.remove_prefix(1);
  uint64_t expected_count = 0;
  if (!ConsumeDigits(text, expected_count) || !text.starts_with(" row") || !text.ends_with(')'))
    return false;
  const uint64_t actual_count = row_count - std::exchange(row_count_at_footer_, row_count);
  if (actual_count == expected_count) return true;
  throw InputError(
      fmt::format("line {}: the footer counts {} rows, but the table has {}; export it again, or "
                  "remove the footer",
                  tokenizer.line_number(), expected_count, actual_count));
}

bool CsvHeader::IsFieldColumn(size_t column_index) const {
  return std::ranges::count(column_indices_, column_index) > 0;
}

void CsvHeader::RequireField(size_t field) const {
  if (HasField(field)) return;
  const std::string_view name = fields_[field].name;
  if (!has_titles_)
    throw InputError(fmt::format("--columns has no index for {0}; add {0}=INDEX", name));
  throw InputError(
      fmt::format("line {0}: the header {1} has no column {2}; name it with --columns '{2}=TITLE'",
                  line_number_, QuoteValue(fmt::to_string(fmt::join(titles_, ","))), name));
}

bool CsvHeader::HasOnlyFieldsFrom(size_t first_field) const {
  return std::ranges::equal(std::span(column_indices_).subspan(first_field),
                            std::views::iota(size_t{0}, titles_.size()));
}

void CsvHeader::CheckFieldCount(const CsvTokenizer& tokenizer, bool allows_fewer) const {
  const CsvRecord record = tokenizer.fields();
  if (record.size() < titles_.size() ? allows_fewer : IsBlank(record.subspan(titles_.size()))) {
    return;
  }
  throw InputError(
      fmt::format("{} has {} fields, but the {} has {}; {}", QuoteLine(tokenizer.record_text()),
                  record.size(), has_titles_ ? "header" : "first row", titles_.size(),
                  record.size() < titles_.size() ? "complete or remove the row"
                                                 : "quote any value that contains the delimiter"));
}

std::string CsvHeader::AppendColumn(std::string_view message) const {
  const auto field =
      std::ranges::find(fields_, message.substr(0, message.find(' ')), &CsvField::name);
  if (field == fields_.end() || !HasField(field - fields_.begin())) return std::string(message);
  const size_t index = column_indices_[field - fields_.begin()];
  return fmt::format("{} (column {}, {})", message, index + 1, QuoteValue(titles_[index]));
}

}  // namespace spantree
