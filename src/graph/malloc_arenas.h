// Makes glibc's malloc retain free memory, and releases that on request. Thread-safe.
#pragma once

namespace spantree {

// Call it before any thread starts.
void ConfigureMalloc();
// Lets TrimMallocArenas reach the arena of the calling thread. Later calls have no effect.
void RegisterMallocArena();
// Returns the free pages of all registered arenas to the kernel.
void TrimMallocArenas();

}  // namespace spantree
