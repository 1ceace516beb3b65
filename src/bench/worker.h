// The base of writers and readers: a thread's event loop, its client, and the clock of the run.
#pragma once

#include <algorithm>
#include <atomic>
#include <utility>

#include "bench/measurements.h"
#include "client/client.h"

namespace spantree::bench {

// Shared by all threads of a run. The start time is set before they start.
struct RunState {
  Duration GetElapsedTime() const {
    return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start_time);
  }
  void EndSchedule(Duration min_end_time = {}) {
    end_time = std::min(std::max(GetElapsedTime(), min_end_time), end_time.load());
  }
  bool IsRepricingVisible() const {
    return unacknowledged_repricing_count == 0 &&
           visible_version.load() >= repricing_version.load();
  }

  std::chrono::steady_clock::time_point start_time;
  std::atomic<Duration> end_time;  // No operation is scheduled from then on. It can only decrease.
  std::atomic<uint64_t> acknowledged_count = 0;
  std::atomic<uint64_t> answered_count = 0;
  std::atomic<Version> acknowledged_version;
  std::atomic<Version> visible_version;
  // The updates of the repricing without an acknowledgement, and the last version of the others.
  std::atomic<uint64_t> unacknowledged_repricing_count = 0;
  std::atomic<Version> repricing_version;
  std::atomic<size_t> active_writer_count = 0;
  std::atomic<bool> has_timed_out = false;  // Writers then only complete their pending requests.
};

inline void RaiseVersion(std::atomic<Version>& maximum, Version version) {
  Version current = maximum;
  while (current < version && !maximum.compare_exchange_weak(current, version)) {
  }
}

class Worker {
 public:
  virtual ~Worker() = default;

  // Returns after Stop.
  void Run();
  // Thread-safe.
  void Stop() { io_context_.stop(); }
  // How late the thread's timer fired. It is high if the generator itself lacks processor time.
  const Histogram& timer_delay() const { return timer_delay_; }

 protected:
  // Failed attempts are counted in `error_counts`.
  Worker(RunState& state, ClientOptions options, ErrorCounts& error_counts);

  // Sends what is due and returns the time of the next call.
  virtual Duration SendDueOperations(Duration now) = 0;

  RunState& state() { return state_; }
  Client& client() { return client_; }

 private:
  RunState& state_;
  boost::asio::io_context io_context_{1};
  Client client_;
  Histogram timer_delay_;
};

}  // namespace spantree::bench
