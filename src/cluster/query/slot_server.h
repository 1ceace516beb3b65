// A shard node's part in queries: it holds snapshots of the node's slot replicas under leases, and
// runs functions on them. The shard service only takes the snapshots.
#pragma once

#include "cluster/query/export_handover.h"
#include "cluster/slot/slot_snapshot.h"

namespace spantree {

class SlotServer {
 public:
  SlotServer(QueryContext& context, SnapshotOrders& orders, ExportHandover& handover)
      : context_(context), orders_(orders), handover_(handover) {}

  // With `is_origin_local`, the request belongs to a query that this node answers.
  void HandleRequest(NodeId sender, wire::SlotRequest request, bool is_origin_local);
  // See ExportHandover::IsAwaited.
  bool HasAwaitedExport() const;

 private:
  using SlotKey = std::pair<uint64_t, Slot>;  // With a snapshot_id or a call_id.

  struct ReplyRoute {
    NodeId node = 0;
    bool is_relay = false;
    uint64_t call_id = 0;
  };
  struct PinnedSlot {
    uint64_t nonce = 0;
    TimePoint expiry_time;
    ReplyRoute route;                        // Of the latest PIN.
    std::shared_ptr<SlotSnapshot> snapshot;  // Null until the shard service has taken it.
    std::string output;  // Of the task that came with the first PIN, if that has run.
    std::optional<MemoryReservation> reservation;  // For `snapshot`.
    std::optional<NodeId> export_node;  // The gateway, if the snapshot is that of a link export.
  };

  void PinSlots(const ReplyRoute& route, const wire::SlotRequest& request);
  void FinishPin(const wire::SlotRequest& request, Slot slot, uint64_t nonce,
                 std::shared_ptr<SlotSnapshot> snapshot);
  void ReportPin(const PinnedSlot& pinned);
  void RunTask(const ReplyRoute& route, const std::shared_ptr<const wire::SlotRequest>& request,
               const wire::SlotRequest::Target& target, bool is_origin_local);
  void ScheduleTick();
  void RequestSpoolingIfLeaving();
  void ReleaseSupersededSnapshots();
  // Frees the arrays on a lane.
  void ReleaseSnapshots(const std::function<bool(const PinnedSlot&)>& predicate);
  void SendReply(const ReplyRoute& route, Slot slot, wire::SlotReply::State state,
                 wire::SlotReply::Replica replica = {}, std::string output = "");
  void RefuseRequest(const ReplyRoute& route, Slot slot, Error error);

  QueryContext& context_;
  SnapshotOrders& orders_;
  ExportHandover& handover_;
  std::map<SlotKey, PinnedSlot> pinned_slots_;
  std::map<SlotKey, ReplyRoute> pending_tasks_;
  bool is_tick_scheduled_ = false;
};

}  // namespace spantree
