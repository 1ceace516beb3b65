#include "cluster/epoch/maintained_forest.h"

#include <utility>

namespace spantree {

void MaintainedForest::ModifyForest(std::function<void(Forest&)> apply_deltas, Task done) {
  view_lifetime_.Renew();
  if (std::exchange(phase_, Phase::kApplying) == Phase::kIndexing) {
    // The delta needs the index anyway, and in a series of deltas there is no other opportunity.
    return runtime_.RunInBackground(
        Lane::kEpoch, [view = GetView()] { view->GetIndexedTree(); }, lifetime_.Guard([=, this] {
          AdvanceCompaction(/*is_idle=*/false);
          ModifyForest(apply_deltas, done);
        }));
  }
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
      Lane::kIndex, [view = GetView()] { view->GetIndexedTree(); }, view_lifetime_.Guard([this] {
        phase_ = Phase::kIndexed;
        AdvanceCompaction(/*is_idle=*/false);
      }));
}

void MaintainedForest::StartCompactionIfDue(bool is_idle) {
  if (phase_ == Phase::kIndexed) AdvanceCompaction(is_idle);
}

bool MaintainedForest::IsRebuildOverdue() {
  AdvanceCompaction(/*is_idle=*/false);
  return forest_->IsRebuildOverdue();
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
  };
  runtime_.RunInBackground(lane, std::move(job->run), lifetime_.Guard(std::move(handle_result)));
}

}  // namespace spantree
