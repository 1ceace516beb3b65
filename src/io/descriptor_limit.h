#pragma once

#include <sys/resource.h>

#include <cstddef>

namespace spantree {

// The number of file descriptors that this process may have open.
inline size_t GetDescriptorLimit() {
  rlimit limit = {};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace spantree
