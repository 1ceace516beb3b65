#include "cluster/epoch/coordinator.h"

#include <algorithm>
#include <numeric>

#include "cluster/member/stage_timer.h"
#include "cluster/topology/sizing.h"

namespace spantree {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr Duration kProbeInterval = milliseconds(50);
constexpr Duration kMinHedgeDelay = milliseconds(1);
constexpr Duration kCommitRetryDelay = milliseconds(20);
// Timeouts stop growing here, since larger epochs cost less per update.
constexpr uint64_t kMaxTimedUpdateCount = 70'000;

// How long a step of an epoch may take before it is repeated.
Duration GetRetryTimeout(uint64_t update_count) {
  return milliseconds(125) + microseconds(30 * std::min(update_count, kMaxTimedUpdateCount));
}

// How long a coordinator that answers probes may take for an epoch. It is generous, because a
// rival adds to the load of a cluster that is merely slow.
Duration GetStallTimeout(uint64_t update_count) {
  return milliseconds(1000) + microseconds(100 * std::min(update_count, kMaxTimedUpdateCount));
}

}  // namespace

Coordinator::Coordinator(Member& member, const ForestReplica& replica, Cell& cell,
                         DeltaRelay& relay)
    : member_(member),
      replica_(replica),
      cell_(cell),
      relay_(relay),
      epoch_(replica.view()->GetEpoch()),
      detector_(member),
      directory_(member),
      limit_(member.options().max_epoch_updates) {}

void Coordinator::HandleProgress() {
  const ForestView& view = *replica_.view();
  if (epoch_ != view.GetEpoch()) {
    if (phase_ == Phase::kCommitting) {
      const TimePoint now = member_.runtime().GetTime();
      commit_duration_ += now - phase_start_time_;
      path_.EndStage(PathStage::kApplyAndCommit, now);
      std::ranges::transform(path_durations_, path_.durations(), path_durations_.begin(),
                             std::plus());
      limit_.RecordEpoch(view.GetVersion() - base_version_, now - collect_start_time_);
    }
    epoch_ = view.GetEpoch();
    phase_ = Phase::kIdle;
    is_watching_incumbent_ = false;
    lifetime_.Renew();
    directory_.AnnounceCandidate(GetIncumbent(), epoch_, view.GetTourHash());
  }
  if (phase_ != Phase::kIdle || !replica_.IsCurrent()) return;
  const int rank = member_.layout().GetTakeoverRank(GetIncumbent());
  // If the incumbent's node also led the log, no update arrives until the election has ended.
  if (rank == 1) WatchIncumbent();
  if (replica_.history().last_version() == view.GetVersion()) return;

  if (rank == 0) return StartCollecting();
  phase_ = Phase::kAwaitingTakeover;
  phase_start_time_ = member_.runtime().GetTime();
  awaited_update_count_ = CountEpochUpdates();
  WatchIncumbent();
}

void Coordinator::HandleRival(NodeId coordinator, Epoch base_epoch) {
  if (base_epoch == epoch_ && coordinator != detector_.target()) detector_.SetTarget(coordinator);
}

void Coordinator::WatchIncumbent() {
  if (std::exchange(is_watching_incumbent_, true)) return;
  // A delta can commit after its coordinator has died, so the first successor keeps its count.
  if (detector_.target() != GetIncumbent() ||
      member_.layout().GetTakeoverRank(GetIncumbent()) != 1) {
    detector_.SetTarget(GetIncumbent());
  }
  ScheduleTakeoverCheck();
}

void Coordinator::ScheduleTakeoverCheck() {
  member_.runtime().Schedule(kProbeInterval, lifetime_.Guard([this] {
    if (phase_ == Phase::kAwaitingTakeover) TakeOverIfDue();
    detector_.SendProbe();
    if (phase_ <= Phase::kAwaitingTakeover) ScheduleTakeoverCheck();
  }));
}

void Coordinator::TakeOverIfDue() {
  if (detector_.HasTargetFailed()) {
    ++failure_takeover_count_;
    return StartCollecting();
  }
  const Duration timeout =
      GetStallTimeout(std::max(awaited_update_count_, cell_.CountRequestedUpdates()));
  if (member_.runtime().GetTime() - phase_start_time_ >=
      member_.layout().GetTakeoverRank(GetIncumbent()) * timeout) {
    ++stall_takeover_count_;
    StartCollecting();
  }
}

Version Coordinator::ChooseVersion() const {
  // The attempt of a failed coordinator is continued, since the cells already have its results.
  const Attempt* attempt = cell_.attempt();
  if (attempt != nullptr && !cell_.is_anticipated_attempt()) return attempt->version();
  const ForestView& view = *replica_.view();
  const uint64_t update_count = std::min(limit_.GetUpdateLimit(view.GetSummary().site_count),
                                         GetMaxEpochUpdateCount(member_.placement()));
  return replica_.history().FindBoundary(view.GetVersion(), update_count);
}

NodeId Coordinator::GetIncumbent() const {
  return replica_.last_coordinator().value_or(member_.layout().takeover_order().front());
}

void Coordinator::StartCollecting() {
  phase_ = Phase::kCollecting;
  phase_start_time_ = collect_start_time_ = member_.runtime().GetTime();
  base_version_ = replica_.view()->GetVersion();
  is_hedge_scheduled_ = false;
  ScheduleRetry();
  RequestResults(std::exchange(late_slots_, {}), /*is_retry=*/false);
}

void Coordinator::ScheduleRetry() {
  member_.runtime().Schedule(GetRetryTimeout(CountEpochUpdates()), lifetime_.Guard([this] {
    if (phase_ != Phase::kCollecting) return;
    ScheduleRetry();
    RequestResults(ListMissingSlots(), /*is_retry=*/true);
  }));
}

// Called at the median slot's result. The delay scales with its latency, and so with the epoch. In
// a large one, a secondary has yet to advance and search, so it overtakes only a very late primary.
void Coordinator::ScheduleHedge() {
  const Duration latency = member_.runtime().GetTime() - phase_start_time_;
  const Duration delay = kMinHedgeDelay + (cell_.is_large_attempt() ? 3 : 1) * latency / 4;
  member_.runtime().Schedule(delay, lifetime_.Guard([this] {
    // Results that arrived while this thread was busy are handled first.
    member_.runtime().Schedule(Duration(0), lifetime_.Guard([this] {
      if (phase_ != Phase::kCollecting) return;
      ++hedge_count_;
      RequestResults(ListMissingSlots(), /*is_retry=*/false);
    }));
  }));
}

std::vector<Slot> Coordinator::ListMissingSlots() const {
  if (const Attempt* attempt = cell_.attempt()) return attempt->ListMissingSlots();
  // A rival has asked the cell for a later attempt.
  std::vector<Slot> slots(member_.slot_count());
  std::iota(slots.begin(), slots.end(), 0);
  return slots;
}

void Coordinator::RequestResults(const std::vector<Slot>& hedged_slots, bool is_retry) {
  wire::Message message;
  wire::EpochRequest& request = *message.mutable_cluster()->mutable_epoch_request();
  replica_.FillBase(request);
  request.mutable_attempt()->set_version(ChooseVersion().value);
  request.mutable_hedged_slots()->Assign(hedged_slots.begin(), hedged_slots.end());
  if (is_retry) *request.mutable_missing_slots() = request.hedged_slots();
  // A takeover is announced to all replicas, so that they watch this node instead.
  const bool is_broadcast = is_retry || GetIncumbent() != member_.node();
  for (const NodeId node : member_.placement().forest().nodes()) {
    if (node != member_.node() && (is_broadcast || directory_.NeedsRequest(node, epoch_))) {
      member_.rpc().Send({node, ServiceKind::kForest}, message);
    }
  }
  cell_.RequestOwnAttempt(request);
  HandleCoverage();
}

void Coordinator::HandleCellResult(NodeId cell, const wire::CellResult& result) {
  directory_.RecordResult(cell, result);
  cell_.HandleCellResult(result);
}

void Coordinator::HandleCoverage() {
  const Attempt* attempt = cell_.attempt();
  if (phase_ != Phase::kCollecting || attempt == nullptr) return;
  if (attempt->CoversAllSlots()) return PlanAndCommit(*attempt);
  if (2 * attempt->GetCoveredCount() >= member_.slot_count() &&
      !std::exchange(is_hedge_scheduled_, true)) {
    ScheduleHedge();
  }
}

void Coordinator::PlanAndCommit(const Attempt& attempt) {
  phase_ = Phase::kCommitting;
  late_slots_ = attempt.ListLateSlots();
  late_slot_count_ += late_slots_.size();
  const Runtime& runtime = member_.runtime();
  collect_duration_ += runtime.GetTime() - phase_start_time_;
  Candidates candidates =
      MeasureStage(runtime, merge_duration_, [&] { return attempt.MergeCandidates(); });
  const NodeId successor = directory_.ChooseSuccessor(epoch_);
  if (successor != member_.node()) ++handover_count_;
  const DeltaRecord delta{attempt.base_epoch() + 1, attempt.version(), successor,
                          MeasureStage(runtime, plan_duration_,
                                       [&] { return attempt.PlanDelta(std::move(candidates)); })};
  ++planned_count_;
  planned_update_count_ += attempt.update_count();
  cut_count_ += attempt.fragments().count - 1;
  delta_bytes_ += delta.payload.size();
  phase_start_time_ = runtime.GetTime();
  path_ = cell_.result_path();
  path_.EndStage(PathStage::kPlan, phase_start_time_);
  Commit(delta);
  relay_.ProposeDelta(delta);
}

// The delta takes effect when it comes back from the log, like that of any other coordinator.
void Coordinator::Commit(const DeltaRecord& delta) {
  member_.log().CommitDelta(delta, lifetime_.Guard([this, delta](const Result<Epoch>& result) {
    if (result) return;
    // STALE_EPOCH is retried too: the rival delta may be uncommitted and may yet be lost.
    member_.runtime().Schedule(result.error().code == wire::STALE_EPOCH
                                   ? GetRetryTimeout(CountEpochUpdates())
                                   : kCommitRetryDelay,
                               lifetime_.Guard([this, delta] { Commit(delta); }));
  }));
}

void Coordinator::FillReport(wire::ServiceReport& report) const {
  auto& metrics = *report.mutable_metrics();
  AddMetric(metrics, "planned_epochs_total", planned_count_);
  AddMetric(metrics, "collect_microseconds_total", collect_duration_.count());
  AddMetric(metrics, "planned_updates_total", planned_update_count_);
  AddMetric(metrics, "handovers_total", handover_count_);
  AddMetric(metrics, "hedges_total", hedge_count_);
  AddMetric(metrics, "late_slots_total", late_slot_count_);
  AddMetric(metrics, "cuts_total", cut_count_);
  AddMetric(metrics, "delta_bytes_total", delta_bytes_);
  AddMetric(metrics, "failure_takeovers_total", failure_takeover_count_);
  AddMetric(metrics, "stall_takeovers_total", stall_takeover_count_);
  AddMetric(metrics, "merge_microseconds_total", merge_duration_.count());
  AddMetric(metrics, "commit_microseconds_total", commit_duration_.count());
  AddMetric(metrics, "plan_microseconds_total", plan_duration_.count());
  for (size_t stage = 0; stage < kPathStageNames.size(); ++stage) {
    AddMetric(metrics, GetPathMetricName(stage), path_durations_[stage].count());
  }
}

}  // namespace spantree
