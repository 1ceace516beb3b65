// Converts an input in a stated encoding to UTF-8, with iconv.
#pragma once

#include <iconv.h>

#include <cstdint>
#include <istream>
#include <span>
#include <string>

namespace spantree {

// Every failure is an InputError.
class TextDecoder {
 public:
  // The input is `text`, followed by `stream` unless that is null. Both must outlive the decoder.
  TextDecoder(std::string_view encoding, std::string_view text, std::istream* stream);
  TextDecoder(const TextDecoder&) = delete;
  TextDecoder& operator=(const TextDecoder&) = delete;
  ~TextDecoder() { iconv_close(converter_); }

  // Writes as many whole characters as fit, and returns their byte count.
  size_t ReadText(std::span<char> output);
  bool is_at_end() const { return is_at_end_; }

 private:
  void RefillBuffer();

  std::string encoding_;
  iconv_t converter_;
  std::istream* stream_;  // Null once it is exhausted.
  std::string buffer_;
  std::string_view unread_;
  uint64_t decoded_byte_count_ = 0;
  bool is_at_end_ = false;
};

}  // namespace spantree
