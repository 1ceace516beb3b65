#include "net/memory_usage.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "graph/large_array.h"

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
