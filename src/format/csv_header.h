// Finds the header of a CSV file as people write it, and the columns that hold the expected fields.
#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "format/csv_tokenizer.h"

namespace spantree {

using CsvRecord = std::span<const std::string_view>;

struct CsvField {
  std::string_view name;
  std::array<std::string_view, 4> aliases;  // In lower case, without punctuation.
};

bool IsBlank(CsvRecord record);

// A field is an index into `fields`. Every failure is an InputError.
class CsvHeader {
 public:
  // Consumes the titles and the header, and sets the tokenizer's delimiter. `mapping` is the value
  // of --columns: "FIELD=TITLE,...". `fields` must outlive the header.
  CsvHeader(CsvTokenizer& tokenizer, std::span<const CsvField> fields, std::string_view mapping);

  bool HasField(size_t field) const { return column_indices_[field] != kNoColumn; }
  size_t column_count() const { return titles_.size(); }
  void RequireField(size_t field) const;
  // True if the columns are exactly the fields from `first_field` on, in order.
  bool HasOnlyFieldsFrom(size_t first_field) const;
  // Empty if the header or the record lacks the column.
  std::string_view GetValue(CsvRecord record, size_t field) const {
    return column_indices_[field] < record.size() ? record[column_indices_[field]] : "";
  }
  // With a field too many or too few, the values of the last record may be in the wrong columns.
  void CheckFieldCount(const CsvTokenizer& tokenizer, bool allows_fewer) const;
  // Returns `message`, followed by the column of the field whose name it starts with.
  std::string AppendColumn(std::string_view message) const;

 private:
  static constexpr size_t kNoColumn = SIZE_MAX;

  std::span<const CsvField> fields_;
  std::vector<std::string> titles_;
  std::vector<size_t> column_indices_;
  uint64_t line_number_ = 0;
};

}  // namespace spantree
