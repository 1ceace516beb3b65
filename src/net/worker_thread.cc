#include "net/worker_thread.h"

#include <pthread.h>

#include "graph/malloc_arenas.h"
#include "graph/thread_priority.h"

namespace spantree {

void WorkerThread::Submit(Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return;
    tasks_.push_back(std::move(task));
  }
  condition_.notify_one();
  if (!thread_.joinable()) thread_ = std::thread([this] { RunTasks(); });
}

void WorkerThread::Stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  condition_.notify_one();
  if (thread_.joinable()) thread_.join();
  tasks_.clear();
}

void WorkerThread::RunTasks() {
  pthread_setname_np(pthread_self(), name_.c_str());
  RegisterMallocArena();
  if (is_background_) MoveThreadToBackground();
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_stopped_ || !tasks_.empty(); });
    if (is_stopped_) return;
    const Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace spantree
