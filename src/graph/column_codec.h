// Bit-packed columns of unsigned integers, for the bulk fields of an epoch's messages.
//
// A column is divided into blocks. A block stores each value as its distance from the block's
// minimum, divided by the greatest common divisor of those distances, which removes the trailing
// zeros of decimal costs. The quotients have one common bit width, or each follows its own width if
// that is shorter. The encoding is a function of the values alone.
//
// The columns of a long list are divided into chunks, which the compute threads code independently.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

namespace spantree {

inline constexpr size_t kColumnBlockSize = 128;
inline constexpr size_t kColumnChunkSize = 2048;

// Maps a difference modulo 2^64 to a value that is small if its magnitude is.
constexpr uint64_t EncodeZigZag(uint64_t difference) {
  return difference << 1 ^ -(difference >> 63);
}
constexpr uint64_t DecodeZigZag(uint64_t value) { return value >> 1 ^ -(value & 1); }

class ColumnWriter {
 public:
  void WriteValue(uint64_t value);

  // Calls `get_value(index)` once for each index below `count`, in order. `count` is not stored.
  template <class GetValue>
  void WriteColumn(size_t count, GetValue get_value) {
    std::array<uint64_t, kColumnBlockSize> block;
    for (size_t first = 0; first < count; first += kColumnBlockSize) {
      const size_t size = std::min(kColumnBlockSize, count - first);
      for (size_t index = 0; index < size; ++index) block[index] = get_value(first + index);
      WriteBlock({block.data(), size});
    }
  }

  // Calls write_chunk(begin, end, writer), possibly concurrently, for the chunks of `count`
  // elements. A single chunk is written inline. Several follow a column of their byte counts, each
  // from a byte boundary. `count` is not stored.
  void WriteChunks(size_t count,
                   const std::function<void(size_t, size_t, ColumnWriter&)>& write_chunk);

  std::string TakeBytes() &&;

 private:
  // Overwrites `values`.
  void WriteBlock(std::span<uint64_t> values);
  void ReserveValues(size_t value_count);

  std::string bytes_;
  size_t bit_count_ = 0;
};

// Throws InvariantViolation instead of reading past the end.
class ColumnReader {
 public:
  // `chunk_size` is SIZE_MAX for a format whose lists are not divided.
  explicit ColumnReader(std::string_view bytes, size_t chunk_size = kColumnChunkSize);

  uint64_t ReadValue();
  // Reads the length of a column that follows, and checks that the remaining bytes can hold it.
  size_t ReadCount();

  // Calls `set_value(index, value)` for each index below `count`, in order.
  template <class SetValue>
  void ReadColumn(size_t count, SetValue set_value) {
    std::array<uint64_t, kColumnBlockSize> block;
    for (size_t first = 0; first < count; first += kColumnBlockSize) {
      const size_t size = std::min(kColumnBlockSize, count - first);
      ReadBlock({block.data(), size});
      for (size_t index = 0; index < size; ++index) set_value(first + index, block[index]);
    }
  }

  // The inverse of ColumnWriter::WriteChunks.
  void ReadChunks(size_t count,
                  const std::function<void(size_t, size_t, ColumnReader&)>& read_chunk);

  // Throws InvariantViolation if bytes are left.
  void CheckEnd() const;

 private:
  void ReadBlock(std::span<uint64_t> values);
  void CheckBounds() const;

  std::string_view bytes_;  // Without the padding that follows them.
  size_t chunk_size_;
  size_t bit_count_ = 0;
};

}  // namespace spantree
