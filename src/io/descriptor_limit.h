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

// An accepted socket is closed unless its descriptor is below these. The kernel assigns the lowest
// free descriptor, so clients leave an eighth to peers, and both leave an eighth to files.
inline size_t GetClientDescriptorLimit() { return GetDescriptorLimit() / 8 * 6; }
inline size_t GetPeerDescriptorLimit() { return GetDescriptorLimit() / 8 * 7; }

}  // namespace spantree
