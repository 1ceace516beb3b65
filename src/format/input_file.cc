#include "format/input_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <cstring>

#include "graph/check.h"

namespace spantree {

struct InputFile::Hasher {
  XXH3_state_t state;
};

InputFile::InputFile(const std::string& path) : hasher_(std::make_unique<Hasher>()) {
  const int descriptor = path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY);
  file_ = gzdopen(descriptor, "rb");
  struct stat status{};
  if (file_ == nullptr || fstat(descriptor, &status) != 0) {
    throw InputError(fmt::format("cannot open the input: {}", std::strerror(errno)));
  }
  if (S_ISREG(status.st_mode)) byte_count_ = status.st_size;
  // The default 64 KiB would stall the producer while a block is parsed.
  if (S_ISFIFO(status.st_mode)) fcntl(descriptor, F_SETPIPE_SZ, 1 << 20);
  gzbuffer(file_, 128 << 10);
  XXH3_64bits_reset(&hasher_->state);
  stream_.exceptions(std::ios::badbit);
}

InputFile::~InputFile() { gzclose(file_); }

double InputFile::GetReadFraction() const {
  return static_cast<double>(gzoffset(file_)) / static_cast<double>(*byte_count_);
}

void InputFile::Rewind() {
  SPANTREE_CHECK(gzrewind(file_) == 0, "errno={}", errno);
  stream_.clear();
}

uint64_t InputFile::FinishHash() {
  is_hashing_ = false;
  return XXH3_64bits_digest(&hasher_->state);
}

std::streamsize InputFile::xsgetn(char* output, std::streamsize max_bytes) {
  const size_t read_bytes = gzfread(output, 1, max_bytes, file_);
  int error_code = Z_OK;
  // The message has the form "<fd:N>: cause".
  const std::string_view message = gzerror(file_, &error_code);
  if (error_code != Z_OK) {
    throw InputError(fmt::format("cannot read the {}:{}",
                                 error_code == Z_ERRNO ? "input" : "gzip data",
                                 message.substr(message.find('>') + 2)));
  }
  if (is_hashing_) XXH3_64bits_update(&hasher_->state, output, read_bytes);
  return static_cast<std::streamsize>(read_bytes);
}

}  // namespace spantree
