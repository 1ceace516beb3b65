#include "graph/compute_pool.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "graph/malloc_arenas.h"
#include "graph/thread_priority.h"

namespace spantree {
namespace {

using Clock = std::chrono::steady_clock;

using namespace std::chrono_literals;

constexpr Clock::duration kMinSpinDuration = 100us;
constexpr Clock::duration kMaxSpinDuration = 2ms;
// A loop that finds the threads asleep waits for two or three consecutive wake-ups.
constexpr int kSpinDurationPerWakeLatency = 4;
constexpr int kSmoothingWakeCount = 16;
// Longer than the handler of a message, and shorter than a time slice.
constexpr Clock::duration kMinCompetingDuration = 500us;
constexpr Clock::duration kSpinPauseDuration = 50ms;
constexpr Clock::duration kYieldInterval = 20us;
constexpr uint32_t kMinWakeCount = 2;

// A moving average. Concurrent updates may lose a sample.
std::atomic<Clock::duration>& GetSpinDuration() {
  static std::atomic<Clock::duration> duration = kMinSpinDuration;
  return duration;
}

void RecordWakeLatency(Clock::duration latency) {
  const Clock::duration sample =
      std::clamp(kSpinDurationPerWakeLatency * latency, kMinSpinDuration, kMaxSpinDuration);
  const Clock::duration mean = GetSpinDuration();
  GetSpinDuration() = mean + (sample - mean) / kSmoothingWakeCount;
}

// Whether another thread took the calling thread's core since the previous call. The time that a
// hypervisor withholds does not count.
bool WasPreempted() {
  thread_local int64_t preemption_count = 0;
  rusage usage = {};
  getrusage(RUSAGE_THREAD, &usage);
  return std::exchange(preemption_count, usage.ru_nivcsw) != usage.ru_nivcsw;
}

// With `yields_core`, any other runnable thread of the core takes it at once.
bool RunSpinLoop(const std::function<bool()>& is_ready, bool yields_core) {
  thread_local Clock::time_point pause_end;
  if (is_ready()) return true;
  Clock::time_point now = Clock::now();
  if (GetBackgroundThreadFlag() || now < pause_end) return false;
  const Clock::time_point deadline = now + GetSpinDuration().load();
  for (Clock::time_point yield_time = now + kYieldInterval; now < deadline;) {
    if (yields_core && now >= yield_time) {
      sched_yield();
      yield_time = now + kYieldInterval;
    }
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
    const Clock::time_point previous_time = std::exchange(now, Clock::now());
    if (now - previous_time > kMinCompetingDuration && WasPreempted()) {
      pause_end = now + kSpinPauseDuration;
      return is_ready();
    }
    if (is_ready()) return true;
  }
  return false;
}

}  // namespace

bool SpinUntilReady(const std::function<bool()>& is_ready) {
  return RunSpinLoop(is_ready, /*yields_core=*/false);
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
  unclaimed_count_ += run_count;
  // Otherwise the first thread that claims a run wakes the others.
  if (spinning_count_ == 0) WakeThreads();
}

void ComputePool::WakeThreads() {
  const uint32_t unclaimed_count = unclaimed_count_;
  const uint32_t spinning_count = spinning_count_;
  if (unclaimed_count <= spinning_count) return;
  // Each wake-up delays this thread too. Where they are slow, the woken threads wake the rest.
  const uint32_t max_count =
      std::max<uint32_t>(kMaxSpinDuration / GetSpinDuration().load(), kMinWakeCount);
  last_wake_time_ = Clock::now();
  // One system call for all, because the first of them may preempt this thread.
  syscall(SYS_futex, &unclaimed_count_, FUTEX_WAKE_PRIVATE,
          std::min(unclaimed_count - spinning_count, max_count));
}

// Returns at once if a run is unclaimed.
void ComputePool::SleepUntilWoken() {
  if (syscall(SYS_futex, &unclaimed_count_, FUTEX_WAIT_PRIVATE, 0, nullptr) == 0 &&
      !GetBackgroundThreadFlag()) {
    const Clock::time_point wake_time = last_wake_time_;
    RecordWakeLatency(Clock::now() - wake_time);
  }
}

std::shared_ptr<ComputePool::Job> ComputePool::WaitForJob() {
  const auto claim_job = [this] {
    uint32_t count = unclaimed_count_;
    return count > 0 && unclaimed_count_.compare_exchange_strong(count, count - 1);
  };
  ++spinning_count_;
  const bool has_job = RunSpinLoop(claim_job, /*yields_core=*/true);
  --spinning_count_;
  while (!has_job && !claim_job()) SleepUntilWoken();
  WakeThreads();
  const auto lock = LockQueue();
  std::shared_ptr<Job> job = std::move(queue_.front());
  queue_.pop_front();
  return job;
}

}  // namespace spantree
