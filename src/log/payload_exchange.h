// One service's part in the dissemination of large payloads, which docs/log.md describes: it sends,
// relays, caches and serves chunks. A payload takes this path only between processes. A member
// stores and acknowledges whole entries, so no result depends on it. Single-threaded.
#pragma once

#include "log/log_options.h"
#include "log/payload_relay.h"
#include "log/payload_resolver.h"

namespace spantree {

class PayloadExchange {
 public:
  PayloadExchange(Rpc& rpc, FailureMonitor& monitor, const RelayOptions& options)
      : rpc_(rpc),
        options_(options),
        cache_(options.max_cache_bytes),
        relay_(rpc, monitor, options.max_cache_bytes),
        resolver_(rpc, monitor.timeouts(), cache_) {}

  const RelayOptions& options() const { return options_; }
  ChunkCache& cache() { return cache_; }
  PayloadResolver& resolver() { return resolver_; }
  uint64_t GetFetchedBytes() const { return resolver_.fetched_bytes(); }
  bool HasSubscriberBacklog() const { return relay_.HasSubscriberBacklog(); }

  // While this is not 0, the chunks that start here also serve as heartbeats of that term.
  void SetLeaderTerm(uint64_t term) { leader_term_ = term; }

  // Divides `bytes` into the cached chunks of a new stream.
  wire::StreamRange CreateStream(std::string_view bytes);
  // Sends the cached chunks of `range` to the nonempty groups of `route`.
  void SendStream(const wire::StreamRange& range, std::initializer_list<wire::RelayGroup> route);
  // Sends them to one service, without a relay or flow control.
  void SendChunks(const wire::StreamRange& range, Address destination);
  // Returns false unless `message` is a chunk or a request for chunks.
  bool HandleMessage(const Caller& caller, wire::LogMessage& message);

 private:
  wire::PayloadChunk MakeChunk(const ChunkCache::Chunks::value_type& cached) const;

  Rpc& rpc_;
  const RelayOptions options_;
  ChunkCache cache_;
  PayloadRelay relay_;
  PayloadResolver resolver_;
  uint64_t leader_term_ = 0;
};

}  // namespace spantree
