#include "net/memory_usage.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "graph/large_array.h"
#include "graph/malloc_arenas.h"
#include "io/memory_account.h"

namespace spantree {
namespace {

constexpr uint64_t kArrayBytes = 64 << 20;
// Covers a sanitizer's shadow memory.
constexpr uint64_t kToleranceBytes = 24 << 20;

LargeArray<uint64_t> MakeResidentArray() {
  LargeArray<uint64_t> array(kArrayBytes / sizeof(uint64_t));
  std::ranges::fill(array, 1);
  return array;
}

TEST(MemoryUsageTest, FreePagesAreReleasedOnlyAboveTheMaximum) {
  ReleaseFreeMemory(0);
  MakeResidentArray();
  const uint64_t byte_count = MeasureRequiredBytes(0, UINT64_MAX);
  EXPECT_EQ(GetRetainedArrayBytes(), kArrayBytes);
  const uint64_t max_bytes = byte_count - kArrayBytes + kToleranceBytes;
  EXPECT_LE(MeasureRequiredBytes(0, max_bytes), max_bytes);
  EXPECT_EQ(GetRetainedArrayBytes(), 0);
}

TEST(MemoryUsageTest, FreePagesAreRetainedOnlyWhileMemoryIsPlentiful) {
  const auto measure_retained_bytes = [](uint64_t limit_bytes) {
    CreateMemoryAccount(limit_bytes)->MeasureRequiredBytes(0);
    const size_t initial_bytes = mallinfo2().fordblks;
    for (size_t byte_count = 8 << 20; byte_count <= 24 << 20; byte_count += 8 << 20) {
      void* volatile bytes = std::malloc(byte_count);
      std::free(bytes);
    }
    return static_cast<int64_t>(mallinfo2().fordblks - initial_bytes);
  };
  ConfigureMalloc();
  CreateMemoryAccount(1 << 20)->MeasureRequiredBytes(0);
  MakeResidentArray();
  EXPECT_EQ(GetRetainedArrayBytes(), 0);
  if (measure_retained_bytes(uint64_t{1} << 40) == 0) GTEST_SKIP() << "a sanitizer replaces malloc";
  EXPECT_LT(measure_retained_bytes(1 << 20), 4 << 20);
  EXPECT_GT(measure_retained_bytes(uint64_t{1} << 40), 16 << 20);
}

TEST(MemoryUsageTest, MallocIsTrimmedOnlyIfItHoldsMuchFreeMemory) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizer replaces malloc";
#endif
  constexpr size_t kChunkBytes = 64 << 10;
  // Frees alternate chunks, so that malloc cannot release them by itself.
  const auto measure_trimmed_bytes = [](size_t free_bytes) {
    std::vector<std::string> chunks(2 * free_bytes / kChunkBytes, std::string(kChunkBytes, 'x'));
    for (size_t index = 0; index < chunks.size(); index += 2) std::string().swap(chunks[index]);
    const auto resident_bytes = static_cast<int64_t>(GetResidentBytes());
    TrimMallocIfWorthwhile(GetMappedArrayBytes() + GetRetainedArrayBytes());
    return resident_bytes - static_cast<int64_t>(GetResidentBytes());
  };
  const std::array arrays = {MakeResidentArray(), MakeResidentArray(), MakeResidentArray()};
  EXPECT_GT(measure_trimmed_bytes(32 << 20), 24 << 20);
  malloc_trim(0);
  EXPECT_LT(measure_trimmed_bytes(2 << 20), 1 << 20);
}

TEST(MemoryUsageTest, RebuildCountsOnceBeforeDuringAndAfterIt) {
  const LargeArray<uint64_t> input = MakeResidentArray();
  const uint64_t expected_bytes = MeasureRequiredBytes(0, 0) + kArrayBytes;
  EXPECT_NEAR(MeasureRequiredBytes(2 * kArrayBytes, 0), expected_bytes, kToleranceBytes);
  LargeArray<uint64_t> output = MakeResidentArray();
  EXPECT_NEAR(MeasureRequiredBytes(2 * kArrayBytes, 0), GetResidentBytes(), kToleranceBytes);
  output = {};
  EXPECT_NEAR(MeasureRequiredBytes(2 * kArrayBytes, 0), GetResidentBytes(), kToleranceBytes);
  EXPECT_EQ(GetRetainedArrayBytes(), kArrayBytes);
}

}  // namespace
}  // namespace spantree
