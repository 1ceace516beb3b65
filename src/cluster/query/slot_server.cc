#include "cluster/query/slot_server.h"

#include <ranges>
#include <set>

#include "cluster/codec/slot_query.h"
#include "cluster/query/slot_call.h"
#include "cluster/query/snapshot_query.h"
#include "cluster/topology/slot_table.h"

namespace spantree {

void SlotServer::HandleRequest(NodeId sender, wire::SlotRequest request, bool is_origin_local) {
  const ReplyRoute route{sender, request.hop() == wire::SlotRequest::FROM_RELAY, request.call_id()};
  const TimePoint now = context_.runtime.GetTime();
  if (request.action() == wire::SlotRequest::PIN) PinSlots(route, request);
  for (const wire::SlotRequest::Target& target : request.targets()) {
    const auto entry = pinned_slots_.find({request.snapshot_id(), Slot(target.slot())});
    if (entry == pinned_slots_.end()) continue;
    entry->second.expiry_time = now + Duration(request.lease_microseconds());
    if (request.has_export_node()) entry->second.export_node = request.export_node();
  }
  if (request.action() == wire::SlotRequest::RUN) {
    const auto shared_request = std::make_shared<const wire::SlotRequest>(std::move(request));
    for (const auto& target : shared_request->targets())
      RunTask(route, shared_request, target, is_origin_local);
  }
  ReleaseSnapshots([now](const PinnedSlot& pinned) { return pinned.expiry_time <= now; });
  ScheduleTick();
}

void SlotServer::PinSlots(const ReplyRoute& route, const wire::SlotRequest& request) {
  const uint64_t nonce = context_.runtime.GetRandom();
  std::vector<std::shared_ptr<SnapshotOrder>> orders;
  for (const wire::SlotRequest::Target& target : request.targets()) {
    const Slot slot(target.slot());
    const auto [entry, is_new] =
        pinned_slots_.try_emplace({request.snapshot_id(), slot}, PinnedSlot{nonce});
    entry->second.route = route;
    if (is_new) orders.push_back(orders_.AddOrder(slot, request.needs_labels()));
    if (entry->second.snapshot) ReportPin(entry->second);
  }
  if (orders.empty()) return;
  wire::Message message;
  message.mutable_cluster()->mutable_take_snapshots();
  context_.rpc.Call(
      {context_.runtime.GetAddress().node, ServiceKind::kShard}, std::move(message),
      kSlotRoundTimeout, [this, orders, nonce, request](const Result<wire::Message>& reply) {
        for (const auto& order : orders) {
          FinishPin(request, order->slot, nonce, reply ? std::move(order->snapshot) : nullptr);
        }
      });
}

void SlotServer::FinishPin(const wire::SlotRequest& request, Slot slot, uint64_t nonce,
                           std::shared_ptr<SlotSnapshot> snapshot) {
  const SlotKey key(request.snapshot_id(), slot);
  const auto entry = pinned_slots_.find(key);
  if (entry == pinned_slots_.end() || entry->second.nonce != nonce) return;
  uint64_t byte_count = 0;
  for (const auto& [other_key, other] : pinned_slots_) {
    // One query may exceed the budget.
    if (other.snapshot && other_key.first != key.first) byte_count += other.snapshot->byte_count();
  }
  MemoryReservation reservation = context_.MakeReservation();
  const bool has_memory = snapshot && byte_count <= context_.budgets.snapshot_bytes &&
                          !reservation.TryResize(snapshot->byte_count());
  if (!snapshot) {
    RefuseRequest(entry->second.route, slot, {wire::UNAVAILABLE, "the replica is loading"});
  } else if (byte_count > 0 && !has_memory) {
    RefuseRequest(
        entry->second.route, slot,
        {wire::OVERLOADED, fmt::format("other queries hold {} bytes of snapshots", byte_count)});
  } else {
    const std::string& input =
        std::ranges::find(request.targets(), slot.value, &wire::SlotRequest::Target::slot)->input();
    if (!input.empty() && snapshot->initial_state().version() == request.version()) {
      // No lane has the snapshot yet, so it needs no lock.
      entry->second.output = GetSlotFunction(request.function())
                                 .run(*snapshot, request.shared_input(), input, context_.runtime);
    }
    entry->second.snapshot = std::move(snapshot);
    entry->second.reservation = std::move(reservation);
    return ReportPin(entry->second);
  }
  pinned_slots_.erase(entry);
}

void SlotServer::ReportPin(const PinnedSlot& pinned) {
  wire::SlotReply::Replica replica;
  *replica.mutable_snapshot() = pinned.snapshot->initial_state();
  replica.mutable_snapshot()->set_nonce(pinned.nonce);
  SendReply(pinned.route, pinned.snapshot->slot(), wire::SlotReply::FINISHED, std::move(replica),
            pinned.output);
}

void SlotServer::RunTask(const ReplyRoute& route,
                         const std::shared_ptr<const wire::SlotRequest>& request,
                         const wire::SlotRequest::Target& target, bool is_origin_local) {
  static constexpr std::string_view kLostSnapshot =
      "the snapshot is lost, because the node has restarted, its memory is full, or a lease has "
      "ended";
  const Slot slot(target.slot());
  const auto entry = pinned_slots_.find({request->snapshot_id(), slot});
  if (entry == pinned_slots_.end() || entry->second.nonce != target.snapshot().nonce()) {
    return RefuseRequest(route, slot, {wire::UNAVAILABLE, std::string(kLostSnapshot)});
  }
  const SlotKey task_key(request->call_id(), slot);
  if (!pending_tasks_.insert_or_assign(task_key, route).second) return;

  const SlotFunction& function = GetSlotFunction(request->function());
  // A full node grants one overdraft, so a query must not need two reservations at once. That of
  // the query's origin includes the searches on its own node.
  const bool needs_reservation = function.estimate_run_bytes != nullptr && !is_origin_local;
  if (needs_reservation) {
    // The task's reservation replaces those of the snapshots, which snapshot_bytes still limits.
    for (auto& [key, pinned] : pinned_slots_) {
      if (key.first == request->snapshot_id()) pinned.reservation.reset();
    }
  }
  // A task whose snapshot is released while it waits does not run.
  auto run = [&runtime = context_.runtime, &function, request, &target, needs_reservation,
              weak_snapshot = std::weak_ptr(entry->second.snapshot)]() -> Result<std::string> {
    const std::shared_ptr<SlotSnapshot> snapshot = weak_snapshot.lock();
    if (!snapshot) return Error{wire::UNAVAILABLE, std::string(kLostSnapshot)};
    // A delayed duplicate of an earlier task may run on another lane.
    const std::scoped_lock lock(snapshot->mutex());
    if (!snapshot->Advance(*request, target))
      return Error{wire::UNAVAILABLE, std::string(kLostSnapshot)};
    MemoryReservation reservation(runtime.GetMemoryAccount(), MemoryUse::kQuery);
    if (needs_reservation) {
      const std::optional<Error> refusal = reservation.TryResize(
          function.estimate_run_bytes(*snapshot, request->shared_input(), target.input()));
      if (refusal) return *refusal;
    }
    return function.run(*snapshot, request->shared_input(), target.input(), runtime);
  };
  wire::SlotReply::Replica replica;
  replica.mutable_snapshot()->set_nonce(entry->second.nonce);
  replica.mutable_snapshot()->set_version(request->version());
  replica.mutable_snapshot()->set_epoch(request->epoch());
  replica.mutable_snapshot()->set_tour_hash(request->tour_hash());
  context_.ComputeOnLane(
      function.lane, std::move(run), [this, task_key, replica](Result<std::string> output) {
        const ReplyRoute latest_route = pending_tasks_.extract(task_key).mapped();
        if (!output) {
          return RefuseRequest(latest_route, task_key.second, output.error());
        }
        SendReply(latest_route, task_key.second, wire::SlotReply::FINISHED, replica,
                  std::move(*output));
      });
}

void SlotServer::ScheduleTick() {
  if (pinned_slots_.empty() || std::exchange(is_tick_scheduled_, true)) return;
  context_.runtime.Schedule(kSlotHeartbeatInterval, [this] {
    is_tick_scheduled_ = false;
    for (const auto& [key, route] : pending_tasks_)
      SendReply(route, key.second, wire::SlotReply::PENDING);
    const TimePoint now = context_.runtime.GetTime();
    ReleaseSnapshots([now](const PinnedSlot& pinned) { return pinned.expiry_time <= now; });
    ReleaseSupersededSnapshots();
    RequestSpoolingIfLeaving();
    ScheduleTick();
  });
}

void SlotServer::RequestSpoolingIfLeaving() {
  const auto placement = context_.node.map.GetPlacement();
  for (const auto& [key, pinned] : pinned_slots_) {
    if (!pinned.export_node) continue;
    handover_.RequestSpoolingIfLeaving(*pinned.export_node,
                                       FindSlotReplicas(*placement, key.second));
  }
}

bool SlotServer::HasAwaitedExport() const {
  return std::ranges::any_of(pinned_slots_ | std::views::values, [this](const PinnedSlot& pinned) {
    return pinned.export_node && handover_.IsAwaited(*pinned.export_node);
  });
}

// Otherwise a slow export would make the cluster refuse puts, or take the memory of a rebuild.
void SlotServer::ReleaseSupersededSnapshots() {
  std::map<std::weak_ptr<const void>, int64_t, std::owner_less<>> snapshot_counts;
  for (const auto& [key, pinned] : pinned_slots_) {
    if (!pinned.snapshot) continue;
    for (const auto& [table, byte_count] : pinned.snapshot->tables()) ++snapshot_counts[table];
  }
  std::set<std::weak_ptr<const void>, std::owner_less<>> kept_tables;
  context_.retained_slot_bytes = 0;
  ReleaseSnapshots([&](const PinnedSlot& pinned) {
    if (!pinned.snapshot) return false;
    uint64_t total_bytes = 0;
    uint64_t replaced_bytes = 0;
    uint64_t retained_bytes = context_.retained_slot_bytes;
    for (const auto& [table, byte_count] : pinned.snapshot->tables()) {
      total_bytes += byte_count;
      if (table.expired() || table.use_count() > snapshot_counts.at(table)) continue;
      replaced_bytes += byte_count;
      if (!kept_tables.contains(table)) retained_bytes += byte_count;
    }
    // A part of the base has a third of the links. The small tiers are replaced in most epochs.
    if (4 * replaced_bytes <= total_bytes) return false;
    if (context_.IsMemoryFull() ||
        !context_.CanRetainArrays(retained_bytes + context_.retained_forest_bytes)) {
      return true;
    }
    context_.retained_slot_bytes = retained_bytes;
    for (const auto& [table, byte_count] : pinned.snapshot->tables()) kept_tables.insert(table);
    return false;
  });
}

void SlotServer::ReleaseSnapshots(const std::function<bool(const PinnedSlot&)>& predicate) {
  std::vector<std::shared_ptr<SlotSnapshot>> snapshots;
  std::erase_if(pinned_slots_, [&](const auto& entry) {
    if (!predicate(entry.second)) return false;
    snapshots.push_back(entry.second.snapshot);
    return true;
  });
  if (snapshots.empty()) return;
  // The lanes of the queries have a lower priority, and a backlog when memory is short.
  context_.runtime.RunInBackground(Lane::kIndex, [snapshots = std::move(snapshots)] {}, [] {});
}

void SlotServer::SendReply(const ReplyRoute& route, Slot slot, wire::SlotReply::State state,
                           wire::SlotReply::Replica replica, std::string output) {
  replica.set_slot(slot.value);
  replica.set_node(context_.runtime.GetAddress().node);
  replica.set_state(state);
  wire::SlotReply reply;
  reply.set_call_id(route.call_id);
  reply.set_is_to_relay(route.is_relay);
  *reply.add_replicas() = std::move(replica);
  reply.set_output(std::move(output));
  context_.SendSlotReply(route.node, std::move(reply));
}

void SlotServer::RefuseRequest(const ReplyRoute& route, Slot slot, Error error) {
  error.message = fmt::format("slot {} on node {}: {}", slot.index(),
                              context_.runtime.GetAddress().node, error.message);
  wire::SlotReply::Replica replica;
  *replica.mutable_error() = EncodeWireError(error);
  SendReply(route, slot, wire::SlotReply::REFUSED, std::move(replica));
}

}  // namespace spantree
