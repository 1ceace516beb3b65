#pragma once

#include <cstdint>
#include <memory>

#include "graph/resident_memory.h"

namespace spantree {

class MemoryAccount;

// Unlike ru_maxrss, it excludes the memory of the process that has started this program.
uint64_t GetPeakResidentBytes();

// The machine's memory, or the limit of this process's control group if that is lower.
uint64_t GetMemoryLimitBytes();

// The resident memory once the large arrays have grown to `peak_array_bytes`, as in a rebuild. If
// that exceeds `max_bytes`, free pages are released first, so they never make a node full.
uint64_t MeasureRequiredBytes(uint64_t peak_array_bytes, uint64_t max_bytes);

// The account of this process. While its memory is nearly full, it retains no free pages, which
// would pass the limit between two measurements.
std::shared_ptr<MemoryAccount> CreateMemoryAccount(uint64_t limit_bytes);

}  // namespace spantree
