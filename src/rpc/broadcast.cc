#include "rpc/broadcast.h"

#include <algorithm>

#include "graph/check.h"

namespace spantree {

void Broadcast(Runtime& runtime, std::span<const NodeId> nodes, ServiceKind service,
               const wire::Message& message, size_t stripe_count) {
  if (stripe_count == 0) {
    for (const NodeId node : nodes) runtime.Send({node, service}, message);
    return;
  }
  stripe_count = std::min(stripe_count, nodes.size());
  const std::string bytes = message.SerializeAsString();
  const uint64_t id = runtime.GetRandom();
  const auto get_offset = [&](size_t index) { return bytes.size() * index / stripe_count; };
  for (size_t index = 0; index < stripe_count; ++index) {
    wire::Message envelope;
    wire::BroadcastStripe& stripe = *envelope.mutable_broadcast_stripe();
    stripe.set_message_id(id);
    stripe.set_service(static_cast<uint32_t>(service));
    stripe.mutable_nodes()->Assign(nodes.begin(), nodes.end());
    stripe.set_index(index);
    stripe.set_stripe_count(stripe_count);
    stripe.set_content(bytes.substr(get_offset(index), get_offset(index + 1) - get_offset(index)));
    runtime.Send({nodes[index], ServiceKind::kGateway}, std::move(envelope));
  }
}

void BroadcastRelay::HandleStripe(wire::BroadcastStripe stripe) {
  std::map<uint32_t, std::string>& stripes = GetMessage(stripe.message_id()).stripes;
  if (stripes.contains(stripe.index())) return;
  const NodeId self = runtime_.GetAddress().node;
  if (stripe.nodes().at(static_cast<int>(stripe.index())) == self) ForwardStripe(stripe);
  stripes[stripe.index()] = std::move(*stripe.mutable_content());
  if (stripes.size() < stripe.stripe_count()) return;

  std::string bytes;
  for (auto& [index, content] : stripes) bytes += std::exchange(content, {});
  wire::Message message;
  SPANTREE_CHECK(message.ParseFromString(bytes), "byte_count={}", bytes.size());
  runtime_.Send({self, static_cast<ServiceKind>(stripe.service())}, std::move(message));
}

BroadcastRelay::PartialMessage& BroadcastRelay::GetMessage(uint64_t id) {
  const auto found = std::ranges::find(messages_, id, &PartialMessage::id);
  if (found != messages_.end()) return *found;
  if (messages_.size() == kMaxMessageCount) messages_.pop_front();
  return messages_.emplace_back(id);
}

void BroadcastRelay::ForwardStripe(const wire::BroadcastStripe& stripe) {
  wire::Message envelope;
  *envelope.mutable_broadcast_stripe() = stripe;
  // Each node starts with its successor, so that no receiver gets all stripes at once.
  for (int distance = 1; distance < stripe.nodes_size(); ++distance) {
    const int index = (static_cast<int>(stripe.index()) + distance) % stripe.nodes_size();
    runtime_.Send({stripe.nodes(index), ServiceKind::kGateway}, envelope);
  }
}

}  // namespace spantree
