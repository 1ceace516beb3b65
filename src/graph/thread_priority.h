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

// If not null and true, the parallel loops of this thread and of their tasks start no task while a
// ForegroundSection exists. Another thread may change the value while a job runs.
inline const std::atomic<bool>*& GetSharedYieldFlag() {
  thread_local const std::atomic<bool>* flag = nullptr;
  return flag;
}

// Keeps yielding jobs off the cores while it exists. A lower priority does not suffice: a parallel
// loop waits for each of its threads that the scheduler has preempted for a job's time slice.
// It has no effect on a background thread, or on a thread with a shared yield flag.
class ForegroundSection {
 public:
  ForegroundSection();
  ForegroundSection(const ForegroundSection&) = delete;
  ForegroundSection& operator=(const ForegroundSection&) = delete;
  ~ForegroundSection();

 private:
  const bool is_counted_;
};

// Call it at most once per thread. On Linux the nice value is an attribute of the thread.
inline void MoveThreadToBackground() {
  // A quarter of a core that is shared with a busy service thread, so that compaction still
  // completes under overload.
  constexpr int kNiceIncrement = 5;
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNiceIncrement);
  GetBackgroundThreadFlag() = true;
}

}  // namespace spantree
