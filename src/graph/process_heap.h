// The allocator behind the program's operator new. Large blocks come from the resident pages of
// freed large arrays while there are any, and all others from malloc.
//
// malloc has an arena per thread, and each arena faults in its own peak. The first large epoch thus
// touches tens of megabytes of new pages on every node, at up to 4 ms per megabyte on a virtual
// machine (journal/tree-burst-path.md). Thread-safe.
#pragma once

#include <cstddef>

namespace spantree {

inline constexpr size_t kMinPooledBlockBytes = 32 << 10;

// Throws std::bad_alloc.
void* AllocateHeapBlock(size_t byte_count);
// `block` may be null.
void FreeHeapBlock(void* block) noexcept;

}  // namespace spantree
