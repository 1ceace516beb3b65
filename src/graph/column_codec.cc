#include "graph/column_codec.h"

#include <bit>
#include <cstring>
#include <numeric>
#include <vector>

#include "graph/check.h"
#include "graph/parallel_algorithms.h"

namespace spantree {
namespace {

// Waking a thread takes about as long as coding a few chunks.
constexpr size_t kMinElementsPerThread = 4 * kColumnChunkSize;

// Zeros after the last value, so that each field is read by one 64-bit load.
constexpr size_t kPaddingBytes = sizeof(uint64_t);
constexpr uint32_t kMaxFieldBits = 56;
constexpr uint32_t kWidthBits = 7;

constexpr uint64_t GetLowBits(uint64_t value, uint32_t bit_count) {
  return value & ((uint64_t{1} << bit_count) - 1);
}

// The bits of a value of `width` bits that follow its leading one.
constexpr uint32_t CountTrailingBits(uint32_t width) { return width - (width != 0 ? 1 : 0); }

// A local copy of the write position, which the compiler keeps in registers.
class BitSink {
 public:
  BitSink(std::string& bytes, size_t bit_count)
      : bytes_(bytes.data()),
        bit_count_(bit_count),
        pending_bits_(static_cast<uint8_t>(bytes[bit_count / 8])) {}

  size_t bit_count() const { return bit_count_; }

  // `value` must fit `width` bits.
  void WriteBits(uint64_t value, uint32_t width) {
    if (width <= kMaxFieldBits) return WriteField(value, width);
    WriteField(GetLowBits(value, 32), 32);
    WriteField(value >> 32, width - 32);
  }

  void WriteWithWidth(uint64_t value, uint32_t width_bits) {
    const uint32_t width = std::bit_width(value);
    WriteField(width, width_bits);
    WriteBits(GetLowBits(value, CountTrailingBits(width)), CountTrailingBits(width));
  }

 private:
  void WriteField(uint64_t value, uint32_t width) {
    pending_bits_ |= value << bit_count_ % 8;
    std::memcpy(bytes_ + bit_count_ / 8, &pending_bits_, sizeof(pending_bits_));
    pending_bits_ >>= (bit_count_ % 8 + width) / 8 * 8;
    bit_count_ += width;
  }

  char* bytes_;
  size_t bit_count_;
  uint64_t pending_bits_;  // Those of the incomplete last byte.
};

// Returns arbitrary values past the end of `bytes`, but reads only them and their padding.
struct BitSource {
  std::string_view bytes;
  size_t bit_count;

  uint64_t ReadField(uint32_t width) {
    uint64_t word = 0;
    std::memcpy(&word, bytes.data() + std::min(bit_count / 8, bytes.size()), sizeof(word));
    word >>= bit_count % 8;
    bit_count += width;
    return GetLowBits(word, width);
  }

  uint32_t ReadWidth(uint32_t width_bits) { return std::min<uint32_t>(ReadField(width_bits), 64); }

  uint64_t ReadBits(uint32_t width) {
    if (width <= kMaxFieldBits) return ReadField(width);
    const uint64_t low_bits = ReadField(32);
    return low_bits | ReadField(width - 32) << 32;
  }

  uint64_t ReadWithWidth(uint32_t width_bits) {
    const uint32_t width = ReadWidth(width_bits);
    const uint32_t trailing_bits = CountTrailingBits(width);
    return uint64_t{width - trailing_bits} << trailing_bits | ReadBits(trailing_bits);
  }
};

// Returns 0 if all `values` are 0.
uint64_t FindCommonDivisor(std::span<const uint64_t> values) {
  uint64_t divisor = 0;
  for (const uint64_t value : values) {
    if (divisor == 0 || value % divisor != 0) divisor = std::gcd(divisor, value);
    if (divisor == 1) break;
  }
  return divisor;
}

}  // namespace

void ColumnWriter::ReserveValues(size_t value_count) {
  const size_t byte_count = bit_count_ / 8 + (1 + sizeof(uint64_t)) * (value_count + 2);
  if (bytes_.size() < byte_count) bytes_.resize(byte_count);
}

void ColumnWriter::WriteValue(uint64_t value) {
  ReserveValues(1);
  BitSink sink(bytes_, bit_count_);
  sink.WriteWithWidth(value, kWidthBits);
  bit_count_ = sink.bit_count();
}

[[gnu::flatten]] void ColumnWriter::WriteBlock(std::span<uint64_t> values) {
  const uint64_t minimum = std::ranges::min(values);
  for (uint64_t& value : values) value -= minimum;
  const uint64_t divisor = FindCommonDivisor(values);
  WriteValue(minimum);
  WriteValue(divisor);
  if (divisor == 0) return;
  if (divisor > 1) {
    for (uint64_t& value : values) value /= divisor;
  }

  uint64_t used_bits = 0;
  size_t trailing_bit_count = 0;
  for (const uint64_t value : values) {
    used_bits |= value;
    trailing_bit_count += std::bit_width(value | 1) - 1;
  }
  const uint32_t width = std::bit_width(used_bits);
  const uint32_t width_bits = std::bit_width(width);
  const bool has_common_width = values.size() * (width - width_bits) <= trailing_bit_count;
  ReserveValues(values.size());
  BitSink sink(bytes_, bit_count_);
  sink.WriteBits(width, kWidthBits);
  sink.WriteBits(has_common_width ? 1 : 0, 1);
  if (has_common_width) {
    for (const uint64_t value : values) sink.WriteBits(value, width);
  } else {
    for (const uint64_t value : values) sink.WriteWithWidth(value, width_bits);
  }
  bit_count_ = sink.bit_count();
}

void ColumnWriter::WriteChunks(
    size_t count, const std::function<void(size_t, size_t, ColumnWriter&)>& write_chunk) {
  if (count <= kColumnChunkSize) return write_chunk(0, count, *this);
  std::vector<std::string> chunks((count - 1) / kColumnChunkSize + 1);
  const ComputeThreadLimit limit(IndexRanges(count, kMinElementsPerThread).size());
  RunRangesInParallel(count, kColumnChunkSize, [&](size_t begin, size_t end) {
    ColumnWriter writer;
    write_chunk(begin, end, writer);
    writer.bytes_.resize((writer.bit_count_ + 7) / 8);
    chunks[begin / kColumnChunkSize] = std::move(writer.bytes_);
  });
  size_t byte_count = 0;
  WriteColumn(chunks.size(), [&](size_t index) {
    byte_count += chunks[index].size();
    return chunks[index].size();
  });
  bytes_.resize((bit_count_ + 7) / 8);
  bytes_.reserve(bytes_.size() + byte_count + kPaddingBytes);
  for (const std::string& chunk : chunks) bytes_ += chunk;
  bit_count_ = 8 * bytes_.size();
}

std::string ColumnWriter::TakeBytes() && {
  bytes_.resize((bit_count_ + 7) / 8 + kPaddingBytes);
  return std::move(bytes_);
}

ColumnReader::ColumnReader(std::string_view bytes, size_t chunk_size)
    : bytes_(bytes), chunk_size_(chunk_size) {
  SPANTREE_CHECK(bytes.size() >= kPaddingBytes, "truncated columns: byte_count={}", bytes.size());
  bytes_.remove_suffix(kPaddingBytes);
}

// Flattened into ReadBlock, the formatting code takes over 15 minutes to compile with sanitizers.
[[gnu::noinline]] void ColumnReader::CheckBounds() const {
  SPANTREE_CHECK(bit_count_ <= 8 * bytes_.size(), "truncated columns: bit_count={} byte_count={}",
                 bit_count_, bytes_.size());
}

void ColumnReader::CheckEnd() const {
  SPANTREE_CHECK((bit_count_ + 7) / 8 == bytes_.size(),
                 "trailing bytes after columns: bit_count={} byte_count={}", bit_count_,
                 bytes_.size());
}

uint64_t ColumnReader::ReadValue() {
  BitSource source{bytes_, bit_count_};
  const uint64_t value = source.ReadWithWidth(kWidthBits);
  bit_count_ = source.bit_count;
  CheckBounds();
  return value;
}

size_t ColumnReader::ReadCount() {
  const uint64_t count = ReadValue();
  const size_t max_block_count = (8 * bytes_.size() - bit_count_) / kWidthBits / 2;
  SPANTREE_CHECK(count <= max_block_count * kColumnBlockSize,
                 "truncated columns: count={} byte_count={}", count, bytes_.size());
  return count;
}

void ColumnReader::ReadChunks(
    size_t count, const std::function<void(size_t, size_t, ColumnReader&)>& read_chunk) {
  if (count <= chunk_size_) return read_chunk(0, count, *this);
  std::vector<size_t> offsets = {0};
  ReadColumn((count - 1) / chunk_size_ + 1, [&](size_t, uint64_t byte_count) {
    SPANTREE_CHECK(byte_count <= bytes_.size() - offsets.back(),
                   "truncated chunk: chunk_byte_count={} byte_count={}", byte_count, bytes_.size());
    offsets.push_back(offsets.back() + byte_count);
  });
  const size_t first_byte = (bit_count_ + 7) / 8;
  bit_count_ = 8 * (first_byte + offsets.back());
  CheckBounds();
  const ComputeThreadLimit limit(IndexRanges(count, kMinElementsPerThread).size());
  RunRangesInParallel(count, chunk_size_, [&](size_t begin, size_t end) {
    const size_t chunk = begin / chunk_size_;
    // The bytes after a chunk serve as its padding.
    ColumnReader reader(std::string_view{bytes_.data() + first_byte + offsets[chunk],
                                         offsets[chunk + 1] - offsets[chunk] + kPaddingBytes});
    read_chunk(begin, end, reader);
    reader.CheckEnd();
  });
}

[[gnu::flatten]] void ColumnReader::ReadBlock(std::span<uint64_t> values) {
  const uint64_t minimum = ReadValue();
  const uint64_t divisor = ReadValue();
  if (divisor == 0) {
    std::ranges::fill(values, minimum);
    return;
  }
  BitSource source{bytes_, bit_count_};
  const uint32_t width = source.ReadWidth(kWidthBits);
  const uint32_t width_bits = std::bit_width(width);
  if (source.ReadField(1) != 0) {
    for (uint64_t& value : values) value = minimum + divisor * source.ReadBits(width);
  } else {
    for (uint64_t& value : values) value = minimum + divisor * source.ReadWithWidth(width_bits);
  }
  bit_count_ = source.bit_count;
  CheckBounds();
}

}  // namespace spantree
