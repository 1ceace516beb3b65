#include "cluster/query/slot_call.h"

#include "cluster/query/relay_tree.h"
#include "cluster/topology/cell_layout.h"

namespace spantree {
namespace {

// With uses_all_replicas, the wait for the other replicas after each slot has answered.
constexpr Duration kReplicaTimeout = std::chrono::milliseconds(250);
constexpr Duration kLateDuration = std::chrono::seconds(2);

}  // namespace

void SlotClient::HandleReply(NodeId sender, wire::SlotReply reply) {
  for (const auto& replica : reply.replicas()) late_times_.erase(replica.node());
  const auto entry = calls_.find(reply.call_id());
  if (entry != calls_.end()) entry->second->HandleReply(sender, std::move(reply));
}

void SlotClient::RenewSnapshots(uint64_t snapshot_id, const std::set<ReplicaKey>& replicas,
                                Duration lease, size_t relay_rank) {
  std::map<NodeId, wire::SlotRequest> requests;
  for (const auto& [slot, node] : replicas) {
    wire::SlotRequest::Target& target = *requests[ChooseRelay(node, relay_rank)].add_targets();
    target.set_slot(slot.value);
    target.set_node(node);
  }
  for (auto& [relay, request] : requests) {
    request.set_action(wire::SlotRequest::RENEW);
    request.set_snapshot_id(snapshot_id);
    request.set_lease_microseconds(lease.count());
    // Only link exports renew their snapshots.
    if (lease > Duration(0)) request.set_export_node(context_.runtime.GetAddress().node);
    request.set_hop(wire::SlotRequest::TO_RELAY);
    context_.SendSlotRequest(relay, std::move(request));
  }
}

NodeId SlotClient::ChooseRelay(NodeId shard, size_t rank) {
  if (shard == context_.runtime.GetAddress().node) return shard;
  const std::shared_ptr<const wire::Placement> placement = context_.node.map.GetPlacement();
  if (std::exchange(placement_, placement) != placement) relays_.clear();
  std::vector<NodeId>& relays = relays_[shard];
  if (relays.empty())
    relays = CellLayout(*placement, context_.node.options, shard).preferred_forests();
  for (size_t offset = 0; offset < relays.size(); ++offset) {
    const NodeId relay = relays[(rank + offset) % relays.size()];
    if (!context_.node.failure_monitor.IsFailed(relay)) return relay;
  }
  return shard;
}

bool SlotClient::IsLate(NodeId shard) const {
  const auto entry = late_times_.find(shard);
  return entry != late_times_.end() && context_.runtime.GetTime() - entry->second < kLateDuration;
}

SlotCall::SlotCall(SlotClient& client, wire::SlotRequest request, std::vector<Slot> slots,
                   const SlotCallOptions& options, Callback<SlotCallResult> callback)
    : client_(client),
      runtime_(client.context_.runtime),
      request_(std::move(request)),
      slots_(std::move(slots)),
      options_(options),
      callback_(std::move(callback)),
      gather_(options.timing, runtime_.GetTime(), slots_) {
  request_.set_call_id(runtime_.GetRandom());
  request_.set_hop(options.is_relayed ? wire::SlotRequest::TO_RELAY : wire::SlotRequest::DIRECT);
  client_.calls_[request_.call_id()] = this;
  for (const Slot slot : slots_) states_[slot].progress_time = runtime_.GetTime();
  for (wire::SlotRequest::Target& target : *request_.mutable_targets()) {
    SlotState& state = states_.at(Slot(target.slot()));
    state.replicas.push_back({std::move(target)});
  }
  request_.clear_targets();
  request_.set_uses_relay_tree(request_.shared_input().size() >= kMinRelayTreeInputBytes);

  RequestsByNode requests;
  for (auto& [slot, state] : states_) {
    for (Replica& replica : state.replicas) {
      AddTarget(replica, requests);
      if (!options.uses_all_replicas && !client_.IsLate(replica.target.node())) break;
    }
  }
  SendRequests(std::move(requests));
  request_.set_uses_relay_tree(false);  // A retry depends on fewer nodes.
  ScheduleTimer(gather_.GetDeadline());
}

void SlotCall::AddTarget(Replica& replica, RequestsByNode& requests) {
  const wire::SlotRequest::Target& target = replica.target;
  NodeId next_hop = target.node();
  if (options_.is_relayed) {
    next_hop = replica.send_count == 0 && target.has_relay()
                   ? target.relay()
                   : client_.ChooseRelay(target.node(), replica.send_count);
  }
  ++replica.send_count;
  replica.contact_time = runtime_.GetTime();
  replica.watch = std::make_unique<NodeWatch>(client_.context_.node.failure_monitor, next_hop);
  *requests.try_emplace(next_hop, request_).first->second.add_targets() = target;
}

void SlotCall::SendRequests(RequestsByNode requests) {
  for (auto& [node, request] : requests) {
    client_.context_.SendSlotRequest(node, std::move(request));
  }
}

void SlotCall::ScheduleTimer(TimePoint time) {
  if (time >= timer_time_) return;
  timer_time_ = time;
  timer_lifetime_.Renew();
  runtime_.Schedule(std::max(time - runtime_.GetTime(), Duration(0)),
                    timer_lifetime_.Guard([this] { HandleTimer(); }));
}

void SlotCall::HandleTimer() {
  const TimePoint now = runtime_.GetTime();
  timer_time_ = TimePoint::max();
  if (completion_deadline_) {
    return now >= *completion_deadline_ ? CompleteCall() : ScheduleTimer(*completion_deadline_);
  }
  if (const auto due = gather_.TakeDueRequest(slots_, now)) {
    RequestsByNode requests;
    for (const Slot slot : due->missing_slots) {
      SlotState& state = states_.at(slot);
      if (now - state.progress_time >= options_.slot_timeout) return FailCall(slot);
      const bool is_running =
          std::ranges::any_of(state.replicas, std::bind_front(&SlotCall::IsRunning, this));
      for (Replica& replica : state.replicas) {
        if (due->is_retry ? !is_running : replica.send_count == 0) AddTarget(replica, requests);
      }
    }
    SendRequests(std::move(requests));
  }
  ScheduleTimer(gather_.GetDeadline());
}

void SlotCall::HandleReply(NodeId sender, wire::SlotReply reply) {
  const TimePoint now = runtime_.GetTime();
  const size_t previous_finished_count = result_.replicas.size();
  for (wire::SlotReply::Replica& report : *reply.mutable_replicas()) {
    const Slot slot(report.slot());
    SlotState& state = states_.at(slot);
    const auto replica = std::ranges::find(
        state.replicas, report.node(), [](const Replica& entry) { return entry.target.node(); });
    if (replica == state.replicas.end() || replica->state == wire::SlotReply::FINISHED) continue;
    replica->state = report.state();
    replica->contact_time = now;
    if (report.state() == wire::SlotReply::PENDING) {
      state.progress_time = now;
    } else if (report.state() == wire::SlotReply::FINISHED) {
      const bool is_first = replica == state.replicas.begin();
      gather_.AddResult(slot, is_first ? ReplicaRole::kPrimary : ReplicaRole::kSecondary, now);
      report.set_relay(sender);
      result_.replicas.insert(is_first ? result_.replicas.begin() : result_.replicas.end(),
                              std::move(report));
    } else {
      state.refusal = DecodeWireError(report.error());
      // A replica that is loading may soon have a snapshot, but a lost one never returns.
      if (request_.action() == wire::SlotRequest::RUN &&
          std::ranges::count(state.replicas, wire::SlotReply::REFUSED, &Replica::state) ==
              std::ssize(state.replicas)) {
        return FailCall(slot);
      }
    }
  }
  if (result_.replicas.size() > previous_finished_count) {
    result_.outputs.push_back(std::move(*reply.mutable_output()));
  }
  if (!gather_.IsComplete()) return ScheduleTimer(gather_.GetDeadline());
  if (!AwaitsReplica()) return CompleteCall();
  if (!completion_deadline_) completion_deadline_ = now + kReplicaTimeout;
  ScheduleTimer(*completion_deadline_);
}

bool SlotCall::IsRunning(const Replica& replica) const {
  // A relay covers the transfers of its shards with its own heartbeats.
  const Duration timeout =
      options_.is_relayed ? options_.timing.retry_interval : kSlotTransferTimeout;
  return replica.watch && !replica.watch->HasFailed() &&
         replica.state != wire::SlotReply::REFUSED &&
         runtime_.GetTime() - replica.contact_time < timeout;
}

bool SlotCall::AwaitsReplica() const {
  return options_.uses_all_replicas && std::ranges::any_of(states_, [&](const auto& entry) {
           return std::ranges::any_of(entry.second.replicas, [&](const Replica& replica) {
             return (replica.state == wire::SlotReply::NO_REPLY ||
                     replica.state == wire::SlotReply::PENDING) &&
                    replica.watch && !replica.watch->HasFailed();
           });
         });
}

std::set<ReplicaKey> SlotCall::ListAskedReplicas() const {
  std::set<ReplicaKey> keys;
  for (const auto& [slot, state] : states_) {
    for (const Replica& replica : state.replicas) {
      if (replica.send_count > 0) keys.insert(GetReplicaKey(replica.target));
    }
  }
  return keys;
}

void SlotCall::FailCall(Slot slot) {
  const Error error = states_.at(slot).refusal.value_or(Error{
      wire::UNAVAILABLE, fmt::format("no replica of slot {} answered within {} ms", slot.index(),
                                     options_.slot_timeout / std::chrono::milliseconds(1))});
  std::exchange(callback_, nullptr)(error);
}

void SlotCall::CompleteCall() {
  for (const auto& [slot, state] : states_) {
    for (const Replica& replica : state.replicas) {
      if (replica.send_count > 0 && replica.state == wire::SlotReply::NO_REPLY) {
        client_.late_times_[replica.target.node()] = runtime_.GetTime();
      }
    }
  }
  std::exchange(callback_, nullptr)(std::move(result_));
}

}  // namespace spantree
