#pragma once

#include <span>
#include <string>
#include <string_view>

#include "io/file_descriptor.h"

namespace spantree {

// A file in $TMPDIR that is deleted when it is closed. Every failure is a std::system_error.
class UnnamedFile {
 public:
  // `content_name` is for error messages.
  explicit UnnamedFile(std::string content_name);

  int descriptor() const { return descriptor_.get(); }
  off_t byte_count() const { return byte_count_; }

  void AppendBytes(std::string_view bytes);
  // Fills `output`. Thread-safe.
  void ReadBytes(off_t offset, std::span<std::byte> output) const;

 private:
  [[noreturn]] void ThrowError(int error_number) const;

  std::string content_name_;
  FileDescriptor descriptor_;
  off_t byte_count_ = 0;
};

}  // namespace spantree
