#include "format/csv_tokenizer.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <experimental/simd>

#include "graph/check.h"

namespace spantree {
namespace {

constexpr size_t kBufferBytes = 4 * CsvTokenizer::kMaxRecordBytes;

constexpr bool IsLineEnd(char character) { return character == '\n' || character == '\r'; }

const char* FindFieldEnd(const char* cursor, const char* end, char delimiter) {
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
  const auto is_space = [](char character) { return character == ' ' || character == '\t'; };
  while (!text.empty() && is_space(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_space(text.back())) text.remove_suffix(1);
  return text;
}

}  // namespace

CsvTokenizer::CsvTokenizer(std::istream& input) : input_(&input), buffer_(kBufferBytes, '\0') {
  RefillBuffer();
  CheckSignature();
}

CsvTokenizer::CsvTokenizer(std::string_view text) : unread_(text), loaded_bytes_(text.size()) {
  CheckSignature();
}

void CsvTokenizer::CheckSignature() {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 4> kSignatures = {
      {{"\xff\xfe", "UTF-16 text"},
       {"\xfe\xff", "UTF-16 text"},
       {"\x1f\x8b", "gzip data"},
       {"PK\x03\x04", "a ZIP archive or spreadsheet"}}};
  for (const auto& [signature, format_name] : kSignatures) {
    if (unread_.starts_with(signature)) {
      throw InputError(fmt::format("the input is {}; convert it to UTF-8 CSV", format_name));
    }
  }
  if (unread_.starts_with("\xef\xbb\xbf")) unread_.remove_prefix(3);
}

void CsvTokenizer::RefillBuffer() {
  const size_t kept_bytes = unread_.size();
  std::ranges::copy(unread_, buffer_.data());
  input_->read(&buffer_[kept_bytes], static_cast<std::streamsize>(kBufferBytes - kept_bytes));
  const auto read_bytes = static_cast<size_t>(input_->gcount());
  if (input_->bad()) {
    throw InputError(fmt::format("read error after byte {}", loaded_bytes_ + read_bytes));
  }
  loaded_bytes_ += read_bytes;
  unread_ = {buffer_.data(), kept_bytes + read_bytes};
  if (!*input_) input_ = nullptr;
}

bool CsvTokenizer::IsAtEnd() {
  if (input_ != nullptr && unread_.empty()) RefillBuffer();
  return unread_.empty();
}

bool CsvTokenizer::ReadRecord() {
  // After this, a record that reaches the end of the buffer is either the last or too long.
  if (input_ != nullptr && unread_.size() <= kMaxRecordBytes) RefillBuffer();
  if (unread_.empty()) return false;
  line_number_ = next_line_number_++;
  fields_.clear();
  unescaped_fields_.clear();

  const char* cursor = unread_.begin();
  const char* const end = unread_.substr(0, kMaxRecordBytes + 1).end();
  for (;; ++cursor) {
    while (cursor != end && *cursor == ' ') ++cursor;
    if (cursor != end && *cursor == '"') {
      fields_.push_back(ReadQuotedField(cursor, end));
    } else {
      const char* const start = cursor;
      cursor = FindFieldEnd(cursor, end, delimiter_);
      fields_.push_back(TrimSpaces({start, cursor}));
    }
    if (cursor == end || *cursor != delimiter_) break;
  }
  if (cursor != end && *cursor == '\r') ++cursor;
  if (cursor != end && *cursor == '\n') ++cursor;

  record_text_ = {unread_.begin(), cursor};
  if (record_text_.size() > kMaxRecordBytes) {
    throw InputError(
        fmt::format("line {}: the row is longer than {} bytes", line_number_, kMaxRecordBytes));
  }
  unread_.remove_prefix(record_text_.size());
  return true;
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
