#include "format/csv_header.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cctype>
#include <optional>
#include <ranges>

#include "format/csv_numbers.h"
#include "format/fields.h"
#include "format/row_delimiter.h"
#include "format/unicode_text.h"
#include "graph/check.h"

namespace spantree {
namespace {

constexpr size_t kMaxRecordsBeforeHeader = 100;
constexpr size_t kMaxHeaderBytes = 256 << 10;  // Including the lines before the header.
constexpr size_t kMaxSampledRowCount = 1000;
// A longer title is compared without Unicode folding, which can expand a text elevenfold.
constexpr size_t kMaxFoldedTitleBytes = 255;
constexpr std::string_view kHeaderDelimiters = ",;\t|";
constexpr std::string_view kSpaceDelimiterRemedy =
    "pass --delimiter space (HTTP: delimiter=space) if there is no empty cell and no row name, and "
    "no unquoted title or "
    "value contains a space, and otherwise save the table with commas";
constexpr std::string_view kRowNamesRemedy =
    "if each row starts with a row name that has no title, as R writes it, pass --row-names (HTTP: "
    "row_names=true)";

std::string QuoteLine(std::string_view line) {
  return QuoteValue(line.substr(0, line.find_last_not_of("\r\n") + 1));
}

std::string JoinNames(std::span<const CsvField> fields) {
  return fmt::to_string(fmt::join(fields | std::views::transform(&CsvField::name), ", "));
}

// True if `title` has the word cost or price, as "cost_eur" and "UnitPrice" do. A word is a run of
// ASCII letters, which camel case also ends. It may have a prefix, since PostgreSQL folds UnitPrice
// to unitprice. The Python package has the same rule in _sources.py.
bool HasCostWord(std::string_view title) {
  const auto is_lower = [&](size_t index) {
    return index < title.size() && title[index] >= 'a' && title[index] <= 'z';
  };
  const auto is_upper = [&](size_t index) {
    return index < title.size() && title[index] >= 'A' && title[index] <= 'Z';
  };
  for (size_t start = 0, end = 0; start < title.size(); start = end = std::max(end, start + 1)) {
    while (is_upper(end) && !is_lower(end + 1)) ++end;
    if (end == start) {
      if (is_upper(end)) ++end;
      while (is_lower(end)) ++end;
    }
    for (const char* suffix : {"cost", "costs", "price", "prices"}) {
      if (boost::iends_with(title.substr(start, end - start), suffix)) return true;
    }
  }
  return false;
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

  size_t CountMatchedFields(CsvRecord record) const {
    return std::ranges::count_if(MatchColumns(record), std::not_fn(&std::vector<size_t>::empty));
  }

  bool IsHeader(CsvRecord record) const {
    return record.size() >= 2 && CountMatchedFields(record) >= 2;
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
    // A title such as cost_eur selects no column, but it makes an alias ambiguous.
    if (other_matches.size() == 1 && !mapped_title && expected == "cost") {
      for (size_t index = 0; index < titles.size(); ++index) {
        if (index != other_matches[0] && HasCostWord(titles[index]) &&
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
  const size_t length = line.starts_with("//") ? 2 : line.find_first_not_of("#%");
  return length > 0 && (length == line.npos || line.find_first_of(" \r\n") == length);
}

// Between spaces, the marker of a comment is a field of its own, and no title.
CsvRecord RereadTitles(CsvTokenizer& tokenizer, char delimiter) {
  const CsvRecord record = RereadRecord(tokenizer, delimiter);
  return record.subspan(delimiter == ' ' && IsAnyWord(record[0], {"#", "%", "//"}) ? 1 : 0);
}

bool HasUnquotedDoubleSpace(std::string_view line) {
  bool is_in_quotes = false;
  for (; !line.empty(); line.remove_prefix(1)) {
    is_in_quotes ^= line[0] == '"';
    if (!is_in_quotes && line.starts_with("  ")) return true;
  }
  return false;
}

// Returns the number of code points between the end of each word of `line` and the end of its last
// word, in ascending order.
std::vector<size_t> MeasureWordSuffixes(std::string_view line) {
  line = line.substr(0, line.find_last_not_of(" \t\r\n") + 1);
  std::vector<size_t> lengths;
  size_t length = 0;
  bool precedes_space = true;
  for (const char byte : line | std::views::reverse) {
    if (precedes_space && byte != ' ') lengths.push_back(length);
    precedes_space = byte == ' ';
    if ((byte & 0xc0) != 0x80) ++length;
  }
  return lengths;
}

// Like ReadRecord, but first skips each comment in which one of `delimiters` leaves a quote open,
// as the comma does in `# delimiter: ","`. That quote would include the next lines in the comment.
bool ReadRecordBeforeRows(CsvTokenizer& tokenizer, std::string_view delimiters) {
  while (tokenizer.consumed_bytes() <= kMaxHeaderBytes) {
    const std::string_view text = tokenizer.GetUnreadText();
    const size_t length = MeasureCommentMarker(text) > 0 ? text.find_first_of("\r\n") : text.npos;
    const auto is_well_formed = [&](char delimiter) {
      return CsvTokenizer(text.substr(0, length), delimiter).TryReadRecord();
    };
    if (length == text.npos || std::ranges::all_of(delimiters, is_well_formed)) break;
    tokenizer.SkipRecords(1, length + (text.substr(length).starts_with("\r\n") ? 2 : 1));
  }
  return tokenizer.ReadRecord();
}

// NumPy writes the header as a comment, but a comment may also describe the header below it. `text`
// follows such a comment. True if it has a header before its first row.
bool StartsWithHeader(std::string_view text, const ColumnMatcher& matcher, char delimiter) try {
  const std::string delimiters = fmt::format("{} {}", kHeaderDelimiters, delimiter);
  for (CsvTokenizer lines(text.substr(0, kMaxHeaderBytes), delimiter);
       ReadRecordBeforeRows(lines, delimiters);) {
    for (const char candidate : delimiters) {
      const CsvRecord record = RereadTitles(lines, candidate);
      // A row may link two sites with names such as "source" and "target".
      if (matcher.IsHeader(record) &&
          (std::ranges::none_of(record, IsNumber) || matcher.CountMatchedFields(record) > 2)) {
        return true;
      }
    }
    const bool may_be_row = lines.fields().size() > 1 && !IsBlank(lines.fields());
    if (may_be_row && MeasureCommentMarker(lines.record_text()) == 0) break;
  }
  return false;
} catch (const InputError&) {
  return false;  // A line that is malformed under its real delimiter is reported as a row.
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
  while (search.skipped_lines.size() < kMaxRecordsBeforeHeader &&
         ReadRecordBeforeRows(tokenizer, delimiters)) {
    if (tokenizer.consumed_bytes() > kMaxHeaderBytes) {
      if (search.first_line.empty())
        search.first_line = fmt::format("there is none in the first {} bytes", kMaxHeaderBytes);
      break;
    }
    const bool has_comment_marker = MeasureCommentMarker(tokenizer.record_text()) > 0;
    bool resembles_row = false;
    for (const char delimiter : delimiters) {
      const CsvRecord record = RereadTitles(tokenizer, delimiter);
      if (tokenizer.consumed_bytes() <= kMaxHeaderBytes && matcher.IsHeader(record) &&
          !(has_comment_marker &&
            StartsWithHeader(tokenizer.GetUnreadLines(), matcher, delimiter))) {
        search.titles.assign(record.begin(), record.end());
        return search;
      }
      resembles_row |= !has_comment_marker && ResemblesRow(record);
    }
    if (search.first_line.empty() && !IsBlank(tokenizer.fields())) {
      search.first_line =
          fmt::format("line {} is {}", tokenizer.line_number(), QuoteLine(tokenizer.record_text()));
    }
    if (resembles_row) break;
    if (!IsComment(tokenizer.record_text()))
      search.skipped_lines.emplace_back(tokenizer.record_text());
  }
  return search;
}

bool HasHeaderDelimiter(std::string_view line) {
  line = line.substr(0, line.find_last_not_of(" \t\r\n") + 1);
  return line.find_first_of(kHeaderDelimiters, line.find_first_not_of(" \t")) != line.npos;
}

// A title line such as "Links from Aachen to Bonn" also has two titles between spaces. So the space
// is the delimiter only if no other gives a header, and the first row has a field for each title.
bool IsSpaceDelimited(std::string_view text, const ColumnMatcher& matcher) try {
  CsvTokenizer other_tokenizer(text, kHeaderDelimiters[0]);
  if (!SearchHeader(other_tokenizer, matcher, kHeaderDelimiters).titles.empty()) return false;
  CsvTokenizer tokenizer(text, ' ');
  const size_t title_count = SearchHeader(tokenizer, matcher, " ").titles.size();
  if (title_count == 0 || HasHeaderDelimiter(tokenizer.record_text())) return false;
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
    : fields_(fields),
      has_titles_(layout.has_header),
      may_have_row_names_(has_titles_ && !layout.has_row_names.has_value()) {
  const ColumnMatcher matcher(fields, layout.column_mapping);
  HeaderSearch search =
      (has_titles_ ? SeekHeader : SeekFirstRow)(tokenizer, matcher, fields, layout.delimiter);
  titles_ = std::move(search.titles);
  // R's write.csv has this empty title already.
  if (has_titles_ && layout.has_row_names == true && !titles_[0].empty())
    titles_.emplace(titles_.begin());
  const std::vector<std::vector<size_t>> matches_by_field =
      matcher.MatchColumns(std::vector<std::string_view>(titles_.begin(), titles_.end()));
  line_number_ = tokenizer.line_number();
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
  min_field_count_ = titles_.size();
  while (!IsFieldColumn(min_field_count_ - 1) &&
         (!has_titles_ || titles_[min_field_count_ - 1].empty()))
    --min_field_count_;
  field_count_ = min_field_count_;
  if (has_titles_ && tokenizer.delimiter() == ' ') {
    indent_size_ = tokenizer.record_text().find_first_not_of(" \t");
    title_suffix_lengths_ = MeasureWordSuffixes(tokenizer.record_text());
    if (!layout.delimiter) CheckTitlesBetweenSpaces(tokenizer);
  }
  for (const std::string& line : search.skipped_lines)
    CheckLineIsNoRow(line, tokenizer.delimiter());
}

// Any extra word may be part of a title, as in "total cost", or stand above an empty column.
void CsvHeader::CheckTitlesBetweenSpaces(const CsvTokenizer& header) {
  requires_single_spaces_ = std::ranges::all_of(std::views::iota(size_t{0}, header.fields().size()),
                                                std::bind_front(&CsvTokenizer::IsQuoted, &header));
  const std::vector<std::string> extra_titles = ListExtraTitles();
  if (requires_single_spaces_ || extra_titles.empty()) return;
  throw InputError(fmt::format(
      "line {}: the columns are ambiguous: between spaces, {} may be an extra column, an empty one "
      "or part of another title; {}",
      line_number_, QuoteValue(extra_titles[0]), kSpaceDelimiterRemedy));
}

bool CsvHeader::HasNumberField() const {
  return std::ranges::any_of(std::views::iota(size_t{0}, fields_.size()), [&](size_t field) {
    return HasField(field) && fields_[field].kind == CsvField::Kind::kNumber;
  });
}

std::vector<std::string> CsvHeader::ListExtraTitles() const {
  std::vector<std::string> titles;
  for (size_t index = 0; index < titles_.size(); ++index) {
    if (IsFieldColumn(index) || titles_[index].empty()) continue;
    titles.push_back(IsUtf8(titles_[index]) ? titles_[index] : fmt::to_string(index + 1));
  }
  return titles;
}

// True if `record` could be stored, apart from its field count.
bool CsvHeader::HasRowValues(CsvRecord record) const {
  bool has_values = true;
  for (size_t field = 0; field < fields_.size(); ++field) {
    if (!HasField(field)) continue;
    const std::string_view value = GetValue(record, field);
    // The operation decides which other fields have a value.
    if (fields_[field].kind == CsvField::Kind::kOperation) return IsOperationName(value);
    has_values &= fields_[field].kind == CsvField::Kind::kNumber ? IsNumber(value) : !value.empty();
  }
  return has_values;
}

// Sorting a file moves rows above its header, where they would be skipped as title lines.
void CsvHeader::CheckLineIsNoRow(std::string_view line, char delimiter) const {
  CsvTokenizer tokenizer(line, delimiter);
  if (!tokenizer.ReadRecord()) return;
  const CsvRecord record = tokenizer.fields();
  if (!IsRow(record) || !HasRowValues(record)) return;
  for (size_t field = 0; field < fields_.size(); ++field) {
    // A label such as "Project:" is no id.
    if (fields_[field].name.ends_with("_id") && GetValue(record, field).ends_with(':')) return;
  }
  // Only its field count distinguishes a row from "#bbox:5,47,15,55", or without a number field
  // from any title.
  if ((!HasNumberField() || MeasureCommentMarker(line) > 0) &&
      !IsBlank(record.subspan(std::min(record.size(), titles_.size()))))
    return;
  throw InputError(fmt::format(
      "line {}: the header follows the row {}; move the header above all rows, or remove that line",
      line_number_, QuoteLine(line)));
}

bool CsvHeader::IsRow(CsvRecord record) const {
  if (IsHorizontalRule(record)) return false;
  // A repeated header lacks the empty title that has_row_names adds.
  const auto titles = std::span(titles_).subspan(titles_[0].empty() && !record[0].empty() ? 1 : 0);
  if (!has_titles_ || record.size() != titles.size()) return true;
  // Without a number, a line in another letter case could be a link between two names.
  const auto is_title = [&](std::string_view value, std::string_view title) {
    return value.size() == title.size() &&
           (value == title || (HasNumberField() && boost::iequals(value, title)));
  };
  return !std::ranges::equal(record, titles, is_title);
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

bool CsvHeader::IsDelete(CsvRecord record) const {
  return fields_[0].kind == CsvField::Kind::kOperation &&
         IsAnyWord(GetValue(record, 0), {"delete"});
}

// Passes the last record and the next rows of its table to `on_row`.
void CsvHeader::SampleRows(const CsvTokenizer& tokenizer,
                           const std::function<void(const CsvTokenizer&)>& on_row) const {
  on_row(tokenizer);
  CsvTokenizer next_rows(tokenizer.GetUnreadLines(), tokenizer.delimiter());
  for (size_t count = 1; count < kMaxSampledRowCount && next_rows.TryReadRecord(); ++count) {
    if (IsHorizontalRule(next_rows.fields())) continue;
    if (!IsRow(next_rows.fields())) break;
    on_row(next_rows);
  }
}

// The shortest complete row decides, so that a shifted row is refused even if it is the first. A
// delete that may omit fields decides only in a sample of deletes.
void CsvHeader::DetectFieldCount(const CsvTokenizer& tokenizer, bool is_first_row) {
  // If the last column holds a field, a shifted row has a value beyond the header in any case.
  const auto may_omit_fields = [&](CsvRecord record) {
    return IsDelete(record) && (record.size() != titles_.size() || titles_.back().empty() ||
                                IsFieldColumn(titles_.size() - 1));
  };
  if (has_read_complete_row_) return;
  has_read_complete_row_ = !may_omit_fields(tokenizer.fields());
  if (tokenizer.fields().size() <= field_count_) return;
  std::pair shortest_row(/*may_omit_fields=*/true, is_first_row ? SIZE_MAX : field_count_);
  SampleRows(tokenizer, [&](const CsvTokenizer& row) {
    if (row.fields().size() >= min_field_count_)
      shortest_row = std::min(shortest_row, {may_omit_fields(row.fields()), row.fields().size()});
  });
  field_count_ = shortest_row.second;
}

void CsvHeader::CheckFieldCount(const CsvTokenizer& tokenizer) const {
  const CsvRecord record = tokenizer.fields();
  const std::string_view line = tokenizer.record_text();
  if (requires_single_spaces_ && HasUnquotedDoubleSpace(line)) {
    throw InputError(fmt::format("{} may have an empty cell between two spaces; {}",
                                 QuoteLine(line), kSpaceDelimiterRemedy));
  }
  if (record.size() == field_count_ && field_count_ <= titles_.size()) return;
  const bool has_untitled_value =
      record.size() > titles_.size() && !IsBlank(record.subspan(titles_.size()));
  const bool is_long = has_untitled_value || record.size() > field_count_;
  if (!is_long && (record.size() == field_count_ || IsDelete(record))) return;
  const size_t expected_count = has_untitled_value ? titles_.size() : field_count_;
  const std::string_view title_line = has_titles_ ? "the header" : "the first row";
  std::string message = fmt::format(
      "{} has {} fields, but {} has {}; {}", QuoteLine(line), record.size(),
      expected_count == titles_.size() ? title_line : "a complete row", expected_count,
      is_long ? "quote any value that contains the delimiter, or remove the extra fields"
              : "complete or remove the row");
  if (may_have_row_names_ && has_untitled_value && field_count_ == titles_.size() + 1)
    message += fmt::format("; {}", kRowNamesRemedy);
  throw InputError(message);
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

// If the last column is empty, rows with names look like rows that end with a delimiter. Both
// readings are possible unless dropping the first fields leaves no row with its numbers or turns a
// fraction into an id. Row names may repeat, since R restarts them in each appended table.
bool CsvHeader::MayEndWithEmptyColumn(const CsvTokenizer& tokenizer) const {
  const std::string_view line = tokenizer.record_text();
  const bool ends_with_space =
      tokenizer.delimiter() == ' ' && line[line.find_last_not_of("\r\n")] == ' ';
  const size_t field_count = tokenizer.fields().size() + (ends_with_space ? 1 : 0);
  if (IsFieldColumn(titles_.size() - 1) || field_count != titles_.size() + 1) return false;
  const auto has_value = [&](CsvRecord record, CsvField::Kind kind, const auto& predicate) {
    return std::ranges::any_of(std::views::iota(size_t{0}, fields_.size()), [&](size_t field) {
      return HasField(field) && fields_[field].kind == kind && predicate(GetValue(record, field));
    });
  };
  const auto is_fraction = [](std::string_view value) {
    return IsNumber(value) && IsDecimalDigit(value[0]) && value.find_first_of(".,") != value.npos &&
           !MayBeFormattedInteger(value);
  };
  bool has_valid_shifted_row = false;
  bool has_fractional_id = false;
  bool has_shifted_fractional_id = false;
  SampleRows(tokenizer, [&](const CsvTokenizer& row) {
    using enum CsvField::Kind;
    if (row.fields().size() > field_count) return;  // CheckFieldCount reports that row.
    const CsvRecord shifted_record = row.fields().subspan(1);
    has_valid_shifted_row |= !has_value(shifted_record, kNumber, std::not_fn(IsNumber)) &&
                             !has_value(shifted_record, kOperation, std::not_fn(IsOperationName));
    has_fractional_id |= has_value(row.fields(), kText, is_fraction);
    has_shifted_fractional_id |= has_value(shifted_record, kText, is_fraction);
  });
  return has_valid_shifted_row && (has_fractional_id || !has_shifted_fractional_id);
}

// All lines of a right-aligned table end in one column, which locates a header that has lost its
// indent. True if each first field then ends before the header, and each other one with a title.
bool CsvHeader::AreRowsAlignedWithoutFirstField(const CsvTokenizer& tokenizer) const {
  if (title_suffix_lengths_.empty()) return false;
  bool is_aligned = true;
  SampleRows(tokenizer, [&](const CsvTokenizer& row) {
    if (row.fields().size() != titles_.size()) return;
    const std::vector<size_t> lengths = MeasureWordSuffixes(row.record_text());
    is_aligned =
        is_aligned && !lengths.empty() &&
        lengths.back() > title_suffix_lengths_.back() + titles_[0].size() &&
        std::ranges::includes(title_suffix_lengths_, std::span(lengths).first(lengths.size() - 1));
  });
  return is_aligned;
}

void CsvHeader::CheckRowsHaveNoNames(const CsvTokenizer& tokenizer) const {
  if (!may_have_row_names_) return;
  const std::string_view line = tokenizer.record_text();
  // pandas and R print row names to the left of the header.
  const bool starts_before_header =
      (line.find_first_of(" \t", line.find_first_not_of(" \t")) <= indent_size_ ||
       AreRowsAlignedWithoutFirstField(tokenizer)) &&
      !ListExtraTitles().empty();
  if (!starts_before_header && !MayEndWithEmptyColumn(tokenizer)) return;
  throw InputError(fmt::format(
      "{} {}, so its columns are ambiguous; {}, and otherwise pass --no-row-names (HTTP: "
      "row_names=false)",
      QuoteLine(line),
      starts_before_header ? "starts to the left of the header"
                           : "ends with a delimiter that may precede an empty field",
      tokenizer.delimiter() == ' ' ? "if the first field is a row name, save the table with commas"
                                   : kRowNamesRemedy));
}

// In a record with a real multiline field, at most one line looks like a row.
void CsvHeader::CheckQuotesHideNoRow(const CsvTokenizer& tokenizer, std::string_view remedy) const {
  if (!tokenizer.has_multiline_record()) return;
  std::string text(tokenizer.record_text());
  std::ranges::replace(text, '"', '\'');
  size_t row_count = 0;
  for (CsvTokenizer lines(text, tokenizer.delimiter()); lines.TryReadRecord();) {
    const bool has_operation = HasField(0) && fields_[0].kind == CsvField::Kind::kOperation;
    if (lines.fields().size() < std::min(field_count_, titles_.size()) && !has_operation) continue;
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
