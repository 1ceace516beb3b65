// Grants a limited number of permits, in the order of the requests. Thread-safe.
#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "io/result.h"

namespace spantree {

class PermitQueue : public std::enable_shared_from_this<PermitQueue> {
 public:
  // Held until its last copy is destroyed.
  using Permit = std::shared_ptr<void>;

  PermitQueue(size_t permit_count, size_t max_waiting_count)
      : free_count_(permit_count), max_waiting_count_(max_waiting_count) {}

  // Calls `callback` on any thread with a permit, or at once with OVERLOADED if the queue is full.
  void AcquirePermit(Callback<Permit> callback) {
    std::unique_lock lock(mutex_);
    if (free_count_ > 0) {
      --free_count_;
      lock.unlock();
      callback(MakePermit());
    } else if (callbacks_.size() < max_waiting_count_) {
      callbacks_.push_back(std::move(callback));
    } else {
      lock.unlock();
      callback(Error{wire::OVERLOADED});
    }
  }

  bool HasFreePermit() {
    const std::scoped_lock lock(mutex_);
    return free_count_ > 0;
  }

 private:
  Permit MakePermit() {
    return {this, [self = shared_from_this()](void*) { self->ReleasePermit(); }};
  }

  void ReleasePermit() {
    std::unique_lock lock(mutex_);
    if (callbacks_.empty()) {
      ++free_count_;
      return;
    }
    const Callback<Permit> callback = std::move(callbacks_.front());
    callbacks_.pop_front();
    lock.unlock();
    callback(MakePermit());
  }

  std::mutex mutex_;
  size_t free_count_;
  const size_t max_waiting_count_;
  std::deque<Callback<Permit>> callbacks_;
};

}  // namespace spantree
