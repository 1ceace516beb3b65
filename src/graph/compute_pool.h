// The threads behind RunInParallel. An epoch runs about a hundred loops of 10 us to 1 ms, and
// waking a thread takes from 40 us to over 1 ms, depending on the hypervisor. So a thread spins for
// a few times the measured wake-up latency before it sleeps, unless it competes for its core.
// See journal/parallel-forest.md and journal/bounded-search.md.
#pragma once

#include <atomic>
#include <chrono>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>

namespace spantree {

// Returns whether `is_ready()` became true within 0.1 to 2 ms. A thread that has recently lost its
// core to another for a time slice calls it only once.
bool SpinUntilReady(const std::function<bool()>& is_ready);

class ComputePool {
 public:
  class Job {
   public:
    virtual ~Job() = default;
    virtual void RunOnPoolThread() = 0;
  };

  // The threads inherit the caller's scheduling priority. They never end, so the pool must never be
  // destroyed.
  ComputePool(size_t thread_count, bool is_background);

  // Runs `job` `run_count` times, each on the next free thread.
  void PostJob(const std::shared_ptr<Job>& job, size_t run_count);

 private:
  std::unique_lock<std::mutex> LockQueue();
  void WakeThreads();
  void SleepUntilWoken();
  std::shared_ptr<Job> WaitForJob();

  std::mutex mutex_;
  std::deque<std::shared_ptr<Job>> queue_;
  alignas(64) std::atomic<uint32_t> unclaimed_count_ = 0;  // Of the elements of `queue_`. A futex.
  std::atomic<uint32_t> spinning_count_ = 0;
  std::atomic<std::chrono::steady_clock::time_point> last_wake_time_{};
};

}  // namespace spantree
