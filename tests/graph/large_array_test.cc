#include "graph/large_array.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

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
