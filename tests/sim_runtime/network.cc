#include "sim_runtime/network.h"

#include <algorithm>
#include <utility>

namespace spantree::sim {
namespace {

constexpr Duration kMinLocalLatency{5};
constexpr Duration kMaxLocalLatency{50};

uint64_t GetKey(Address address) {
  return (address.node << 8) | static_cast<uint8_t>(address.service);
}

}  // namespace

void Network::Send(Envelope envelope) {
  const Verdict verdict = filter_ ? filter_(envelope) : Verdict::kDeliver;
  if (verdict == Verdict::kHold) held_.push_back(envelope);
  if (verdict != Verdict::kDeliver) return;

  const NodePair nodes(envelope.sender.node, envelope.destination.node);
  if (nodes.first != nodes.second) {
    if (blocked_.contains(nodes) || random_.DrawBool(options_.loss_probability)) return;
    if (random_.DrawBool(options_.duplication_probability)) DeliverLate(envelope);
    if (random_.DrawBool(options_.delay_probability)) return DeliverLate(std::move(envelope));
  }
  DeliverInOrder(std::move(envelope));
}

void Network::AssignNodeId(NodeId machine_index, NodeId node_id) {
  node_ids_[machine_index] = node_id;
  machine_indexes_[node_id] = machine_index;
}

NodeId Network::GetNodeId(NodeId machine_index) const {
  const auto entry = node_ids_.find(machine_index);
  return entry == node_ids_.end() ? machine_index : entry->second;
}

NodeId Network::GetMachineIndex(NodeId node_id) const {
  const auto entry = machine_indexes_.find(node_id);
  return entry == machine_indexes_.end() ? node_id : entry->second;
}

void Network::Partition(std::span<const NodeId> left, std::span<const NodeId> right) {
  for (const NodeId left_node : left) {
    for (const NodeId right_node : right) {
      Block(left_node, right_node);
      Block(right_node, left_node);
    }
  }
}

void Network::ReleaseHeldMessages() {
  for (Envelope& envelope : std::exchange(held_, {})) DeliverInOrder(std::move(envelope));
}

void Network::DeliverInOrder(Envelope envelope) {
  const Duration latency = envelope.sender.node == envelope.destination.node
                               ? random_.DrawDuration(kMinLocalLatency, kMaxLocalLatency)
                               : random_.DrawDuration(options_.min_latency, options_.max_latency);
  Duration& arrival_time =
      last_arrival_times_[(GetKey(envelope.sender) << 32) | GetKey(envelope.destination)];
  arrival_time = std::max(arrival_time, events_.now() + latency);
  DeliverAfter(arrival_time - events_.now(), std::move(envelope));
}

void Network::DeliverLate(Envelope envelope) {
  DeliverAfter(options_.min_latency + random_.DrawDuration({}, options_.max_delay),
               std::move(envelope));
}

void Network::DeliverAfter(Duration delay, Envelope envelope) {
  events_.Schedule(delay, [this, envelope = std::move(envelope)]() mutable { deliver_(envelope); });
}

}  // namespace spantree::sim
