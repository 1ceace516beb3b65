// Drives epochs: it chooses where an epoch ends, gathers the cells' results until they cover the
// hash space, and plans the delta. The next attempt starts once that delta is committed and
// applied.
#pragma once

#include "cluster/epoch/cell.h"
#include "cluster/epoch/coordinator_choice.h"
#include "cluster/epoch/delta_relay.h"
#include "cluster/epoch/epoch_limit.h"
#include "cluster/epoch/hedge_policy.h"

namespace spantree {

class Coordinator {
 public:
  // This node's `cell` finds the cuts, also if it has no shards.
  Coordinator(EpochContext& context, const Cell& cell, DeltaRelay& relay)
      : context_(context), cell_(cell), relay_(relay) {}

  void HandleRequest(NodeId coordinator, const wire::EpochRequest& request);
  void HandleCellResult(NodeId cell, wire::CellResult result);
  void HandleMessageLoss() {
    if (round_) round_->gather.ExpireRetryTimer(context_.now);
  }
  // Call it after each event.
  void AdvanceState();
  TimePoint GetDeadline() const;

  std::vector<NodeId> ListWatchedNodes() const;
  void FillReport(wire::ServiceReport& report) const;

 private:
  // This node's part in one attempt.
  struct Round {
    Round(wire::AttemptId attempt_id, ScatterGather::Timing timing, TimePoint now)
        : id(std::move(attempt_id)), start_time(now), gather(timing, now) {}

    wire::AttemptId id;
    TimePoint start_time;
    ScatterGather gather;
    CriticalPath path;                               // To the last result.
    std::vector<wire::CellResult> unmerged_results;  // Not yet passed to the executor.
    std::shared_ptr<Candidates> candidates = std::make_shared<Candidates>();  // The executor's.
    std::vector<Slot> hedged_slots;  // Of the last request.
    bool is_large = false;
    bool has_hedged = false;
    bool has_asked_all = false;  // All forest replicas have had the request.
    bool is_computing = false;
    std::optional<std::string> payload;  // The planned delta.
    Lifetime lifetime;
  };

  // An epoch from its proposal until the next attempt can start.
  struct ProposedEpoch {
    wire::AttemptId id;
    TimePoint start_time;
    CriticalPath path;
  };

  Version ChooseVersion(const ForestView& base) const;
  void StartRound(wire::AttemptId id);
  void AdvanceRound();
  void SendRequest(const ScatterGather::Request& due);
  bool HasUnavailableCell() const;
  bool NeedsRequest(NodeId node) const;
  void MergeResults(std::shared_ptr<const Attempt> attempt);
  void ProposeDelta();
  void RecordProposedEpoch();

  EpochContext& context_;
  const Cell& cell_;
  DeltaRelay& relay_;
  CoordinatorChoice choice_{context_};
  EpochLimit limit_{context_.options.max_epoch_updates};
  TimePoint epoch_end_time_;                 // Of the last epoch that this node has proposed.
  TimePoint start_time_ = TimePoint::max();  // Of the attempt that `limit_` delays.
  std::optional<Round> round_;
  std::optional<ProposedEpoch> proposed_epoch_;
  // Of each node's last request or result. Shards can poll a replica that is no cell in this map.
  std::map<NodeId, TimePoint> contact_times_;
  HedgePolicy hedge_policy_;
  std::array<Duration, kPathStageNames.size()> path_durations_{};
  uint64_t planned_count_ = 0;
  uint64_t planned_update_count_ = 0;
  uint64_t hedge_count_ = 0;
  uint64_t late_slot_count_ = 0;
  uint64_t cut_count_ = 0;
  uint64_t delta_bytes_ = 0;
};

}  // namespace spantree
