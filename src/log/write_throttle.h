// On the leader, delays large writes while a follower or the subscribers are about to fall behind.
//
// A client with a window of requests writes as fast as a majority stores. A slower node would leave
// the streams, and its catch-up would cost the members a further copy of everything. A node that
// has failed or is behind already delays nothing.
//
// The exception is a forest or slot replica in a bulk run. It reads slower than the streams flow,
// and the next run waits for it, so the writes slow down until it has caught up. Single-threaded.
#pragma once

#include "log/payload_exchange.h"
#include "log/subscriber_table.h"
#include "raft/raft.h"

namespace spantree {

class WriteThrottle {
 public:
  WriteThrottle(Runtime& runtime, FailureMonitor& monitor, const Raft& raft,
                const PayloadExchange& exchange, SubscriberTable& subscribers)
      : runtime_(runtime),
        monitor_(monitor),
        raft_(raft),
        exchange_(exchange),
        subscribers_(subscribers) {}

  // Runs `sequence_write` now or later. Large writes keep their order. A small one is never
  // delayed, and releases its predecessors in `session`, which is 0 for none.
  void AdmitWrite(SessionId session, size_t payload_bytes, Task sequence_write);

 private:
  struct DelayedWrite {
    SessionId session;
    size_t payload_bytes = 0;
    Task sequence_write;
  };

  bool IsCongested();
  bool IsSubscriberLeavingRun();
  void ReleaseWrite();
  void PollCongestion();

  Runtime& runtime_;
  FailureMonitor& monitor_;
  const Raft& raft_;
  const PayloadExchange& exchange_;
  SubscriberTable& subscribers_;
  TimePoint release_time_;
  std::deque<DelayedWrite> writes_;
  size_t byte_count_ = 0;
  bool is_polling_ = false;
  Lifetime lifetime_;
};

}  // namespace spantree
