// Decides on a log member which payloads travel as streams: the leader streams the new entries of a
// large append request, and every member refers to the streamed payloads that it still caches.
// A stream holds only the body of an entry, since the leader adds the prefix to what a client has
// sent, and readers do not get it. Single-threaded.
#pragma once

#include "log/payload_exchange.h"
#include "log/subscriber_table.h"
#include "raft/raft.h"

namespace spantree {

struct EntryBody {
  std::string_view bytes;
  uint64_t hash = 0;
};

EntryBody GetEntryBody(const EntryHeader& header, std::string_view payload);
EntryBody GetEntryBody(const wire::LogEntry& entry);

class PayloadDistributor {
 public:
  PayloadDistributor(Rpc& rpc, FailureMonitor& monitor, const Raft& raft,
                     const RelayOptions& options)
      : runtime_(rpc.runtime()), raft_(raft), exchange_(rpc, monitor, options) {}

  PayloadExchange& exchange() { return exchange_; }
  const PayloadExchange& exchange() const { return exchange_; }
  SubscriberTable& subscribers() { return subscribers_; }

  // `range` holds a body with `body_hash`. If `is_proposed`, a client has sent it to the
  // members, and it is in no entry yet.
  void RecordReference(uint64_t body_hash, const wire::StreamRange& range, bool is_proposed);
  // Returns a recent, cached range that equals `body`, or null.
  const wire::StreamRange* FindReference(const EntryBody& body);
  // On the leader. Replaces bodies by references, after it has streamed the new ones.
  void ReplacePayloads(NodeId follower, wire::AppendRequest& request);

 private:
  struct Reference {
    wire::StreamRange range;
    bool is_proposed = false;
  };

  void StreamNewEntries(const wire::AppendRequest& request);
  // Returns true if the new `byte_count` bytes are to be streamed.
  bool RecordRoundBytes(uint64_t byte_count);
  void StreamBodies(std::span<const EntryBody> bodies, bool includes_subscribers);

  Runtime& runtime_;
  const Raft& raft_;
  PayloadExchange exchange_;
  SubscriberTable subscribers_;
  LogPosition last_sent_position_;
  TimePoint drain_time_ = TimePoint::min();   // When the recent rounds have left the bucket.
  std::map<uint64_t, Reference> references_;  // By body hash.
  std::deque<std::pair<uint64_t, wire::StreamRange>> recorded_;  // The same, oldest first.
  uint64_t recorded_bytes_ = 0;
};

}  // namespace spantree
