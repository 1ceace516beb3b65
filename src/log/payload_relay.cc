#include "log/payload_relay.h"

#include <ranges>

namespace spantree {
namespace {

// With fewer unacknowledged chunks, the receivers omit their receipts.
constexpr size_t kMinCongestedChunkCount = 6;
constexpr size_t kMaxSubscriberBacklogBytes = 2 << 20;
// Per relay. A slow node delays no burst up to this size. It still limits a longer stream, since it
// would otherwise fall behind and get everything twice.
constexpr size_t kMaxSlowNodeBacklogBytes = 2 << 20;

}  // namespace

wire::Message MakeChunkMessage(wire::PayloadChunk chunk) {
  wire::Message message;
  *message.mutable_log()->mutable_chunk() = std::move(chunk);
  return message;
}

wire::RelayGroup MakeRelayGroup(ServiceKind service, std::span<const NodeId> nodes,
                                size_t relay_count) {
  wire::RelayGroup group;
  group.set_service(static_cast<uint32_t>(service));
  group.mutable_nodes()->Assign(nodes.begin(), nodes.end());
  group.set_relay_count(relay_count);
  return group;
}

bool PayloadRelay::HasSubscriberBacklog() const {
  const auto queue = queues_.find(ServiceKind::kGateway);
  return queue != queues_.end() && queue->second.byte_count > kMaxSubscriberBacklogBytes;
}

void PayloadRelay::SendChunk(wire::PayloadChunk chunk) {
  const auto service = static_cast<ServiceKind>(chunk.route(0).service());
  Queue& queue = queues_[service];
  if (queue.byte_count >= max_queue_bytes_) return;
  queue.byte_count += chunk.content().size();
  queue.chunks.push_back(std::move(chunk));
  SendQueuedChunks(service);
}

void PayloadRelay::SendQueuedChunks(ServiceKind service) {
  for (Queue& queue = queues_[service]; !queue.chunks.empty(); queue.chunks.pop_front()) {
    const std::optional<NodeId> relay = ChooseRelay(queue, queue.chunks.front().route(0));
    auto& counts = queue.unacknowledged_counts;
    if (!relay && !counts.empty()) break;
    queue.byte_count -= queue.chunks.front().content().size();
    if (!relay) continue;  // All relays have failed.
    ++counts[*relay];
    queue.chunks.front().set_needs_receipts(++queue.unacknowledged_count >=
                                            kMinCongestedChunkCount);
    rpc_.Call({*relay, service}, MakeChunkMessage(std::move(queue.chunks.front())),
              2 * monitor_.timeouts().failure_timeout,
              lifetime_.Guard([=, this, &queue, &counts](const Result<wire::Message>&) {
                --queue.unacknowledged_count;
                if (--counts[*relay] == 0) counts.erase(*relay);
                SendQueuedChunks(service);
              }));
  }
  SendDueAcknowledgements();
}

// Rotates among the relays with the fewest unacknowledged chunks.
std::optional<NodeId> PayloadRelay::ChooseRelay(Queue& queue, const wire::RelayGroup& group) {
  std::optional<NodeId> relay;
  size_t min_count = kMaxUnacknowledgedChunks;
  const size_t first_index = queue.next_relay_index;
  const bool has_fast_relay = std::ranges::any_of(
      group.nodes() | std::views::take(group.relay_count()),
      [this](NodeId node) { return !monitor_.IsSlow(node) && !monitor_.IsFailed(node); });
  for (size_t index = first_index; index < first_index + group.relay_count(); ++index) {
    // Different senders start at different relays.
    const NodeId node = group.nodes(
        static_cast<int>((rpc_.runtime().GetAddress().node + index) % group.relay_count()));
    const auto entry = queue.unacknowledged_counts.find(node);
    const size_t count = entry == queue.unacknowledged_counts.end() ? 0 : entry->second;
    if (count >= min_count || monitor_.IsFailed(node)) continue;
    if (has_fast_relay && monitor_.IsSlow(node)) continue;
    min_count = count;
    relay = node;
    queue.next_relay_index = index + 1;
  }
  return relay;
}

void PayloadRelay::ForwardChunk(const Caller& caller, wire::PayloadChunk& chunk) {
  chunk.clear_leader_term();
  if (chunk.route().empty()) {
    if (caller.request_id != 0) rpc_.Reply(caller, {});
    return;
  }
  const auto route = std::exchange(*chunk.mutable_route(), {});
  const auto count_receipt =
      [this, caller, missing_count = std::make_shared<int>(route[0].nodes_size())](auto&&...) {
        if (--*missing_count == 0) AcknowledgeRelayedChunk(caller);
      };
  if (route.size() > 1) {
    wire::PayloadChunk next_chunk = chunk;
    next_chunk.mutable_route()->Assign(route.begin() + 1, route.end());
    SendChunk(std::move(next_chunk));
  }
  const Address self = rpc_.runtime().GetAddress();
  for (const NodeId node : route[0].nodes()) {
    if (node == self.node || monitor_.IsFailed(node)) {
      count_receipt();
    } else if (monitor_.IsSlow(node) && slow_node_bytes_ < kMaxSlowNodeBacklogBytes) {
      SendToSlowNode({node, self.service}, chunk);
      count_receipt();
    } else if (chunk.needs_receipts()) {
      rpc_.Call({node, self.service}, MakeChunkMessage(chunk), monitor_.timeouts().failure_timeout,
                lifetime_.Guard(count_receipt));
    } else {
      rpc_.runtime().Send({node, self.service}, MakeChunkMessage(chunk));
      count_receipt();
    }
  }
}

void PayloadRelay::SendToSlowNode(Address destination, const wire::PayloadChunk& chunk) {
  slow_node_bytes_ += chunk.content().size();
  rpc_.Call(destination, MakeChunkMessage(chunk), monitor_.timeouts().failure_timeout,
            lifetime_.Guard([this, byte_count = chunk.content().size()](auto&&...) {
              slow_node_bytes_ -= byte_count;
            }));
}

void PayloadRelay::AcknowledgeRelayedChunk(const Caller& caller) {
  unanswered_callers_.push_back(caller);
  SendDueAcknowledgements();
}

void PayloadRelay::SendDueAcknowledgements() {
  if (HasSubscriberBacklog()) return;
  for (const Caller& caller : unanswered_callers_) rpc_.Reply(caller, {});
  unanswered_callers_.clear();
}

}  // namespace spantree
