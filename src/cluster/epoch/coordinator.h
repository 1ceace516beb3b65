// Drives epochs: it chooses where an epoch ends, waits until the cells cover every slot, plans the
// delta and commits it.
//
// There is no election. Each delta names the coordinator of the next epoch, usually its own,
// and the others take over in turn if it fails or updates wait too long. The log commits a delta
// only on its base epoch, so two coordinators cost duplicate work and nothing else.
#pragma once

#include "cluster/epoch/cell.h"
#include "cluster/epoch/cell_directory.h"
#include "cluster/epoch/delta_relay.h"
#include "cluster/epoch/epoch_limit.h"
#include "cluster/epoch/failure_detector.h"

namespace spantree {

class Coordinator {
 public:
  Coordinator(Member& member, const ForestReplica& replica, Cell& cell, DeltaRelay& relay);

  // The replica has new updates or epochs.
  void HandleProgress();
  // The cell's attempt may cover further slots.
  void HandleCoverage();
  void HandleCellResult(NodeId cell, const wire::CellResult& result);
  // Node `coordinator` is collecting results on `base_epoch`.
  void HandleRival(NodeId coordinator, Epoch base_epoch);

  void FillReport(wire::ServiceReport& report) const;

 private:
  enum class Phase : uint8_t { kIdle, kAwaitingTakeover, kCollecting, kCommitting };

  Version ChooseVersion() const;
  uint64_t CountEpochUpdates() const { return ChooseVersion() - replica_.view()->GetVersion(); }
  NodeId GetIncumbent() const;
  void WatchIncumbent();
  void ScheduleTakeoverCheck();
  void TakeOverIfDue();
  void StartCollecting();
  void ScheduleRetry();
  void ScheduleHedge();
  std::vector<Slot> ListMissingSlots() const;
  void RequestResults(const std::vector<Slot>& hedged_slots, bool is_retry);
  void PlanAndCommit(const Attempt& attempt);
  void Commit(const DeltaRecord& delta);

  Member& member_;
  const ForestReplica& replica_;
  Cell& cell_;
  DeltaRelay& relay_;
  Epoch epoch_;  // The base epoch to which `phase_` and `lifetime_` apply.
  Phase phase_ = Phase::kIdle;
  TimePoint phase_start_time_;
  FailureDetector detector_;
  bool is_watching_incumbent_ = false;
  uint64_t awaited_update_count_ = 0;  // At the start of Phase::kAwaitingTakeover.
  CellDirectory directory_;
  EpochLimit limit_;
  // Of the last epoch for which this node collected results.
  Version base_version_;
  TimePoint collect_start_time_;
  bool is_hedge_scheduled_ = false;
  // Their primaries were late in the last epoch, so they are hedged from the start of the next.
  std::vector<Slot> late_slots_;
  CriticalPath path_;  // Of the epoch that is being committed.
  std::array<Duration, kPathStageNames.size()> path_durations_{};
  Duration collect_duration_{};
  Duration merge_duration_{};
  Duration plan_duration_{};
  Duration commit_duration_{};
  uint64_t planned_count_ = 0;
  uint64_t planned_update_count_ = 0;
  uint64_t handover_count_ = 0;
  uint64_t hedge_count_ = 0;
  uint64_t late_slot_count_ = 0;
  uint64_t cut_count_ = 0;
  uint64_t delta_bytes_ = 0;
  uint64_t failure_takeover_count_ = 0;
  uint64_t stall_takeover_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace spantree
