#include "format/text_decoder.h"

#include <boost/algorithm/string/predicate.hpp>

#include "format/fields.h"
#include "graph/check.h"

namespace spantree {
namespace {

constexpr size_t kBlockBytes = 64 << 10;

// A number may follow. Any HTTP client chooses the encoding, so it can select neither iconv's
// rarely used modules nor its lossy modes, such as //IGNORE.
constexpr auto kEncodingPrefixes = std::to_array<std::string_view>(
    {"utf-",   "utf-16le",  "utf-16be", "utf-32le", "utf-32be",  "windows-", "cp125",     "cp437",
     "cp85",   "cp866",     "cp932",    "cp949",    "iso-8859-", "latin",    "macintosh", "koi8-r",
     "koi8-u", "shift_jis", "euc-jp",   "euc-kr",   "gbk",       "gb18030",  "big5"});

iconv_t OpenConverter(const std::string& encoding) {
  for (const std::string_view prefix : kEncodingPrefixes) {
    if (!boost::istarts_with(encoding, prefix) ||
        encoding.find_first_not_of("0123456789", prefix.size()) != encoding.npos) {
      continue;
    }
    iconv_t converter = iconv_open("UTF-8", encoding.c_str());
    if (reinterpret_cast<intptr_t>(converter) != -1) return converter;
  }
  throw InputError(fmt::format(
      "encoding {} is not supported; expected a name such as utf-16, utf-16le, windows-1252, "
      "iso-8859-1, macintosh, shift_jis or gb18030",
      QuoteValue(encoding)));
}

}  // namespace

TextDecoder::TextDecoder(std::string_view encoding, std::string_view text, std::istream* stream)
    : encoding_(encoding), converter_(OpenConverter(encoding_)), stream_(stream), unread_(text) {}

void TextDecoder::RefillBuffer() {
  buffer_ = std::string(unread_);
  buffer_.resize(unread_.size() + kBlockBytes);
  stream_->read(&buffer_[unread_.size()], kBlockBytes);
  unread_ = {buffer_.data(), unread_.size() + stream_->gcount()};
  if (!*stream_) stream_ = nullptr;
}

size_t TextDecoder::ReadText(std::span<char> output) {
  char* output_cursor = output.data();
  size_t free_bytes = output.size();
  while (!is_at_end_) {
    if (stream_ != nullptr && unread_.size() < kBlockBytes) RefillBuffer();
    // A null input flushes a letter that the converter retains for a possible combining accent.
    char* input_cursor = unread_.empty() ? nullptr : const_cast<char*>(unread_.data());
    size_t unread_bytes = unread_.size();
    const size_t result =
        iconv(converter_, &input_cursor, &unread_bytes, &output_cursor, &free_bytes);
    decoded_byte_count_ += unread_.size() - unread_bytes;
    unread_ = {input_cursor, unread_bytes};
    is_at_end_ = input_cursor == nullptr && result != SIZE_MAX;
    // EINVAL is an incomplete character at the end of the block.
    if (result != SIZE_MAX || (errno == EINVAL && stream_ != nullptr)) continue;
    if (errno == E2BIG) break;
    throw InputError(fmt::format(
        "the input is truncated or not {} at byte offset {}; pass its actual encoding to "
        "--encoding (HTTP: encoding)",
        encoding_, decoded_byte_count_));
  }
  return output.size() - free_bytes;
}

}  // namespace spantree
