#include "format/input_file.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <array>
#include <cstring>

#include "format/unnamed_file.h"
#include "graph/check.h"
#include "io/checksum.h"

namespace spantree {
namespace {

constexpr size_t kBufferBytes = 128 << 10;
constexpr int kGzipWindowBits = 16 + MAX_WBITS;

ssize_t CheckSystemCall(ssize_t result, std::string_view action) {
  if (result >= 0) return result;
  throw InputError(fmt::format("cannot {} the input: {}", action, std::strerror(errno)));
}

}  // namespace

struct InputFile::Hasher {
  XXH3_state_t state;
};

InputFile::InputFile(const std::string& path)
    : descriptor_(
          CheckSystemCall(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY), "open")),
      interrupt_event_(CheckSystemCall(eventfd(0, EFD_CLOEXEC), "open")),
      buffer_(kBufferBytes, '\0'),
      hasher_(std::make_unique<Hasher>()) {
  struct stat status{};
  CheckSystemCall(fstat(descriptor_.get(), &status), "open");
  if (S_ISREG(status.st_mode)) byte_count_ = status.st_size;
  is_pipe_ = !is_seekable();
  // The default 64 KiB would stall the producer while a block is parsed.
  if (S_ISFIFO(status.st_mode)) fcntl(descriptor_.get(), F_SETPIPE_SZ, 1 << 20);
  XXH3_64bits_reset(&hasher_->state);
  stream_.exceptions(std::ios::badbit);
  RefillBuffer();
  is_compressed_ = unread_.starts_with("\x1f\x8b");
  if (is_compressed_ && !is_seekable()) ReplacePipeWithCopy();
  if (inflateInit2(&inflater_, kGzipWindowBits) != Z_OK) throw std::bad_alloc();
}

InputFile::~InputFile() { inflateEnd(&inflater_); }

void InputFile::ReplacePipeWithCopy() {
  UnnamedFile copy("the gzip data of the pipe");
  for (; !unread_.empty(); RefillBuffer()) copy.AppendBytes(unread_);
  CheckSystemCall(dup2(copy.descriptor(), descriptor_.get()), "copy");
  byte_count_ = copy.byte_count();
  Rewind();
}

double InputFile::GetReadFraction() const {
  return static_cast<double>(read_byte_count_) / static_cast<double>(*byte_count_);
}

// Standard input may have started in the middle of its file, so the offset is relative.
void InputFile::Rewind() {
  const auto offset = -static_cast<off_t>(std::exchange(read_byte_count_, 0));
  CheckSystemCall(lseek(descriptor_.get(), offset, SEEK_CUR), "rewind");
  is_descriptor_at_end_ = false;
  unread_ = {};
  inflateReset(&inflater_);
  stream_.clear();
}

uint64_t InputFile::FinishHash() {
  is_hashing_ = false;
  return XXH3_64bits_digest(&hasher_->state);
}

std::streamsize InputFile::xsgetn(char* output, std::streamsize max_bytes) {
  const size_t read_bytes =
      is_compressed_ ? ReadCompressed(output, max_bytes) : ReadUncompressed(output, max_bytes);
  if (is_hashing_) XXH3_64bits_update(&hasher_->state, output, read_bytes);
  return static_cast<std::streamsize>(read_bytes);
}

void InputFile::InterruptPipe() const { eventfd_write(interrupt_event_.get(), 1); }

void InputFile::WaitForPipe() const {
  std::array<pollfd, 2> descriptors = {
      {{interrupt_event_.get(), POLLIN}, {descriptor_.get(), POLLIN}}};
  CheckSystemCall(TEMP_FAILURE_RETRY(poll(descriptors.data(), descriptors.size(), -1)), "read");
  if (descriptors[0].revents != 0) throw InputError("interrupted");
}

size_t InputFile::ReadDescriptor(char* output, size_t max_bytes) {
  size_t byte_count = 0;
  while (byte_count < max_bytes && !is_descriptor_at_end_) {
    if (!is_seekable()) WaitForPipe();
    const ssize_t result = read(descriptor_.get(), output + byte_count, max_bytes - byte_count);
    if (result < 0 && errno == EINTR) continue;
    byte_count += CheckSystemCall(result, "read");
    is_descriptor_at_end_ = result == 0;
  }
  read_byte_count_ += byte_count;
  return byte_count;
}

void InputFile::RefillBuffer() {
  unread_ = {};
  if (is_descriptor_at_end_) return;
  const uint64_t offset = read_byte_count_;
  const std::string_view block(buffer_.data(), ReadDescriptor(buffer_.data(), buffer_.size()));
  if (is_seekable()) VerifyBlock(offset, block);
  unread_ = block;
}

// Only the last block is shorter than kBufferBytes, and it may be empty. So a change of the file's
// size also changes a checksum.
void InputFile::VerifyBlock(uint64_t offset, std::string_view block) {
  const size_t index = offset / kBufferBytes;
  const uint64_t checksum = ComputeChecksum(block);
  if (index == block_checksums_.size()) block_checksums_.push_back(checksum);
  if (block_checksums_[index] == checksum) return;
  throw InputError(
      fmt::format("the file was modified after its validation, at or after byte offset {}; the "
                  "modified rows were not sent. Restore its content to resume, or pass --restart "
                  "to apply all rows of the new content",
                  offset));
}

size_t InputFile::ReadUncompressed(char* output, size_t max_bytes) {
  size_t byte_count = 0;
  while (byte_count < max_bytes) {
    if (unread_.empty()) RefillBuffer();
    if (unread_.empty()) break;
    const size_t copied_bytes = unread_.copy(output + byte_count, max_bytes - byte_count);
    unread_.remove_prefix(copied_bytes);
    byte_count += copied_bytes;
  }
  return byte_count;
}

size_t InputFile::ReadCompressed(char* output, size_t max_bytes) {
  inflater_.next_out = reinterpret_cast<Bytef*>(output);
  inflater_.avail_out = max_bytes;
  while (inflater_.avail_out > 0) {
    if (unread_.empty()) RefillBuffer();
    if (unread_.empty() && inflater_.total_in == 0) break;
    const uint64_t member_offset = read_byte_count_ - unread_.size() - inflater_.total_in;
    inflater_.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(unread_.data()));
    inflater_.avail_in = unread_.size();
    const int status = inflate(&inflater_, Z_NO_FLUSH);
    unread_.remove_prefix(unread_.size() - inflater_.avail_in);
    if (status == Z_STREAM_END) {
      inflateReset(&inflater_);
    } else if (status != Z_OK) {
      const char* const message = inflater_.msg != nullptr ? inflater_.msg : zError(status);
      throw InputError(fmt::format(
          "cannot read the gzip data: {} in the member at byte offset {}; the file is truncated, "
          "corrupt or has trailing bytes, so copy or compress it again",
          status == Z_BUF_ERROR ? "unexpected end of file" : message, member_offset));
    }
  }
  return max_bytes - inflater_.avail_out;
}

}  // namespace spantree
