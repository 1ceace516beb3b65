#include "cluster/epoch/maintained_forest.h"

#include <utility>

namespace spantree {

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
  if (awaits_rebuild && forest_->IsRebuildOverdue()) {
    deferred_modification_ = retry;
    return;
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
  const Lane lane = forest_->IsRebuilding() ? Lane::kSecondCompute : Lane::kCompute;
  std::optional<BackgroundJob> job = forest_->StartCompaction(is_idle);
  if (!job) return;
  auto handle_result = [this, finish = std::move(job->finish)] {
    finished_jobs_.push_back(finish);
    StartCompactionIfDue(/*is_idle=*/false);
    if (deferred_modification_) std::exchange(deferred_modification_, nullptr)();
  };
  runtime_.RunInBackground(lane, std::move(job->run), lifetime_.Guard(std::move(handle_result)));
}

}  // namespace spantree
