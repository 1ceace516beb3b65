// Holds the long polls of a cell's shards, and decides when each slot replica gets its work. The
// order affects speed, never a result.
//
// A large attempt spends more messages to overlap its stages. The primaries advance while the cell
// finds the cuts; the cell classifies their changed links while they search; and the secondaries
// advance only after that, while the coordinator plans.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "cluster/epoch/merge_plan.h"
#include "cluster/epoch/payload_broadcaster.h"
#include "cluster/epoch/shard_feed.h"

namespace spantree {

// A cell's current attempt, or the one that it expects.
struct AttemptState {
  std::unique_ptr<Attempt> attempt;  // Null until its cuts are found.
  std::set<Slot> hedged_slots;
  bool is_large = false;
};

class WorkDispatcher {
 public:
  WorkDispatcher(Member& member, const ForestReplica& replica, ShardFeed& feed,
                 const AttemptState& state)
      : member_(member), replica_(replica), feed_(feed), state_(state) {}

  void HandleWorkRequest(const Caller& caller, wire::WorkRequest request);
  // Call it after a change of the AttemptState.
  void AnswerPollsWithWork();
  // Between attempts, the shards would otherwise get the last epoch only when their polls expire.
  void AdvanceIdleShards();

  void StartAttempt();
  // When `node` last got a search of this attempt.
  std::optional<TimePoint> FindDispatchTime(NodeId node) const;
  // Returns true if `result` ends the last search of a primary, or of a secondary if it is from
  // one.
  bool FinishSearch(const wire::SlotResult& result);

 private:
  struct Poll {
    Caller caller;
    wire::WorkRequest request;
  };

  bool IsDeferred(const wire::WorkRequest::Slot& replica) const;
  // `request` without the deferred replicas.
  wire::WorkRequest SelectReplicas(wire::WorkRequest request) const;
  bool HasWork(const Poll& poll) const;
  void AnswerPoll(const Poll& poll);

  Member& member_;
  const ForestReplica& replica_;
  ShardFeed& feed_;
  const AttemptState& state_;
  RecentPollers pollers_;
  PayloadBroadcaster broadcaster_{member_, pollers_};
  MergePlan merge_plan_;
  std::map<NodeId, TimePoint> dispatch_times_;
  std::map<NodeId, Poll> polls_;
  // The slots whose primaries, and the hedged slots whose secondaries, are searching for this cell.
  std::set<Slot> awaited_primaries_;
  std::set<Slot> awaited_secondaries_;
  bool have_primaries_finished_ = false;
  Lifetime lifetime_;
};

}  // namespace spantree
