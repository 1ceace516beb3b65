#pragma once

#include <unistd.h>

#include <cstdint>
#include <fstream>

namespace spantree {

inline uint64_t GetResidentBytes() {
  uint64_t virtual_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

}  // namespace spantree
