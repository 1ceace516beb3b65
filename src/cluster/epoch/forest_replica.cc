#include "cluster/epoch/forest_replica.h"

#include "cluster/epoch/attempt.h"
#include "cluster/epoch/epoch_context.h"
#include "cluster/topology/sizing.h"
#include "io/logging.h"

namespace spantree {
namespace {

constexpr Duration kMaxLag = std::chrono::seconds(1);
// In larger epochs the leader's bytes matter more than the hop that reading from it saves.
constexpr uint64_t kMaxLeaderFedEpochUpdates = 16'384;
constexpr size_t kMaxLeaderFedCellCount = 6;

}  // namespace

ForestReplica::ForestReplica(Member& member, Checkpointer& checkpointer,
                             std::unique_ptr<Forest> forest, const LogBounds& start_bounds,
                             Listener listener)
    : member_(member),
      checkpointer_(checkpointer),
      start_bounds_(start_bounds),
      listener_(std::move(listener)),
<<<<<<< HEAD
      view_(forest->GetView()),
      history_(*view_, member.options()),
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
      view_(forest->GetView()),
      history_(*view_, member.options().history_bytes),
=======
      pipeline_(member.runtime(), std::move(forest), member.options().history_bytes,
                [this] { HandleProgress(); }),
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
      bulk_follower_(member) {
  ReadLog();
}

// Every cell is on the critical path, but under load the leader cannot feed many.
bool ForestReplica::PrefersLeader() const {
  if (!has_caught_up_ || last_epoch_update_count_ > kMaxLeaderFedEpochUpdates) return false;
  const CellLayout& layout = member_.layout();
  return pipeline_.state().last_coordinator == member_.node() ||
         member_.placement().forest().nodes_size() <= 4 ||
         (layout.cell_count() <= kMaxLeaderFedCellCount && layout.IsCell(member_.node()) &&
          member_.runtime().GetTime() - last_update_time_ >= kIdleDuration);
}

void ForestReplica::ReadLog() {
  is_reading_ = true;
  ReadRequest request{.after_version = history().last_version(),
                      .after_epoch = pipeline_.GetLastCommittedEpoch(),
                      .prefer_leader = PrefersLeader(),
                      .known_payload = expected_payload_,
                      .subscription = member_.layout().HasEpochJob(member_.node())
                                          ? SubscriptionKind::kBusy
                                          : SubscriptionKind::kIdle};
  bulk_follower_.LimitRead(*view(), request);
  member_.log().Read(request, lifetime_.Guard([this](Result<ReadResult> records) {
<<<<<<< HEAD
    HandleReadResult(std::move(records));
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
    if (!ContinuesReplica(records)) return Task(listener_.on_log_discontinued)();
    if (records) {
      HandleRecords(*records);
    } else {
      ReadLog(view_->GetEpoch());
    }
    listener_.on_progress();
    StartCompactionIfDue();
    WriteCheckpointIfDue();
=======
    if (!ContinuesReplica(records)) return Task(listener_.on_log_discontinued)();
    if (records) return HandleRecords(*records);
    ReadLog();
    HandleProgress();
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  }));
}

void ForestReplica::HandleReadResult(Result<ReadResult> records) {
  if (!ContinuesReplica(records)) return Task(listener_.on_log_discontinued)();
  // A replay is faster than the epochs were. If it outran the rebuilds, a forest that fitted into
  // the node's memory could exceed it at every start.
  if (!has_caught_up_ && forest_->IsRebuildOverdue()) {
    checkpointer_.RecordProgress();
    return member_.runtime().Schedule(
        kDeltaRetryDelay, lifetime_.Guard([this, records = std::move(records)]() mutable {
          HandleReadResult(std::move(records));
        }));
  }
  if (records) {
    HandleRecords(*records);
  } else {
    ReadLog(view_->GetEpoch());
  }
  listener_.on_progress();
  StartCompactionIfDue();
  WriteCheckpointIfDue();
}

bool ForestReplica::ContinuesReplica(const Result<ReadResult>& records) {
  if (records) return true;
  // INVALID_ARGUMENT: this replica's last version is not a request boundary of the log.
  const wire::ErrorCode code = records.error().code;
  return code != wire::HISTORY_TRUNCATED && code != wire::INVALID_ARGUMENT;
}

void ForestReplica::HandleRecords(ReadResult& records) {
  log_contact_time_ = member_.runtime().GetTime();
<<<<<<< HEAD
  checkpointer_.RecordProgress();
  apply_duration_ += *log_contact_time_ - start_time;
  TrackLag(records.bounds.last_epoch);
}

void ForestReplica::ApplyDelta(const DeltaRecord& delta) {
  if (IsBulkDelta(delta)) return ApplyBulkDelta(delta);
  SPANTREE_CHECK(delta.epoch == view_->GetEpoch() + 1 && delta.version <= history_.last_version(),
                 "delta_epoch={} epoch={} delta_version={} last_version={}", delta.epoch,
                 view_->GetEpoch(), delta.version, history_.last_version());
  last_coordinator_ = delta.coordinator;
  if (prepared_) {
    if (prepared_->payload == delta.payload && forest_->GetView()->GetVersion() == delta.version) {
      return PublishEpoch(std::exchange(prepared_, std::nullopt)->applied);
    }
    ++discarded_count_;
    prepared_.reset();
    ReplaceForest(std::make_unique<Forest>(view_));
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  apply_duration_ += *log_contact_time_ - start_time;
  TrackLag(records.bounds.last_epoch);
}

void ForestReplica::ApplyDelta(const DeltaRecord& delta) {
  if (IsBulkDelta(delta)) return ApplyBulkDelta(delta);
  SPANTREE_CHECK(delta.epoch == view_->GetEpoch() + 1 && delta.version <= history_.last_version(),
                 "delta_epoch={} epoch={} delta_version={} last_version={}", delta.epoch,
                 view_->GetEpoch(), delta.version, history_.last_version());
  last_coordinator_ = delta.coordinator;
  if (prepared_) {
    if (prepared_->payload == delta.payload && forest_->GetView()->GetVersion() == delta.version) {
      return PublishEpoch(std::exchange(prepared_, std::nullopt)->applied);
    }
    ++discarded_count_;
    prepared_.reset();
    ReplaceForest(std::make_unique<Forest>(view_));
=======
  if (!records.updates.empty()) last_update_time_ = *log_contact_time_;
  std::erase_if(records.deltas, [&](const DeltaRecord& delta) {
    return delta.epoch <= pipeline_.GetLastCommittedEpoch();  // Confirmed during this read.
  });
  const auto starts_with_bulk_delta = [&] {
    return !records.deltas.empty() && IsBulkDelta(records.deltas.front());
  };
  // A bulk delta is read again once the view has reached its base.
  const bool is_premature = starts_with_bulk_delta() && pipeline_.GetQueueLength() > 0;
  if (is_premature) records.deltas.clear();
  const bool can_read_at_once =
      bulk_follower_.FilterRecords(view(), history().last_version(), records) && !is_premature;
  if (can_read_at_once) {
    is_reading_ = false;
  } else {
    member_.runtime().Schedule(member_.timeouts().retry_delay,
                               lifetime_.Guard([this] { ReadLog(); }));
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  }
<<<<<<< HEAD
  if (delta.payload == kTourResetDelta) {
    ReplaceForest(Forest::Build(GetTreeLinks(*view_), delta.epoch, delta.version));
    return history_.AddEpoch(*view_, nullptr, {}, member_.runtime().GetTime());
  }
  PublishEpoch(forest_->ApplyDelta(delta.payload, delta.version));
}

void ForestReplica::PublishEpoch(const AppliedDelta& applied) {
  last_epoch_update_count_ = forest_->GetView()->GetVersion() - view_->GetVersion();
  view_ = forest_->GetView();
  publication_time_ = member_.runtime().GetTime();
  history_.SetSpliceRetention(label_request_time_ &&
                              publication_time_ - *label_request_time_ < kSpliceRetentionTimeout);
  history_.AddEpoch(*view_, &applied.splice, applied.change, publication_time_);
  const size_t change_count = applied.change.removed.size() + applied.change.added.size();
  member_.runtime().RecordComputation(Computation::kTreeChange, change_count);
  tree_change_count_ += change_count;
}

void ForestReplica::RecordLabelRequest() { label_request_time_ = member_.runtime().GetTime(); }

void ForestReplica::ExpectDelta(const wire::DeltaProposal& proposal) {
  expected_payload_ = std::make_shared<const KnownPayload>(proposal.payload());
}

void ForestReplica::PrepareDelta(const wire::DeltaProposal& proposal) {
  const wire::AttemptId& attempt = proposal.attempt();
  if (prepared_ || Epoch(attempt.base_epoch()) != view_->GetEpoch() ||
      attempt.tour_hash() != view_->GetTourHash()) {
    return;
  }
  const StageTimer timer(member_.runtime(), apply_duration_);
  ++prepared_count_;
  prepared_ = {proposal.payload(),
               forest_->ApplyDelta(proposal.payload(), Version(attempt.version()))};
}

void ForestReplica::FillBase(wire::EpochRequest& request) const {
  request.mutable_attempt()->set_base_epoch(view_->GetEpoch().value);
  request.mutable_attempt()->set_tour_hash(view_->GetTourHash());
  request.set_base_version(view_->GetVersion().value);
}

void ForestReplica::ConfirmPreparedDelta(NodeId coordinator, const wire::EpochRequest& request) {
  if (!prepared_) return;
  const std::shared_ptr<const ForestView> next = forest_->GetView();
  if (next->GetEpoch() != Epoch(request.attempt().base_epoch()) ||
      next->GetTourHash() != request.attempt().tour_hash() ||
      next->GetVersion() != Version(request.base_version()) ||
      next->GetVersion() > history_.last_version()) {
    return;
  }
  ++confirmed_count_;
  last_coordinator_ = coordinator;
  PublishEpoch(std::exchange(prepared_, std::nullopt)->applied);
  listener_.on_progress();
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  if (delta.payload == kTourResetDelta) {
    ReplaceForest(Forest::Build(GetTreeLinks(*view_), delta.epoch, delta.version));
    return history_.AddEpoch(*view_, nullptr, {});
  }
  PublishEpoch(forest_->ApplyDelta(delta.payload, delta.version));
}

void ForestReplica::PublishEpoch(const AppliedDelta& applied) {
  last_epoch_update_count_ = forest_->GetView()->GetVersion() - view_->GetVersion();
  view_ = forest_->GetView();
  publication_time_ = member_.runtime().GetTime();
  history_.SetSpliceRetention(label_request_time_ &&
                              publication_time_ - *label_request_time_ < kSpliceRetentionTimeout);
  history_.AddEpoch(*view_, &applied.splice, applied.change);
  const size_t change_count = applied.change.removed.size() + applied.change.added.size();
  member_.runtime().RecordComputation(Computation::kTreeChange, change_count);
  tree_change_count_ += change_count;
}

void ForestReplica::RecordLabelRequest() { label_request_time_ = member_.runtime().GetTime(); }

void ForestReplica::ExpectDelta(const wire::DeltaProposal& proposal) {
  expected_payload_ = std::make_shared<const KnownPayload>(proposal.payload());
}

void ForestReplica::PrepareDelta(const wire::DeltaProposal& proposal) {
  const wire::AttemptId& attempt = proposal.attempt();
  if (prepared_ || Epoch(attempt.base_epoch()) != view_->GetEpoch() ||
      attempt.tour_hash() != view_->GetTourHash()) {
    return;
  }
  const StageTimer timer(member_.runtime(), apply_duration_);
  ++prepared_count_;
  prepared_ = {proposal.payload(),
               forest_->ApplyDelta(proposal.payload(), Version(attempt.version()))};
}

void ForestReplica::FillBase(wire::EpochRequest& request) const {
  request.mutable_attempt()->set_base_epoch(view_->GetEpoch().value);
  request.mutable_attempt()->set_tour_hash(view_->GetTourHash());
  request.set_base_version(view_->GetVersion().value);
}

void ForestReplica::ConfirmPreparedDelta(NodeId coordinator, const wire::EpochRequest& request) {
  if (!prepared_) return;
  const std::shared_ptr<const ForestView> next = forest_->GetView();
  if (next->GetEpoch() != Epoch(request.attempt().base_epoch()) ||
      next->GetTourHash() != request.attempt().tour_hash() ||
      next->GetVersion() != Version(request.base_version()) ||
      next->GetVersion() > history_.last_version()) {
    return;
  }
  ++confirmed_count_;
  last_coordinator_ = coordinator;
  PublishEpoch(std::exchange(prepared_, std::nullopt)->applied);
  listener_.on_progress();
=======
  TrackLag(records.bounds.last_epoch, !records.deltas.empty() || pipeline_.GetQueueLength() > 0);
  if (starts_with_bulk_delta()) return ApplyBulkDelta(records.deltas.front());
  pipeline_.AddRecords(std::move(records.updates), std::move(records.deltas));
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

// No splice leads to the new tour, so the history restarts, and the slots reload.
void ForestReplica::ApplyBulkDelta(const DeltaRecord& delta) {
<<<<<<< HEAD
  last_coordinator_ = delta.coordinator;
  prepared_.reset();
  ReplaceForest(bulk_follower_.TakeForest(delta));
  history_ = EpochHistory(*view_, member_.options());
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  last_coordinator_ = delta.coordinator;
  prepared_.reset();
  ReplaceForest(bulk_follower_.TakeForest(delta));
  history_ = EpochHistory(*view_, member_.options().history_bytes);
=======
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  checkpointer_.MakeDue();
  ++bulk_epoch_count_;
  pipeline_.RestartHistory(bulk_follower_.TakeForest(delta), delta.coordinator);
}

void ForestReplica::AddProposal(wire::DeltaProposal proposal) {
  expected_payload_ = std::make_shared<const KnownPayload>(proposal.payload());
  last_epoch_update_count_ = CountUpdates(proposal.attempt());
  pipeline_.AddProposal(std::move(proposal));
}

void ForestReplica::HandleProgress() {
  // The next records travel while the last delta is applied.
  if (!is_reading_ && pipeline_.GetQueueLength() <= 1) ReadLog();
  if (!has_caught_up_ && !is_behind_ && view()->GetEpoch() >= start_bounds_.last_epoch) {
    has_caught_up_ = true;
    LogInfo(member_.runtime(), "serving at version {}", view()->GetVersion());
  }
  listener_.on_progress();
  pipeline_.StartCompactionIfDue(/*may_be_idle=*/bulk_follower_.GetSiteCount() == 0);
  WriteCheckpointIfDue();
}

// Lag is the time until this replica starts to apply an epoch after learning of it, so it needs
// only the local clock, and one large delta is no lag.
void ForestReplica::TrackLag(Epoch last_epoch, bool has_next_delta) {
  const TimePoint now = member_.runtime().GetTime();
  const Epoch epoch = view()->GetEpoch() + (has_next_delta ? 1 : 0);
  if (epoch >= last_epoch) {
    is_behind_ = false;
    next_milestone_.reset();
  } else if (next_milestone_ && epoch < next_milestone_->epoch) {
    is_behind_ = is_behind_ || now - next_milestone_->time > kMaxLag;
  } else {
    // Before the first milestone the lag is unknown.
    is_behind_ = next_milestone_ ? now - next_milestone_->time > kMaxLag : !has_caught_up_;
    next_milestone_ = {last_epoch, now};
  }
}

void ForestReplica::WriteCheckpointIfDue() {
  checkpointer_.WriteIfDue(
      {view()->GetEpoch(), view()->GetVersion()},
      view()->GetSummary().site_count * kCheckpointBytesPerSite,
      [this] { return [view = view()](const BlockSink& sink) { view->WriteBlocks(sink); }; });
}

bool ForestReplica::HasLogContact() const {
  return log_contact_time_ && member_.runtime().GetTime() - *log_contact_time_ <
                                  member_.timeouts().GetLogContactTimeout();
}

bool ForestReplica::CanAnswerReads() const {
  return has_caught_up_ && view()->GetVersion() >= restored_version();
}

bool ForestReplica::IsCurrent() const { return has_caught_up_ && !is_behind_ && HasLogContact(); }

uint64_t ForestReplica::CountSites() const {
  return std::max(view_->GetSummary().site_count, bulk_follower_.GetSiteCount());
}

void ForestReplica::FillReport(wire::ServiceReport& report) const {
  const uint64_t site_count = view()->GetSummary().site_count;
  wire::ReplicaReport& replica = *report.mutable_replicas(0);
  replica.set_is_serving(IsCurrent());
<<<<<<< HEAD
  replica.set_replayed_version(view_->GetVersion().value);
  replica.set_memory_bytes(CountSites() * kMemoryBytesPerSite + member_.options().history_bytes);
  replica.set_accounted_version(
      bulk_follower_.GetCountedVersion().value_or(view_->GetVersion()).value);
  report.set_is_coordinator(last_coordinator_ == member_.node());
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  replica.set_memory_bytes(std::max(site_count, bulk_follower_.GetSiteCount()) *
                               kMemoryBytesPerSite +
                           member_.options().history_bytes);
  report.set_is_coordinator(last_coordinator_ == member_.node());
=======
  replica.set_version(view()->GetVersion().value);
  replica.set_memory_bytes(std::max(site_count, bulk_follower_.GetSiteCount()) *
                               kMemoryBytesPerSite +
                           member_.options().history_bytes);
  report.set_is_coordinator(pipeline_.state().last_coordinator == member_.node());
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)

  auto& metrics = *report.mutable_metrics();
  AddMetric(metrics, "epoch", view()->GetEpoch().value);
  AddMetric(metrics, "version", view()->GetVersion().value);
  AddMetric(metrics, "sites", site_count);
  AddMetric(metrics, "bulk_epochs_total", bulk_epoch_count_);
  pipeline_.FillReport(report);
}

}  // namespace spantree
