#include "cluster/epoch/coordinator.h"

#include "cluster/member/metrics.h"
#include "graph/link_codec.h"

namespace spantree {
namespace {

constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(1);

template <class Element>
void AppendDecodedList(std::string_view encoded, std::vector<Element>& output) {
  const std::vector<Element> elements = DecodeList<Element>(encoded);
  output.insert(output.end(), elements.begin(), elements.end());
}

void AppendCandidates(const wire::CellResult& result, Candidates& candidates) {
  AppendDecodedList(result.crossing_links(), candidates.crossing);
  AppendDecodedList(result.light_links(), candidates.light);
  AppendDecodedList(result.unlabelled_light_links(), candidates.unlabelled_light);
}

}  // namespace

void Coordinator::HandleRequest(NodeId coordinator, const wire::EpochRequest& request) {
  contact_times_[coordinator] = context_.now;
  choice_.HandleRequest(coordinator, request);
}

void Coordinator::HandleMessageLoss() {
  for (Round* round : {round_.get(), next_round_.get()}) {
    if (round != nullptr) round->gather.ExpireRetryTimer(context_.now);
  }
}

void Coordinator::AdvanceState() {
  const std::shared_ptr<const ForestView> base = context_.forest.GetAttemptBase();
  if (proposed_epoch_ && base && !HasBase(proposed_epoch_->id, *base)) RecordProposedEpoch();
  DropObsoleteRounds();

  if (round_ || preparation_ || proposed_epoch_ || !base ||
      context_.forest.history.last_version() == base->GetVersion() ||
      !context_.is_available(context_.node)) {
    choice_.StopWaiting();
  } else if (const Version version = ChooseVersion(*base);
             choice_.ShouldStartAttempt(base->GetEpoch(), context_.forest.history.CountUpdates(
                                                              base->GetVersion(), version))) {
    StartEpoch(base, version);
  }
  if (round_) round_->planner ? AdvanceOverlappedRound() : AdvanceRound();
}

void Coordinator::DropObsoleteRounds() {
  const std::shared_ptr<const ForestView> base = context_.forest.GetAttemptBase();
  if (preparation_ && !(base && HasBase(preparation_->first, *base))) preparation_.reset();
  if (!round_) return;
  if (!round_->planner) {
    if (!(base && HasBase(round_->id, *base))) round_.reset();
    return;
  }
  SendDueRequest(*round_);
  if (next_round_) SendDueRequest(*next_round_);
  // The cells serve the ordinary attempt of a competing coordinator instead.
  const bool has_failed =
      !round_->gather.IsComplete() && (has_retried_ || cell_.FindRequestedVersion());
  if (!has_failed && round_->planner->FollowForest()) return;
  abandoned_overlap_count_ += next_round_ ? 2 : 1;
  round_.reset();
  next_round_.reset();
}

TimePoint Coordinator::GetDeadline() const {
  if (!round_) return choice_.GetDeadline();
  return std::min(round_->gather.GetDeadline(),
                  next_round_ ? next_round_->gather.GetDeadline() : TimePoint::max());
}

uint64_t Coordinator::GetUpdateLimit() const {
  return std::min(limit_.GetUpdateLimit(context_.forest.view->GetSummary().site_count),
                  context_.topology.max_epoch_update_count);
}

// Two overlapping epochs share the memory of one.
uint64_t Coordinator::GetOverlappedUpdateLimit(uint64_t preceding_count) const {
  const uint64_t max_count = context_.topology.max_epoch_update_count;
  return std::min(
      {GetUpdateLimit(), max_count / 2, max_count - std::min(preceding_count, max_count)});
}

uint64_t Coordinator::CountWaitingUpdates(Version version) const {
  return context_.forest.history.CountUpdates(version, context_.forest.history.last_version());
}

Version Coordinator::ChooseVersion(const ForestView& base) const {
  // The attempt of another coordinator is continued, since the cells already have its results.
  if (const std::optional<Version> version = cell_.FindRequestedVersion()) return *version;
  return context_.forest.history.FindBoundary(base.GetVersion(), GetUpdateLimit());
}

std::optional<Version> Coordinator::ChooseNextVersion(const wire::AttemptId& id,
                                                      uint64_t min_count) const {
  const Version version(id.version());
  const uint64_t limit = GetOverlappedUpdateLimit(context_.CountUpdates(id));
  if (limit == 0 || CountWaitingUpdates(version) < min_count) return std::nullopt;
  return context_.forest.history.FindBoundary(version, limit);
}

bool Coordinator::MayOverlap() const {
  const ForestState& forest = context_.forest;
  const std::optional<NodeId> last_coordinator =
      forest.pending ? forest.pending->delta->coordinator : forest.last_coordinator;
  return last_coordinator == context_.node && choice_.is_active() && !has_retried_ &&
         !cell_.FindRequestedVersion();
}

// A series of overlapped epochs begins with at most half of the backlog, and only if the requests
// are small enough to leave a second epoch.
void Coordinator::StartEpoch(const std::shared_ptr<const ForestView>& base, Version version) {
  const uint64_t min_count = context_.options.min_overlapped_epoch_updates;
  const uint64_t half_count = CountWaitingUpdates(base->GetVersion()) / 2;
  if (half_count >= min_count && MayOverlap()) {
    wire::AttemptId id = MakeAttemptId(
        *base, context_.forest.history.FindBoundary(
                   base->GetVersion(), std::min(half_count, GetOverlappedUpdateLimit(0))));
    if (ChooseNextVersion(id, (min_count + 1) / 2)) {
      const Version first_version(id.version());
      preparation_.emplace().first = std::move(id);
      return OverlappedPlanner::PrepareFirstSearch(
          context_, base, first_version,
          preparation_->second.Guard([this](std::shared_ptr<OverlappedSearch> search) {
            round_ = StartOverlappedRound(std::move(search));
            preparation_.reset();
          }));
    }
  }
  has_retried_ = false;
  round_ = StartRound(MakeAttemptId(*base, version));
}

std::unique_ptr<Coordinator::Round> Coordinator::StartRound(wire::AttemptId id,
                                                            std::string encoded_fragments) {
  const bool is_large = id.has_start_version() || cell_.IsLargeAttempt(context_.CountUpdates(id));
  const ScatterGather::Timing timing = {
      kMinHedgeDelay, hedge_policy_.GetLatencyFactor(is_large),
      context_.options.timeouts.GetEpochRetryTimeout(context_.CountUpdates(id))};
  auto round = std::make_unique<Round>(std::move(id), timing, context_.now);
  round->is_large = is_large;
  SendRequest(round->id, {hedge_policy_.late_slots()}, std::move(encoded_fragments));
  return round;
}

std::unique_ptr<Coordinator::Round> Coordinator::StartOverlappedRound(
    std::shared_ptr<OverlappedSearch> search) {
  fragment_bytes_ += search->encoded_fragments.size();
  std::unique_ptr<Round> round = StartRound(search->id, std::move(search->encoded_fragments));
  round->planner.emplace(context_, std::move(search));
  return round;
}

void Coordinator::SendDueRequest(Round& round) {
  const auto due = round.gather.TakeDueRequest(context_.topology.slots, context_.now);
  if (!due) return;
  has_retried_ |= due->is_retry;
  if (due->is_retry && round.planner) return;
  if (!due->is_retry) ++hedge_count_;
  round.has_hedged = true;
  SendRequest(round.id, *due);
}

void Coordinator::AdvanceRound() {
  // Competing coordinators converge on the highest version.
  if (const std::optional<Version> version = cell_.FindRequestedVersion();
      version > Version(round_->id.version()) && !(round_->is_computing || round_->payload)) {
    round_ = StartRound(MakeAttemptId(*context_.forest.GetAttemptBase(), *version));
  }
  SendDueRequest(*round_);
  const std::shared_ptr<const Attempt> attempt = cell_.GetAttempt();
  if (!round_->is_computing && !round_->unmerged_results.empty() && attempt &&
      IsSameAttempt(attempt->id, round_->id)) {
    MergeResults(attempt);
  }
  if (round_->payload) ProposeDelta(round_->id, std::move(*round_->payload));
}

void Coordinator::AdvanceOverlappedRound() {
  OverlappedPlanner& planner = *round_->planner;
  const bool is_first = round_->id.start_version() == round_->id.base_version();
  if (const std::optional<Version> version = ChooseNextVersion(
          round_->id, is_first ? 1 : context_.options.min_overlapped_epoch_updates);
      version && planner.AcceptsNextSearch() && MayOverlap()) {
    planner.PrepareNextSearch(*version, [this](std::shared_ptr<OverlappedSearch> search) {
      RecordHedges(*round_);
      next_round_ = StartOverlappedRound(std::move(search));
    });
  }
  if (!round_->gather.IsComplete()) return;
  std::optional<std::string> payload = planner.AdvancePlan();
  if (!payload) return;
  // The path starts at the commit of the previous epoch, so the stages add up to their interval.
  CriticalPath& path = round_->path;
  if (!is_first) {
    path = CriticalPath(*planner.base_time());
    path.EndStage(PathStage::kCut, planner.cut_time());
    if (round_->result_time > planner.cut_time()) {
      path.EndRemoteStages(round_->cell_path, PathStage::kCellTransit, round_->result_time);
    }
    ++overlapped_count_;
  }
  path.EndStage(PathStage::kPlan, context_.now);
  cut_count_ += planner.cut_count();
  ProposeDelta(*planner.plan_id(), *std::move(payload));
}

bool Coordinator::NeedsRequest(NodeId node) const {
  const EpochTopology& topology = context_.topology;
  const auto contact = contact_times_.find(node);
  return topology.IsCell(node) || topology.GetRank(node) < topology.GetRank(context_.node) ||
         (contact != contact_times_.end() &&
          context_.now - contact->second < context_.options.timeouts.GetCellContactTimeout());
}

void Coordinator::SendRequest(const wire::AttemptId& id, const ScatterGather::Request& due,
                              std::string encoded_fragments) {
  wire::ClusterMessage message;
  wire::EpochRequest& request = *message.mutable_epoch_request();
  *request.mutable_attempt() = id;
  request.set_fragments(std::move(encoded_fragments));
  request.set_map_revision(context_.topology.revision);
  for (const Slot slot : due.missing_slots) request.add_hedged_slots(slot.value);
  if (due.is_retry) *request.mutable_missing_slots() = request.hedged_slots();
  // Any replica may be the previous coordinator, or have the shards of a failed cell.
  const bool is_for_all = due.is_retry || context_.forest.last_coordinator != context_.node;
  for (const NodeId node : context_.topology.takeover_order) {
    if (node != context_.node && (is_for_all || NeedsRequest(node))) {
      context_.SendToForest(node, message);
    }
  }
  context_.SendToForest(context_.node, std::move(message));
}

void Coordinator::HandleCellResult(NodeId cell, wire::CellResult result) {
  contact_times_[cell] = context_.now;
  if (!round_) return;
  const wire::AttemptId& id = result.attempt();
  const std::shared_ptr<const ForestView> base = context_.forest.GetAttemptBase();
  if (!round_->planner && !id.has_start_version() && base && HasBase(id, *base) &&
      id.version() > round_->id.version() && !round_->gather.IsComplete()) {
    round_ = StartRound(id);
  }
  Round& round = next_round_ && IsSameAttempt(id, next_round_->id) ? *next_round_ : *round_;
  if (!IsSameAttempt(id, round.id)) return;
  bool is_new = false;
  for (const wire::CellResult::Slot& slot : result.slots()) {
    is_new |= round.gather.AddResult(Slot(slot.slot()), GetReplicaRole(slot.is_from_secondary()),
                                     context_.now);
  }
  if (!is_new) return;
  round.path = CriticalPath(round.start_time);
  round.path.EndRemoteStages(result.path(), PathStage::kCellTransit, context_.now);
  round.cell_path = result.path();
  round.result_time = context_.now;
  if (round.planner) return round.planner->AddResult(std::move(result));
  round.unmerged_results.push_back(std::move(result));
}

// The results of the faster cells are merged while the slowest one works.
void Coordinator::MergeResults(std::shared_ptr<const Attempt> attempt) {
  const bool is_complete = round_->gather.IsComplete();
  const uint64_t cut_count = attempt->cuts.links.size();
  round_->is_computing = true;
  context_.StartComputation(
      Lane::kEpoch, is_complete ? Computation::kPlan : Computation::kMerge,
      is_complete ? context_.CountUpdates(round_->id) : cut_count,
      [attempt = std::move(attempt), is_complete, candidates = round_->candidates,
       results = std::exchange(round_->unmerged_results, {})]() -> std::optional<std::string> {
        for (const wire::CellResult& result : results) AppendCandidates(result, *candidates);
        if (is_complete) return PlanDelta(*attempt->base, attempt->cuts, std::move(*candidates));
        if (candidates->crossing.size() > attempt->cuts.links.size()) {
          KeepSpanningForest(candidates->crossing, attempt->cuts.fragments);
        }
        return std::nullopt;
      },
      round_->lifetime.Guard([this, cut_count](std::optional<std::string> payload) {
        round_->is_computing = false;
        round_->payload = std::move(payload);
        if (!round_->payload) return;
        round_->path.EndStage(PathStage::kPlan, context_.now);
        cut_count_ += cut_count;
      }));
}

void Coordinator::RecordHedges(Round& round) {
  if (std::exchange(round.has_recorded_hedges, true)) return;
  hedge_policy_.RecordEpoch(round.is_large, round.has_hedged, round.gather.ListLateSlots());
  late_slot_count_ += hedge_policy_.late_slots().size();
}

void Coordinator::ProposeDelta(const wire::AttemptId& id, std::string payload) {
  RecordHedges(*round_);
  ++planned_count_;
  planned_update_count_ += context_.CountUpdates(id);
  delta_bytes_ += payload.size();
  proposed_epoch_ = {id, round_->start_time, round_->path};
  relay_.ProposeDelta(id, std::move(payload));
  round_ = std::move(next_round_);
}

void Coordinator::RecordProposedEpoch() {
  auto [id, start_time, path] = *std::exchange(proposed_epoch_, std::nullopt);
  path.EndStage(PathStage::kApplyAndCommit, context_.now);
  std::ranges::transform(path_durations_, path.durations(), path_durations_.begin(), std::plus());
  limit_.RecordEpoch(context_.CountUpdates(id), context_.now - start_time);
}

std::vector<NodeId> Coordinator::ListWatchedNodes() const {
  std::vector<NodeId> nodes = choice_.ListWatchedNodes();
  if (!round_) return nodes;
  // The failure monitor finds another route to a watched node that only this one cannot reach.
  std::ranges::copy_if(context_.topology.cells, std::back_inserter(nodes), [this](NodeId cell) {
    const auto contact = contact_times_.find(cell);
    return cell != context_.node &&
           (contact == contact_times_.end() || context_.now - contact->second > kIdleDuration);
  });
  return nodes;
}

void Coordinator::FillReport(wire::ServiceReport& report) const {
  auto& metrics = *report.mutable_metrics();
  AddMetric(metrics, "planned_epochs_total", planned_count_);
  AddMetric(metrics, "planned_updates_total", planned_update_count_);
  AddMetric(metrics, "overlapped_epochs_total", overlapped_count_);
  AddMetric(metrics, "abandoned_overlaps_total", abandoned_overlap_count_);
  AddMetric(metrics, "overlap_fragment_bytes_total", fragment_bytes_);
  AddMetric(metrics, "hedges_total", hedge_count_);
  AddMetric(metrics, "late_slots_total", late_slot_count_);
  AddMetric(metrics, "cuts_total", cut_count_);
  AddMetric(metrics, "delta_bytes_total", delta_bytes_);
  for (size_t stage = 0; stage < kPathStageNames.size(); ++stage) {
    AddMetric(metrics, GetPathMetricName(stage), path_durations_[stage].count());
  }
  choice_.FillReport(report);
}

}  // namespace spantree
