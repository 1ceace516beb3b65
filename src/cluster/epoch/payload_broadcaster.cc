#include "cluster/epoch/payload_broadcaster.h"

namespace spantree {

void PayloadBroadcaster::OmitPayloads(WorkOrder& order) {
  // `index` is that of ListSharedPayloads.
  const auto omit_payload = [&](uint32_t index, std::shared_ptr<const SharedPayload>& payload) {
    const SentPayload* sent = BroadcastOnce(payload);
    if (sent == nullptr ||
        !std::ranges::binary_search(sent->receivers, order.caller.address.node)) {
      return;
    }
    wire::WorkReply::OmittedPayload& omitted = *order.reply.add_omitted_payloads();
    omitted.set_index(index);
    omitted.set_checksum(sent->checksum);
    omitted.set_byte_count(payload->bytes.size());
    payload.reset();
  };
  if (order.fragments) omit_payload(0, order.fragments);
  if (!order.splices.empty()) omit_payload(1, order.splices.back());
}

void PayloadBroadcaster::RemoveReceiver(NodeId node) {
  for (SentPayload& sent : sent_payloads_) std::erase(sent.receivers, node);
}

void PayloadBroadcaster::HandleNodeFailure(NodeId node) {
  for (SentPayload& sent : sent_payloads_) {
    const std::shared_ptr<const SharedPayload> payload = sent.payload.lock();
    if (std::erase(sent.receivers, node) > 0 && payload) BroadcastPayload(*payload, sent.receivers);
  }
}

void PayloadBroadcaster::BroadcastPayload(const SharedPayload& payload,
                                          std::vector<NodeId> receivers) {
  wire::Message message;
  message.mutable_cluster()->set_shared_payload(payload.bytes);
  context_.actions.emplace_back(
      BroadcastAction{std::move(receivers), ServiceKind::kShard, std::move(message)});
}

const PayloadBroadcaster::SentPayload* PayloadBroadcaster::BroadcastOnce(
    const std::shared_ptr<const SharedPayload>& payload) {
  const auto sent = std::ranges::find(sent_payloads_, payload->checksum, &SentPayload::checksum);
  if (sent != sent_payloads_.end()) return &*sent;

  std::vector<NodeId> receivers = pollers_.ListNodes();
  std::erase(receivers, context_.node);
  // A broadcast takes as long as two copies.
  if (receivers.size() <= 2 || payload->bytes.size() * (receivers.size() - 2) <
                                   context_.options.min_broadcast_saving_bytes) {
    return nullptr;
  }
  BroadcastPayload(*payload, receivers);
  if (sent_payloads_.size() == kRecentSharedPayloadCount) sent_payloads_.pop_front();
  return &sent_payloads_.emplace_back(payload->checksum, std::move(receivers), payload);
}

}  // namespace spantree
