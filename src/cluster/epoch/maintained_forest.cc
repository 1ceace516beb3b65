#include "cluster/epoch/maintained_forest.h"

#include <utility>

namespace spantree {
namespace {

constexpr Duration kRebuildRetryDelay = std::chrono::milliseconds(100);

}  // namespace

void MaintainedForest::ModifyForest(std::function<void(Forest&)> apply_deltas, bool awaits_rebuild,
                                    Task done) {
  view_lifetime_.Renew();
  const auto retry = [=, this] { ModifyForest(apply_deltas, awaits_rebuild, done); };
  if (phase_ == Phase::kIndexing) {
    // The delta needs the index anyway, and in a series of deltas there is no other opportunity.
    return runtime_.RunInBackground(
        Lane::kEpoch, [view = GetView()] { view->GetIndexedTree(); },
        lifetime_.Guard([this, retry] {
          FinishIndexing();
          retry();
        }));
  }
  budget_.RecordView(*GetView());
  const bool needs_rebuild = !budget_.CanGrowLayersDuringRebuild();
  // The threshold of an idle forest starts the rebuild while the layers still fit beside it.
  if (needs_rebuild) AdvanceCompaction(/*is_idle=*/true);
  if ((needs_rebuild && forest_->IsRebuilding()) ||
      (forest_->IsRebuildOverdue() && (awaits_rebuild || !budget_.CanGrowLayers()))) {
    deferred_modification_ = retry;
    // Afterwards a job runs, or the rebuild is postponed. The end of either retries this call.
    return AdvanceCompaction(/*is_idle=*/false);
  }
  phase_ = Phase::kApplying;
  runtime_.RunInBackground(
      Lane::kEpoch, [forest = forest_, work = std::move(apply_deltas)] { work(*forest); },
      lifetime_.Guard([this, done = std::move(done)] {
        phase_ = Phase::kIndexing;
        runtime_.Schedule(Duration(0), view_lifetime_.Guard([this] {
          // The caller first uses the cores for the next epoch's cuts.
          runtime_.RunInBackground(
              Lane::kEpoch, [] {}, view_lifetime_.Guard([this] { StartIndexing(); }));
        }));
        done();
      }));
}

void MaintainedForest::StartIndexing() {
  runtime_.RunInBackground(
      Lane::kIndex, [view = GetView()] { view->GetIndexedTree(); },
      view_lifetime_.Guard([this] { FinishIndexing(); }));
}

void MaintainedForest::FinishIndexing() {
  phase_ = Phase::kIndexed;
  AdvanceCompaction(/*is_idle=*/false);
}

void MaintainedForest::StartCompactionIfDue(bool is_idle) {
  if (phase_ == Phase::kIndexed) AdvanceCompaction(is_idle);
}

void MaintainedForest::AdvanceCompaction(bool is_idle) {
  for (const Task& finish : std::exchange(finished_jobs_, {})) {
    finish();
    on_compacted_();
  }
  budget_.RecordView(*GetView());
  const Lane lane = forest_->IsRebuilding() ? Lane::kSecondCompute : Lane::kCompute;
  std::optional<BackgroundJob> job =
      forest_->StartCompaction(is_idle, [this] { return CanStartRebuild(); });
  if (!job) return;
  auto handle_result = [this, finish = std::move(job->finish)] {
    finished_jobs_.push_back(finish);
    ResumeDeferredWork();
  };
  runtime_.RunInBackground(lane, std::move(job->run), lifetime_.Guard(std::move(handle_result)));
}

bool MaintainedForest::CanStartRebuild() {
  if (is_rebuild_postponed_) return false;
  if (budget_.CanStartRebuild()) return true;
  is_rebuild_postponed_ = true;
  runtime_.Schedule(kRebuildRetryDelay, lifetime_.Guard([this] {
    is_rebuild_postponed_ = false;
    ResumeDeferredWork();
  }));
  return false;
}

void MaintainedForest::ResumeDeferredWork() {
  StartCompactionIfDue(/*is_idle=*/false);
  if (deferred_modification_) std::exchange(deferred_modification_, nullptr)();
}

}  // namespace spantree
