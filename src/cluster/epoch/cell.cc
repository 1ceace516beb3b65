#include "cluster/epoch/cell.h"

#include "cluster/member/stage_timer.h"

namespace spantree {
namespace {

// A result waits for those of the cell's other shards for this long plus half of its own latency.
constexpr Duration kMinForwardingDelay = std::chrono::microseconds(500);
// A replica that no shard has polled for this long leads no cell.
constexpr Duration kShardTimeout = std::chrono::seconds(2);
// An attempt's weight is its updates plus the weighted cuts of the previous attempt, which predict
// its own and determine the splice that the shards lack.
constexpr uint64_t kMinLargeAttemptWeight = 16'384;
constexpr uint64_t kCutWeight = 6;
// A larger attempt would cost more if it is replaced than it can save.
constexpr uint64_t kMaxAnticipatedUpdateCount = 1000;
// After an attempt, a cell expects the next one for this long if updates are waiting.
constexpr Duration kNextAttemptTimeout = std::chrono::milliseconds(500);

}  // namespace

Cell::Cell(Member& member, const ForestReplica& replica, Task on_coverage)
    : member_(member),
      replica_(replica),
      on_coverage_(std::move(on_coverage)),
      feed_(member.runtime(), replica, member.slot_count(), member.options().max_epoch_updates) {}

uint64_t Cell::CountRequestedUpdates() const {
  const ForestView& view = *replica_.view();
  const auto [base_epoch, version] = requested_attempt_;
  return base_epoch == view.GetEpoch() && version > view.GetVersion() ? version - view.GetVersion()
                                                                      : 0;
}

void Cell::RequestOwnAttempt(const wire::EpochRequest& request) {
  own_base_epoch_ = Epoch(request.attempt().base_epoch());
  RequestAttempt(request);
}

void Cell::RequestAttempt(const wire::EpochRequest& request) {
  const Epoch base_epoch(request.attempt().base_epoch());
  if (base_epoch < requested_attempt_.first) return;
  if (base_epoch > requested_attempt_.first) state_.hedged_slots.clear();
  is_anticipated_attempt_ = false;
  state_.hedged_slots.insert(request.hedged_slots().begin(), request.hedged_slots().end());
  if (const std::pair attempt(base_epoch, Version(request.attempt().version()));
      attempt > requested_attempt_) {
    requested_attempt_ = attempt;
    request_time_ = member_.runtime().GetTime();
  }
  HandleProgress();
  if (state_.attempt && state_.attempt->base_epoch() == base_epoch) ApplyHedges();
}

void Cell::HandleProgress() {
  const ForestView& view = *replica_.view();
  const TimePoint now = member_.runtime().GetTime();
  if (state_.attempt && state_.attempt->base_epoch() != view.GetEpoch()) {
    state_.attempt.reset();
    attempt_end_time_ = now;
  }
  if (requested_attempt_.first < view.GetEpoch()) state_.hedged_slots.clear();
  AnticipateAttempt();
  const auto [base_epoch, version] = requested_attempt_;
  const bool is_needed =
      own_base_epoch_ == base_epoch || (last_poll_time_ && now - *last_poll_time_ < kShardTimeout);
  if (is_needed && base_epoch == view.GetEpoch() && version <= replica_.history().last_version() &&
      version > (state_.attempt ? state_.attempt->version() : view.GetVersion())) {
    StartAttempt();
  } else if (!state_.attempt) {
    // The primaries need not wait for the coordinator's request to advance.
    state_.is_large = now - attempt_end_time_ < kNextAttemptTimeout &&
                      IsLargeAttempt(replica_.history().last_version());
    if (state_.is_large) dispatcher_.AnswerPollsWithWork();
  }
}

bool Cell::IsLargeAttempt(Version version) const {
  const Version base_version = replica_.view()->GetVersion();
  return version > base_version &&
         version - base_version + kCutWeight * last_cut_count_ >=
             std::min(kMinLargeAttemptWeight, member_.options().max_epoch_updates / 2);
}

// The coordinator's attempt includes at least that request, so it equals this one or replaces it.
void Cell::AnticipateAttempt() {
  const ForestView& view = *replica_.view();
  const NodeId coordinator = replica_.last_coordinator().value_or(member_.node());
  if (coordinator == member_.node() || !member_.layout().IsCell(member_.node()) ||
      requested_attempt_.first >= view.GetEpoch() ||
      member_.runtime().GetTime() - attempt_end_time_ < kIdleDuration) {
    return;
  }
  const Version version = replica_.history().FindBoundary(view.GetVersion(), 1);
  if (version == view.GetVersion() || version - view.GetVersion() > kMaxAnticipatedUpdateCount)
    return;
  is_anticipated_attempt_ = true;
  requested_attempt_ = {view.GetEpoch(), version};
  request_time_ = member_.runtime().GetTime();
  forwarder_.AddSubscriber(coordinator, view.GetEpoch(), /*resends_results=*/true);
}

void Cell::StartAttempt() {
  const std::shared_ptr<const ForestView>& view = replica_.view();
  attempt_start_time_ = member_.runtime().GetTime();
  state_.attempt.reset();
  state_.is_large = IsLargeAttempt(requested_attempt_.second);
  dispatcher_.AnswerPollsWithWork();
  std::vector<Update> updates;
  state_.attempt = MeasureStage(member_.runtime(), cut_duration_, [&] {
    updates = replica_.history().GetUpdates(view->GetVersion(), requested_attempt_.second);
    return std::make_unique<Attempt>(view, requested_attempt_.second, updates,
                                     member_.slot_count());
  });
  feed_.AddPartition(view->GetVersion(), requested_attempt_.second, updates);
  cut_path_ = CriticalPath(request_time_);
  cut_path_.EndStage(PathStage::kCellWait, attempt_start_time_);
  cut_path_.EndStage(PathStage::kCut, member_.runtime().GetTime());
  result_path_ = cut_path_;
  ++attempt_count_;
  last_cut_count_ = state_.attempt->fragments().count - 1;
  forwarder_.RewindAllSubscribers();
  dispatcher_.StartAttempt();
  is_forwarding_scheduled_ = false;
  forwarding_lifetime_.Renew();
  ApplyHedges();
}

void Cell::ApplyHedges() {
  for (const Slot slot : state_.hedged_slots) {
    const StageTimer timer(member_.runtime(), classify_duration_);
    state_.attempt->HedgeSlot(slot);
  }
  dispatcher_.AnswerPollsWithWork();
}

void Cell::HandleEpochRequest(NodeId coordinator, const wire::EpochRequest& request) {
  const Epoch base_epoch(request.attempt().base_epoch());
  // The coordinator discards results that arrive before its own attempt has started.
  if (!forwarder_.AddSubscriber(coordinator, base_epoch, is_anticipated_attempt_)) return;
  RequestAttempt(request);
  if (state_.attempt && state_.attempt->base_epoch() == base_epoch &&
      !request.missing_slots().empty()) {
    forwarder_.RewindSubscriber(coordinator, request, *state_.attempt);
  }
  ForwardResults();
  on_coverage_();
}

void Cell::HandleCellResult(const wire::CellResult& result) {
  wire::EpochRequest request;
  *request.mutable_attempt() = result.attempt();
  RequestAttempt(request);
  if (!state_.attempt) return;
  const size_t covered_count = state_.attempt->GetCoveredCount();
  const TimePoint arrival_time = member_.runtime().GetTime();
  state_.attempt->AddCellResult(result);
  if (state_.attempt->GetCoveredCount() > covered_count) {
    result_path_ = CriticalPath(request_time_);
    result_path_.EndRemoteStages(result.path(), PathStage::kCellTransit, arrival_time);
  }
  on_coverage_();
}

void Cell::HandleWorkRequest(const Caller& caller, wire::WorkRequest request) {
  if (!request.slots().empty()) {
    last_poll_time_ = member_.runtime().GetTime();
    HandleProgress();
  }
  dispatcher_.HandleWorkRequest(caller, std::move(request));
}

void Cell::HandleSlotResult(NodeId shard, const wire::SlotResult& result) {
  if (!state_.attempt || !state_.attempt->Matches(result.attempt())) return;
  const bool was_covered = state_.attempt->IsCovered(result.slot());
  const TimePoint arrival_time = member_.runtime().GetTime();
  MeasureStage(member_.runtime(), classify_duration_,
               [&] { state_.attempt->AddSlotResult(result); });
  if (!state_.attempt->IsCovered(result.slot())) return;
  if (const auto dispatch_time = dispatcher_.FindDispatchTime(shard);
      dispatch_time && !was_covered) {
    result_path_ = cut_path_;
    result_path_.EndStage(PathStage::kPollWait, *dispatch_time);
    result_path_.EndRemoteStages(result.path(), PathStage::kShardTransit, arrival_time);
  }

  if (dispatcher_.FinishSearch(result) || state_.attempt->CoversAllSlots()) {
    ForwardResults();
  } else if (!std::exchange(is_forwarding_scheduled_, true)) {
    const Duration latency = member_.runtime().GetTime() - attempt_start_time_;
    member_.runtime().Schedule(kMinForwardingDelay + latency / 2,
                               forwarding_lifetime_.Guard([this] {
                                 is_forwarding_scheduled_ = false;
                                 ForwardResults();
                               }));
  }
  on_coverage_();
}

void Cell::ForwardResults() {
  if (state_.attempt) forwarder_.ForwardResults(*state_.attempt, result_path_);
}

void Cell::HandleLabelRequest(const Caller& caller, const wire::LabelRequest& request) {
  Result<wire::LabelReply> labels = feed_.GetLabels(request);
  if (!labels) return member_.rpc().ReplyWithError(caller, labels.error());
  wire::Message reply;
  *reply.mutable_cluster()->mutable_label_reply() = std::move(*labels);
  member_.rpc().Reply(caller, std::move(reply));
}

void Cell::FillReport(wire::ServiceReport& report) const {
  auto& metrics = *report.mutable_metrics();
  AddMetric(metrics, "is_cell", member_.layout().IsCell(member_.node()) ? 1 : 0);
  AddMetric(metrics, "has_epoch_job", member_.layout().HasEpochJob(member_.node()) ? 1 : 0);
  AddMetric(metrics, "attempts_total", attempt_count_);
  AddMetric(metrics, "cut_microseconds_total", cut_duration_.count());
  AddMetric(metrics, "classify_microseconds_total", classify_duration_.count());
  forwarder_.FillReport(report);
  feed_.FillReport(report);
}

}  // namespace spantree
