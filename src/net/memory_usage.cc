#include "net/memory_usage.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "graph/control_group.h"
#include "graph/large_array.h"
#include "graph/malloc_arenas.h"
#include "io/memory_account.h"

namespace spantree {

uint64_t GetPeakResidentBytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmHWM:") continue;
  uint64_t kibibyte_count = 0;
  status >> kibibyte_count;
  return kibibyte_count << 10;
}

uint64_t GetMemoryLimitBytes() {
  return std::min<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE),
                            ReadControlGroupLimits().memory_bytes);
}

uint64_t MeasureRequiredBytes(uint64_t peak_array_bytes, uint64_t max_bytes) {
  const auto measure_bytes = [&] {
    const uint64_t array_bytes = GetMappedArrayBytes() + GetRetainedArrayBytes();
    return GetResidentBytes() + peak_array_bytes - std::min(peak_array_bytes, array_bytes);
  };
  if (const uint64_t byte_count = measure_bytes(); byte_count <= max_bytes) return byte_count;
  ReleaseFreeMemory(peak_array_bytes);
  return measure_bytes();
}

std::shared_ptr<MemoryAccount> CreateMemoryAccount(uint64_t limit_bytes) {
  // The default margin above the threshold, and about one epoch.
  const uint64_t min_free_bytes = limit_bytes / 10 + (uint64_t{96} << 20);
  return std::make_shared<MemoryAccount>(
      limit_bytes, [=](uint64_t peak_array_bytes, uint64_t max_bytes) {
        const uint64_t required_bytes = MeasureRequiredBytes(peak_array_bytes, max_bytes);
        SetFreePageRetention(required_bytes + min_free_bytes <= limit_bytes);
        return required_bytes;
      });
}

}  // namespace spantree
