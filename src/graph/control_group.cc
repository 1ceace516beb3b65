#include "graph/control_group.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <fstream>
#include <set>
#include <string>

namespace spantree {
namespace {

// An absent file, "max" and -1 mean no limit.
void ApplyMemoryLimit(const std::filesystem::path& path, ControlGroupLimits& limits) {
  uint64_t byte_count = 0;
  if (std::ifstream(path) >> byte_count)
    limits.memory_bytes = std::min(limits.memory_bytes, byte_count);
}

// In version 1, this includes the ancestors that a container cannot see.
void ApplyHierarchicalMemoryLimit(const std::filesystem::path& directory,
                                  ControlGroupLimits& limits) {
  std::ifstream statistics(directory / "memory.stat");
  std::string name;
  for (uint64_t value = 0; statistics >> name >> value;) {
    if (name == "hierarchical_memory_limit")
      limits.memory_bytes = std::min(limits.memory_bytes, value);
  }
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

std::set<std::string> SplitControllers(const std::string& text) {
  std::set<std::string> names;
  boost::split(names, text, boost::is_any_of(","));
  return names;
}

// Version 1 mounts a hierarchy in a directory that is named after its controllers, in any order.
// Version 2 lists no controllers.
std::filesystem::path FindMountPoint(const std::filesystem::path& root,
                                     const std::string& controllers) {
  const std::filesystem::path parent = root / "sys/fs/cgroup";
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(parent, ignored)) {
    if (SplitControllers(entry.path().filename()) == SplitControllers(controllers))
      return entry.path();
  }
  return parent / controllers;
}

}  // namespace

ControlGroupLimits ReadControlGroupLimits(const std::filesystem::path& root) {
  ControlGroupLimits limits;
  // Each line is "hierarchy:controllers:group".
  std::ifstream lines(root / "proc/self/cgroup");
  std::string hierarchy;
  std::string controllers;
  std::string own_group;
  while (std::getline(lines, hierarchy, ':') && std::getline(lines, controllers, ':') &&
         std::getline(lines, own_group)) {
    const std::filesystem::path mount_point = FindMountPoint(root, controllers);
    for (auto group = std::filesystem::path(own_group).relative_path();;
         group = group.parent_path()) {
      const std::filesystem::path directory = mount_point / group;
      for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
        ApplyMemoryLimit(directory / name, limits);
      }
      ApplyHierarchicalMemoryLimit(directory, limits);
      ApplyCpuQuota(directory, limits);
      if (group.empty()) break;
    }
  }
  return limits;
}

}  // namespace spantree
