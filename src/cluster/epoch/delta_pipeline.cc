#include "cluster/epoch/delta_pipeline.h"

#include <ranges>

#include "cluster/epoch/attempt.h"
#include "cluster/member/metrics.h"
#include "graph/check.h"

namespace spantree {
namespace {

constexpr Duration kIdleCompactionDelay = std::chrono::seconds(3);
// The longest step of a slot's load for which splices are retained.
constexpr Duration kSpliceRetentionTimeout = std::chrono::seconds(60);
// A replica that is further behind reads the deltas from the log.
constexpr size_t kMaxProposalCount = 2;
// A delta takes three jobs in sequence. On a busy machine their scheduling takes longer than small
// epochs take to commit, so a replica that is behind applies several small deltas in one job.
// That also saves their path indexes.
constexpr size_t kMinReplayQueueLength = 8;
constexpr size_t kMaxReplayBatchSize = 64;
// The node's memory is checked only between batches, so their deltas' bytes follow the site count.
constexpr size_t kMinReplayBatchBytes = 96 << 10;
constexpr size_t kSitesPerReplayBatchByte = 16;

std::vector<Link> GetTreeLinks(const ForestView& view) {
  std::vector<Link> links;
  for (std::optional<uint64_t> cursor = 0; cursor;)
    cursor = view.ReadLinks(*cursor, 1 << 20, links);
  return links;
}

bool IsSameDelta(const DeltaRecord& left, const DeltaRecord& right) {
  return &left == &right || (left.version == right.version && left.payload == right.payload);
}

size_t CountTreeChanges(const AppliedDelta& applied) {
  return applied.change.removed.size() + applied.change.added.size();
}

AppliedDelta ApplyDelta(Runtime& runtime, const DeltaRecord& delta, Forest& forest) {
  AppliedDelta applied = forest.ApplyDelta(delta.payload, delta.version);
  runtime.RecordComputation(Computation::kTreeChange, CountTreeChanges(applied));
  return applied;
}

}  // namespace

DeltaPipeline::DeltaPipeline(Runtime& runtime, std::unique_ptr<Forest> forest,
                             const ClusterOptions& options, Task on_progress)
    : runtime_(runtime),
      options_(options),
      on_progress_(std::move(on_progress)),
      state_(forest->GetView(), options) {
  ReplaceForest(std::move(forest));
}

void DeltaPipeline::ReplaceForest(std::unique_ptr<Forest> forest) {
  pending_lifetime_.Renew();
  forest_.emplace(runtime_, budget_, std::move(forest), [this] {
    // The old view would keep a replaced base in memory.
    const bool is_applied = state_.pending && state_.pending->view;
    (is_applied ? state_.pending->view : state_.view) = forest_->GetView();
  });
}

void DeltaPipeline::AddRecords(std::vector<UpdateRecord> updates, std::vector<DeltaRecord> deltas) {
  for (UpdateRecord& record : updates) state_.history.AddUpdates(std::move(record));
  for (DeltaRecord& delta : deltas) {
    SPANTREE_CHECK(delta.epoch == GetLastCommittedEpoch() + 1 &&
                       delta.version <= state_.history.last_version(),
                   "delta_epoch={} epoch={} delta_version={} last_version={}", delta.epoch,
                   GetLastCommittedEpoch(), delta.version, state_.history.last_version());
    committed_deltas_.push_back(std::make_shared<const DeltaRecord>(std::move(delta)));
  }
  AdvanceState();
}

void DeltaPipeline::AddProposal(wire::DeltaProposal proposal) {
  const Epoch base_epoch(proposal.attempt().base_epoch());
  if (base_epoch < state_.view->GetEpoch() + (state_.pending ? 1 : 0)) return;
  const wire::AttemptId attempt = proposal.attempt();
  if (!proposals_.contains(base_epoch)) proposals_[base_epoch] = std::move(proposal);
  if (proposals_.size() > kMaxProposalCount) proposals_.erase(std::prev(proposals_.end()));
  ConfirmBase(attempt);
  AdvanceState();
}

void DeltaPipeline::ConfirmDelta(const std::shared_ptr<const DeltaRecord>& delta) {
  if (state_.pending && state_.pending->delta == delta && committed_deltas_.empty() &&
      delta->version <= state_.history.last_version()) {
    committed_deltas_.push_back(delta);
    AdvanceState();
  }
}

void DeltaPipeline::ConfirmBase(const wire::AttemptId& attempt) {
  if (latest_attempt_ && attempt.base_epoch() <= latest_attempt_->base_epoch()) return;
  latest_attempt_ = attempt;
  if (state_.pending && !state_.pending->is_committed) AdvanceState();
}

void DeltaPipeline::RestartHistory(std::unique_ptr<Forest> forest, NodeId coordinator) {
  state_ = ForestState(forest->GetView(), options_);
  state_.last_coordinator = coordinator;
  ReplaceForest(std::move(forest));
  AdvanceState();
}

void DeltaPipeline::AdvanceState() {
  if (state_.pending) ResolvePendingEpoch();
  if (!state_.pending) StartNextDelta();
  on_progress_();
}

void DeltaPipeline::ResolvePendingEpoch() {
  PendingEpoch& pending = *state_.pending;
  if (committed_deltas_.empty()) {
    if (!pending.view || pending.delta->version > state_.history.last_version()) return;
    if (!latest_attempt_ || !HasBase(*latest_attempt_, *pending.view)) return;
    ++confirmed_count_;
    committed_deltas_.push_back(pending.delta);
  }
  if (pending.is_committed || IsSameDelta(*pending.delta, *committed_deltas_.front())) {
    pending.is_committed = true;
    if (pending.encoded) PublishEpoch();
    return;
  }
  ++discarded_count_;
  state_.pending.reset();
  ReplaceForest(std::make_unique<Forest>(state_.view));
}

void DeltaPipeline::PublishEpoch() {
  PendingEpoch pending = *std::exchange(state_.pending, std::nullopt);
  state_.view = std::move(pending.view);
  state_.last_coordinator = committed_deltas_.front()->coordinator;
  committed_deltas_.pop_front();
  publication_time_ = runtime_.GetTime();
  commit_wait_duration_ += publication_time_ - encoding_end_time_;
  state_.history.SetSpliceRetention(publication_time_ < retention_end_time_);
  state_.history.AddEpoch(*state_.view, *std::move(pending.encoded), publication_time_);
}

void DeltaPipeline::TrimHistory(Version slot_version) {
  state_.history.SetSpliceRetention(runtime_.GetTime() < retention_end_time_);
  state_.history.TrimEpochs(*state_.view, slot_version, runtime_.GetTime());
}

void DeltaPipeline::StartNextDelta() {
  const Epoch epoch = state_.view->GetEpoch();
  if (!committed_deltas_.empty()) {
    state_.pending = {.delta = committed_deltas_.front(), .is_committed = true};
  } else if (proposals_.contains(epoch) && HasBase(proposals_.at(epoch).attempt(), *state_.view)) {
    wire::DeltaProposal& proposal = proposals_.at(epoch);
    ++prepared_count_;
    state_.pending = {.delta = std::make_shared<const DeltaRecord>(DeltaRecord{
                          epoch + 1, Version(proposal.attempt().version()), proposal.coordinator(),
                          std::move(*proposal.mutable_payload())})};
  }
  proposals_.erase(proposals_.begin(), proposals_.upper_bound(epoch));
  if (!state_.pending) return;
  if (const size_t count = CountBatchableDeltas(); count > 1) {
    return ReplayBatch(count);
  }
  state_.pending->delta->payload == kTourResetDelta ? ResetTour() : ApplyPendingDelta();
}

void DeltaPipeline::ApplyPendingDelta() {
  const auto applied = std::make_shared<AppliedDelta>();
  const auto encode_epoch = [this, applied, start_time = runtime_.GetTime()] {
    RecordApplyTime(CountTreeChanges(*applied), runtime_.GetTime() - start_time);
    state_.pending->view = forest_->GetView();
    // The next attempt finds its cuts meanwhile.
    const auto encoded = std::make_shared<EncodedEpoch>();
    runtime_.RunInBackground(
        Lane::kRouting,
        [encoded, applied = std::move(*applied)] {
          *encoded = EncodeEpoch(&applied.splice, applied.change);
        },
        pending_lifetime_.Guard([this, encoded] { FinishPendingEpoch(std::move(*encoded)); }));
    AdvanceState();
  };
  forest_->ModifyForest([&runtime = runtime_, applied, delta = state_.pending->delta](
                            Forest& forest) { *applied = ApplyDelta(runtime, *delta, forest); },
                        is_replaying_, encode_epoch);
}

size_t DeltaPipeline::CountBatchableDeltas() const {
  if (committed_deltas_.size() < kMinReplayQueueLength) return 0;
  const size_t max_bytes = std::max<size_t>(
      kMinReplayBatchBytes, state_.view->GetSummary().site_count / kSitesPerReplayBatchByte);
  size_t count = 0;
  size_t byte_count = 0;
  for (const auto& delta : committed_deltas_ | std::views::take(kMaxReplayBatchSize)) {
    byte_count += delta->payload.size();
    if (delta->payload == kTourResetDelta || byte_count > max_bytes) break;
    ++count;
  }
  return count;
}

// The first epoch stays pending, without a view, until all are published.
void DeltaPipeline::ReplayBatch(size_t delta_count) {
  struct Batch {
    std::vector<PendingEpoch> epochs;
    size_t tree_change_count = 0;
  };
  const auto batch = std::make_shared<Batch>();
  for (const auto& delta : committed_deltas_ | std::views::take(delta_count)) {
    batch->epochs.push_back({.delta = delta, .is_committed = true});
  }
  forest_->ModifyForest(
      [&runtime = runtime_, batch](Forest& forest) {
        std::vector<Forest::EncodedDelta> deltas;
        for (const PendingEpoch& epoch : batch->epochs) {
          deltas.push_back({epoch.delta->payload, epoch.delta->version});
        }
        auto epoch = batch->epochs.begin();
        forest.ApplyDeltas(deltas, [&](const AppliedDelta& applied, auto view) {
          runtime.RecordComputation(Computation::kTreeChange, CountTreeChanges(applied));
          epoch->view = std::move(view);
          (epoch++)->encoded = EncodeEpoch(&applied.splice, applied.change);
          batch->tree_change_count += CountTreeChanges(applied);
        });
      },
      is_replaying_,
      [this, batch, start_time = runtime_.GetTime()] {
        encoding_end_time_ = runtime_.GetTime();
        RecordApplyTime(batch->tree_change_count, encoding_end_time_ - start_time);
        for (PendingEpoch& epoch : batch->epochs) {
          state_.pending = std::move(epoch);
          PublishEpoch();
        }
        AdvanceState();
      });
}

void DeltaPipeline::RecordApplyTime(uint64_t change_count, Duration duration) {
  apply_duration_ += duration;
  tree_change_count_ += change_count;
  if (!is_replaying_) apply_time_.AddSample(duration, runtime_.GetTime());
}

void DeltaPipeline::ResetTour() {
  const auto forest = std::make_shared<std::unique_ptr<Forest>>();
  runtime_.RunInBackground(
      Lane::kEpoch,
      [forest, view = state_.view, delta = state_.pending->delta] {
        *forest = Forest::Build(GetTreeLinks(*view), delta->epoch, delta->version);
      },
      pending_lifetime_.Guard([this, forest] {
        ReplaceForest(std::move(*forest));
        state_.pending->view = forest_->GetView();
        FinishPendingEpoch(EncodeEpoch(nullptr, {}));
      }));
}

void DeltaPipeline::FinishPendingEpoch(EncodedEpoch encoded) {
  state_.pending->encoded = std::move(encoded);
  encoding_end_time_ = runtime_.GetTime();
  AdvanceState();
}

void DeltaPipeline::RetainSplices() {
  retention_end_time_ = runtime_.GetTime() + kSpliceRetentionTimeout;
}

void DeltaPipeline::StartCompactionIfDue(bool may_be_idle) {
  forest_->StartCompactionIfDue(may_be_idle &&
                                runtime_.GetTime() - publication_time_ > kIdleCompactionDelay);
}

void DeltaPipeline::FillReport(wire::ServiceReport& report) const {
  apply_time_.FillReport(runtime_.GetTime(), report);
  auto& metrics = *report.mutable_metrics();
  AddMetric(metrics, "tree_changes_total", tree_change_count_);
  AddMetric(metrics, "prepared_deltas_total", prepared_count_);
  AddMetric(metrics, "confirmed_deltas_total", confirmed_count_);
  AddMetric(metrics, "discarded_deltas_total", discarded_count_);
  AddMetric(metrics, "apply_microseconds_total", apply_duration_.count());
  AddMetric(metrics, "commit_wait_microseconds_total", commit_wait_duration_.count());
}

}  // namespace spantree
