// A background job of a link store. It works on copies of the tiers [first_index, end_index) of its
// plan. The store *pins* those: they keep their order and their links until the job finishes.
#pragma once

#include <atomic>

#include "shard/merge_policy.h"
#include "shard/splice_queue.h"

namespace spantree {

// All methods but BuildResult belong to the store's thread.
class Compaction {
 public:
  Compaction(CompactionPlan plan, std::span<const Tier> tiers, bool is_indexed,
             bool needs_key_prefix);

  const CompactionPlan& plan() const { return plan_; }
  // The store's index of the first tier above the pinned ones.
  size_t end_index() const { return end_index_; }
  // Accounts for `tier_count` more tiers below the pinned ones.
  void ShiftPinnedTiers(ptrdiff_t tier_count) { end_index_ += tier_count; }

  // Call it before the store relabels its `tiers`, so that the result reaches the same coordinates.
  void RecordRelabelling(std::span<const Tier> tiers);
  // Makes a BuildResult that is queued or running omit the remaining indexes, which take most of
  // its time.
  void CancelIndexing() { is_indexed_ = false; }
  // Takes a share of the interval between two jobs. The sum decides the threads of BuildResult's
  // next loops, unless the job `is_urgent` and gets all. Until the sum reaches 1, those loops pause
  // during searches, which would otherwise wait for their preempted threads.
  void AddBacklog(double backlog, bool is_urgent) {
    backlog_ += backlog;
    is_urgent_ |= is_urgent;
    thread_limit_ = ChooseJobThreadCount(is_urgent_ ? 1 : backlog_);
    yields_to_searches_ = backlog_ < 1;
  }
  void BuildResult();
  // A rebuild step removes the links that it has copied from the pinned `tiers`, and inserts its
  // parts above them. The other jobs replace them.
  void InstallResult(std::vector<Tier>& tiers);
  // Frees the inputs, even if the job's `run` function still exists.
  void ReleaseTiers() {
    inputs_.clear();
    outputs_.clear();
  }

 private:
  void BuildOutputs();
  // Moves the outputs through the later splices. Returns whether there was one.
  bool ApplyLaterSplices();

  const CompactionPlan plan_;
  std::atomic<bool> is_indexed_;
  double backlog_ = 0;
  bool is_urgent_ = false;
  std::atomic<size_t> thread_limit_ = 1;
  std::atomic<bool> yields_to_searches_ = true;
  const bool may_build_prefix_;
  size_t end_index_;
  std::vector<Tier> inputs_;  // From the bottom tier on.
  std::vector<Tier> outputs_;
  // The splices that relabelling has applied to the pinned tiers, but not to the inputs.
  SpliceQueue later_splices_;
};

}  // namespace spantree
