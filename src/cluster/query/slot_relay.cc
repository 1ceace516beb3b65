#include "cluster/query/slot_relay.h"

#include "cluster/query/relay_tree.h"
#include "cluster/query/snapshot_query.h"

namespace spantree {
namespace {

constexpr Duration kMinForwardingDelay = std::chrono::milliseconds(2);
// A relay's own output is ready long before those of its subtrees.
constexpr Duration kMinTreeForwardingDelay = 2 * kSlotTaskTiming.retry_interval;
constexpr size_t kMaxSmallMergeBytes = 4 << 10;

}  // namespace

void SlotRelay::HandleRequest(NodeId origin, wire::SlotRequest request) {
  const std::map<NodeId, NodeId> next_hops = ChooseNextHops(
      *context_.node.map.GetPlacement(), context_.runtime.GetAddress().node, request);
  auto targets = std::exchange(*request.mutable_targets(), {});
  request.set_hop(wire::SlotRequest::FROM_RELAY);
  const auto shared_request = std::make_shared<const wire::SlotRequest>(std::move(request));
  if (shared_request->action() != wire::SlotRequest::RENEW) {
    const TimePoint now = context_.runtime.GetTime();
    const GatherRelay gather(
        shared_request->uses_relay_tree() ? kMinTreeForwardingDelay : kMinForwardingDelay, now);
    RelayedCall& call =
        calls_.try_emplace(shared_request->call_id(), RelayedCall{origin, shared_request, gather})
            .first->second;
    for (const auto& target : targets) {
      call.gather.AwaitResult(Slot(target.slot()), ReplicaRole::kPrimary);
      call.open_replicas[GetReplicaKey(target)] = {
          std::make_unique<NodeWatch>(context_.node.failure_monitor, next_hops.at(target.node())),
          now};
    }
    ScheduleHeartbeats();
  }
  std::map<NodeId, wire::SlotRequest> requests;
  for (auto& target : targets) {
    const NodeId next_hop = next_hops.at(target.node());
    wire::SlotRequest& node_request = requests.try_emplace(next_hop, *shared_request).first->second;
    if (next_hop != target.node()) {
      node_request.set_hop(wire::SlotRequest::TO_RELAY);
      node_request.set_is_from_relay(true);
    }
    *node_request.add_targets() = std::move(target);
  }
  for (auto& [node, node_request] : requests) {
    context_.SendSlotRequest(node, std::move(node_request));
  }
}

// A reply is a refusal, a heartbeat, or the output of all its replicas.
void SlotRelay::HandleReply(wire::SlotReply reply) {
  const uint64_t call_id = reply.call_id();
  const auto entry = calls_.find(call_id);
  if (entry == calls_.end()) return;
  RelayedCall& call = entry->second;
  const TimePoint now = context_.runtime.GetTime();
  if (reply.replicas(0).state() != wire::SlotReply::FINISHED) {
    reply.set_is_to_relay(call.request->is_from_relay());
    for (auto& replica : std::exchange(*reply.mutable_replicas(), {})) {
      const auto open = call.open_replicas.find(GetReplicaKey(replica));
      if (open != call.open_replicas.end()) open->second.contact_time = now;
      if (replica.state() == wire::SlotReply::REFUSED) *reply.add_replicas() = std::move(replica);
    }
    if (!reply.replicas().empty()) SendFinalReply(call.origin, std::move(reply));
    return;
  }
  bool is_new_slot = false;
  for (const auto& replica : reply.replicas()) {
    call.open_replicas[GetReplicaKey(replica)].watch.reset();
    is_new_slot |= call.gather.AddResult(Slot(replica.slot()), ReplicaRole::kPrimary, now);
  }
  reply.set_is_to_relay(call.request->is_from_relay());
  call.waiting_replies.push_back(std::move(reply));
  if (!is_new_slot || call.gather.GetDeadline() <= now) return ForwardReplies(call_id);
  context_.runtime.Schedule(call.gather.GetDeadline() - now,
                            [this, call_id] { ForwardReplies(call_id); });
}

void SlotRelay::ForwardReplies(uint64_t call_id) {
  const auto entry = calls_.find(call_id);
  if (entry == calls_.end() || entry->second.waiting_replies.empty()) return;
  RelayedCall& call = entry->second;
  call.gather.TakeDueForwarding(call.gather.GetDeadline());
  const NodeId origin = call.origin;
  const SlotFunction& function = GetSlotFunction(call.request->function());
  std::vector<wire::SlotReply> replies = std::exchange(call.waiting_replies, {});
  size_t output_bytes = 0;
  for (const wire::SlotReply& reply : replies) output_bytes += reply.output().size();
  const auto reservation = std::make_shared<MemoryReservation>(context_.MakeReservation());
  if (replies.size() > 1 && output_bytes > 0 && function.estimate_combine_bytes != nullptr &&
      reservation->TryResize(
          function.estimate_combine_bytes(call.request->shared_input(), output_bytes))) {
    // A later relay or the origin combines them instead.
    for (wire::SlotReply& reply : replies) SendFinalReply(origin, std::move(reply));
    return;
  }

  wire::SlotReply combined_reply;
  combined_reply.set_call_id(call_id);
  combined_reply.set_is_to_relay(call.request->is_from_relay());
  std::vector<std::string> outputs;
  for (wire::SlotReply& reply : replies) {
    combined_reply.mutable_replicas()->MergeFrom(reply.replicas());
    if (!reply.output().empty()) outputs.push_back(std::move(*reply.mutable_output()));
  }
  auto send_reply = [this, origin, reservation,
                     reply = std::move(combined_reply)](std::string output) mutable {
    reply.set_output(std::move(output));
    SendFinalReply(origin, std::move(reply));
  };
  if (outputs.size() <= 1) return send_reply(outputs.empty() ? "" : std::move(outputs.front()));
  auto combine = [&function, request = call.request, outputs = std::move(outputs)]() mutable {
    return CombineOutputs(function, request->shared_input(), std::move(outputs));
  };
  context_.RunWork(call.request->shared_input().size() + output_bytes <= kMaxSmallMergeBytes,
                   Lane::kCompute, std::move(combine), std::move(send_reply));
}

void SlotRelay::SendFinalReply(NodeId origin, wire::SlotReply reply) {
  if (const auto entry = calls_.find(reply.call_id()); entry != calls_.end()) {
    for (const auto& replica : reply.replicas()) {
      entry->second.open_replicas.erase(GetReplicaKey(replica));
    }
    if (entry->second.open_replicas.empty()) calls_.erase(entry);
  }
  context_.SendSlotReply(origin, std::move(reply));
}

void SlotRelay::SendHeartbeat(RelayedCall& call) {
  const TimePoint now = context_.runtime.GetTime();
  wire::SlotReply heartbeat;
  heartbeat.set_call_id(call.request->call_id());
  heartbeat.set_is_to_relay(call.request->is_from_relay());
  std::erase_if(call.open_replicas, [&](const auto& entry) {
    const auto& [slot, node] = entry.first;
    const auto& [watch, contact_time] = entry.second;
    const bool is_lost =
        watch && (watch->HasFailed() || now - contact_time >= kSlotTransferTimeout);
    wire::SlotReply::Replica& replica = *heartbeat.add_replicas();
    replica.set_slot(slot.value);
    replica.set_node(node);
    replica.set_state(is_lost ? wire::SlotReply::REFUSED : wire::SlotReply::PENDING);
    if (!is_lost) return false;
    replica.mutable_error()->set_code(wire::UNAVAILABLE);
    replica.mutable_error()->set_message(
        fmt::format("slot {} on node {} does not respond", slot.index(), node));
    return true;
  });
  if (call.request->action() == wire::SlotRequest::RUN) {
    context_.SendSlotReply(call.origin, std::move(heartbeat));
  }
}

void SlotRelay::ScheduleHeartbeats() {
  if (calls_.empty() || std::exchange(is_heartbeat_scheduled_, true)) return;
  context_.runtime.Schedule(kSlotHeartbeatInterval, [this] {
    is_heartbeat_scheduled_ = false;
    for (auto& [call_id, call] : calls_) SendHeartbeat(call);
    std::erase_if(calls_, [](const auto& entry) { return entry.second.open_replicas.empty(); });
    ScheduleHeartbeats();
  });
}

}  // namespace spantree
