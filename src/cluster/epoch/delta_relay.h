// Sends a planned delta to the forest replicas, commits it, and decides whether the next epoch may
// start on it before the commit.
//
// A slot replica cannot undo a delta, so it reloads if it has followed one that loses. Three rules
// make that rare; none is needed for a correct result:
//   - A replica that has a delta serves no other attempt on its base, and commits it if its
//     coordinator does not.
//   - A cell that has served a competing coordinator on that base waits for the commit. A delta
//     therefore wins only with a replica of every slot that has not followed a loser.
//   - A coordinator with shards waits until another cell has the delta, since it may be isolated.
#pragma once

#include "cluster/epoch/cell.h"

namespace spantree {

class DeltaRelay {
 public:
  DeltaRelay(EpochContext& context, const Cell& cell) : context_(context), cell_(cell) {}

  // The base of `attempt` must be committed, since the receivers rely on that.
  void ProposeDelta(const wire::AttemptId& attempt, std::string payload);
  void HandleRequest(NodeId coordinator, const wire::EpochRequest& request);
  void HandleReceipt(const wire::AttemptId& attempt);
  void HandleCommitError(const std::shared_ptr<const DeltaRecord>& delta, const Error& error);
  // Call it after each event.
  void AdvanceState();
  TimePoint GetDeadline() const { return delta_ ? commit_time_ : TimePoint::max(); }

 private:
  void BroadcastProposal(const wire::Message& message);
  void StartCommit();

  EpochContext& context_;
  const Cell& cell_;
  std::shared_ptr<const DeltaRecord> delta_;  // The pending delta, until it is committed.
  wire::AttemptId attempt_;                   // Of `delta_`.
  TimePoint commit_time_;                     // TimePoint::max() during a call.
  bool has_sent_commit_ = false;
  bool awaits_receipt_ = false;
};

}  // namespace spantree
