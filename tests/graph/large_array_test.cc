#include "graph/large_array.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

#include "graph/thread_priority.h"

namespace spantree {
namespace {

TEST(LargeArrayTest, StartsZeroedAndKeepsContentsWhileOtherArraysAreReplaced) {
  std::mt19937_64 random(1);
  std::vector<LargeArray<uint32_t>> arrays(6);
  for (int round = 0; round < 60; ++round) {
    const uint32_t index = random() % arrays.size();
    LargeArray<uint32_t>& array = arrays[index];
    ASSERT_EQ(std::ranges::count(array, index + 1), array.size());
    const size_t size = round % 10 == 0 ? 0 : random() % 2'000'000;
    array = LargeArray<uint32_t>(size);
    ASSERT_EQ(std::ranges::count(array, 0U), size);
    std::ranges::fill(array, index + 1);
  }
}

TEST(LargeArrayTest, ReusesAdjacentFreedBlocksAtTheirAddresses) {
  ReleaseFreeMemory(/*peak_array_bytes=*/0);
  const auto allocate_pages = [](size_t page_count) {
    return static_cast<std::byte*>(AllocateBytes(page_count * kHugePageBytes, Contents::kZero));
  };
  std::byte* const start = allocate_pages(6);
  start[2 * kHugePageBytes] = std::byte{1};
  FreeBytes(start, 6 * kHugePageBytes);
  const std::array blocks = {allocate_pages(2), allocate_pages(2), allocate_pages(2)};
  EXPECT_EQ(blocks, (std::array{start, start + 2 * kHugePageBytes, start + 4 * kHugePageBytes}));
  EXPECT_EQ(*blocks[1], std::byte{0});
  EXPECT_EQ(GetRetainedArrayBytes(), 0);
  for (const size_t index : {0, 2, 1}) FreeBytes(blocks[index], 2 * kHugePageBytes);
  std::byte* const merged = allocate_pages(6);
  EXPECT_EQ(merged, start);
  FreeBytes(merged, 6 * kHugePageBytes);
}

TEST(LargeArrayTest, BackgroundThreadsFillTheReserveAndLeaveItToTheForeground) {
  ReleaseFreeMemory(/*peak_array_bytes=*/0);
  GetBackgroundThreadFlag() = true;
  const LargeArray<std::byte> large_array(128 * kHugePageBytes, Contents::kArbitrary);
  EXPECT_EQ(GetRetainedArrayBytes(), 4 * kHugePageBytes);
  const LargeArray<std::byte> background_array(kHugePageBytes, Contents::kArbitrary);
  EXPECT_EQ(GetRetainedArrayBytes(), 4 * kHugePageBytes);
  GetBackgroundThreadFlag() = false;
  const LargeArray<std::byte> foreground_array(kHugePageBytes, Contents::kArbitrary);
  EXPECT_EQ(GetRetainedArrayBytes(), 3 * kHugePageBytes);
}

// The arrays are not touched, so they take no memory.
TEST(LargeArrayPropertyTest, RetainsNoPagesWhileTheirMappingsCouldReachTheLimit) {
  constexpr size_t kArrayBytes = 256 << 20;
  std::vector<void*> arrays(130);
  for (void*& array : arrays) array = AllocateBytes(kArrayBytes, Contents::kArbitrary);
  FreeBytes(arrays.back(), kArrayBytes);
  arrays.pop_back();
  EXPECT_EQ(GetRetainedArrayBytes(), 0);
  for (void* array : arrays) FreeBytes(array, kArrayBytes);
  EXPECT_GT(GetRetainedArrayBytes(), 0);
}

}  // namespace
}  // namespace spantree
