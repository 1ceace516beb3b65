#include "graph/compute_pool.h"

#include <sys/resource.h>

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
  sem_init(&wakeups_, /*pshared=*/0, /*value=*/0);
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
  const auto count = static_cast<int64_t>(run_count);
  const int64_t sleeping_count = -available_count_.fetch_add(count);
  for (int64_t index = 0; index < std::min(sleeping_count, count); ++index) sem_post(&wakeups_);
}

std::shared_ptr<ComputePool::Job> ComputePool::WaitForJob() {
  const auto claim_job = [this] {
    int64_t count = available_count_;
    return count > 0 && available_count_.compare_exchange_weak(count, count - 1);
  };
  if (!SpinUntilReady(claim_job) && available_count_-- <= 0) {
    while (sem_wait(&wakeups_) != 0) continue;  // Interrupted by a signal.
  }
  const auto lock = LockQueue();
  std::shared_ptr<Job> job = std::move(queue_.front());
  queue_.pop_front();
  return job;
}

}  // namespace spantree
