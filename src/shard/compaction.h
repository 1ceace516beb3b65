// A background job of a link store. It works on copies of the tiers from its plan's first index to
// the top. The store *pins* those: they keep their order and their links until the job finishes.
#pragma once

#include "shard/merge_policy.h"
#include "shard/splice_queue.h"

namespace spantree {

// Builds what an index search uses for `merged`, which replaces the `tiers` from `first_index` on.
void IndexMergedTier(std::span<const Tier> tiers, size_t first_index, Tier& merged);

// All methods but BuildResult belong to the store's thread.
class Compaction {
 public:
  Compaction(CompactionPlan plan, std::span<const Tier> tiers, bool is_indexed);

  const CompactionPlan& plan() const { return plan_; }
  // The store's index of the first tier above the pinned ones.
  size_t end_index() const { return end_index_; }
  // Accounts for `tier_count` more tiers below the pinned ones.
  void ShiftPinnedTiers(ptrdiff_t tier_count) { end_index_ += tier_count; }

  // Call it before the store relabels its `tiers`, so that the result reaches the same coordinates.
  void RecordRelabelling(std::span<const Tier> tiers);
  void BuildResult();
  // Replaces the pinned `tiers`.
  void InstallResult(std::vector<Tier>& tiers);

 private:
  // Moves each later splice into an empty tier on top of the outputs. Returns whether there was
  // one.
  bool AppendLaterSplices();

  const CompactionPlan plan_;
  const bool is_indexed_;
  size_t end_index_;
  std::vector<Tier> inputs_;  // From the bottom tier on.
  std::vector<Tier> outputs_;
  // The splices that relabelling has applied to the pinned tiers, but not to the inputs.
  SpliceQueue later_splices_;
};

}  // namespace spantree
