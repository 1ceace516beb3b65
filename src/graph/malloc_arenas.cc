#include "graph/malloc_arenas.h"

#include <malloc.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <mutex>
#include <utility>
#include <vector>

#include "graph/parallel_for.h"
#include "graph/resident_memory.h"

namespace spantree {
namespace {

// Only freeing a chunk of 64 KiB or more makes glibc consider trimming its arena.
constexpr size_t kTrimmingChunkBytes = 96 << 10;
constexpr size_t kArrayBytesPerUntrimmedByte = 32;

struct ArenaRegistry {
  std::mutex mutex;
  std::vector<void*> chunks;  // One from each registered thread.
  std::atomic<bool> retains_free_pages = true;
};

ArenaRegistry& GetArenaRegistry() {
  // Never destroyed, because pool threads may run during static destruction.
  static auto* const registry = new ArenaRegistry();
  return *registry;
}

void SetThresholds(bool retains_free_pages) {
  mallopt(M_MMAP_THRESHOLD, retains_free_pages ? 32 << 20 : 1 << 20);
  mallopt(M_TRIM_THRESHOLD, retains_free_pages ? 256 << 20 : 2 << 20);
}

}  // namespace

void ConfigureMalloc() {
  // Each large epoch frees and reallocates the same temporary arrays. By default glibc returns them
  // to the kernel in between (journal/large-epochs.md).
  SetThresholds(/*retains_free_pages=*/true);
  // Each arena keeps its own peak, and one core has no lock contention to avoid.
  if (GetCoreCount() == 1) mallopt(M_ARENA_MAX, 1);
}

bool RetainsFreePages() { return GetArenaRegistry().retains_free_pages; }

void SetFreePageRetention(bool retains_free_pages) {
  ArenaRegistry& registry = GetArenaRegistry();
  // A trim holds the mutex for milliseconds.
  if (registry.retains_free_pages == retains_free_pages) return;
  const std::scoped_lock lock(registry.mutex);
  registry.retains_free_pages = retains_free_pages;
  SetThresholds(retains_free_pages);
}

void RegisterMallocArena() {
  thread_local bool is_registered = false;
  if (std::exchange(is_registered, true)) return;
  ArenaRegistry& registry = GetArenaRegistry();
  const std::scoped_lock lock(registry.mutex);
  // A small chunk could come from the thread's cache, which also holds other arenas' chunks.
  registry.chunks.push_back(std::malloc(kTrimmingChunkBytes));
}

// malloc_trim omits the top chunk, of up to 64 MiB, of each arena but the main one. Only a free in
// that arena trims it, and realloc stays in the arena of its argument on any thread.
void TrimMallocArenas() {
  ArenaRegistry& registry = GetArenaRegistry();
  const std::scoped_lock lock(registry.mutex);
  mallopt(M_TRIM_THRESHOLD, 0);
  for (void*& chunk : registry.chunks) {
    for (const size_t byte_count : {kTrimmingChunkBytes, size_t{1}}) {
      if (void* resized_chunk = std::realloc(chunk, byte_count)) chunk = resized_chunk;
    }
  }
  SetThresholds(registry.retains_free_pages);
  malloc_trim(0);
}

void TrimMallocIfWorthwhile(size_t array_bytes) {
  const auto measure_unallocated_bytes = [array_bytes] {
    const struct mallinfo2 heap = mallinfo2();
    return static_cast<int64_t>(GetResidentBytes() - array_bytes - heap.uordblks - heap.hblkhd);
  };
  // What the last trim has left: code, stacks, and free chunks that share pages with used ones.
  static std::atomic<int64_t> untrimmable_bytes = 0;
  if (std::cmp_less_equal(measure_unallocated_bytes() - untrimmable_bytes,
                          array_bytes / kArrayBytesPerUntrimmedByte)) {
    return;
  }
  malloc_trim(0);
  untrimmable_bytes = std::max<int64_t>(measure_unallocated_bytes(), 0);
}

}  // namespace spantree
