#include "cluster/epoch/payload_broadcaster.h"

#include "cluster/codec/shared_payloads.h"
#include "io/checksum.h"
#include "rpc/broadcast.h"

namespace spantree {

void PayloadBroadcaster::OmitPayloads(NodeId receiver, wire::WorkReply& work) {
  const std::vector<std::string*> payloads = ListSharedPayloads(work);
  for (size_t index = 0; index < payloads.size(); ++index) {
    const SentPayload* sent = BroadcastOnce(*payloads[index]);
    if (sent == nullptr || !std::ranges::binary_search(sent->receivers, receiver)) continue;
    wire::WorkReply::OmittedPayload& omitted = *work.add_omitted_payloads();
    omitted.set_index(index);
    omitted.set_checksum(sent->checksum);
    omitted.set_byte_count(payloads[index]->size());
    payloads[index]->clear();
  }
}

const PayloadBroadcaster::SentPayload* PayloadBroadcaster::BroadcastOnce(
    const std::string& payload) {
  const uint64_t checksum = ComputeChecksum(payload);
  const auto sent = std::ranges::find(sent_payloads_, checksum, &SentPayload::checksum);
  if (sent != sent_payloads_.end()) return &*sent;

  std::vector<NodeId> receivers = pollers_.ListNodes();
  std::erase(receivers, member_.node());
  // A broadcast takes as long as two copies.
  if (receivers.size() <= 2 ||
      payload.size() * (receivers.size() - 2) < member_.options().min_broadcast_saving_bytes) {
    return nullptr;
  }
  wire::Message message;
  message.mutable_cluster()->set_shared_payload(payload);
  Broadcast(member_.runtime(), receivers, ServiceKind::kShard, message);
  if (sent_payloads_.size() == kRecentSharedPayloadCount) sent_payloads_.pop_front();
  return &sent_payloads_.emplace_back(checksum, std::move(receivers));
}

}  // namespace spantree
