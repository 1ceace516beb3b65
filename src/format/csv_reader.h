// Reads graph.csv and updates.csv; the header decides which. docs/cli.md lists the accepted
// dialects. A value is read exactly or rejected with an InputError that names the line, the column
// and the value. Memory use is independent of the input size.
#pragma once

#include <array>
#include <istream>
#include <string_view>
#include <vector>

#include "format/csv_tokenizer.h"
#include "format/fields.h"
#include "format/plain_csv_row.h"

namespace spantree {

enum class DecimalSeparator : uint8_t { kDetect, kPoint, kComma };

// Accepts "point" and "comma". Throws InputError.
DecimalSeparator ParseDecimalSeparator(std::string_view text);

struct RowSummary {
  uint64_t row_count = 0;
  bool has_only_puts = true;
};

class CsvReader {
 public:
  // Both constructors read the header. `input` and `text` must outlive the reader.
  explicit CsvReader(std::istream& input, DecimalSeparator separator = DecimalSeparator::kDetect);
  explicit CsvReader(std::string_view text, DecimalSeparator separator = DecimalSeparator::kDetect);

  // Returns the next rows: fewer than `max_count` only at the end of the input. A row of graph.csv
  // is a put.
  std::vector<Update> ReadUpdates(size_t max_count);
  // Consumes and validates the same rows as ReadUpdates, but faster, and adds them to `summary`.
  // Returns their count.
  uint64_t SkipRows(uint64_t max_count, RowSummary& summary);
  // True if no byte remains.
  bool IsAtEnd() { return tokenizer_.IsAtEnd(); }

  // The line on which the last row returned, or else the header, starts. The first line is 1.
  uint64_t line_number() const { return line_number_; }
  uint64_t consumed_bytes() const { return tokenizer_.consumed_bytes(); }

 private:
  void ReadHeader();
  bool ReadRow(Update& update);
  PlainCsvDialect GetPlainDialect() const;
  bool ConsumePlainRow(size_t length);
  Update ParseRow();
  std::string_view NormalizeCost(std::string_view text);

  CsvTokenizer tokenizer_;
  DecimalSeparator decimal_separator_;
  std::array<size_t, kUpdateFieldNames.size()> column_indices_{};  // By UpdateField.
  size_t column_count_ = 0;
  bool has_canonical_columns_ = false;
  uint64_t row_count_ = 0;
  uint64_t line_number_ = 0;
  std::string normalized_cost_;
};

}  // namespace spantree
