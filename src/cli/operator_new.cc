// The array and nothrow forms of the standard library call these. A sanitizer keeps its own.
#include <new>

#include "graph/process_heap.h"

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
void* operator new(size_t byte_count) { return spantree::AllocateHeapBlock(byte_count); }
void operator delete(void* block) noexcept { spantree::FreeHeapBlock(block); }
void operator delete(void* block, size_t) noexcept { spantree::FreeHeapBlock(block); }
#endif
