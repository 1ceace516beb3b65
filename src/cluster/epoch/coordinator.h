// Drives epochs: it chooses where an epoch ends, gathers the cells' results until they cover the
// hash space, and plans the delta. The next attempt starts once that delta is committed and
// applied.
//
// Under a backlog the attempts are overlapped: the next one starts before the delta is planned
// (overlapped_planner.h). One that fails is not repeated, but replaced by an ordinary attempt.
#pragma once

#include "cluster/epoch/cell.h"
#include "cluster/epoch/coordinator_choice.h"
#include "cluster/epoch/delta_relay.h"
#include "cluster/epoch/epoch_limit.h"
#include "cluster/epoch/hedge_policy.h"
#include "cluster/epoch/overlapped_planner.h"

namespace spantree {

class Coordinator {
 public:
  // This node's `cell` finds the cuts, also if it has no shards.
  Coordinator(EpochContext& context, const Cell& cell, DeltaRelay& relay)
      : context_(context), cell_(cell), relay_(relay) {}

  void HandleRequest(NodeId coordinator, const wire::EpochRequest& request);
  void HandleCellResult(NodeId cell, wire::CellResult result);
  void HandleMessageLoss();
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
    wire::CriticalPath cell_path;                    // Of the last result.
    TimePoint result_time;                           // Of the last result.
    std::optional<OverlappedPlanner> planner;        // Replaces the members up to `payload`.
    std::vector<wire::CellResult> unmerged_results;  // Not yet passed to the executor.
    std::shared_ptr<Candidates> candidates = std::make_shared<Candidates>();  // The executor's.
    bool is_computing = false;
    std::optional<std::string> payload;  // The planned delta.
    bool is_large = false;
    bool has_hedged = false;
    bool has_recorded_hedges = false;
    Lifetime lifetime;
  };

  // An epoch from its proposal until the next attempt can start.
  struct ProposedEpoch {
    wire::AttemptId id;
    TimePoint start_time;
    CriticalPath path;
  };

  uint64_t GetUpdateLimit() const;
  uint64_t GetOverlappedUpdateLimit(uint64_t preceding_count) const;
  uint64_t CountWaitingUpdates(Version version) const;
  Version ChooseVersion(const ForestView& base) const;
  // The end of an epoch that overlaps that of `id`. Absent if fewer than `min_count` updates wait
  // for it, or if the epoch of `id` leaves it no memory.
  std::optional<Version> ChooseNextVersion(const wire::AttemptId& id, uint64_t min_count) const;
  // False while another coordinator competes, or after a failure.
  bool MayOverlap() const;
  void StartEpoch(const std::shared_ptr<const ForestView>& base, Version version);
  std::unique_ptr<Round> StartRound(wire::AttemptId id, std::string encoded_fragments = {});
  std::unique_ptr<Round> StartOverlappedRound(std::shared_ptr<OverlappedSearch> search);
  void DropObsoleteRounds();
  void AdvanceRound();
  void AdvanceOverlappedRound();
  void SendDueRequest(Round& round);
  void SendRequest(const wire::AttemptId& id, const ScatterGather::Request& due,
                   std::string encoded_fragments = {});
  void RecordHedges(Round& round);
  bool NeedsRequest(NodeId node) const;
  void MergeResults(std::shared_ptr<const Attempt> attempt);
  void ProposeDelta(const wire::AttemptId& id, std::string payload);
  void RecordProposedEpoch();

  EpochContext& context_;
  const Cell& cell_;
  DeltaRelay& relay_;
  CoordinatorChoice choice_{context_};
  EpochLimit limit_{context_.options.max_epoch_updates};
  // Present while the fragments of the first overlapped attempt on this base are computed.
  std::optional<std::pair<wire::AttemptId, Lifetime>> preparation_;
  std::unique_ptr<Round> round_;
  std::unique_ptr<Round> next_round_;  // Overlapped, while the delta of `round_` is planned.
  bool has_retried_ = false;           // Since the start of the last ordinary attempt.
  std::optional<ProposedEpoch> proposed_epoch_;
  // Of each node's last request or result. Shards can poll a replica that is no cell in this map.
  std::map<NodeId, TimePoint> contact_times_;
  HedgePolicy hedge_policy_;
  std::array<Duration, kPathStageNames.size()> path_durations_{};
  uint64_t planned_count_ = 0;
  uint64_t planned_update_count_ = 0;
  uint64_t overlapped_count_ = 0;
  uint64_t abandoned_overlap_count_ = 0;
  uint64_t fragment_bytes_ = 0;
  uint64_t hedge_count_ = 0;
  uint64_t late_slot_count_ = 0;
  uint64_t cut_count_ = 0;
  uint64_t delta_bytes_ = 0;
};

}  // namespace spantree
