// The coordinator's computations for an epoch whose attempt is overlapped (forest/overlap.h). It
// plans the delta on one executor, and prepares the next epoch's attempt on another.
//
// Nothing outside the coordinator depends on its state, so it can be abandoned at any step.
#pragma once

#include "cluster/epoch/epoch_context.h"
#include "forest/overlap.h"
#include "io/lifetime.h"

namespace spantree {

// An overlapped attempt, from its preparation until its epoch is planned.
struct OverlappedSearch {
  wire::AttemptId id;
  std::vector<Update> updates;  // From the start version of `id`.
  NextUpdates resolved_updates;
  Fragments fragments;
  std::string encoded_fragments;
  // Only Lane::kOverlap uses these.
  std::vector<LabelledLink> certificates;
  CarriedLinks carried_links;
};

class OverlappedPlanner {
 public:
  using SearchCallback = std::function<void(std::shared_ptr<OverlappedSearch>)>;

  // Prepares the attempt that begins a series: no epoch lies between `base` and its updates.
  static void PrepareFirstSearch(EpochContext& context, std::shared_ptr<const ForestView> base,
                                 Version version, SearchCallback callback);

  OverlappedPlanner(EpochContext& context, std::shared_ptr<OverlappedSearch> search);

  // The attempt on the view from which this epoch starts. Absent until that view is applied.
  const std::optional<wire::AttemptId>& plan_id() const { return plan_id_; }
  // When this epoch's base was committed, and when its cuts were found.
  std::optional<TimePoint> base_time() const { return base_time_; }
  TimePoint cut_time() const { return cut_time_; }
  uint64_t cut_count() const { return cut_count_; }

  // Call it after each change of the ForestState. Returns false if the epoch cannot be planned,
  // because the log has committed other epochs than the attempt assumes.
  bool FollowForest();
  void AddResult(wire::CellResult result);
  // True from the commit of the base until the plan starts, unless PrepareNextSearch was called.
  bool AcceptsNextSearch() const { return base_time_ && !has_started_plan_ && !next_search_; }
  // `callback` is called once this epoch's replacements are known, and before the delta is ready.
  void PrepareNextSearch(Version version, SearchCallback callback);
  // Call it after each event once the results cover every slot. Returns the delta once.
  std::optional<std::string> AdvancePlan();

 private:
  // The jobs own it. Each member is written by one job, and read only by jobs that start later.
  struct PlanState {
    std::shared_ptr<const ForestView> base;
    EpochCuts cuts;
    std::vector<LabelledLink> replacements;
    std::vector<Link> changed_links;
    Candidates candidates;
  };

  void StartCuts(std::shared_ptr<const ForestView> base);
  void StartCutRule();
  void StartNextFragments();
  void StartPlan();
  void StartCarry(const std::string& payload);

  EpochContext& context_;
  const std::shared_ptr<OverlappedSearch> search_;
  const uint64_t update_count_;
  const std::shared_ptr<PlanState> state_ = std::make_shared<PlanState>();
  std::optional<wire::AttemptId> plan_id_;
  std::shared_ptr<const Splice> splice_;  // From the attempt's tour to that of `plan_id_`.
  std::vector<std::string> encoded_changed_links_;
  std::shared_ptr<OverlappedSearch> next_search_;
  SearchCallback next_search_callback_;  // Null once it has been called.
  std::optional<TimePoint> base_time_;
  TimePoint cut_time_;
  uint64_t cut_count_ = 0;
  bool has_cuts_ = false;
  bool has_started_plan_ = false;
  std::optional<std::string> payload_;
  Lifetime lifetime_;
};

}  // namespace spantree
