#include "format/unnamed_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <system_error>

namespace spantree {
namespace {

const char* GetTemporaryDirectory() {
  const char* const directory = std::getenv("TMPDIR");
  return directory == nullptr ? P_tmpdir : directory;
}

}  // namespace

UnnamedFile::UnnamedFile(std::string content_name)
    : content_name_(std::move(content_name)),
      descriptor_(open(GetTemporaryDirectory(), O_TMPFILE | O_RDWR, 0600)) {
  if (descriptor() < 0) ThrowError(errno);
}

void UnnamedFile::AppendBytes(std::string_view bytes) {
  const ssize_t written_bytes = write(descriptor(), bytes.data(), bytes.size());
  if (written_bytes != std::ssize(bytes)) ThrowError(written_bytes < 0 ? errno : ENOSPC);
  byte_count_ += written_bytes;
}

void UnnamedFile::ReadBytes(off_t offset, std::span<std::byte> output) const {
  const ssize_t read_bytes = pread(descriptor(), output.data(), output.size(), offset);
  if (read_bytes != std::ssize(output)) ThrowError(read_bytes < 0 ? errno : EIO);
}

void UnnamedFile::ThrowError(int error_number) const {
  throw std::system_error(error_number, std::generic_category(),
                          fmt::format("cannot keep {} in a temporary file in TMPDIR={}",
                                      content_name_, GetTemporaryDirectory()));
}

}  // namespace spantree
