// A Forest whose deltas, path index and compaction run on the lanes of a runtime. Used on the
// service's thread, which starts and installs a compaction only between deltas, and only when that
// needs no wait for the index.
#pragma once

#include <memory>
#include <vector>

#include "cluster/epoch/forest_budget.h"
#include "forest/forest.h"
#include "io/lifetime.h"
#include "io/runtime.h"

namespace spantree {

class MaintainedForest {
 public:
  // `on_compacted` is called when the view has been replaced by an equal one with fewer layers.
  MaintainedForest(Runtime& runtime, ForestBudget& budget, std::unique_ptr<Forest> forest,
                   Task on_compacted)
      : runtime_(runtime),
        budget_(budget),
        forest_(std::move(forest)),
        on_compacted_(std::move(on_compacted)) {}

  // Neither may be called between ModifyForest and its `done`. The deltas wait for an overdue
  // rebuild of the base if `awaits_rebuild`, or if the budget has no memory for larger layers.
  std::shared_ptr<const ForestView> GetView() const { return forest_->GetView(); }
  void ModifyForest(std::function<void(Forest&)> apply_deltas, bool awaits_rebuild, Task done);
  bool IsAwaitingRebuild() const { return static_cast<bool>(deferred_modification_); }

  void StartCompactionIfDue(bool is_idle);

 private:
  enum class Phase : uint8_t { kIndexed, kApplying, kIndexing };

  void StartIndexing();
  void FinishIndexing();
  // Installs the results of finished jobs, and starts a job if one is due.
  void AdvanceCompaction(bool is_idle);
  bool CanStartRebuild();
  void ResumeDeferredWork();

  Runtime& runtime_;
  ForestBudget& budget_;
  const std::shared_ptr<Forest> forest_;  // Lane::kEpoch has it during Phase::kApplying.
  const Task on_compacted_;
  Phase phase_ = Phase::kIndexed;
  std::vector<Task> finished_jobs_;  // BackgroundJob::finish of each.
  Task deferred_modification_;
  bool is_rebuild_postponed_ = false;  // A timer then calls ResumeDeferredWork.
  Lifetime lifetime_;
  Lifetime view_lifetime_;
};

}  // namespace spantree
