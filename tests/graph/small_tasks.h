#pragma once

#include <cstdint>

#include "graph/parallel_for.h"

namespace spantree {

// While it exists, even tiny inputs are divided among `thread_count` compute threads.
class SmallTasks {
 public:
  explicit SmallTasks(size_t thread_count = 4, size_t grain_size = 2) {
    SetComputeThreadCount(thread_count);
    SetMaxGrainSizeForTesting(grain_size);
  }
  SmallTasks(const SmallTasks&) = delete;
  SmallTasks& operator=(const SmallTasks&) = delete;
  ~SmallTasks() {
    SetComputeThreadCount(1);
    SetMaxGrainSizeForTesting(SIZE_MAX);
  }
};

}  // namespace spantree
