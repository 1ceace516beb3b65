#include "graph/process_heap.h"

#include <atomic>
#include <cstdlib>
#include <map>
#include <mutex>
#include <new>

#include "graph/large_array.h"

namespace spantree {
namespace {

// Rounding up to whole huge pages then wastes at most a third of a block.
constexpr size_t kMinRecycledBytes = 2 * kHugePageBytes;

struct RecycledBlocks {
  std::atomic<bool> is_enabled = false;
  std::mutex mutex;  // No block is freed while it is locked.
  std::map<void*, size_t> byte_counts;
};

RecycledBlocks& GetRecycledBlocks() {
  // Never destroyed, because blocks are freed during static destruction.
  static auto* const blocks = new RecycledBlocks();
  return *blocks;
}

auto ExtractRecycledBlock(void* block) {
  RecycledBlocks& blocks = GetRecycledBlocks();
  const std::scoped_lock lock(blocks.mutex);
  return blocks.byte_counts.extract(block);
}

}  // namespace

void RecycleLargeHeapBlocks() { GetRecycledBlocks().is_enabled = true; }

void* AllocateHeapBlock(size_t byte_count) {
  if (byte_count < kMinRecycledBytes || !GetRecycledBlocks().is_enabled) [[likely]] {
    void* block = std::malloc(byte_count);  // glibc returns a unique address for 0 bytes too.
    if (block == nullptr) throw std::bad_alloc();
    return block;
  }
  if (byte_count > PTRDIFF_MAX) throw std::bad_alloc();
  byte_count = RoundUpToHugePage(byte_count);
  void* block = AllocateBytes(byte_count, Contents::kArbitrary);
  RecycledBlocks& blocks = GetRecycledBlocks();
  const std::scoped_lock lock(blocks.mutex);
  blocks.byte_counts.emplace(block, byte_count);
  return block;
}

void FreeHeapBlock(void* block) noexcept {
  if (block != nullptr && reinterpret_cast<uintptr_t>(block) % kHugePageBytes == 0) [[unlikely]] {
    if (const auto entry = ExtractRecycledBlock(block)) return FreeBytes(block, entry.mapped());
  }
  std::free(block);
}

}  // namespace spantree
