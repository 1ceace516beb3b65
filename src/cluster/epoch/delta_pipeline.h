// Applies deltas to a forest on the executors of a runtime, in order. A proposed delta is
// applied during its commit, and discarded if the log commits another one. Only committed deltas
// change state().view and state().history.
#pragma once

#include <map>

#include "cluster/epoch/forest_state.h"
#include "cluster/epoch/maintained_forest.h"
#include "cluster/member/step_time.h"

namespace spantree {

// A delta with this payload keeps the tree and its version, and replaces the tour by the canonical
// one. A forest that is recomputed from the shards commits it, since the old tour is lost.
inline constexpr std::string_view kTourResetDelta;

class DeltaPipeline {
 public:
  // `on_progress` is called after each change of state(), and may call this object.
  DeltaPipeline(Runtime& runtime, std::unique_ptr<Forest> forest, const ClusterOptions& options,
                Task on_progress);

  const ForestState& state() const { return state_; }
  // Of the committed deltas that are not published yet.
  size_t GetQueueLength() const { return committed_deltas_.size(); }
  Epoch GetLastCommittedEpoch() const { return state_.view->GetEpoch() + GetQueueLength(); }

  // The deltas follow GetLastCommittedEpoch(), and the history has their updates after this call.
  void AddRecords(std::vector<UpdateRecord> updates, std::vector<DeltaRecord> deltas);
  // Also confirms the delta that leads to its base.
  void AddProposal(wire::DeltaProposal proposal);
  // Does nothing unless `delta` is the pending one.
  void ConfirmDelta(const std::shared_ptr<const DeltaRecord>& delta);
  // Attempts start only on committed views. If the pending delta leads to the base of `attempt`, it
  // is therefore published without waiting for the log.
  void ConfirmBase(const wire::AttemptId& attempt);
  // Continues with a committed forest to which no splice leads. Requires an empty queue.
  void RestartHistory(std::unique_ptr<Forest> forest, NodeId coordinator);

  // Until this call, deltas wait for an overdue rebuild even if the node has free memory, which its
  // other replicas may need to load.
  void FinishReplay() { is_replaying_ = false; }
  bool IsAwaitingRebuild() const { return forest_->IsAwaitingRebuild(); }

  // Returns a function that writes state().view once, on any thread.
  std::function<void(const BlockSink&)> PrepareCheckpoint() {
    return budget_.PrepareCheckpoint(state_.view);
  }

  // A slot is loading, so the history retains more splices for a while.
  void RetainSplices();
  // See EpochHistory::TrimEpochs.
  void TrimHistory(Version slot_version);
  // With `may_be_idle`, a forest without recent epochs is compacted further.
  void StartCompactionIfDue(bool may_be_idle);
  void FillReport(wire::ServiceReport& report) const;

 private:
  void ReplaceForest(std::unique_ptr<Forest> forest);
  void AdvanceState();
  void ResolvePendingEpoch();
  void StartNextDelta();
  void ApplyPendingDelta();
  // The first committed deltas that fit one job.
  size_t CountBatchableDeltas() const;
  void ReplayBatch(size_t delta_count);
  void RecordApplyTime(uint64_t change_count, Duration duration);
  void ResetTour();
  void FinishPendingEpoch(EncodedEpoch encoded);
  void PublishEpoch();

  Runtime& runtime_;
  const ClusterOptions& options_;
  const Task on_progress_;
  ForestState state_;
  ForestBudget budget_{runtime_.GetMemoryAccount()};
  std::optional<MaintainedForest> forest_;  // Always set. At the pending epoch, if there is one.
  std::deque<std::shared_ptr<const DeltaRecord>> committed_deltas_;
  std::map<Epoch, wire::DeltaProposal> proposals_;  // By base epoch.
  std::optional<wire::AttemptId>
      latest_attempt_;  // Of the highest base that is known to be committed.
  bool is_replaying_ = true;
  TimePoint retention_end_time_ = TimePoint::min();
  TimePoint encoding_end_time_;  // Of the pending epoch.
  TimePoint publication_time_;
  uint64_t tree_change_count_ = 0;
  uint64_t prepared_count_ = 0;
  uint64_t confirmed_count_ = 0;
  uint64_t discarded_count_ = 0;
  Duration apply_duration_{};
  StepTime apply_time_{wire::StepTime::APPLY};
  Duration commit_wait_duration_{};
  Lifetime pending_lifetime_;
};

}  // namespace spantree
