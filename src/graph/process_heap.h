// The heap behind the executable's operator new. Thread-safe.
//
// Each arena of malloc keeps its own peak, and malloc maps and unmaps its largest blocks anew. In a
// node, large strings and vectors therefore share the recycled pages of the large arrays.
#pragma once

#include <cstddef>

namespace spantree {

// Until this call, all blocks come from malloc, which is faster for a short-lived process.
void RecycleLargeHeapBlocks();
// Throws std::bad_alloc.
void* AllocateHeapBlock(size_t byte_count);
void FreeHeapBlock(void* block) noexcept;

}  // namespace spantree
