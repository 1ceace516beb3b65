// A forest replica's part in an epoch: it hands the attempt to the shards that poll it, classifies
// and merges their results, and forwards them to whichever coordinators asked.
//
// A cell has one attempt at a time. Of rival attempts on one base epoch the highest version wins,
// so that all cells and coordinators converge on the same one.
//
// After an idle period a cell starts the attempt at the first request by itself, which saves the
// hop from the coordinator.
#pragma once

#include "cluster/epoch/result_forwarder.h"
#include "cluster/epoch/work_dispatcher.h"

namespace spantree {

class Cell {
 public:
  // `on_coverage` is called when the attempt may cover further slots.
  Cell(Member& member, const ForestReplica& replica, Task on_coverage);

  // Null unless there is an attempt on the current epoch.
  const Attempt* attempt() const { return state_.attempt.get(); }
  // True until a coordinator requests an attempt on the base epoch of this one.
  bool is_anticipated_attempt() const { return is_anticipated_attempt_; }
  // From the request of the attempt to the last result that covered a slot.
  const CriticalPath& result_path() const { return result_path_; }
  bool is_large_attempt() const { return state_.is_large; }

  // Of the highest attempt that any coordinator has requested on the current epoch, or 0.
  uint64_t CountRequestedUpdates() const;

  // For this node's coordinator. Starts that attempt as soon as the replica has its base epoch and
  // its updates. The attempt of another coordinator also needs a shard that polls this cell.
  void RequestOwnAttempt(const wire::EpochRequest& request);
  // The replica has new updates or epochs.
  void HandleProgress();
  void AdvanceIdleShards() { dispatcher_.AdvanceIdleShards(); }

  void HandleEpochRequest(NodeId coordinator, const wire::EpochRequest& request);
  void HandleCellResult(const wire::CellResult& result);
  void HandleWorkRequest(const Caller& caller, wire::WorkRequest request);
  void HandleSlotResult(NodeId shard, const wire::SlotResult& result);
  void HandleLabelRequest(const Caller& caller, const wire::LabelRequest& request);

  void FillReport(wire::ServiceReport& report) const;

 private:
  void RequestAttempt(const wire::EpochRequest& request);
  void AnticipateAttempt();
  bool IsLargeAttempt(Version version) const;
  void StartAttempt();
  void ApplyHedges();
  void ForwardResults();

  Member& member_;
  const ForestReplica& replica_;
  const Task on_coverage_;
  ShardFeed feed_;
  AttemptState state_;  // Its hedged slots are on the base epoch of `requested_attempt_`.
  WorkDispatcher dispatcher_{member_, replica_, feed_, state_};
  ResultForwarder forwarder_{member_};
  std::pair<Epoch, Version> requested_attempt_;  // The highest so far.
  std::optional<Epoch> own_base_epoch_;
  std::optional<TimePoint> last_poll_time_;
  TimePoint request_time_;  // Of `requested_attempt_`.
  CriticalPath cut_path_;   // From then until the cuts were found.
  CriticalPath result_path_;
  TimePoint attempt_start_time_;
  TimePoint attempt_end_time_;
  uint64_t last_cut_count_ = 0;
  bool is_anticipated_attempt_ = false;
  bool is_forwarding_scheduled_ = false;
  uint64_t attempt_count_ = 0;
  Duration cut_duration_{};
  Duration classify_duration_{};
  Lifetime forwarding_lifetime_;
};

}  // namespace spantree
