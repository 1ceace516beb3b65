// Finds the header of a CSV file as people write it, and the columns that hold the expected fields.
#pragma once

#include <array>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "format/csv_tokenizer.h"

namespace spantree {

using CsvRecord = std::span<const std::string_view>;

struct CsvField {
  enum class Kind : uint8_t { kText, kNumber, kOperation };

  std::string_view name;
  std::array<std::string_view, 4> aliases;  // In lower case, without punctuation.
  Kind kind = Kind::kText;
};

struct CsvLayout {
  std::string column_mapping;     // The value of --columns: "FIELD=TITLE,...".
  std::optional<char> delimiter;  // By default it is detected.
  bool has_header = true;         // Otherwise the titles are the column indices: 1, 2 and so on.
  // Whether each row starts with a field that has no title. By default, rows that may are refused.
  std::optional<bool> has_row_names;
};

// Accepts a punctuation character, a tab or a space, or the name of a common delimiter. Throws
// InputError.
char ParseDelimiter(std::string_view text);
// Returns the title in lower case, without punctuation, currency signs, ASCII symbols, white space
// or invisible characters.
std::string NormalizeTitle(std::string_view title);
bool IsBlank(CsvRecord record);
// Returns the length of the #, %, // or -- with which `text` starts, or 0.
size_t MeasureCommentMarker(std::string_view text);

// A field is an index into `fields`. Every failure is an InputError.
class CsvHeader {
 public:
  // Consumes the lines before the first row, and sets the tokenizer's delimiter. `fields` must
  // outlive the header.
  CsvHeader(CsvTokenizer& tokenizer, std::span<const CsvField> fields, const CsvLayout& layout);

  // False for a blank line, a repetition of the header, and the horizontal rule of a text table.
  bool IsRow(CsvRecord record) const;
  // True if the last record is a footer that counts rows. `row_count` is that of the input so far.
  bool ConsumeFooter(const CsvTokenizer& tokenizer, uint64_t row_count);

  // True if `text` is the name or an alias of a field, or the title of a field's column.
  bool IsFieldTitle(std::string_view text) const;

  bool HasField(size_t field) const { return column_indices_[field] != kNoColumn; }
  size_t column_count() const { return titles_.size(); }
  size_t GetColumnIndex(size_t field) const { return column_indices_[field]; }
  std::string_view GetTitle(size_t column_index) const { return titles_[column_index]; }
  bool IsFieldColumn(size_t column_index) const;
  // The titles of the columns that hold no field. One that is not UTF-8 is replaced by its index.
  std::vector<std::string> ListExtraTitles() const;
  void RequireField(size_t field) const;
  // True if the columns are exactly the fields from `first_field` on, in order.
  bool HasOnlyFieldsFrom(size_t first_field) const;
  // Empty if the header or the record lacks the column.
  std::string_view GetValue(CsvRecord record, size_t field) const {
    return column_indices_[field] < record.size() ? record[column_indices_[field]] : "";
  }
  // The field count of every row but a delete. It differs from column_count() if only the header or
  // only the rows end with a delimiter.
  size_t field_count() const { return field_count_; }
  // Sets field_count() from the last record and the next rows. It must precede CheckFieldCount for
  // each row up to the first that is no delete.
  void DetectFieldCount(const CsvTokenizer& tokenizer, bool is_first_row);
  // With a field too many or too few, the values of the last record may be in the wrong columns.
  void CheckFieldCount(const CsvTokenizer& tokenizer) const;
  // A spreadsheet that expects another delimiter reads each line as one cell, and saves it with
  // that delimiter for the empty cells beside it, as in "1,Aue,Hof;;". A site name would include
  // them.
  void CheckRowHasNoOtherDelimiter(const CsvTokenizer& row) const;
  // The last record is the first row. R writes a name before each row, and no title for it.
  void CheckRowsHaveNoNames(const CsvTokenizer& tokenizer) const;
  // Two literal quotes, such as ditto marks, make the rows between them one field of the last
  // record. `remedy` is for a field that really has such lines.
  void CheckQuotesHideNoRow(const CsvTokenizer& tokenizer, std::string_view remedy) const;
  // Returns `message`, followed by the column of the field whose name it starts with.
  std::string AppendColumn(std::string_view message) const;

 private:
  static constexpr size_t kNoColumn = SIZE_MAX;

  bool HasNumberField() const;
  bool HasRowValues(CsvRecord record) const;
  bool IsDelete(CsvRecord record) const;
  void CheckTitlesBetweenSpaces(const CsvTokenizer& header);
  void CheckLineIsNoRow(std::string_view line, char delimiter) const;
  void SampleRows(const CsvTokenizer& tokenizer,
                  const std::function<void(const CsvTokenizer&)>& on_row) const;
  bool MayEndWithEmptyColumn(const CsvTokenizer& tokenizer) const;
  bool AreRowsAlignedWithoutFirstField(const CsvTokenizer& tokenizer) const;

  std::span<const CsvField> fields_;
  bool has_titles_;
  bool may_have_row_names_;
  std::vector<std::string> titles_;
  std::vector<size_t> column_indices_;
  std::vector<std::string> field_titles_;     // Normalized.
  size_t indent_size_ = 0;                    // Of a header between spaces.
  std::vector<size_t> title_suffix_lengths_;  // Of the same, from MeasureWordSuffixes.
  // R quotes all titles and joins fields by one space, so two spaces enclose an empty field.
  bool requires_single_spaces_ = false;
  size_t min_field_count_ = 0;  // Up to the last column that has a title or holds a field.
  size_t field_count_ = 0;
  bool has_read_complete_row_ = false;  // Then field_count_ is final.
  uint64_t line_number_ = 0;
  uint64_t row_count_at_footer_ = 0;
};

}  // namespace spantree
