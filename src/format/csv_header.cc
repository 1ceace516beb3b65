#include "format/csv_header.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cctype>
#include <optional>
#include <ranges>
#include <set>

#include "format/csv_numbers.h"
#include "format/fields.h"
#include "format/row_delimiter.h"
#include "format/unicode_text.h"
#include "format/units.h"
#include "graph/check.h"

namespace spantree {
namespace {

constexpr size_t kMaxRecordsBeforeHeader = 100;
constexpr size_t kMaxHeaderBytes = 256 << 10;  // Including the lines before the header.
constexpr size_t kMaxSampledRowCount = 100;
// A longer title is compared without Unicode folding, which can expand a text elevenfold.
constexpr size_t kMaxFoldedTitleBytes = 255;
constexpr std::string_view kHeaderDelimiters = ",;\t|";

std::string QuoteLine(std::string_view line) {
  return QuoteValue(line.substr(0, line.find_last_not_of("\r\n") + 1));
}

std::string JoinNames(std::span<const CsvField> fields) {
  return fmt::to_string(fmt::join(fields | std::views::transform(&CsvField::name), ", "));
}

// True for a title such as "Cost (EUR)" or "cost in USD", if `name` is "cost".
// The Python client has the same rule in _currencies.py.
bool IsNameWithCurrency(std::string_view title, std::string_view name) {
  if (!boost::istarts_with(title, name)) return false;
  title.remove_prefix(name.size());
  if (boost::istarts_with(title, "s")) title.remove_prefix(1);
  const size_t start = title.find_first_not_of(" ([/-");
  if (start == 0 || start == title.npos || title[0] == '-') return false;
  title.remove_prefix(start);
  if (boost::istarts_with(title, "in ")) title.remove_prefix(3);
  const std::string_view unit = title.substr(0, title.find_last_not_of(" )]") + 1);
  if (unit == "all" || unit == "top") return false;  // Words, although also lowercase codes.
  return IsCurrency(unit) || IsAnyWord(unit, {"euro", "euros", "dollar", "dollars"});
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
    for (size_t field = 0; field < fields.size(); ++field) {
      expected_titles_.push_back(
          NormalizeTitle(mapped_titles_[field].value_or(std::string(fields[field].name))));
    }
  }

  // Returns the matching column indices of each field.
  std::vector<std::vector<size_t>> MatchColumns(CsvRecord titles) const {
    std::vector<std::string> normalized_titles(titles.size());
    std::ranges::transform(titles, normalized_titles.begin(), NormalizeTitle);
    std::vector<std::vector<size_t>> matches(fields_.size());
    for (size_t field = 0; field < fields_.size(); ++field)
      matches[field] = FindColumns(titles, normalized_titles, field);
    return matches;
  }

  bool IsHeader(CsvRecord record) const {
    if (record.size() < 2) return false;
    return std::ranges::count_if(MatchColumns(record), std::not_fn(&std::vector<size_t>::empty)) >=
           2;
  }

  // For an input without a header, whose titles are indices.
  std::vector<MappedColumn> ListMappedColumns() const {
    std::vector<MappedColumn> columns;
    for (size_t field = 0; field < fields_.size(); ++field) {
      const std::string title = GetMappedTitle(field);
      const uint64_t number = title.empty() ? 0 : ParseUnsigned("the column index", title);
      if (number > 0)
        columns.push_back({number - 1, fields_[field].kind == CsvField::Kind::kNumber});
    }
    if (!columns.empty()) return columns;
    throw InputError("--no-header needs column indices, as in --columns site_a=1,site_b=2,cost=3");
  }

  std::string GetMappedTitle(size_t field) const { return mapped_titles_[field].value_or(""); }

 private:
  // A field's name takes precedence over its aliases, and an exact title over a similar one.
  // With a symbol, as in "cost %", the name may mean something else, so it ranks as an alias.
  std::vector<size_t> FindColumns(CsvRecord titles, std::span<const std::string> normalized_titles,
                                  size_t field) const {
    const std::optional<std::string>& mapped_title = mapped_titles_[field];
    const std::string& expected = expected_titles_[field];
    std::vector<size_t> exact_matches;
    std::vector<size_t> other_matches;
    for (size_t index = 0; index < titles.size(); ++index) {
      const std::string& title = normalized_titles[index];
      if (titles[index].empty() || (!mapped_title && IsMapped(title))) continue;
      if (mapped_title ? titles[index] == *mapped_title
                       : title == expected && !HasSymbol(titles[index])) {
        exact_matches.push_back(index);
      } else if (!title.empty() &&
                 (title == expected ||
                  (!mapped_title && std::ranges::count(fields_[field].aliases, title) > 0))) {
        other_matches.push_back(index);
      }
    }
    if (!exact_matches.empty()) return exact_matches;
    // The name with a currency selects no column, but it makes an alias ambiguous.
    if (other_matches.size() == 1 && !mapped_title &&
        fields_[field].kind == CsvField::Kind::kNumber) {
      for (size_t index = 0; index < titles.size(); ++index) {
        if (index != other_matches[0] && IsNameWithCurrency(titles[index], expected) &&
            !IsMapped(normalized_titles[index]))
          other_matches.push_back(index);
      }
    }
    return other_matches;
  }

  bool IsMapped(std::string_view normalized_title) const {
    return std::ranges::any_of(std::views::iota(size_t{0}, fields_.size()), [&](size_t field) {
      return mapped_titles_[field] && expected_titles_[field] == normalized_title;
    });
  }

  std::span<const CsvField> fields_;
  std::vector<std::optional<std::string>> mapped_titles_;  // An empty one matches no column.
  std::vector<std::string> expected_titles_;               // Normalized.
};

bool IsOperationName(std::string_view text) {
  return std::ranges::any_of(kOperationNames,
                             [&](std::string_view name) { return IsAnyWord(text, {name}); });
}

// Distinguishes a row, which must not be skipped, from a title.
bool ResemblesRow(CsvRecord record) {
  const auto is_value = [](std::string_view field) {
    return IsOperationName(field) || HasOnlyDigits(field);
  };
  return std::ranges::count_if(record, is_value) >= 2;
}

CsvRecord RereadRecord(CsvTokenizer& tokenizer, char delimiter) {
  tokenizer.UnreadRecord();
  tokenizer.set_delimiter(delimiter);
  tokenizer.ReadRecord();
  return tokenizer.fields();
}

bool IsHorizontalRule(CsvRecord record) {
  const auto is_rule = [](std::string_view field) {
    return field.empty() || (!IsDecimalDigit(field[0]) && field.size() > 1 &&
                             field.find_first_not_of("-+:= ") == field.npos);
  };
  return std::ranges::all_of(record, is_rule);
}

// A name may start with the comment character, as "#12" does.
bool IsComment(std::string_view line) {
  const size_t length = line.find_first_not_of("#%");
  return length > 0 && (length == line.npos || line.find_first_of(" \r\n") == length);
}

size_t CountTrailingSpaces(std::string_view line) {
  line = line.substr(0, line.find_first_of("\r\n"));
  return line.size() - (line.find_last_not_of(' ') + 1);
}

// Spaces beyond the last title may be an empty field: columns of equal width remain aligned with a
// header that has lost its indent.
bool IsPaddedToLastTitle(const std::vector<WordSpan>& titles, std::string_view line) {
  const std::vector<WordSpan> fields = FindWordSpans(line);
  return !fields.empty() && AreFieldsPaddedToTitles(titles, fields) &&
         fields.back().end + CountTrailingSpaces(line) == titles.back().end;
}

struct HeaderSearch {
  std::vector<std::string> titles;  // Empty if there is no header.
  std::vector<std::string> skipped_lines;
  std::string first_line;  // The number and the text of the first line that is not blank.
};

// Consumes the header, and sets the tokenizer's delimiter.
HeaderSearch SearchHeader(CsvTokenizer& tokenizer, const ColumnMatcher& matcher,
                          std::string_view delimiters) {
  HeaderSearch search;
  tokenizer.set_delimiter(delimiters[0]);
  while (search.skipped_lines.size() < kMaxRecordsBeforeHeader && tokenizer.ReadRecord()) {
    if (tokenizer.consumed_bytes() > kMaxHeaderBytes) {
      if (search.first_line.empty())
        search.first_line = fmt::format("there is none in the first {} bytes", kMaxHeaderBytes);
      break;
    }
    bool resembles_row = false;
    for (const char delimiter : delimiters) {
      CsvRecord record = RereadRecord(tokenizer, delimiter);
      const bool is_comment = delimiter == ' ' && record[0] == "#";
      if (is_comment) record = record.subspan(1);
      if (tokenizer.consumed_bytes() <= kMaxHeaderBytes && matcher.IsHeader(record)) {
        search.titles.assign(record.begin(), record.end());
        return search;
      }
      resembles_row |= !is_comment && ResemblesRow(record);
    }
    if (search.first_line.empty() && !IsBlank(tokenizer.fields())) {
      search.first_line =
          fmt::format("line {} is {}", tokenizer.line_number(), QuoteLine(tokenizer.record_text()));
    }
    if (resembles_row) break;
    search.skipped_lines.emplace_back(tokenizer.record_text());
  }
  return search;
}

// `words` are those of the header `line`. Another delimiter, a unit as in "weight (km)", or a
// repeated word as in "From site To site" shows a space inside a title, so the values may contain
// spaces too.
bool HasMultiwordTitle(std::string_view line, std::span<const std::string> words) {
  line = line.substr(0, line.find_last_not_of(" \t\r\n") + 1);
  const auto is_unit = [](std::string_view word) {
    return word.find_first_of("([") == 0 || IsCurrency(word);
  };
  return line.find_first_of(kHeaderDelimiters, line.find_first_not_of(" \t")) != line.npos ||
         std::ranges::any_of(words, is_unit) ||
         std::set<std::string_view>(words.begin(), words.end()).size() < words.size();
}

// A title line such as "Links from Aachen to Bonn" also has two titles between spaces. So the space
// is the delimiter only if no other gives a header, and the first row has a field for each title.
bool IsSpaceDelimited(std::string_view text, const ColumnMatcher& matcher) try {
  CsvTokenizer other_tokenizer(text, kHeaderDelimiters[0]);
  if (!SearchHeader(other_tokenizer, matcher, kHeaderDelimiters).titles.empty()) return false;
  CsvTokenizer tokenizer(text, ' ');
  const std::vector<std::string> titles = SearchHeader(tokenizer, matcher, " ").titles;
  const size_t title_count = titles.size();
  if (title_count == 0 || HasMultiwordTitle(tokenizer.record_text(), titles)) return false;
  while (tokenizer.ReadRecord()) {
    // One more field may be a row name, for which a later check names the remedy.
    if (!IsHorizontalRule(tokenizer.fields())) return tokenizer.fields().size() - title_count <= 1;
  }
  return false;
} catch (const InputError&) {
  return false;  // The search in the whole input reports it.
}

HeaderSearch SeekHeader(CsvTokenizer& tokenizer, const ColumnMatcher& matcher,
                        std::span<const CsvField> fields, std::optional<char> delimiter) {
  if (!delimiter && IsSpaceDelimited(tokenizer.GetUnreadLines(), matcher)) delimiter = ' ';
  HeaderSearch search = SearchHeader(
      tokenizer, matcher, delimiter ? std::string_view(&*delimiter, 1) : kHeaderDelimiters);
  if (!search.titles.empty()) return search;
  throw InputError(fmt::format(
      "expected a header with columns among {}, but {}", JoinNames(fields),
      search.first_line.empty()
          ? "the input is empty"
          : search.first_line +
                "; --columns FIELD=TITLE,... maps other titles, and --delimiter sets another "
                "delimiter, such as space if no unquoted title or value contains one; if the "
                "header is missing, pass --no-header (HTTP: header=false) with column indices, as "
                "in --columns site_a=1,site_b=2,cost=3"));
}

// Consumes the comments before the first row. The titles are the indices of that row's columns.
HeaderSearch SeekFirstRow(CsvTokenizer& tokenizer, const ColumnMatcher& matcher,
                          std::span<const CsvField> fields, std::optional<char> delimiter) {
  const std::vector<MappedColumn> columns = matcher.ListMappedColumns();
  const size_t max_index = std::ranges::max(columns, {}, &MappedColumn::index).index;
  tokenizer.set_delimiter(delimiter.value_or('\t'));
  do {
    if (!tokenizer.ReadRecord()) throw InputError("the input has no rows");
  } while (IsBlank(tokenizer.fields()) || IsComment(tokenizer.record_text()));
  const std::string line =
      fmt::format("line {}: {}", tokenizer.line_number(), QuoteLine(tokenizer.record_text()));
  tokenizer.UnreadRecord();
  if (!delimiter) delimiter = DetectRowDelimiter(tokenizer.GetUnreadLines(), columns);
  tokenizer.set_delimiter(delimiter.value_or('\t'));
  tokenizer.ReadRecord();
  const CsvRecord record = tokenizer.fields();
  if (record.size() <= max_index) {
    throw InputError(fmt::format("{} has fewer than {} columns; check --columns and --delimiter",
                                 line, max_index + 1));
  }
  if (ColumnMatcher(fields, "").IsHeader(record)) {
    throw InputError(line + " is a header; omit --no-header (HTTP: header=false)");
  }
  HeaderSearch search;
  for (size_t number = 1; number <= record.size(); ++number)
    search.titles.push_back(fmt::to_string(number));
  tokenizer.UnreadRecord();
  return search;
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
  const bool is_folded = title.size() <= kMaxFoldedTitleBytes && !IsAscii(title);
  for (const unsigned char byte :
       is_folded ? RemovePunctuationAndCurrencySigns(FoldLookAlikes(title)) : std::string(title)) {
    if (byte >= 0x80 || std::isalnum(byte) != 0)
      normalized += static_cast<char>(std::tolower(byte));
  }
  return normalized;
}

bool IsBlank(CsvRecord record) { return std::ranges::all_of(record, &std::string_view::empty); }

size_t MeasureCommentMarker(std::string_view text) {
  if (text.starts_with("--") && text.find_first_not_of('-') == 2) return 2;
  if (text.starts_with('/') && !text.starts_with("//")) return 0;
  return std::min(text.find_first_not_of("#%/"), text.size());
}

CsvHeader::CsvHeader(CsvTokenizer& tokenizer, std::span<const CsvField> fields,
                     const CsvLayout& layout)
    : fields_(fields), has_titles_(layout.has_header) {
  const ColumnMatcher matcher(fields, layout.column_mapping);
  HeaderSearch search =
      (has_titles_ ? SeekHeader : SeekFirstRow)(tokenizer, matcher, fields, layout.delimiter);
  titles_ = std::move(search.titles);
  const std::vector<std::vector<size_t>> matches_by_field =
      matcher.MatchColumns(std::vector<std::string_view>(titles_.begin(), titles_.end()));
  line_number_ = tokenizer.line_number();
  if (has_titles_ && tokenizer.delimiter() == ' ') {
    indent_size_ = tokenizer.record_text().find_first_not_of(" \t");
    title_spans_ = FindWordSpans(tokenizer.record_text());
    // The header may be a comment.
    if (title_spans_.size() > titles_.size()) title_spans_.erase(title_spans_.begin());
  }
  for (size_t field = 0; field < fields.size(); ++field) {
    const std::vector<size_t>& matches = matches_by_field[field];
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
    field_titles_.push_back(NormalizeTitle(fields[field].name));
    field_titles_.insert(field_titles_.end(), fields[field].aliases.begin(),
                         fields[field].aliases.end());
    if (has_titles_ && !matches.empty())
      field_titles_.push_back(NormalizeTitle(titles_[matches[0]]));
  }
  // R quotes its titles, and writes a row name before a row that may have an empty field.
  checks_alignment_ =
      !title_spans_.empty() && !layout.delimiter && (HasExtraColumn() || tokenizer.IsQuoted(0));
  for (const std::string& line : search.skipped_lines)
    CheckLineIsNoRow(line, tokenizer.delimiter());
}

bool CsvHeader::HasNumberField() const {
  return std::ranges::any_of(std::views::iota(size_t{0}, fields_.size()), [&](size_t field) {
    return HasField(field) && fields_[field].kind == CsvField::Kind::kNumber;
  });
}

bool CsvHeader::HasExtraColumn() const {
  return column_indices_.size() - std::ranges::count(column_indices_, kNoColumn) < titles_.size();
}

// True if `record` could be stored, apart from its field count and, with `allows_gaps`, missing
// values.
bool CsvHeader::HasRowValues(CsvRecord record, bool allows_gaps) const {
  bool has_values = true;
  for (size_t field = 0; field < fields_.size(); ++field) {
    if (!HasField(field)) continue;
    const std::string_view value = GetValue(record, field);
    // The operation decides which other fields have a value.
    if (fields_[field].kind == CsvField::Kind::kOperation) return IsOperationName(value);
    if (allows_gaps && IsMissingValueMarker(value)) continue;
    has_values &= fields_[field].kind == CsvField::Kind::kNumber ? IsNumber(value) : !value.empty();
  }
  return has_values;
}

// Sorting a file moves rows above its header, where they would be skipped as title lines.
void CsvHeader::CheckLineIsNoRow(std::string_view line, char delimiter) const {
  CsvTokenizer tokenizer(line, delimiter);
  if (IsComment(line) || !tokenizer.ReadRecord()) return;
  const CsvRecord record = tokenizer.fields();
  if (!IsRow(record) || !HasRowValues(record)) return;
  for (size_t field = 0; field < fields_.size(); ++field) {
    // A label such as "Project:" is no id.
    if (fields_[field].name.ends_with("_id") && GetValue(record, field).ends_with(':')) return;
  }
  // Without a number, only its field count distinguishes a title from a row.
  if (!HasNumberField() && !IsBlank(record.subspan(std::min(record.size(), titles_.size()))))
    return;
  throw InputError(fmt::format(
      "line {}: the header follows the row {}; move the header above all rows, or remove that line",
      line_number_, QuoteLine(line)));
}

bool CsvHeader::IsRow(CsvRecord record) const {
  if (IsHorizontalRule(record)) return false;
  if (!has_titles_ || record.size() != titles_.size()) return true;
  // Without a number, a line in another letter case could be a link between two names.
  const auto is_title = [&](std::string_view value, std::string_view title) {
    return value.size() == title.size() &&
           (value == title || (HasNumberField() && boost::iequals(value, title)));
  };
  return !std::ranges::equal(record, titles_, is_title);
}

bool CsvHeader::IsFieldTitle(std::string_view text) const {
  const std::string title = NormalizeTitle(text);
  return !title.empty() && std::ranges::count(field_titles_, title) > 0;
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
  if (checks_alignment_ && record.size() == titles_.size()) CheckAlignment(tokenizer);
  if (record.size() < titles_.size() ? allows_fewer : IsBlank(record.subspan(titles_.size()))) {
    return;
  }
  throw InputError(
      fmt::format("{} has {} fields, but the {} has {}; {}", QuoteLine(tokenizer.record_text()),
                  record.size(), has_titles_ ? "header" : "first row", titles_.size(),
                  record.size() < titles_.size() ? "complete or remove the row"
                                                 : "quote any value that contains the delimiter"));
}

void CsvHeader::CheckRowHasNoOtherDelimiter(const CsvTokenizer& row) const {
  const auto check_column = [&](size_t index, bool is_last) {
    if (index >= row.fields().size() || titles_[index].empty()) return;
    const char character = is_last ? titles_[index].back() : titles_[index].front();
    const std::string_view value = row.fields()[index];
    if (!(is_last ? value.ends_with(character) : value.starts_with(character)) ||
        kHeaderDelimiters.find(character) == value.npos || !IsFieldColumn(index) ||
        row.IsQuoted(index)) {
      return;
    }
    throw InputError(fmt::format(
        "{} and its title {} both {} with {:?}, but the delimiter is {:?}; remove those characters "
        "from every line, or only from the title if they are part of the value",
        QuoteValue(value), QuoteValue(titles_[index]), is_last ? "end" : "start", character,
        row.delimiter()));
  };
  check_column(0, /*is_last=*/false);
  check_column(titles_.size() - 1, /*is_last=*/true);
}

void CsvHeader::CheckAlignment(const CsvTokenizer& row) const {
  const std::vector<WordSpan> spans = FindWordSpans(row.record_text());
  if (spans.size() == title_spans_.size() && AreFieldsUnderTitles(title_spans_, spans)) return;
  throw InputError(fmt::format(
      "the fields of {} are not under their titles, so its columns are ambiguous; if the table has "
      "a row name, an empty cell, or a space in a title or a value, save it with commas, and "
      "otherwise pass --delimiter space (HTTP: delimiter)",
      QuoteLine(row.record_text())));
}

// The title without a field is the first word of two, which must not both be titles of fields.
bool CsvHeader::IsAlignedWithoutFirstField(const CsvTokenizer& row) const {
  if (title_spans_.size() != titles_.size()) return false;
  const std::vector<WordSpan> spans = FindWordSpans(row.record_text());
  if (spans.size() != titles_.size()) return false;
  const size_t index = FindTitleThatHidesRowName(title_spans_, spans);
  return index != SIZE_MAX && !(IsFieldColumn(index) && IsFieldColumn(index + 1));
}

// pandas and R print row names to the left of the header. Between spaces, a title of two words
// hides that extra field from the count. If the header has lost its indent, only the alignment of
// the rows shows them.
void CsvHeader::CheckFirstFieldHasTitle(const CsvTokenizer& tokenizer) const {
  const std::string_view line = tokenizer.record_text();
  const size_t field_end = line.find_first_of(" \t", line.find_first_not_of(" \t"));
  if (tokenizer.fields().size() != titles_.size() || !HasExtraColumn()) return;
  if (field_end <= indent_size_) {
    throw InputError(fmt::format(
        "{} starts to the left of the header, so its columns are ambiguous; if the first field is "
        "a row name, add a title above it and quote each title that has a space, and otherwise "
        "remove the spaces before the header",
        QuoteLine(line)));
  }
  if (!IsAlignedWithoutFirstField(tokenizer)) return;
  CsvTokenizer next_rows(tokenizer.GetUnreadLines(), tokenizer.delimiter());
  for (size_t count = 1; count < kMaxSampledRowCount && next_rows.TryReadRecord(); ++count) {
    if (next_rows.fields().size() != titles_.size() || !IsRow(next_rows.fields())) break;
    if (!IsAlignedWithoutFirstField(next_rows)) return;
  }
  throw InputError(fmt::format(
      "{} is aligned like a row name before columns with a title of two words, so its columns are "
      "ambiguous; if the first field is a row name, add a title for it and quote each title that "
      "has a space, and otherwise add a space between the last two titles",
      QuoteLine(line)));
}

// If the last column is empty, such rows look like rows that end with a delimiter. They are
// ambiguous if the first fields are distinct and the rows are also valid without them, apart from
// gaps: in up to half of them, since more suggest a sparse extra column, or in all but one after
// quotes. The exception is regular ids that the shift makes invalid, or irregular in all rows.
void CsvHeader::CheckRowsHaveNoNames(const CsvTokenizer& tokenizer,
                                     const std::function<IdPattern(CsvRecord)>& classify_ids,
                                     bool may_be_row_number) const {
  CheckFirstFieldHasTitle(tokenizer);
  std::set<std::string> row_names;
  std::set<IdPattern> shifted_patterns;
  bool is_regular = classify_ids != nullptr;
  bool is_padded = true;
  size_t complete_row_count = 0;
  const auto may_have_name = [&](const CsvTokenizer& row) {
    const CsvRecord shifted_record = row.fields().subspan(1);
    if (classify_ids) {
      is_regular &= classify_ids(row.fields()) == IdPattern::kRegular;
      shifted_patterns.insert(classify_ids(shifted_record));
    }
    const std::string_view line = row.record_text();
    const bool has_dropped_field = row.delimiter() == ' ' && CountTrailingSpaces(line) > 0;
    is_padded &= has_dropped_field && IsPaddedToLastTitle(title_spans_, line);
    complete_row_count += HasRowValues(shifted_record) ? 1 : 0;
    // Beside a complete row, no value rules out a quoted row name.
    const bool is_plausible_if_shifted = HasRowValues(shifted_record, /*allows_gaps=*/true) ||
                                         (complete_row_count > 0 && row.IsQuoted(0));
    return row.fields().size() + (has_dropped_field ? 1 : 0) == titles_.size() + 1 &&
           is_plausible_if_shifted && row_names.emplace(row.fields()[0]).second;
  };
  if (!has_titles_ || !may_have_name(tokenizer)) return;
  CsvTokenizer next_rows(tokenizer.GetUnreadLines(), tokenizer.delimiter());
  while (row_names.size() < kMaxSampledRowCount && next_rows.TryReadRecord()) {
    // Concatenated tables repeat their row names.
    if (IsHorizontalRule(next_rows.fields())) continue;
    if (!IsRow(next_rows.fields())) break;
    if (!may_have_name(next_rows)) return;
  }
  if (is_padded) return;
  const bool has_shift_damaged_ids =
      shifted_patterns.contains(IdPattern::kInvalid) ||
      (!may_be_row_number && !shifted_patterns.contains(IdPattern::kRegular));
  const size_t min_complete_row_count = tokenizer.IsQuoted(0) ? 1 : (row_names.size() + 1) / 2;
  if (complete_row_count < min_complete_row_count || (is_regular && has_shift_damaged_ids)) return;
  const bool has_extra_field = tokenizer.fields().size() > titles_.size();
  throw InputError(fmt::format(
      "{} {}, so its columns are ambiguous; if the first field is a row name, as R writes it, "
      "{}, and otherwise {}",
      QuoteLine(tokenizer.record_text()),
      has_extra_field ? "has one field more than the header" : "may end with an empty field",
      has_extra_field ? "add a title before the first one"
                      : "save the table with commas and without row names",
      has_extra_field ? "after the last" : "remove the spaces at the end of each row"));
}

// In a record with a real multiline field, at most one line looks like a row.
void CsvHeader::CheckQuotesHideNoRow(const CsvTokenizer& tokenizer, std::string_view remedy) const {
  if (!tokenizer.has_multiline_record()) return;
  std::string text(tokenizer.record_text());
  std::ranges::replace(text, '"', '\'');
  size_t row_count = 0;
  for (CsvTokenizer lines(text, tokenizer.delimiter()); lines.TryReadRecord();) {
    const bool has_operation = HasField(0) && fields_[0].kind == CsvField::Kind::kOperation;
    if (lines.fields().size() < titles_.size() && !has_operation) continue;
    if (!HasRowValues(lines.fields()) || ++row_count < 2) continue;
    throw InputError(fmt::format(
        "a quoted field continues on line {}, which looks like a row; if the quotes are literal, "
        "as ditto marks are, remove or escape them; if that line belongs to the field, {}",
        tokenizer.line_number() + lines.line_number() - 1, remedy));
  }
}

std::string CsvHeader::AppendColumn(std::string_view message) const {
  const auto field =
      std::ranges::find(fields_, message.substr(0, message.find(' ')), &CsvField::name);
  if (field == fields_.end() || !HasField(field - fields_.begin())) return std::string(message);
  const size_t index = column_indices_[field - fields_.begin()];
  return fmt::format("{} (column {}, {})", message, index + 1, QuoteValue(titles_[index]));
}

}  // namespace spantree
