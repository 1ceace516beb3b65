#include "format/csv_header.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/erase.hpp>
#include <cctype>
#include <optional>
#include <ranges>

#include "format/fields.h"
#include "graph/check.h"

namespace spantree {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr int kMaxRecordsBeforeHeader = 100;

std::string NormalizeTitle(std::string_view title) {
  std::string normalized;
  for (const unsigned char byte : title) {
    if (byte >= 0x80 || std::isalnum(byte) != 0)
      normalized += static_cast<char>(std::tolower(byte));
  }
  boost::erase_all(normalized, "\u00a0");
  return normalized;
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

  bool IsHeader(CsvRecord record) const {
    const auto is_found = [&](size_t field) { return !FindColumns(record, field).empty(); };
    return std::ranges::count_if(std::views::iota(size_t{0}, fields_.size()), is_found) >= 2;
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

void SeekHeader(CsvTokenizer& tokenizer, const ColumnMatcher& matcher,
                std::span<const CsvField> fields) {
  std::string first_line;
  for (int count = 0; count < kMaxRecordsBeforeHeader && tokenizer.ReadRecord(); ++count) {
    bool resembles_row = false;
    for (const char delimiter : kDelimiters) {
      tokenizer.UnreadRecord();
      tokenizer.set_delimiter(delimiter);
      tokenizer.ReadRecord();
      if (matcher.IsHeader(tokenizer.fields())) return;
      resembles_row |= ResemblesRow(tokenizer.fields());
    }
    if (first_line.empty() && !IsBlank(tokenizer.fields())) {
      const std::string_view text = tokenizer.record_text();
      first_line = fmt::format("line {} is {}; --columns FIELD=TITLE,... maps other titles",
                               tokenizer.line_number(),
                               QuoteValue(text.substr(0, text.find_first_of("\r\n"))));
    }
    if (resembles_row) break;
  }
  throw InputError(fmt::format("expected a header with columns among {}, but {}", JoinNames(fields),
                               first_line.empty() ? "the input is empty" : first_line));
}

}  // namespace

bool IsBlank(CsvRecord record) { return std::ranges::all_of(record, &std::string_view::empty); }

CsvHeader::CsvHeader(CsvTokenizer& tokenizer, std::span<const CsvField> fields,
                     std::string_view mapping)
    : fields_(fields) {
  const ColumnMatcher matcher(fields, mapping);
  SeekHeader(tokenizer, matcher, fields);
  titles_.assign(tokenizer.fields().begin(), tokenizer.fields().end());
  line_number_ = tokenizer.line_number();
  for (size_t field = 0; field < fields.size(); ++field) {
    const std::vector<size_t> matches = matcher.FindColumns(tokenizer.fields(), field);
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
    if (!matches.empty() && std::ranges::count(column_indices_, matches[0]) > 0) {
      throw InputError(
          fmt::format("--columns maps two fields to {}", QuoteValue(titles_[matches[0]])));
    }
    column_indices_.push_back(matches.empty() ? kNoColumn : matches[0]);
  }
}

void CsvHeader::RequireField(size_t field) const {
  if (HasField(field)) return;
  throw InputError(fmt::format(
      "line {0}: the header {1} has no column {2}; name it with --columns '{2}=TITLE'",
      line_number_, QuoteValue(fmt::to_string(fmt::join(titles_, ","))), fields_[field].name));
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
  const std::string_view text = tokenizer.record_text();
  throw InputError(fmt::format("{} has {} fields, but the header has {}",
                               QuoteValue(text.substr(0, text.find_last_not_of("\r\n") + 1)),
                               record.size(), titles_.size()));
}

std::string CsvHeader::AppendColumn(std::string_view message) const {
  const auto field =
      std::ranges::find(fields_, message.substr(0, message.find(' ')), &CsvField::name);
  if (field == fields_.end() || !HasField(field - fields_.begin())) return std::string(message);
  const size_t index = column_indices_[field - fields_.begin()];
  return fmt::format("{} (column {}, {})", message, index + 1, QuoteValue(titles_[index]));
}

}  // namespace spantree
