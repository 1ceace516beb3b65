#include "graph/process_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "graph/large_array.h"

namespace spantree {
namespace {

TEST(ProcessHeapTest, BlocksKeepTheirContentsAndLargeOnesAreRecycled) {
  constexpr size_t kLargeBytes = 9'000'001;
  const size_t initial_bytes = GetMappedArrayBytes();
  void* const early_block = AllocateHeapBlock(kLargeBytes);
  RecycleLargeHeapBlocks();
  FreeHeapBlock(early_block);

  void* const block = AllocateHeapBlock(kLargeBytes);
  EXPECT_EQ(GetMappedArrayBytes(), initial_bytes + 5 * kHugePageBytes);
  const size_t retained_bytes = GetRetainedArrayBytes();
  FreeHeapBlock(block);
  EXPECT_EQ(GetRetainedArrayBytes(), retained_bytes + 5 * kHugePageBytes);

  std::mt19937_64 random(1);
  std::vector<std::span<uint8_t>> blocks(6);
  for (int round = 0; round < 60; ++round) {
    const uint8_t index = random() % blocks.size();
    ASSERT_EQ(std::ranges::count(blocks[index], index), blocks[index].size());
    FreeHeapBlock(blocks[index].data());
    const size_t byte_count = round % 10 == 0 ? 0 : random() % kLargeBytes;
    blocks[index] = {static_cast<uint8_t*>(AllocateHeapBlock(byte_count)), byte_count};
    std::ranges::fill(blocks[index], index);
  }
  for (const std::span<uint8_t> bytes : blocks) FreeHeapBlock(bytes.data());
  EXPECT_EQ(GetMappedArrayBytes(), initial_bytes);
}

}  // namespace
}  // namespace spantree
