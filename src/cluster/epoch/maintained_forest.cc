#include "cluster/epoch/maintained_forest.h"

#include <utility>

namespace spantree {

AppliedDelta MaintainedForest::ApplyDelta(std::string_view encoded_delta, Version version) {
  // ApplyDelta waits for the index anyway, and in a series of deltas there is no other opportunity.
  if (is_indexing_) AdvanceCompaction(/*is_idle=*/false);
  AppliedDelta applied = forest_->ApplyDelta(encoded_delta, version);
  is_indexing_ = true;
  view_lifetime_.Renew();
  // The caller first uses the cores for the next epoch's cuts.
  runtime_.Schedule(Duration(0), view_lifetime_.Guard([this] { StartIndexing(); }));
  return applied;
}

void MaintainedForest::StartIndexing() {
  runtime_.RunInBackground(
      Lane::kIndex, [view = GetView()] { view->GetIndexedTree(); }, view_lifetime_.Guard([this] {
        is_indexing_ = false;
        AdvanceCompaction(/*is_idle=*/false);
      }));
}

void MaintainedForest::StartCompactionIfDue(bool is_idle) {
  if (!is_indexing_) AdvanceCompaction(is_idle);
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
