// The standard library's array and nothrow forms call these. Its aligned forms use malloc.
#include <new>

#include "graph/process_heap.h"

// AddressSanitizer has its own array and nothrow forms, whose blocks must not be passed to free.
#ifndef __SANITIZE_ADDRESS__
void* operator new(size_t byte_count) { return spantree::AllocateHeapBlock(byte_count); }

void operator delete(void* block) noexcept { spantree::FreeHeapBlock(block); }

void operator delete(void* block, size_t /*byte_count*/) noexcept {
  spantree::FreeHeapBlock(block);
}
#endif
