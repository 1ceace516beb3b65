#include "format/csv_tokenizer.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <experimental/simd>

#include "format/fields.h"
#include "format/input_signature.h"
#include "graph/check.h"

namespace spantree {
namespace {

constexpr bool IsLineEnd(char character) { return character == '\n' || character == '\r'; }

constexpr bool IsSpace(char character) { return character == ' ' || character == '\t'; }

const char* FindFieldEnd(const char* cursor, const char* end, char delimiter) {
  if (delimiter == ' ') [[unlikely]] {
    return std::find_if(cursor, end, [](char byte) { return IsSpace(byte) || IsLineEnd(byte); });
  }
  using Bytes = std::experimental::native_simd<char>;
  for (; end - cursor >= static_cast<ptrdiff_t>(Bytes::size()); cursor += Bytes::size()) {
    const Bytes bytes(cursor, std::experimental::element_aligned);
    const auto is_end = bytes == delimiter || bytes == '\n' || bytes == '\r';
    if (any_of(is_end)) return cursor + find_first_set(is_end);
  }
  while (cursor != end && *cursor != delimiter && !IsLineEnd(*cursor)) ++cursor;
  return cursor;
}

std::string_view TrimSpaces(std::string_view text) {
  while (!text.empty() && IsSpace(text.front())) text.remove_prefix(1);
  while (!text.empty() && IsSpace(text.back())) text.remove_suffix(1);
  return text;
}

// Returns the opening quote after the tabs and spaces at `cursor`, or else `cursor`. The field must
// end in its line, since the search for a header also reads tab-separated lines between commas.
const char* SkipTabsBeforeQuote(const char* cursor, const char* end, char delimiter) {
  const std::string_view text(std::find_if_not(cursor, end, IsSpace), end);
  if (!text.starts_with('"')) return cursor;
  // A field that consists of one quote is a ditto mark.
  if (text.size() > 2 && text[1] == delimiter && text[2] == '\t') return cursor;
  size_t index = text.find_first_of("\"\r\n", 1);
  while (index != text.npos && text.substr(index).starts_with(R"("")"))
    index = text.find_first_of("\"\r\n", index + 2);
  return index != text.npos && text[index] == '"' ? text.data() : cursor;
}

}  // namespace

CsvTokenizer::CsvTokenizer(std::istream& input, std::string_view encoding, bool is_pipe)
    : input_(&input), is_pipe_(is_pipe) {
  StartInput(encoding);
}

CsvTokenizer::CsvTokenizer(std::string_view text, std::string_view encoding) : unread_(text) {
  StartInput(encoding);
}

void CsvTokenizer::StartInput(std::string_view encoding) {
  if (!encoding.empty()) decoder_.emplace(encoding, std::exchange(unread_, {}), input_);
  loaded_bytes_ = unread_.size();
  if (decoder_ || input_ != nullptr) {
    buffer_ = std::make_unique_for_overwrite<Buffer>();
    RefillBuffer();
  }
  if (unread_.starts_with(kByteOrderMark)) unread_.remove_prefix(kByteOrderMark.size());
  CheckCsvSignature(unread_);
}

void CsvTokenizer::RefillBuffer() {
  const size_t kept_bytes = unread_.size();
  std::ranges::copy(unread_, buffer_->data());
  const std::span<char> output = std::span(*buffer_).subspan(kept_bytes);
  const size_t read_bytes = decoder_ ? decoder_->ReadText(output)
                                     : input_->read(output.data(), std::ssize(output)).gcount();
  loaded_bytes_ += read_bytes;
  if (input_ != nullptr && input_->bad()) {
    throw InputError(fmt::format("read error after byte {}", loaded_bytes_));
  }
  unread_ = {buffer_->data(), kept_bytes + read_bytes};
  has_unbuffered_input_ = decoder_ ? !decoder_->is_at_end() : input_->good();
}

std::string_view CsvTokenizer::GetUnreadLines() const {
  const std::string_view text = GetUnreadText();
  if (!is_pipe_ && !has_unbuffered_input_ && text.size() == unread_.size()) return text;
  return text.substr(0, text.find_last_of("\r\n") + 1);
}

bool CsvTokenizer::IsAtEnd() {
  if (has_unbuffered_input_ && unread_.empty()) RefillBuffer();
  return unread_.empty();
}

bool CsvTokenizer::ReadRecord() {
  // After this, a record that reaches the end of the buffer is either the last or too long.
  if (has_unbuffered_input_ && unread_.size() <= kMaxRecordBytes) RefillBuffer();
  if (unread_.empty()) return false;
  line_number_ = next_line_number_++;
  fields_.clear();
  unescaped_fields_.clear();

  const char* cursor = unread_.begin();
  const char* const end = unread_.substr(0, kMaxRecordBytes + 1).end();
  if (unread_.starts_with(kByteOrderMark)) cursor += kByteOrderMark.size();
  const bool is_space_delimited = delimiter_ == ' ';
  if (is_space_delimited) cursor = std::find_if_not(cursor, end, IsSpace);
  while (true) {
    while (cursor != end && *cursor == ' ') ++cursor;
    if (cursor != end && *cursor == '\t' && delimiter_ != '\t') [[unlikely]]
      cursor = SkipTabsBeforeQuote(cursor, end, delimiter_);
    if (cursor != end && *cursor == '"') {
      fields_.push_back(ReadQuotedField(cursor, end));
    } else {
      const char* const start = cursor;
      cursor = FindFieldEnd(cursor, end, delimiter_);
      fields_.push_back(TrimSpaces({start, cursor}));
    }
    if (is_space_delimited) cursor = std::find_if_not(cursor, end, IsSpace);
    if (cursor == end || IsLineEnd(*cursor)) break;
    if (fields_.size() == kMaxFieldCount) {
      throw InputError(
          fmt::format("line {}: the row has more than {} fields", line_number_, kMaxFieldCount));
    }
    if (!is_space_delimited) ++cursor;
  }
  if (cursor != end && *cursor == '\r') ++cursor;
  if (cursor != end && *cursor == '\n') ++cursor;

  record_text_ = {unread_.begin(), cursor};
  if (record_text_.size() > kMaxRecordBytes) {
    throw InputError(
        fmt::format("line {}: the row is longer than {} bytes", line_number_, kMaxRecordBytes));
  }
  if (is_pipe_ && !IsLineEnd(record_text_.back()) && !TrimSpaces(record_text_).empty()) {
    throw InputError(fmt::format(
        "line {}: the pipe ends without a line end after {}, so the row may be truncated; check "
        "that its producer has finished, and if the row is complete, append a line end, as in "
        "(PRODUCER && echo) | spantree ..., or save the input as a file",
        line_number_, QuoteValue(record_text_)));
  }
  follows_crlf_ = std::exchange(ends_with_crlf_, record_text_.ends_with("\r\n"));
  unread_.remove_prefix(record_text_.size());
  return true;
}

bool CsvTokenizer::TryReadRecord() {
  try {
    return ReadRecord();
  } catch (const InputError&) {
    return false;
  }
}

bool CsvTokenizer::IsQuoted(size_t field_index) const {
  const char* const start = fields_[field_index].data();
  const std::less<> is_before;
  // Only a field with escaped quotes is outside the record.
  if (is_before(start, record_text_.begin()) || is_before(record_text_.end(), start)) return true;
  return start != record_text_.begin() && start[-1] == '"';
}

void CsvTokenizer::UnreadRecord() {
  unread_ = {record_text_.data(), record_text_.size() + unread_.size()};
  next_line_number_ = line_number_;
}

std::string_view CsvTokenizer::UnescapeQuotes(std::string_view field) {
  if (field.find('"') == field.npos) return field;
  boost::replace_all(unescaped_fields_.emplace_front(field), R"("")", R"(")");
  return unescaped_fields_.front();
}

std::string_view CsvTokenizer::ReadQuotedField(const char*& cursor, const char* end) {
  const char* const opening_quote = cursor++;
  const uint64_t initial_line_number = next_line_number_;
  for (; cursor != end; ++cursor) {
    const char next = cursor + 1 == end ? '\0' : cursor[1];
    if (*cursor == '"') {
      if (next != '"') break;
      ++cursor;
    } else if (*cursor == '\n' || (*cursor == '\r' && next != '\n')) {
      ++next_line_number_;
    }
  }
  if (cursor != end) {
    const char* const closing_quote = cursor;
    cursor = FindFieldEnd(closing_quote + 1, end, delimiter_);
    if (TrimSpaces({closing_quote + 1, cursor}).empty()) {
      return UnescapeQuotes(TrimSpaces({opening_quote + 1, closing_quote}));
    }
    // Within one line the quotes are literal text. Across lines they would hide whole rows.
    if (next_line_number_ == initial_line_number) return {opening_quote, cursor};
  }
  throw InputError(fmt::format("line {}: the quote that opens field {} is not closed", line_number_,
                               fields_.size() + 1));
}

}  // namespace spantree
