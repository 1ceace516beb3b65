// Background threads have a lower scheduling priority, and their own pool in RunInParallel.
#pragma once

#include <sys/resource.h>

#include <atomic>
#include <cstddef>

namespace spantree {

inline bool& GetBackgroundThreadFlag() {
  thread_local bool is_background = false;
  return is_background;
}

// If not null, it bounds GetComputeThreadCount() on this thread and in the tasks of its loops.
// Another thread may change the bound while a job runs.
inline const std::atomic<size_t>*& GetSharedThreadLimit() {
  thread_local const std::atomic<size_t>* limit = nullptr;
  return limit;
}

// Call it at most once per thread. On Linux the nice value is an attribute of the thread.
inline void MoveThreadToBackground() {
  // A quarter of a core that is shared with a busy service thread, so that compaction still
  // completes under overload.
  constexpr int kNiceIncrement = 5;
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNiceIncrement);
  GetBackgroundThreadFlag() = true;
}

}  // namespace spantree
