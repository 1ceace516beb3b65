// Moves chunks along their routes, so that each node sends about one copy of a stream. A route is a
// list of groups. The sender passes a chunk to one relay of the first group, which forwards it to
// the rest of that group and to one relay of the next.
//
// A relay gets further chunks as it acknowledges earlier ones, so its share follows its speed, and
// a dead one loses at most one window. A slow node relays only if no other can. Nothing is sent
// twice: see log/payload_resolver.h. Single-threaded.
//
// Under load, a relay acknowledges only after its group has, and while few chunks await the next
// group. So the backlog of an overload stays at the source, and not in the sockets.
#pragma once

#include <deque>
#include <map>
#include <span>

#include "io/lifetime.h"
#include "io/rpc.h"
#include "rpc/failure_monitor.h"

namespace spantree {

wire::Message MakeChunkMessage(wire::PayloadChunk chunk);
// The first `relay_count` of `nodes` may relay.
wire::RelayGroup MakeRelayGroup(ServiceKind service, std::span<const NodeId> nodes,
                                size_t relay_count);

class PayloadRelay {
 public:
  // Per relay. It covers 100 MB/s over a round trip of 7 ms, and is all that a heartbeat queues
  // behind.
  static constexpr size_t kMaxUnacknowledgedChunks = 12;

  PayloadRelay(Rpc& rpc, FailureMonitor& monitor, size_t max_queue_bytes)
      : rpc_(rpc), monitor_(monitor), max_queue_bytes_(max_queue_bytes) {}

  // True while many chunks await the subscribers.
  bool HasSubscriberBacklog() const;
  // Sends `chunk` to a relay of the first group of its route.
  void SendChunk(wire::PayloadChunk chunk);
  // If `chunk` has a route, this service is its relay, and forwards and acknowledges it. Removes
  // the fields that apply to one hop.
  void ForwardChunk(const Caller& caller, wire::PayloadChunk& chunk);

 private:
  // The chunks for the groups of one service.
  struct Queue {
    std::deque<wire::PayloadChunk> chunks;
    size_t byte_count = 0;
    std::map<NodeId, size_t> unacknowledged_counts;  // No count is 0.
    size_t unacknowledged_count = 0;                 // Their sum.
    size_t next_relay_index = 0;
  };

  void SendToSlowNode(Address destination, const wire::PayloadChunk& chunk);
  void AcknowledgeRelayedChunk(const Caller& caller);
  void SendDueAcknowledgements();
  void SendQueuedChunks(ServiceKind service);
  std::optional<NodeId> ChooseRelay(Queue& queue, const wire::RelayGroup& group);

  Rpc& rpc_;
  FailureMonitor& monitor_;
  const size_t max_queue_bytes_;
  std::map<ServiceKind, Queue> queues_;
  size_t slow_node_bytes_ = 0;  // Sent to slow nodes, without a receipt so far.
  std::vector<Caller> unanswered_callers_;
  Lifetime lifetime_;
};

}  // namespace spantree
