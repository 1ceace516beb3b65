// The limits that Linux control groups, of version 1 or 2, put on this process.
#pragma once

#include <cstdint>
#include <filesystem>

namespace spantree {

// Each is the lowest of the process's group and its ancestors.
struct ControlGroupLimits {
  // Also covers memory.high, above which the kernel throttles the process.
  uint64_t memory_bytes = UINT64_MAX;
  uint64_t core_count = UINT64_MAX;  // The CPU quota, rounded up.
};

// `root` contains proc and sys.
ControlGroupLimits ReadControlGroupLimits(const std::filesystem::path& root = "/");

}  // namespace spantree
