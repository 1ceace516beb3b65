#include "net/reactor.h"

#include <pthread.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include "graph/malloc_arenas.h"

namespace spantree {

TimePoint GetMonotonicTime() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

void Reactor::Start(const std::string& thread_name) {
  thread_ = std::thread([this, thread_name] {
    RegisterMallocArena();
    pthread_setname_np(pthread_self(), thread_name.c_str());
    RunHandlers();
  });
}

void Reactor::Stop() {
  io_context_.stop();
  if (thread_.joinable()) thread_.join();
  timers_.clear();
  std::vector<Task> discarded_tasks;
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  discarded_tasks.swap(posted_tasks_);
}

void Reactor::RunHandlers() {
  const auto work_guard = boost::asio::make_work_guard(io_context_);
  std::vector<Task> tasks;
  while (io_context_.run_one() > 0) {
    while (!deferred_tasks_.empty()) {
      tasks.swap(deferred_tasks_);
      for (const Task& task : tasks) task();
      tasks.clear();
    }
  }
}

void Reactor::Post(Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return;
    posted_tasks_.push_back(std::move(task));
    // One handler runs the whole batch, so that the messages which it sends share system calls.
    if (posted_tasks_.size() > 1) return;
  }
  boost::asio::post(io_context_, [this] { RunPostedTasks(); });
}

void Reactor::RunPostedTasks() {
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(posted_tasks_);
  }
  for (Task& task : tasks) std::exchange(task, nullptr)();
}

bool Reactor::ExpiresLater(const Timer& left, const Timer& right) {
  return std::tie(left.deadline, left.sequence) > std::tie(right.deadline, right.sequence);
}

void Reactor::Schedule(Duration delay, Task task) {
  timers_.push_back(
      {GetMonotonicTime() + std::max(delay, Duration::zero()), ++timer_sequence_, std::move(task)});
  std::ranges::push_heap(timers_, ExpiresLater);
  ArmAlarm();
}

void Reactor::ArmAlarm() {
  if (is_timer_run_pending_ || timers_.empty()) return;
  const TimePoint deadline = timers_.front().deadline;
  if (deadline >= alarm_deadline_) return;
  if (deadline <= GetMonotonicTime()) {
    RunTimersAfterPoll();
    return;
  }
  alarm_deadline_ = deadline;
  alarm_.expires_at(deadline);
  alarm_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    alarm_deadline_ = TimePoint::max();
    ArmAlarm();
  });
}

void Reactor::RunTimersAfterPoll() {
  is_timer_run_pending_ = true;
  // Asio's handler queue is FIFO and always contains the next epoll call. That call therefore
  // precedes the outer handler, and the socket handlers that it appends precede the inner one.
  boost::asio::post(io_context_, [this, now = GetMonotonicTime(), sequence = timer_sequence_] {
    boost::asio::post(io_context_, [this, now, sequence] { RunTimers(now, sequence); });
  });
}

void Reactor::RunTimers(TimePoint max_deadline, uint64_t max_sequence) {
  while (!timers_.empty() && timers_.front().deadline <= max_deadline &&
         timers_.front().sequence <= max_sequence) {
    std::ranges::pop_heap(timers_, ExpiresLater);
    const Task task = std::move(timers_.back().task);
    timers_.pop_back();
    task();
  }
  is_timer_run_pending_ = false;
  ArmAlarm();
}

}  // namespace spantree
