#include "graph/control_group.h"

#include <algorithm>
#include <fstream>
#include <string>

namespace spantree {
namespace {

// An absent file, "max" and -1 mean no limit.
void ApplyMemoryLimit(const std::filesystem::path& path, ControlGroupLimits& limits) {
  uint64_t byte_count = 0;
  if (std::ifstream(path) >> byte_count)
    limits.memory_bytes = std::min(limits.memory_bytes, byte_count);
}

void ApplyCpuQuota(const std::filesystem::path& directory, ControlGroupLimits& limits) {
  int64_t quota_us = 0;
  int64_t period_us = 0;
  std::ifstream(directory / "cpu.max") >> quota_us >> period_us;
  std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
  std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  if (quota_us <= 0 || period_us <= 0) return;
  limits.core_count = std::min<uint64_t>(limits.core_count, (quota_us + period_us - 1) / period_us);
}

}  // namespace

ControlGroupLimits ReadControlGroupLimits(const std::filesystem::path& root) {
  ControlGroupLimits limits;
  // Each line is "hierarchy:controllers:group". Version 1 mounts a hierarchy in a directory that is
  // named after its controllers, and version 2 lists none.
  std::ifstream lines(root / "proc/self/cgroup");
  std::string hierarchy;
  std::string controllers;
  std::string own_group;
  while (std::getline(lines, hierarchy, ':') && std::getline(lines, controllers, ':') &&
         std::getline(lines, own_group)) {
    for (auto group = std::filesystem::path(own_group).relative_path();;
         group = group.parent_path()) {
      const std::filesystem::path directory = root / "sys/fs/cgroup" / controllers / group;
      for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
        ApplyMemoryLimit(directory / name, limits);
      }
      ApplyCpuQuota(directory, limits);
      if (group.empty()) break;
    }
  }
  return limits;
}

}  // namespace spantree
