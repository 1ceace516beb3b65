// Makes glibc's malloc retain free memory, and releases that on request. Thread-safe.
#pragma once

#include <cstddef>

namespace spantree {

// Call it before any thread starts.
void ConfigureMalloc();
// Without retention, malloc's large chunks and the blocks of large arrays return to the kernel when
// they are freed. That slows large epochs and rebuilds, but their peaks no longer add up.
void SetFreePageRetention(bool retains_free_pages);
bool RetainsFreePages();
// Lets TrimMallocArenas reach the arena of the calling thread. Later calls have no effect.
void RegisterMallocArena();
// Returns the free pages of all registered arenas to the kernel.
void TrimMallocArenas();
// Returns most free pages to the kernel if they exceed a small share of `array_bytes`, the resident
// large arrays. A trim blocks the allocations of other threads for tens of milliseconds.
void TrimMallocIfWorthwhile(size_t array_bytes);

}  // namespace spantree
