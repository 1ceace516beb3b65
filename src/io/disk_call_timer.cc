#include "io/disk_call_timer.h"

namespace spantree {

DiskCallTimer::Call::Call(DiskCallTimer& timer) : timer_(timer) {
  const std::scoped_lock lock(timer_.mutex_);
  start_time_ = timer_.start_times_.insert(timer_.start_times_.end(), Clock::now());
}

DiskCallTimer::Call::~Call() {
  const std::scoped_lock lock(timer_.mutex_);
  timer_.busy_duration_ += Clock::now() - *start_time_;
  timer_.start_times_.erase(start_time_);
}

DiskActivity DiskCallTimer::GetActivity() const {
  using std::chrono::microseconds;
  const std::scoped_lock lock(mutex_);
  DiskActivity activity{.busy_duration = std::chrono::floor<microseconds>(busy_duration_)};
  if (!start_times_.empty()) {
    activity.stall_duration = std::chrono::floor<microseconds>(Clock::now() - start_times_.front());
  }
  return activity;
}

}  // namespace spantree
