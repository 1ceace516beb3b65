// Sends a planned delta to the forest replicas, which apply it during its commit, and commits it.
//
// A replica that has a delta serves no other attempt on its base. If the coordinator fails before
// the commit, the replicas commit its delta in takeover order, so the epoch is not computed again.
// They start when the failure monitor knows, or after a timeout if the coordinator stays available.
#pragma once

#include "cluster/epoch/attempt.h"
#include "cluster/epoch/epoch_context.h"

namespace spantree {

class DeltaRelay {
 public:
  explicit DeltaRelay(EpochContext& context) : context_(context) {}

  // The base of `attempt` must be committed, since the receivers rely on that.
  void ProposeDelta(const wire::AttemptId& attempt, std::string payload);
  void HandleRequest(NodeId coordinator, const wire::EpochRequest& request);
  void HandleCommitError(const std::shared_ptr<const DeltaRecord>& delta, const Error& error);
  void HandleNodeFailure(NodeId node);
  std::vector<NodeId> ListWatchedNodes() const;
  // Call it after each event.
  void AdvanceState();
  TimePoint GetDeadline() const { return delta_ ? commit_time_ : TimePoint::max(); }

 private:
  std::vector<NodeId> ListReceivers() const;
  void BroadcastProposal(const wire::Message& message);
  void StartCommit();
  bool AwaitsCoordinator() const;

  EpochContext& context_;
  std::shared_ptr<const DeltaRecord> delta_;  // The pending delta, until it is committed.
  wire::AttemptId attempt_;                   // Of `delta_`.
  TimePoint commit_time_;                     // TimePoint::max() during a call.
  std::vector<NodeId> stream_receivers_;  // Of this coordinator's delta, until its first commit.
  bool has_sent_commit_ = false;
  std::optional<TimePoint> failure_time_;  // Of the coordinator of `delta_`.
};

}  // namespace spantree
