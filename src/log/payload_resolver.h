// Replaces the references in a proposal, an append request or a read reply by their payloads.
//
// It holds a message until the relays have delivered its chunks. Once they deliver none for the
// fetch delay, it fetches the rest from the message's source. So a failed relay costs that delay,
// and to the receiver's protocol the message is merely late or lost. Single-threaded.
#pragma once

#include "io/lifetime.h"
#include "io/rpc.h"
#include "log/chunk_cache.h"
#include "rpc/timeouts.h"

namespace spantree {

// `proposal` is a write or a delta.
std::string* GetProposedPayload(wire::Proposal& proposal);

class PayloadResolver {
 public:
  // Of the held messages. Their chunks are in the cache.
  static constexpr size_t kMaxHeldBytes = 16 << 20;

  PayloadResolver(Rpc& rpc, const Timeouts& timeouts, ChunkCache& cache)
      : rpc_(rpc), timeouts_(timeouts), cache_(cache) {}

  uint64_t fetched_bytes() const { return fetched_bytes_; }

  void AddChunk(Address sender, wire::PayloadChunk chunk);
  // `callback` gets `message` with all payloads, possibly at once, or UNAVAILABLE if a fetch fails,
  // or OVERLOADED beyond kMaxHeldBytes. The messages of one `source` keep their order.
  void ResolveMessage(Address source, wire::Message message, Callback<wire::Message> callback);
  bool HoldsMessageOf(Address source) const { return queues_.contains(source); }

 private:
  struct HeldMessage {
    wire::Message message;
    Callback<wire::Message> callback;
    uint64_t referenced_bytes = 0;
    size_t byte_count = 0;
  };
  // It is not empty, and its first message is incomplete.
  struct Queue {
    std::deque<HeldMessage> messages;
    uint64_t missing_bytes = UINT64_MAX;  // Of the first message.
    TimePoint progress_time;              // When missing_bytes last changed.
    TimePoint chunk_time;                 // When the source last sent a chunk.
    size_t fetched_count = 0;             // The first messages, which the open fetch is for.
    std::optional<Lifetime> fetch_lifetime;
    Lifetime lifetime;  // Of its timer.
  };

  uint64_t FindGaps(HeldMessage& held, wire::ChunkRequest& request) const;
  void DeliverMessages(Address source);
  void CheckProgress(Address source);
  void FetchChunks(Address source);
  void ScheduleFetchCheck(Address source);
  void FinishFetch(Address source);

  Rpc& rpc_;
  const Timeouts& timeouts_;
  ChunkCache& cache_;
  std::map<Address, Queue> queues_;
  size_t held_bytes_ = 0;
  uint64_t fetched_bytes_ = 0;
};

}  // namespace spantree
