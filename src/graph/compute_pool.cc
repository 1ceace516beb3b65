#include "graph/compute_pool.h"

#include <linux/futex.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <thread>
#include <utility>

#include "graph/malloc_arenas.h"
#include "graph/thread_priority.h"

namespace spantree {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kMaxSpinDuration = std::chrono::microseconds(100);
// Several scheduler time slices, so that a thread that shares its core is preempted in each period.
constexpr auto kPreemptionPeriod = std::chrono::milliseconds(10);

// Whether another thread took the calling thread's core in the last complete period.
bool WasPreempted(Clock::time_point now) {
  thread_local Clock::time_point period_end;
  thread_local int64_t preemption_count = 0;
  thread_local bool was_preempted = false;
  if (now >= period_end) {
    rusage usage = {};
    getrusage(RUSAGE_THREAD, &usage);
    was_preempted = std::exchange(preemption_count, usage.ru_nivcsw) != usage.ru_nivcsw;
    period_end = now + kPreemptionPeriod;
  }
  return was_preempted;
}

}  // namespace

bool SpinUntilReady(const std::function<bool()>& is_ready) {
  if (is_ready()) return true;
  const Clock::time_point start_time = Clock::now();
  if (GetBackgroundThreadFlag() || WasPreempted(start_time)) return false;
  do {
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
    if (is_ready()) return true;
  } while (Clock::now() - start_time < kMaxSpinDuration);
  return false;
}

ComputePool::ComputePool(size_t thread_count, bool is_background) {
  for (size_t index = 0; index < thread_count; ++index) {
    std::thread([this, is_background] {
      RegisterMallocArena();
      GetBackgroundThreadFlag() = is_background;  // For nested loops.
      while (true) WaitForJob()->RunOnPoolThread();
    }).detach();
  }
}

std::unique_lock<std::mutex> ComputePool::LockQueue() {
  std::unique_lock lock(mutex_, std::defer_lock);
  if (!SpinUntilReady([&] { return lock.try_lock(); })) lock.lock();
  return lock;
}

void ComputePool::PostJob(const std::shared_ptr<Job>& job, size_t run_count) {
  {
    const auto lock = LockQueue();
    queue_.insert(queue_.end(), run_count, job);
  }
  // One system call wakes all threads, because the first of them may preempt this one.
  const uint32_t unclaimed_count = unclaimed_count_ += run_count;
  const uint32_t spinning_count = spinning_count_;
  if (unclaimed_count > spinning_count) {
    syscall(SYS_futex, &unclaimed_count_, FUTEX_WAKE_PRIVATE,
            std::min<size_t>(unclaimed_count - spinning_count, run_count));
  }
}

std::shared_ptr<ComputePool::Job> ComputePool::WaitForJob() {
  const auto claim_job = [this] {
    uint32_t count = unclaimed_count_;
    return count > 0 && unclaimed_count_.compare_exchange_strong(count, count - 1);
  };
  ++spinning_count_;
  const bool has_job = SpinUntilReady(claim_job);
  --spinning_count_;
  while (!has_job && !claim_job())
    syscall(SYS_futex, &unclaimed_count_, FUTEX_WAIT_PRIVATE, 0, nullptr);
  const auto lock = LockQueue();
  std::shared_ptr<Job> job = std::move(queue_.front());
  queue_.pop_front();
  return job;
}

}  // namespace spantree
