// Sends one update stream through one session. An update is drawn only when the session's pipeline
// has room, so a backlog takes no memory and is sent in larger requests.
#pragma once

#include <deque>

#include "bench/worker.h"
#include "workload/workload.h"

namespace spantree::bench {

struct BatchOptions {
  uint32_t interval_ms = 5;  // The least time between two requests without a backlog.
  uint32_t max_update_count = 10'000;
};

class Writer : public Worker {
 public:
  // Follows log.schedule and records requests and errors in `log`.
  Writer(RunState& state, ClientOptions client_options, BatchOptions batch_options,
         std::unique_ptr<workload::UpdateStream> stream, WriterLog& log);

 private:
  Duration SendDueOperations(Duration now) override;
  bool CanSendRequest(uint64_t backlog_count, Duration now) const;
  void SendRequest(uint32_t update_count, Duration now);

  const BatchOptions batch_options_;
  const std::unique_ptr<workload::UpdateStream> stream_;
  WriterLog& log_;
  std::vector<Update> updates_;
  uint64_t sent_count_ = 0;
  std::deque<Duration> pending_send_times_;
};

}  // namespace spantree::bench
