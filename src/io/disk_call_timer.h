// Times the blocking calls of one directory, so that other threads can detect one that hangs.
#pragma once

#include <list>
#include <mutex>

#include "io/file_system.h"

namespace spantree {

// Thread-safe.
class DiskCallTimer {
 public:
  using Clock = std::chrono::steady_clock;

  // A call is in progress from the construction to the destruction of this object.
  class Call {
   public:
    explicit Call(DiskCallTimer& timer);
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call();

   private:
    DiskCallTimer& timer_;
    std::list<Clock::time_point>::iterator start_time_;
  };

  DiskActivity GetActivity() const;

 private:
  mutable std::mutex mutex_;
  std::list<Clock::time_point> start_times_;  // Of the calls in progress, in ascending order.
  Clock::duration busy_duration_{};
};

}  // namespace spantree
