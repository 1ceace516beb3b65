// Holds the long polls of a cell's shards, and decides when each slot replica gets its work. The
// order affects speed, never a result.
//
// A large attempt spends more messages to overlap its stages. The primaries advance while the cell
// finds the cuts; the cell classifies their changed links while they search; and the secondaries
// advance only after that, while the delta is planned and applied.
#pragma once

#include <map>
#include <set>

#include "cluster/epoch/merge_plan.h"
#include "cluster/epoch/payload_broadcaster.h"
#include "cluster/epoch/result_forwarder.h"
#include "cluster/epoch/shard_feed.h"

namespace spantree {

// A cell's current attempt, or the one that it expects.
struct AttemptState {
  std::optional<ResultForwarder> forwarder;  // Absent until the cuts are found.
  std::set<Slot> hedged_slots;
  bool is_large = false;
};

class WorkDispatcher {
 public:
  WorkDispatcher(EpochContext& context, AttemptState& state) : context_(context), state_(state) {}

  void HandleWorkRequest(const Caller& caller, wire::WorkRequest request);
  // Call it after a change of the AttemptState or the ForestState.
  void AnswerPollsWithWork() { AnswerPolls(state_.is_large); }

  // Divides an attempt's updates by slot while its cuts are found.
  void PartitionUpdates(Version from_version, Version version);
  // The cuts have been found.
  void StartAttempt();
  // The forwarder has a new result.
  void HandleResult();
  // Nothing waits for the shard node `node` any more.
  void HandleNodeFailure(NodeId node);
  std::vector<NodeId> ListWatchedNodes() const;
  // When `node` last got a search of this attempt.
  std::optional<TimePoint> FindDispatchTime(NodeId node) const;

  // Call it after each event.
  void AdvanceState();
  TimePoint GetDeadline() const { return expiry_time_; }

 private:
  struct Poll {
    Caller caller;
    wire::WorkRequest request;
    TimePoint expiry_time;
  };

  // True if the failure monitor would notice a failure before the next epoch's timeouts do. The
  // cell and its shards send probes only then.
  bool IsLongEpochPending() const;
  // Null until the shards can get both the attempt and its base.
  const Attempt* FindAttempt() const;
  bool IsDeferred(const wire::WorkRequest::Slot& replica) const;
  ShardFeed::Task ChooseTask(const wire::WorkRequest::Slot& replica) const;
  bool HasWork(const Poll& poll, bool is_eager) const;
  // Hedges the slots whose secondaries have reported that they lack a primary.
  void HedgeSlotsWithoutPrimary();
  void AnswerPolls(bool is_eager);
  void AnswerPoll(const Poll& poll);
  void SendOrders();

  EpochContext& context_;
  AttemptState& state_;
  ShardFeed feed_{context_.forest, context_.options.max_epoch_updates};
  RecentPollers pollers_;
  PayloadBroadcaster broadcaster_{context_, pollers_};
  std::map<NodeId, Poll> polls_;
  TimePoint expiry_time_ = TimePoint::max();  // No poll expires earlier.
  std::vector<WorkOrder> orders_;             // Of the current event.
  // The rest belongs to the current attempt.
  MergePlan merge_plan_;
  std::map<NodeId, TimePoint> dispatch_times_;
  bool have_primaries_finished_ = false;
};

}  // namespace spantree
