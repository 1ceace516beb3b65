// The recent payloads that cells have broadcast to this shard node, and then omit from their
// replies (cluster/epoch/payload_broadcaster.h).
#pragma once

#include <deque>
#include <optional>

#include "io/lifetime.h"
#include "io/runtime.h"

namespace spantree {

class PayloadCache {
 public:
  using WorkCallback = std::function<void(const wire::WorkReply*)>;

  explicit PayloadCache(Runtime& runtime) : runtime_(runtime) {}

  void AddPayload(std::string payload);
  // `callback` gets `work` with its omitted payloads, or null if one does not arrive in time. One
  // call may be open at a time.
  void CompleteWork(wire::WorkReply work, WorkCallback callback);
  // Ends the open call, if there is one, as its timeout would.
  void AbandonWork() {
    if (pending_) FinishWork();
  }

  void FillReport(wire::ServiceReport& report) const;

 private:
  struct Payload {
    uint64_t checksum = 0;
    std::string bytes;
  };
  struct PendingWork {
    wire::WorkReply work;
    WorkCallback callback;
    TimePoint start_time;
    Lifetime lifetime;
  };

  void InsertPayloads();
  void FinishWork();

  Runtime& runtime_;
  std::deque<Payload> payloads_;
  std::optional<PendingWork> pending_;
  uint64_t missed_count_ = 0;
  Duration wait_duration_{};
};

}  // namespace spantree
