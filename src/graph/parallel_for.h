// Data parallelism within one computation. The result of a computation must not depend on the
// number of threads, so that replicas agree and the simulator stays deterministic.
#pragma once

#include <cstddef>
#include <functional>

namespace spantree {

// The cores that this process may run on, or its control group's CPU quota if that is lower.
size_t GetCoreCount();

// Calls function(index) for each index below `task_count`, starting them in increasing order on at
// most `thread_count` threads: the calling one, and those of a process-wide pool. Never waits for a
// pool thread to become free, so calls may be concurrent and nested. Rethrows the first exception
// after all started tasks have ended.
void RunInParallel(size_t task_count, size_t thread_count,
                   const std::function<void(size_t)>& function);

// The threads of one computation of a service; 1 until it is set.
size_t GetComputeThreadCount();
void SetComputeThreadCount(size_t thread_count);

// Lowers GetComputeThreadCount() on the calling thread while it exists.
class ComputeThreadLimit {
 public:
  explicit ComputeThreadLimit(size_t max_thread_count);
  ComputeThreadLimit(const ComputeThreadLimit&) = delete;
  ComputeThreadLimit& operator=(const ComputeThreadLimit&) = delete;
  ~ComputeThreadLimit();

 private:
  size_t previous_limit_;
};

// On GetComputeThreadCount() threads. Waking a thread takes tens of microseconds, so a task should
// take at least that long.
inline void RunInParallel(size_t task_count, const std::function<void(size_t)>& function) {
  RunInParallel(task_count, GetComputeThreadCount(), function);
}

// The size of the ranges that divide `index_count` indexes among the compute threads: at least 1,
// and at least `grain_size` if there are several ranges.
size_t ChooseRangeSize(size_t index_count, size_t grain_size);
// Lowers every grain size to at most `max_grain_size`, so that small inputs have several ranges.
void SetMaxGrainSizeForTesting(size_t max_grain_size);

// Calls function(begin, end) for consecutive ranges of `range_size` indexes that cover
// [0, index_count); the last range may be shorter.
void RunRangesInParallel(size_t index_count, size_t range_size,
                         const std::function<void(size_t, size_t)>& function);

}  // namespace spantree
