#include "cluster/epoch/coordinator.h"

#include "cluster/member/metrics.h"
#include "cluster/topology/epoch_memory.h"
#include "forest/certificate_limit.h"
#include "graph/link_codec.h"

namespace spantree {
namespace {

constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(1);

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

void Coordinator::AdvanceState() {
  const std::shared_ptr<const ForestView> base = context_.forest.GetAttemptBase();
  if (round_ && !(base && HasBase(round_->id, *base))) round_.reset();
  if (proposed_epoch_ && base && !HasBase(proposed_epoch_->id, *base)) RecordProposedEpoch();

  start_time_ = TimePoint::max();
  if (round_ || proposed_epoch_ || !base ||
      context_.forest.history.last_version() == base->GetVersion() ||
      !context_.is_available(context_.node)) {
    choice_.StopWaiting();
  } else if (const Version version = ChooseVersion(*base);
             choice_.ShouldStartAttempt(base->GetEpoch(), context_.forest.history.CountUpdates(
                                                              base->GetVersion(), version))) {
    wire::AttemptId id = MakeAttemptId(*base, version);
    start_time_ = epoch_end_time_ + limit_.GetStartDelay(context_.CountUpdates(id));
    if (context_.now >= start_time_) StartRound(std::move(id));
  }
  if (round_) AdvanceRound();
}

TimePoint Coordinator::GetDeadline() const {
  return round_ ? round_->gather.GetDeadline() : std::min(start_time_, choice_.GetDeadline());
}

Version Coordinator::ChooseVersion(const ForestView& base) const {
  // The attempt of another coordinator is continued, since the cells already have its results.
  if (const std::optional<Version> version = cell_.FindRequestedVersion()) return *version;
  const uint64_t update_count = std::min(limit_.GetUpdateLimit(base.GetSummary().site_count),
                                         context_.topology.max_epoch_update_count);
  return context_.forest.history.FindBoundary(base.GetVersion(), update_count,
                                              context_.topology.max_combined_update_count);
}

void Coordinator::StartRound(wire::AttemptId id) {
  const bool is_large = context_.CountUpdates(id) > kMaxConcurrentSearchCutCount;
  const ScatterGather::Timing timing = {
      kMinHedgeDelay, hedge_policy_.GetLatencyFactor(is_large),
      context_.options.timeouts.GetEpochRetryTimeout(context_.CountUpdates(id))};
  round_.emplace(std::move(id), timing, context_.now);
  round_->is_large = is_large;
  // A zone may have failed with the last coordinator, so that too few results start the hedge. In a
  // long epoch the secondaries notice that themselves.
  const Timeouts& timeouts = context_.options.timeouts;
  if (const std::optional<NodeId> last_coordinator = context_.forest.last_coordinator;
      last_coordinator && !context_.is_available(*last_coordinator) &&
      timing.retry_interval <= timeouts.failure_timeout) {
    round_->gather.ExpireRetryTimer(context_.now + timeouts.retry_delay);
  }
  SendRequest({hedge_policy_.late_slots()});
}

void Coordinator::AdvanceRound() {
  // Competing coordinators converge on the highest version.
  if (const std::optional<Version> version = cell_.FindRequestedVersion();
      version > Version(round_->id.version()) && !(round_->is_computing || round_->payload)) {
    StartRound(MakeAttemptId(*context_.forest.GetAttemptBase(), *version));
  }
  if (const auto due = round_->gather.TakeDueRequest(context_.topology.slots, context_.now)) {
    if (!due->is_retry) ++hedge_count_;
    round_->has_hedged = true;
    SendRequest(*due);
  }
  if (!round_->has_asked_all && HasUnavailableCell()) SendRequest({round_->hedged_slots});
  const std::shared_ptr<const Attempt> attempt = cell_.GetAttempt();
  if (!round_->is_computing && !round_->unmerged_results.empty() && attempt &&
      IsSameAttempt(attempt->id, round_->id)) {
    MergeResults(attempt);
  }
  if (round_->payload) ProposeDelta();
}

// Every cell has had the request, so only a further replica can lack it.
bool Coordinator::HasUnavailableCell() const {
  const EpochTopology& topology = context_.topology;
  return topology.cells.size() < topology.takeover_order.size() &&
         !std::ranges::all_of(topology.cells, context_.is_available);
}

bool Coordinator::NeedsRequest(NodeId node) const {
  const EpochTopology& topology = context_.topology;
  const auto contact = contact_times_.find(node);
  return topology.IsCell(node) || topology.GetRank(node) < topology.GetRank(context_.node) ||
         (contact != contact_times_.end() &&
          context_.now - contact->second < context_.options.timeouts.GetCellContactTimeout());
}

void Coordinator::SendRequest(const ScatterGather::Request& due) {
  wire::ClusterMessage message;
  wire::EpochRequest& request = *message.mutable_epoch_request();
  *request.mutable_attempt() = round_->id;
  request.set_map_revision(context_.topology.revision);
  for (const Slot slot : due.missing_slots) request.add_hedged_slots(slot.value);
  if (due.is_retry) *request.mutable_missing_slots() = request.hedged_slots();
  // Any replica may be the previous coordinator, or have the shards of a failed cell.
  const bool is_for_all =
      due.is_retry || context_.forest.last_coordinator != context_.node || HasUnavailableCell();
  round_->has_asked_all |= is_for_all;
  round_->hedged_slots = due.missing_slots;
  for (const NodeId node : context_.topology.takeover_order) {
    if (node != context_.node && (is_for_all || NeedsRequest(node))) {
      context_.SendToForest(node, message);
    }
  }
  context_.SendToForest(context_.node, std::move(message));
}

void Coordinator::HandleCellResult(NodeId cell, wire::CellResult result) {
  contact_times_[cell] = context_.now;
  const std::shared_ptr<const ForestView> base = context_.forest.GetAttemptBase();
  if (!round_ || !base || !HasBase(result.attempt(), *base)) return;
  if (result.attempt().version() > round_->id.version() && !round_->gather.IsComplete()) {
    StartRound(result.attempt());
  }
  if (!IsSameAttempt(result.attempt(), round_->id)) return;
  bool is_new = false;
  for (const wire::CellResult::Slot& slot : result.slots()) {
    is_new |= round_->gather.AddResult(Slot(slot.slot()), GetReplicaRole(slot.is_from_secondary()),
                                       context_.now);
  }
  if (!is_new) return;
  round_->path = CriticalPath(round_->start_time);
  round_->path.EndRemoteStages(result.path(), PathStage::kCellTransit, context_.now);
  round_->unmerged_results.push_back(std::move(result));
}

// The results of the faster cells are merged while the slowest one works.
void Coordinator::MergeResults(std::shared_ptr<const Attempt> attempt) {
  const bool is_complete = round_->gather.IsComplete();
  const uint64_t cut_count = attempt->cuts.links.size();
  round_->is_computing = true;
  context_.StartComputation(
      is_complete ? Computation::kPlan : Computation::kMerge,
      is_complete ? context_.CountUpdates(round_->id) : cut_count,
      [attempt = std::move(attempt), is_complete, candidates = round_->candidates,
       results = std::exchange(round_->unmerged_results, {})]() -> std::optional<std::string> {
        for (const wire::CellResult& result : results) {
          AppendCandidates(result, *candidates);
          LimitCertificateLinks(candidates->crossing, attempt->cuts.fragments);
        }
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

void Coordinator::ProposeDelta() {
  hedge_policy_.RecordEpoch(round_->is_large, round_->has_hedged, round_->gather.ListLateSlots());
  late_slot_count_ += hedge_policy_.late_slots().size();
  ++planned_count_;
  planned_update_count_ += context_.CountUpdates(round_->id);
  delta_bytes_ += round_->payload->size();
  proposed_epoch_ = {round_->id, round_->start_time, round_->path};
  relay_.ProposeDelta(round_->id, std::move(*round_->payload));
  round_.reset();
}

void Coordinator::RecordProposedEpoch() {
  auto [id, start_time, path] = *std::exchange(proposed_epoch_, std::nullopt);
  path.EndStage(PathStage::kApplyAndCommit, context_.now);
  std::ranges::transform(path_durations_, path.durations(), path_durations_.begin(), std::plus());
  limit_.RecordEpoch(context_.CountUpdates(id), context_.now - start_time);
  epoch_end_time_ = context_.now;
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
