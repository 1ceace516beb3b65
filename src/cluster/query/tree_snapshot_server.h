// Holds the tree snapshots of a forest replica in memory, and publishes their views for reads.
//
// Every forest replica pins every snapshot. Each second, a replica with snapshots polls the next
// two replicas, which poll it in turn if they lack one. So a replica learns of the renewals and
// releases that it has missed, and copies a view that it lacks after a restart or as a new replica.
// One that is leaving polls all others, and stays until they have its snapshots or cannot copy
// them.
//
// The views are committed in the history of this service, which ends when that history changes
// (history/fenced_service.h). A version therefore names one tree on all replicas.
#pragma once

#include "cluster/query/tree_snapshot_copy.h"
#include "cluster/query/tree_snapshot_table.h"
#include "cluster/query/view_waiter.h"

namespace spantree {

class TreeSnapshotServer {
 public:
  TreeSnapshotServer(QueryContext& context, ViewWaiter& views, PublishedView& published_view)
      : context_(context), views_(views), published_view_(published_view) {}
  ~TreeSnapshotServer();

  void HandleRequest(const Caller& caller, const wire::TreeSnapshotRequest& request);
  // Discards the results of the earlier polls, which may precede a restart of another replica.
  void RestartPolling();
  // True while another replica is to copy a snapshot of this one, or has not been polled.
  bool IsAwaitingCopies() const;

 private:
  using SharedView = std::shared_ptr<const ForestView>;

  // A snapshot whose version is not pinned yet.
  struct Preparation {
    Version start_version;
    TimePoint deadline;
  };

  std::optional<Error> PrepareSnapshot(uint64_t snapshot_id);
  void PinSnapshot(const Caller& caller, const wire::TreeSnapshot& request);
  std::optional<Error> AddSnapshot(const wire::TreeSnapshot& request, const SharedView& view);
  void RenewSnapshots(const Caller& caller, const wire::TreeSnapshot& request);
  void FindSnapshots(const Caller& caller, const wire::TreeSnapshot& request);
  void ReleaseSnapshot(const Caller& caller, uint64_t snapshot_id);
  void ListSnapshots(const Caller& caller, const wire::TreeSnapshotRequest& request);
  // The snapshots with a view among `snapshot_ids`.
  wire::ClusterMessage EncodeSnapshots(std::span<const uint64_t> snapshot_ids) const;
  std::vector<uint64_t> ListHeldIds() const;
  // With snapshot_id 0, those of all snapshots at the version of `request`.
  std::vector<uint64_t> ListMatchingIds(const wire::TreeSnapshot& request) const;

  void PollNextReplicas();
  void PollReplica(NodeId node, std::vector<uint64_t> held_ids);
  void RecordPollResult(NodeId node, std::span<const uint64_t> held_ids,
                        const Result<wire::Message>& reply);
  void MergeReply(NodeId node, TimePoint request_time, const wire::TreeSnapshotReply& reply);
  bool CanStartCopy() const;
  void StartCopy(NodeId source, Version version);
  void FinishCopy(NodeId source, Version version, Result<SharedView> view);

  // For the views of the table and `view`.
  std::optional<Error> ReserveMemory(const ForestView& view);
  void ShrinkReservation();
  bool HasMemoryMargins(uint64_t margin_count) const;
  void DropOldestVersionIfMemoryIsShort();
  // Applies expiry times, and publishes the table. It follows every change.
  void PublishSnapshots();
  void ScheduleMaintenance();
  TimePoint GetTime() const { return context_.runtime.GetTime(); }

  QueryContext& context_;
  ViewWaiter& views_;
  PublishedView& published_view_;
  const uint64_t reset_count_ = context_.node.witness.reset_count();
  TreeSnapshotTable table_;
  MemoryReservation reservation_{context_.runtime.GetMemoryAccount(), MemoryUse::kSnapshot};
  std::map<uint64_t, Preparation> preparations_;  // By snapshot id.
  std::unique_ptr<TreeSnapshotCopy> copy_;        // Of the only version in table_ without a view.
  TimePoint next_copy_time_ = TimePoint::min();
  int failed_copy_count_ = 0;            // Since the last successful copy.
  std::set<NodeId> synchronized_nodes_;  // See PublishedSnapshots.
  TimePoint next_poll_time_ = TimePoint::min();
  bool is_maintenance_scheduled_ = false;
};

}  // namespace spantree
