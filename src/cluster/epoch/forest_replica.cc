#include "cluster/epoch/forest_replica.h"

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

ForestReplica::ForestReplica(ServiceContext& service, Checkpointer& checkpointer,
                             std::unique_ptr<Forest> forest, const LogBounds& start_bounds,
                             Listener listener)
    : service_(service),
      checkpointer_(checkpointer),
      start_bounds_(start_bounds),
      listener_(std::move(listener)),
      pipeline_(service.runtime(), std::move(forest), service.options(),
                [this] { HandleProgress(); }),
      bulk_follower_(service) {
  ReadLog();
}

// Every cell is on the critical path, but under load the leader cannot feed many.
bool ForestReplica::PrefersLeader() const {
  if (!has_caught_up_ || last_epoch_update_count_ > kMaxLeaderFedEpochUpdates) return false;
  const CellLayout& layout = service_.layout();
  return pipeline_.state().last_coordinator == service_.node() ||
         service_.placement().forest().nodes_size() <= 4 ||
         (layout.cell_count() <= kMaxLeaderFedCellCount && layout.IsCell(service_.node()) &&
          service_.runtime().GetTime() - last_update_time_ >= kIdleDuration);
}

void ForestReplica::ReadLog() {
  is_reading_ = true;
  ReadRequest request{.after_version = history().last_version(),
                      .after_epoch = pipeline_.GetLastCommittedEpoch(),
                      .prefer_leader = PrefersLeader(),
                      .known_payload = expected_payload_,
                      .subscription = service_.layout().HasEpochJob(service_.node())
                                          ? SubscriptionKind::kBusy
                                          : SubscriptionKind::kIdle};
  bulk_follower_.LimitRead(*view(), request);
  service_.log().Read(request, lifetime_.Guard([this](Result<ReadResult> records) {
    if (!ContinuesReplica(records)) return Task(listener_.on_log_discontinued)();
    if (records && MustDeferRecords()) {
      return service_.runtime().Schedule(service_.timeouts().retry_delay,
                                         lifetime_.Guard([this] { ReadLog(); }));
    }
    if (records) return HandleRecords(*records);
    ReadLog();
    HandleProgress();
  }));
}

bool ForestReplica::ContinuesReplica(const Result<ReadResult>& records) {
  if (records) return true;
  // INVALID_ARGUMENT: this replica's last version is not a request boundary of the log.
  const wire::ErrorCode code = records.error().code;
  return code != wire::HISTORY_TRUNCATED && code != wire::INVALID_ARGUMENT;
}

bool ForestReplica::MustDeferRecords() {
  if (!log_contact_time_ || HasLogContact()) return false;
  if (!outage_end_time_) outage_end_time_ = service_.runtime().GetTime();
  return !listener_.can_catch_up(*outage_end_time_);
}

void ForestReplica::HandleRecords(ReadResult& records) {
  outage_end_time_.reset();
  log_contact_time_ = service_.runtime().GetTime();
  checkpointer_.RecordProgress();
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
    service_.runtime().Schedule(service_.timeouts().retry_delay,
                                lifetime_.Guard([this] { ReadLog(); }));
  }
  TrackLag(records.bounds.last_epoch, !records.deltas.empty() || pipeline_.GetQueueLength() > 0);
  if (starts_with_bulk_delta()) return ApplyBulkDelta(records.deltas.front());
  pipeline_.AddRecords(std::move(records.updates), std::move(records.deltas));
}

// No splice leads to the new tour, so the history restarts, and the slots reload.
void ForestReplica::ApplyBulkDelta(const DeltaRecord& delta) {
  checkpointer_.MakeDue();
  ++bulk_epoch_count_;
  pipeline_.RestartHistory(bulk_follower_.TakeForest(delta), delta.coordinator);
}

void ForestReplica::AddProposal(wire::DeltaProposal proposal) {
  expected_payload_ = std::make_shared<const KnownPayload>(proposal.payload());
  last_epoch_update_count_ = history().CountUpdates(proposal.attempt());
  pipeline_.AddProposal(std::move(proposal));
}

void ForestReplica::HandleProgress() {
  if (std::exchange(progress_epoch_, view()->GetEpoch()) != view()->GetEpoch())
    checkpointer_.RecordProgress();
  // The next records travel while the last delta is applied.
  if (!is_reading_ && pipeline_.GetQueueLength() <= 1) ReadLog();
  if (!has_caught_up_ && !is_behind_ && view()->GetEpoch() >= start_bounds_.last_epoch) {
    has_caught_up_ = true;
    pipeline_.FinishReplay();
    LogInfo(service_.runtime(), "serving at version {}", view()->GetVersion());
  }
  listener_.on_progress();
  pipeline_.StartCompactionIfDue(/*may_be_idle=*/bulk_follower_.GetSiteCount() == 0);
  WriteCheckpointIfDue();
}

// Lag is the time until this replica starts to apply an epoch after learning of it, so it needs
// only the local clock, and one large delta is no lag.
void ForestReplica::TrackLag(Epoch last_epoch, bool has_next_delta) {
  const TimePoint now = service_.runtime().GetTime();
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
  checkpointer_.WriteIfDue({view()->GetEpoch(), view()->GetVersion()},
                           view()->GetSummary().site_count * kCheckpointBytesPerSite,
                           [this] { return pipeline_.PrepareCheckpoint(); });
}

bool ForestReplica::HasLogContact() const {
  return log_contact_time_ && service_.runtime().GetTime() - *log_contact_time_ <
                                  service_.timeouts().GetLogContactTimeout();
}

bool ForestReplica::CanAnswerReads() const {
  return has_caught_up_ && view()->GetVersion() >= restored_version();
}

bool ForestReplica::IsCurrent() const { return has_caught_up_ && !is_behind_ && HasLogContact(); }

uint64_t ForestReplica::CountSites() const {
  return std::max(view()->GetSummary().site_count, bulk_follower_.GetSiteCount());
}

void ForestReplica::FillReport(wire::ServiceReport& report) const {
  const uint64_t site_count = view()->GetSummary().site_count;
  wire::ReplicaReport& replica = *report.mutable_replicas(0);
  replica.set_is_serving(IsCurrent());
  replica.set_version(view()->GetVersion().value);
  replica.set_replayed_version(view()->GetVersion().value);
  replica.set_site_count(CountSites());
  replica.set_memory_bytes(CountSites() * kMemoryBytesPerSite + service_.options().history_bytes);
  replica.set_accounted_version(
      bulk_follower_.GetCountedVersion().value_or(view()->GetVersion()).value);
  report.set_is_coordinator(pipeline_.state().last_coordinator == service_.node());

  auto& metrics = *report.mutable_metrics();
  AddMetric(metrics, "epoch", view()->GetEpoch().value);
  AddMetric(metrics, "version", view()->GetVersion().value);
  AddMetric(metrics, "sites", site_count);
  AddMetric(metrics, "bulk_epochs_total", bulk_epoch_count_);
  pipeline_.FillReport(report);
}

}  // namespace spantree
