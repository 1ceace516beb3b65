#include "graph/process_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>
#include <thread>
#include <vector>

#include "graph/large_array.h"
#include "graph/malloc_arenas.h"
#include "graph/page_pool.h"

namespace spantree {
namespace {

class ProcessHeapTest : public testing::Test {
 protected:
  static constexpr size_t kRetainedBytes = 32 << 20;

  ProcessHeapTest() {
    SetFreePageRetention(true);
    ReleaseFreeMemory(/*peak_array_bytes=*/0);
    FreeBytes(AllocateBytes(kRetainedBytes, Contents::kArbitrary), kRetainedBytes);
  }

  // It is not touched, so it takes no memory.
  LargeArray<std::byte> mapped_array{4 * kRetainedBytes, Contents::kArbitrary};
};

TEST_F(ProcessHeapTest, LargeBlocksShareRetainedPagesAndReturnThem) {
  const size_t mapped_bytes = GetMappedArrayBytes();
  void* small_block = AllocateHeapBlock(kMinPooledBlockBytes - 1);
  EXPECT_EQ(GetBorrowedPageBytes(), 0);
  std::vector<void*> blocks(10);
  for (void*& block : blocks) block = AllocateHeapBlock(100'000);
  EXPECT_EQ(GetBorrowedPageBytes(), kHugePageBytes);
  EXPECT_EQ(GetRetainedArrayBytes(), kRetainedBytes - kHugePageBytes);
  EXPECT_EQ(GetMappedArrayBytes(), mapped_bytes);
  for (void* block : blocks) FreeHeapBlock(block);
  FreeHeapBlock(small_block);
  FreeHeapBlock(nullptr);
  EXPECT_EQ(GetBorrowedPageBytes(), 0);
  EXPECT_EQ(GetRetainedArrayBytes(), kRetainedBytes);
}

TEST_F(ProcessHeapTest, BorrowsNothingBeyondItsShareOrWhileMemoryIsShort) {
  const auto measure_borrowed_bytes = [](size_t byte_count) {
    void* block = AllocateHeapBlock(byte_count);
    const size_t borrowed_bytes = GetBorrowedPageBytes();
    FreeHeapBlock(block);
    return borrowed_bytes;
  };
  EXPECT_EQ(measure_borrowed_bytes(kRetainedBytes - 100), kRetainedBytes);
  EXPECT_EQ(measure_borrowed_bytes(kRetainedBytes), 0);
  SetFreePageRetention(false);
  EXPECT_EQ(measure_borrowed_bytes(100'000), 0);
  SetFreePageRetention(true);
  mapped_array = {};
  EXPECT_EQ(measure_borrowed_bytes(100'000), 0);
}

TEST_F(ProcessHeapTest, BlocksOfConcurrentThreadsKeepTheirContents) {
  const auto replace_blocks = [](size_t thread_index) {
    std::mt19937_64 random(thread_index);
    std::array<std::span<uint8_t>, 8> blocks;
    for (int round = 0; round < 150; ++round) {
      const size_t index = random() % blocks.size();
      const auto value = static_cast<uint8_t>(thread_index * blocks.size() + index);
      std::span<uint8_t>& block = blocks[index];
      for (size_t offset = 0; offset < block.size(); offset += 1000) {
        ASSERT_EQ(block[offset], value);
      }
      FreeHeapBlock(block.data());
      const size_t byte_count = random() % (size_t{5 << 20} >> random() % 9);
      block = {static_cast<uint8_t*>(AllocateHeapBlock(byte_count)), byte_count};
      std::ranges::fill(block, value);
    }
    for (const std::span<uint8_t> block : blocks) FreeHeapBlock(block.data());
  };
  std::array<std::thread, 4> threads;
  for (size_t index = 0; index < threads.size(); ++index)
    threads[index] = std::thread(replace_blocks, index);
  for (std::thread& thread : threads) thread.join();
  EXPECT_EQ(GetBorrowedPageBytes(), 0);
  EXPECT_EQ(GetRetainedArrayBytes(), kRetainedBytes);
}

}  // namespace
}  // namespace spantree
