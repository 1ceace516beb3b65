#include "cluster/epoch/forest_replica.h"

#include "cluster/member/stage_timer.h"
#include "cluster/topology/sizing.h"
#include "graph/check.h"
#include "io/logging.h"

namespace spantree {
namespace {

constexpr Duration kMaxLag = std::chrono::seconds(1);
constexpr Duration kLogContactTimeout = std::chrono::seconds(1);
constexpr Duration kDeltaRetryDelay = std::chrono::milliseconds(20);
constexpr Duration kIdleCompactionDelay = std::chrono::seconds(3);
// The longest step of a slot's load for which splices are retained.
constexpr Duration kSpliceRetentionTimeout = std::chrono::seconds(60);
// In larger epochs the leader's bytes matter more than the hop that reading from it saves.
constexpr uint64_t kMaxLeaderFedEpochUpdates = 16'384;

std::vector<Link> GetTreeLinks(const ForestView& view) {
  std::vector<Link> links;
  for (std::optional<uint64_t> cursor = 0; cursor;)
    cursor = view.ReadLinks(*cursor, 1 << 20, links);
  return links;
}

}  // namespace

ForestReplica::ForestReplica(Member& member, Checkpointer& checkpointer,
                             std::unique_ptr<Forest> forest, const LogBounds& start_bounds,
                             Listener listener)
    : member_(member),
      checkpointer_(checkpointer),
      start_bounds_(start_bounds),
      listener_(std::move(listener)),
      view_(forest->GetView()),
      history_(*view_, member.options()),
      bulk_follower_(member) {
  ReplaceForest(std::move(forest));
  ReadLog(view_->GetEpoch());
}

void ForestReplica::ReplaceForest(std::unique_ptr<Forest> forest) {
  forest_.emplace(member_.runtime(), std::move(forest), [this] {
    // The old view would keep a replaced base in memory.
    if (!prepared_) view_ = forest_->GetView();
  });
  view_ = forest_->GetView();
}

// Every cell is on the critical path, but under load the leader cannot feed many.
bool ForestReplica::PrefersLeader() const {
  if (!has_caught_up_ || last_epoch_update_count_ > kMaxLeaderFedEpochUpdates) return false;
  const CellLayout& layout = member_.layout();
  return last_coordinator_ == member_.node() || member_.placement().forest().nodes_size() <= 4 ||
         (!layout.is_large() && layout.IsCell(member_.node()) &&
          member_.runtime().GetTime() - last_update_time_ >= kIdleDuration);
}

void ForestReplica::ReadLog(Epoch after_epoch) {
  ReadRequest request{.after_version = history_.last_version(),
                      .after_epoch = after_epoch,
                      .prefer_leader = PrefersLeader(),
                      .known_payload = expected_payload_};
  bulk_follower_.LimitRead(*view_, request);
  member_.log().Read(request, lifetime_.Guard([this](Result<ReadResult> records) {
    HandleReadResult(std::move(records));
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
  if (!records.updates.empty()) last_update_time_ = member_.runtime().GetTime();
  std::erase_if(records.deltas, [&](const DeltaRecord& delta) {
    return delta.epoch <= view_->GetEpoch();  // Confirmed by a coordinator during this read.
  });
  const bool can_read_at_once =
      bulk_follower_.FilterRecords(view_, history_.last_version(), records);
  for (UpdateRecord& record : records.updates) history_.AddUpdates(std::move(record));
  if (can_read_at_once) {
    // The next records travel while these deltas are applied.
    ReadLog(view_->GetEpoch() + records.deltas.size());
  } else {
    member_.runtime().Schedule(kDeltaRetryDelay,
                               lifetime_.Guard([this] { ReadLog(view_->GetEpoch()); }));
  }
  const TimePoint start_time = member_.runtime().GetTime();
  for (const DeltaRecord& delta : records.deltas) ApplyDelta(delta);
  log_contact_time_ = member_.runtime().GetTime();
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
  }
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
}

// No splice leads to the new tour, so the history restarts, and the slots reload.
void ForestReplica::ApplyBulkDelta(const DeltaRecord& delta) {
  last_coordinator_ = delta.coordinator;
  prepared_.reset();
  ReplaceForest(bulk_follower_.TakeForest(delta));
  history_ = EpochHistory(*view_, member_.options());
  checkpointer_.MakeDue();
  ++bulk_epoch_count_;
}

// Lag is the time that this replica takes to reach an epoch after learning of it, so it needs only
// the local clock.
void ForestReplica::TrackLag(Epoch last_epoch) {
  const TimePoint now = member_.runtime().GetTime();
  const Epoch epoch = view_->GetEpoch();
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
  if (!has_caught_up_ && !is_behind_ && epoch >= start_bounds_.last_epoch) {
    has_caught_up_ = true;
    LogInfo(member_.runtime(), "serving at version {}", view_->GetVersion());
  }
}

void ForestReplica::StartCompactionIfDue() {
  const bool is_idle = member_.runtime().GetTime() - publication_time_ > kIdleCompactionDelay &&
                       bulk_follower_.GetSiteCount() == 0;
  forest_->StartCompactionIfDue(is_idle);
}

void ForestReplica::WriteCheckpointIfDue() {
  checkpointer_.WriteIfDue(
      {view_->GetEpoch(), view_->GetVersion()},
      view_->GetSummary().site_count * kCheckpointBytesPerSite,
      [this] { return [view = view_](const BlockSink& sink) { view->WriteBlocks(sink); }; });
}

bool ForestReplica::HasLogContact() const {
  return log_contact_time_ && member_.runtime().GetTime() - *log_contact_time_ < kLogContactTimeout;
}

bool ForestReplica::CanAnswerReads() const {
  return has_caught_up_ && view_->GetVersion() >= restored_version();
}

bool ForestReplica::IsCurrent() const { return has_caught_up_ && !is_behind_ && HasLogContact(); }

uint64_t ForestReplica::CountSites() const {
  return std::max(view_->GetSummary().site_count, bulk_follower_.GetSiteCount());
}

void ForestReplica::FillReport(wire::ServiceReport& report) const {
  const uint64_t site_count = view_->GetSummary().site_count;
  wire::ReplicaReport& replica = *report.mutable_replicas(0);
  replica.set_is_serving(IsCurrent());
  replica.set_replayed_version(view_->GetVersion().value);
  replica.set_memory_bytes(CountSites() * kMemoryBytesPerSite + member_.options().history_bytes);
  replica.set_accounted_version(
      bulk_follower_.GetCountedVersion().value_or(view_->GetVersion()).value);
  report.set_is_coordinator(last_coordinator_ == member_.node());

  auto& metrics = *report.mutable_metrics();
  AddMetric(metrics, "epoch", view_->GetEpoch().value);
  AddMetric(metrics, "version", view_->GetVersion().value);
  AddMetric(metrics, "sites", site_count);
  AddMetric(metrics, "bulk_epochs_total", bulk_epoch_count_);
  AddMetric(metrics, "tree_changes_total", tree_change_count_);
  AddMetric(metrics, "prepared_deltas_total", prepared_count_);
  AddMetric(metrics, "confirmed_deltas_total", confirmed_count_);
  AddMetric(metrics, "discarded_deltas_total", discarded_count_);
  AddMetric(metrics, "apply_microseconds_total", apply_duration_.count());
}

}  // namespace spantree
