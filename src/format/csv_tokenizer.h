// Splits RFC 4180 text into records and fields. A line ends with LF, CRLF or CR. Spaces around a
// field are dropped. The delimiter ' ' stands for any run of spaces and tabs. Any record may start
// with a byte order mark, as in concatenated files.
#pragma once

#include <array>
#include <cstdint>
#include <forward_list>
#include <istream>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/text_decoder.h"

namespace spantree {

class CsvTokenizer {
 public:
  static constexpr size_t kMaxRecordBytes = 1 << 20;
  // As in a spreadsheet. It bounds the memory of a record, and of a header.
  static constexpr size_t kMaxFieldCount = 16'384;

  // `input` and `text` must outlive the tokenizer. Both constructors convert from `encoding` unless
  // it is empty, skip a byte order mark, and throw InputError for the signature of another format.
  // A pipe also ends if its producer fails, so with `is_pipe` the last record needs a line end.
  explicit CsvTokenizer(std::istream& input, std::string_view encoding = {}, bool is_pipe = false);
  explicit CsvTokenizer(std::string_view text, std::string_view encoding = {});
  // For records from within an input.
  CsvTokenizer(std::string_view text, char delimiter)
      : unread_(text), loaded_bytes_(text.size()), delimiter_(delimiter) {}
  CsvTokenizer(const CsvTokenizer&) = delete;
  CsvTokenizer& operator=(const CsvTokenizer&) = delete;

  bool IsAtEnd();
  // Returns false at the end of the input. Throws InputError for a malformed or truncated record.
  bool ReadRecord();
  // For a preview, which may end within a quoted field: returns false for a malformed record too.
  bool TryReadRecord();
  // Undoes the last ReadRecord, so that it can be repeated with another delimiter.
  void UnreadRecord();

  // The buffered start of the remaining input, for a caller that parses a record itself.
  std::string_view GetUnreadText() const { return unread_.substr(0, kMaxRecordBytes); }
  std::string_view GetBufferedText() const { return unread_; }
  // GetUnreadText() without an incomplete last line.
  std::string_view GetUnreadLines() const;
  // Consumes such records, each of which is one line. It does not set fields() or record_text().
  void SkipRecords(size_t record_count, size_t byte_count) {
    ends_with_crlf_ = unread_.substr(0, byte_count).ends_with("\r\n");
    unread_.remove_prefix(byte_count);
    next_line_number_ += record_count;
    line_number_ = next_line_number_ - 1;
  }

  void set_delimiter(char delimiter) { delimiter_ = delimiter; }
  char delimiter() const { return delimiter_; }
  // Valid until the next call of a non-const method.
  std::span<const std::string_view> fields() const { return fields_; }
  // True if the field with this index was in quotes, without spaces after the opening one.
  bool IsQuoted(size_t field_index) const;
  std::string_view record_text() const { return record_text_; }
  bool has_multiline_record() const { return next_line_number_ > line_number_ + 1; }
  // True if the line before the last record of ReadRecord ends with CRLF.
  bool follows_crlf() const { return follows_crlf_; }
  // The line on which the last record starts.
  uint64_t line_number() const { return line_number_; }
  uint64_t consumed_bytes() const { return loaded_bytes_ - unread_.size(); }

 private:
  using Buffer = std::array<char, 4 * kMaxRecordBytes>;

  void RefillBuffer();
  void StartInput(std::string_view encoding);
  std::string_view ReadQuotedField(const char*& cursor, const char* end);
  std::string_view UnescapeQuotes(std::string_view field);

  std::istream* input_ = nullptr;
  bool is_pipe_ = false;
  std::optional<TextDecoder> decoder_;
  bool has_unbuffered_input_ = false;
  std::unique_ptr<Buffer> buffer_;  // Uninitialized, so that a short input touches few pages.
  std::string_view unread_;
  std::string_view record_text_;  // Including the line terminator.
  uint64_t loaded_bytes_ = 0;
  bool follows_crlf_ = false;
  bool ends_with_crlf_ = false;
  char delimiter_ = ',';
  std::vector<std::string_view> fields_;
  std::forward_list<std::string> unescaped_fields_;
  uint64_t line_number_ = 0;
  uint64_t next_line_number_ = 1;
};

}  // namespace spantree
