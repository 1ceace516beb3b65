// A file or a pipe that a user supplies, decompressed if it is gzip data. Every byte of gzip data
// must belong to a complete member. zlib's gzread is unsuitable: it reports the end of the input at
// bytes that lack the gzip signature, and so drops a damaged member and all later ones.
//
// Every pass over a seekable input returns the same bytes: each block is compared with its checksum
// from the first pass before any of it is returned.
#pragma once

#include <zlib.h>

#include <istream>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/file_descriptor.h"

namespace spantree {

// Every failure of the input is an InputError, also within a read of stream().
class InputFile : private std::streambuf {
 public:
  // The path "-" is standard input. The checksum of gzip data is at its end, so a compressed pipe
  // is copied to an UnnamedFile, which makes it seekable.
  explicit InputFile(const std::string& path);
  ~InputFile() override;

  // Supports only read().
  std::istream& stream() { return stream_; }
  // Also for a compressed pipe, whose producer may have failed although gzip has completed.
  bool is_pipe() const { return is_pipe_; }
  bool is_seekable() const { return byte_count_.has_value(); }
  // Returns a hash of the decompressed bytes that were read before the first call.
  uint64_t FinishHash();

  // Makes the current and all later reads of a pipe fail. Any thread or a signal handler may call
  // it.
  void InterruptPipe() const;

  // These need a seekable input.
  double GetReadFraction() const;
  void Rewind();

 private:
  struct Hasher;

  std::streamsize xsgetn(char* output, std::streamsize max_bytes) override;
  // These three return fewer than `max_bytes` only at the end of the input.
  size_t ReadDescriptor(char* output, size_t max_bytes);
  size_t ReadUncompressed(char* output, size_t max_bytes);
  size_t ReadCompressed(char* output, size_t max_bytes);
  void WaitForPipe() const;
  void RefillBuffer();
  void VerifyBlock(uint64_t offset, std::string_view block);
  void ReplacePipeWithCopy();

  FileDescriptor descriptor_;
  FileDescriptor interrupt_event_;
  std::optional<uint64_t> byte_count_;
  uint64_t read_byte_count_ = 0;
  bool is_descriptor_at_end_ = false;
  std::string buffer_;
  std::string_view unread_;                // A suffix of the bytes in `buffer_`.
  std::vector<uint64_t> block_checksums_;  // Only of a seekable input.
  bool is_compressed_ = false;
  bool is_pipe_ = false;
  z_stream inflater_{};  // Its total_in is 0 between two members.
  std::unique_ptr<Hasher> hasher_;
  bool is_hashing_ = true;
  std::istream stream_{this};
};

}  // namespace spantree
