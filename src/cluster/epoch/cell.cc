#include "cluster/epoch/cell.h"

#include "cluster/member/metrics.h"

namespace spantree {
namespace {

// An attempt's weight is its updates plus the weighted cuts of the previous attempt, which predict
// its own and determine the splice that the shards lack. Below this weight the cuts are found
// before a primary could have advanced and polled again (journal/commit-path.md).
constexpr uint64_t kMinLargeAttemptWeight = 32'768;
constexpr uint64_t kCutWeight = 6;
// A larger attempt would cost more if it is replaced than it can save.
constexpr uint64_t kMaxAssumedUpdateCount = 1000;
// After an epoch, a cell expects the next attempt for this long if updates are waiting.
constexpr Duration kNextAttemptTimeout = std::chrono::milliseconds(500);
// Below the leader's report timeout, so that it does not prolong the detection of a dead shard.
constexpr Duration kMaxReportedPollAge = std::chrono::seconds(1);

}  // namespace

std::optional<Version> Cell::FindRequestedVersion() const {
  std::optional<Version> version;
  for (const auto& [coordinator, request] : requests_) {
    if (request.is_assumed || !IsOnBase(request)) continue;
    version = std::max<std::optional<Version>>(version, Version(request.id.version()));
  }
  return version;
}

bool Cell::IsLargeAttempt(uint64_t update_count) const {
  return update_count > 0 &&
         update_count + kCutWeight * last_cut_count_ >=
             std::min(kMinLargeAttemptWeight, context_.options.max_epoch_updates / 2);
}

bool Cell::HasShards() const {
  return last_poll_time_ &&
         context_.now - *last_poll_time_ < context_.options.timeouts.GetShardContactTimeout();
}

bool Cell::HasRequestSinceBase() const {
  return std::ranges::any_of(requests_, [this](const auto& entry) {
    return Epoch(entry.second.id.base_epoch()) >= base_->GetEpoch();
  });
}

void Cell::HandleProgress() {
  ChangeBase(context_.forest.GetAttemptBase());
  AssumeRequest();
  StartRequestedAttempt();
  if (base_ && !started_version_) {
    const EpochHistory& history = context_.forest.history;
    // The primaries need not wait for the coordinator's request to advance.
    state_.is_large =
        context_.now - base_time_ < kNextAttemptTimeout &&
        IsLargeAttempt(history.CountUpdates(base_->GetVersion(), history.last_version()));
  }
  dispatcher_.AnswerPollsWithWork();
}

void Cell::ChangeBase(std::shared_ptr<const ForestView> base) {
  // A compaction replaces a view by an equal one.
  const bool is_equal = base && base_ ? HasBase(MakeAttemptId(*base, {}), *base_) : base == base_;
  if (base_ && !is_equal) AnnounceShards();
  base_ = std::move(base);
  if (is_equal) return;
  base_time_ = context_.now;
  started_version_.reset();
  cut_lifetime_.Renew();
  state_.forwarder.reset();
  state_.hedged_slots.clear();
  const Epoch epoch = context_.forest.view->GetEpoch();
  std::erase_if(requests_,
                [epoch](const auto& entry) { return Epoch(entry.second.id.base_epoch()) < epoch; });
}

// If an epoch has ended without a request, the coordinator's cluster map may lack this cell.
void Cell::AnnounceShards() {
  const std::optional<NodeId> coordinator = context_.forest.last_coordinator;
  if (!coordinator || HasRequestSinceBase() || !HasShards()) return;
  wire::ClusterMessage message;
  message.mutable_cell_result();
  context_.SendToForest(*coordinator, std::move(message));
}

// The coordinator's attempt includes at least the first waiting write, so it equals this one or
// replaces it.
void Cell::AssumeRequest() {
  const NodeId coordinator = context_.forest.last_coordinator.value_or(context_.node);
  if (!base_ || HasRequestSinceBase() || context_.now - base_time_ < kIdleDuration ||
      coordinator == context_.node || !context_.topology.IsCell(context_.node)) {
    return;
  }
  const wire::AttemptId id =
      MakeAttemptId(*base_, context_.forest.history.FindBoundary(base_->GetVersion(), 1));
  const uint64_t update_count = context_.CountUpdates(id);
  if (update_count == 0 || update_count > kMaxAssumedUpdateCount) return;
  requests_[coordinator] = {.id = id, .arrival_time = context_.now, .is_assumed = true};
}

void Cell::HandleRequest(NodeId coordinator, const wire::EpochRequest& request) {
  const wire::AttemptId& id = request.attempt();
  Request& stored = requests_.try_emplace(coordinator, id, context_.now).first->second;
  if (id.base_epoch() < stored.id.base_epoch()) return;
  if (id.base_epoch() > stored.id.base_epoch()) stored = {id, context_.now};
  // The start of a restore changes the base without an epoch, so only the current base orders
  // versions.
  const bool is_outdated =
      IsOnBase(stored) && (!HasBase(id, *base_) || id.version() < stored.id.version());
  if (!is_outdated && !IsSameAttempt(id, stored.id)) {
    stored.id = id;
    stored.arrival_time = context_.now;
  }
  for (const uint32_t slot : request.hedged_slots()) stored.hedged_slots.emplace(slot);
  const bool was_assumed = std::exchange(stored.is_assumed, false);
  if (!IsOnBase(stored)) return;
  StartRequestedAttempt();
  ApplyRequests();
  if (!state_.forwarder) return;

  // A coordinator discards the results that precede its own attempt.
  if (was_assumed) state_.forwarder->RepeatResults(coordinator, kWholeHashSpace);
  for (const uint32_t slot : request.missing_slots()) {
    // A coordinator on a lower version has none of this attempt's results.
    state_.forwarder->RepeatResults(
        coordinator, IsSameAttempt(id, GetAttempt()->id) ? Slot(slot) : kWholeHashSpace);
  }
}

// The attempt of another node's coordinator also needs a shard that polls this cell.
void Cell::StartRequestedAttempt() {
  const Request* highest = nullptr;
  bool is_needed = HasShards();
  for (const auto& [coordinator, request] : requests_) {
    if (!IsOnBase(request)) continue;
    is_needed |= coordinator == context_.node;
    if (highest == nullptr || request.id.version() > highest->id.version()) highest = &request;
  }
  if (!is_needed || highest == nullptr) return;
  const Version version(highest->id.version());
  if (version > started_version_ && version <= context_.forest.history.last_version()) {
    StartAttempt(*highest);
  }
}

void Cell::StartAttempt(const Request& request) {
  ++attempt_count_;
  started_version_ = Version(request.id.version());
  cut_path_ = CriticalPath(request.arrival_time);
  cut_path_.EndStage(PathStage::kCellWait, context_.now);
  cut_lifetime_.Renew();
  state_.forwarder.reset();
  state_.is_large = IsLargeAttempt(context_.CountUpdates(request.id));
  context_.StartComputation(
      Computation::kCut, context_.CountUpdates(request.id),
      [base = base_, version = *started_version_,
       updates = context_.forest.history.GetUpdates(base_->GetVersion(), *started_version_)] {
        return std::make_shared<const Attempt>(base, version, updates.DecodeRecords());
      },
      cut_lifetime_.Guard([this, start_time = context_.now](auto attempt) {
        cut_path_.EndStage(PathStage::kCut, context_.now);
        last_cut_count_ = attempt->cuts.links.size();
        state_.forwarder.emplace(context_, std::move(attempt), start_time);
        dispatcher_.StartAttempt();
        ApplyRequests();
      }));
  ApplyRequests();
  if (HasShards()) dispatcher_.PartitionUpdates(base_->GetVersion(), *started_version_);
}

void Cell::ApplyRequests() {
  for (const auto& [coordinator, request] : requests_) {
    if (!IsOnBase(request)) continue;
    state_.hedged_slots.insert(request.hedged_slots.begin(), request.hedged_slots.end());
    if (!state_.forwarder) continue;
    state_.forwarder->AddSubscriber(coordinator);
    for (const Slot slot : request.hedged_slots) state_.forwarder->HedgeSlot(slot);
  }
  dispatcher_.AnswerPollsWithWork();
}

void Cell::HandleWorkRequest(const Caller& caller, wire::WorkRequest request) {
  poll_times_[caller.address.node] = context_.now;
  if (!request.slots().empty()) {
    last_poll_time_ = context_.now;
    StartRequestedAttempt();
  }
  dispatcher_.HandleWorkRequest(caller, std::move(request));
}

void Cell::HandleSlotResult(NodeId shard, wire::SlotResult result) {
  if (!state_.forwarder || !IsSameAttempt(result.attempt(), GetAttempt()->id)) return;
  CriticalPath path = cut_path_;
  path.EndStage(PathStage::kPollWait, dispatcher_.FindDispatchTime(shard).value_or(context_.now));
  path.EndRemoteStages(result.path(), PathStage::kShardTransit, context_.now);
  state_.forwarder->AddSlotResult(shard, std::move(result), path);
  dispatcher_.HandleResult();
}

void Cell::AdvanceState() {
  if (state_.forwarder) state_.forwarder->AdvanceState();
  dispatcher_.AdvanceState();
}

TimePoint Cell::GetDeadline() const {
  return std::min(dispatcher_.GetDeadline(),
                  state_.forwarder ? state_.forwarder->GetDeadline() : TimePoint::max());
}

void Cell::FillReport(wire::ServiceReport& report) const {
  AddMetric(*report.mutable_metrics(), "attempts_total", attempt_count_);
  for (const auto& [shard, poll_time] : poll_times_) {
    if (context_.now - poll_time < kMaxReportedPollAge) report.add_polling_shards(shard);
  }
}

}  // namespace spantree
