// Fixed-size arrays for bulk data that is accessed at random.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <type_traits>

namespace spantree {

inline constexpr size_t kHugePageBytes = size_t{2} << 20;

// Whole huge pages are recycled, while a partial one would be faulted in again.
constexpr size_t RoundUpToHugePage(size_t byte_count) {
  return (byte_count + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
}

enum class Contents : uint8_t { kZero, kArbitrary };

// Large blocks are mapped separately and ask for transparent huge pages, which
// saves most TLB misses and page faults. Thread-safe. Throws std::bad_alloc.
void* AllocateBytes(size_t byte_count, Contents contents);
void FreeBytes(void* bytes, size_t byte_count);
// Returns a mapped block with arbitrary contents. It is rounded up to whole huge pages unless
// memory is short: that wastes 1 MiB per array, and a forest has dozens.
void* AllocateHugePages(size_t byte_count);
void FreeHugePages(void* bytes, size_t byte_count);
// The bytes in use in large blocks, which malloc does not count.
size_t GetMappedArrayBytes();
// The bytes of freed blocks that stay resident for reuse.
size_t GetRetainedArrayBytes();
// Returns malloc's free pages to the kernel, and those of freed blocks unless the large blocks need
// them to grow to `peak_array_bytes`. Later allocations become slower.
void ReleaseFreeMemory(size_t peak_array_bytes);

// A move-only array whose elements start as zero bytes by default, without a pass to initialize
// them.
template <class Value>
  requires std::is_trivially_copyable_v<Value>
class LargeArray {
 public:
  LargeArray() = default;
  explicit LargeArray(size_t size, Contents contents = Contents::kZero)
      : values_(static_cast<Value*>(AllocateBytes(size * sizeof(Value), contents)), Deleter{size}) {
  }

  size_t size() const { return values_ ? values_.get_deleter().size : 0; }
  Value* data() { return values_.get(); }
  const Value* data() const { return values_.get(); }
  Value* begin() { return data(); }
  Value* end() { return data() + size(); }
  const Value* begin() const { return data(); }
  const Value* end() const { return data() + size(); }
  Value& operator[](size_t index) { return data()[index]; }
  const Value& operator[](size_t index) const { return data()[index]; }

 private:
  struct Deleter {
    size_t size;
    void operator()(Value* values) const { FreeBytes(values, size * sizeof(Value)); }
  };

  std::unique_ptr<Value, Deleter> values_;
};

}  // namespace spantree
