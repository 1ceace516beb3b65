// A file or a pipe that a user supplies, decompressed if it is gzip data.
#pragma once

#include <zlib.h>

#include <istream>
#include <memory>
#include <optional>
#include <string>

namespace spantree {

// Every failure is an InputError, also within a read of stream().
class InputFile : private std::streambuf {
 public:
  // The path "-" is standard input.
  explicit InputFile(const std::string& path);
  ~InputFile() override;

  // Supports only read().
  std::istream& stream() { return stream_; }
  bool is_seekable() const { return byte_count_.has_value(); }
  // Returns a hash of the decompressed bytes that were read before the first call.
  uint64_t FinishHash();

  // These need a seekable input.
  double GetReadFraction() const;
  void Rewind();

 private:
  struct Hasher;

  std::streamsize xsgetn(char* output, std::streamsize max_bytes) override;

  gzFile file_ = nullptr;
  std::optional<uint64_t> byte_count_;
  std::unique_ptr<Hasher> hasher_;
  bool is_hashing_ = true;
  std::istream stream_{this};
};

}  // namespace spantree
