// A forest replica's part in an attempt: it finds the cuts, hands them to the shards that poll it,
// and forwards their merged results to whichever coordinators asked.
//
// A cell has one attempt at a time. Of competing attempts on one base the highest version wins, so
// that all cells and coordinators converge on the same one.
//
// After an idle period a cell starts the attempt at the first request by itself, which saves the
// hop from the coordinator.
#pragma once

#include "cluster/epoch/work_dispatcher.h"

namespace spantree {

class Cell {
 public:
  explicit Cell(EpochContext& context) : context_(context) {}

  // Null until the cuts are found.
  std::shared_ptr<const Attempt> GetAttempt() const {
    return state_.forwarder ? state_.forwarder->attempt() : nullptr;
  }
  // The highest version that a coordinator has requested on the current base.
  std::optional<Version> FindRequestedVersion() const;
  // See WorkDispatcher.
  bool IsLargeAttempt(uint64_t update_count) const;

  // The ForestState has changed.
  void HandleProgress();
  void HandleRequest(NodeId coordinator, const wire::EpochRequest& request);
  void HandleWorkRequest(const Caller& caller, wire::WorkRequest request);
  void HandleSlotResult(NodeId shard, wire::SlotResult result);
  void HandleNodeFailure(NodeId node) { dispatcher_.HandleNodeFailure(node); }
  std::vector<NodeId> ListWatchedNodes() const { return dispatcher_.ListWatchedNodes(); }
  // Call it after each event.
  void AdvanceState();
  TimePoint GetDeadline() const;

  void FillReport(wire::ServiceReport& report) const;

 private:
  // The highest attempt of one coordinator.
  struct Request {
    wire::AttemptId id;
    TimePoint arrival_time;
    std::set<Slot> hedged_slots;
    bool is_assumed = false;  // The coordinator has not sent it.
  };

  bool HasShards() const;
  bool HasRequestSinceBase() const;
  bool IsOnBase(const Request& request) const { return base_ && HasBase(request.id, *base_); }
  void ChangeBase(std::shared_ptr<const ForestView> base);
  void AnnounceShards();
  void AssumeRequest();
  void StartRequestedAttempt();
  void StartAttempt(const Request& request);
  void ApplyRequests();

  EpochContext& context_;
  AttemptState state_;
  WorkDispatcher dispatcher_{context_, state_};
  std::shared_ptr<const ForestView> base_;  // As of the last HandleProgress.
  TimePoint base_time_;                     // Of its last change.
  std::map<NodeId, Request> requests_;      // By coordinator.
  std::optional<Version> started_version_;  // Of the attempt on `base_`.
  std::optional<TimePoint> last_poll_time_;
  std::map<NodeId, TimePoint> poll_times_;  // By shard node.
  CriticalPath cut_path_;                   // From the request until the cuts were found.
  uint64_t last_cut_count_ = 0;
  uint64_t attempt_count_ = 0;
  Lifetime cut_lifetime_;
};

}  // namespace spantree
