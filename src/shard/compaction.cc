#include "shard/compaction.h"

#include "graph/check.h"
#include "shard/key_prefix.h"
#include "shard/tier_merge.h"

namespace spantree {

void IndexMergedTier(std::span<const Tier> tiers, size_t first_index, Tier& merged) {
  if (merged.LacksRangeIndex()) merged.BuildRangeIndex();
  merged.ComputeInverse();
  if (IsKeyPrefixDue(merged.splice().piece_count(), CountStoredLinks(tiers))) {
    merged.SetKeyPrefix(std::make_shared<const KeyPrefix>(tiers, first_index));
  }
}

Compaction::Compaction(CompactionPlan plan, std::span<const Tier> tiers, bool is_indexed)
    : plan_(plan), is_indexed_(is_indexed), end_index_(tiers.size()) {
  for (const Tier& tier : tiers.first(plan.first_index)) {
    // Only a KeyPrefix reads these. Sharing their labels prevents relabelling them in place.
    inputs_.push_back(is_indexed ? tier.CopyWithoutLiveLinks()
                                 : Tier(GetIdentitySplice(), Segment()));
  }
  inputs_.insert(inputs_.end(), tiers.begin() + plan.first_index, tiers.end());
}

void Compaction::RecordRelabelling(std::span<const Tier> tiers) {
  // Even without a later splice, the result must lose its own, as the pinned tiers do.
  later_splices_.PushSplice(GetIdentitySplice());
  for (const Tier& tier : tiers.subspan(end_index_)) {
    if (tier.splice().piece_count() > 1) later_splices_.PushSplice(tier.shared_splice());
  }
}

bool Compaction::AppendLaterSplices() {
  const auto splices = later_splices_.TakeSplices();
  for (const auto& splice : splices) outputs_.emplace_back(splice, Segment());
  return !splices.empty();
}

void Compaction::BuildResult() {
  if (plan_.kind == CompactionPlan::Kind::kRelabel) {
    RelabelTiers(outputs_ = inputs_);
    for (Tier& tier : outputs_) {
      if (is_indexed_ && tier.LacksRangeIndex()) tier.BuildRangeIndex();
    }
    return;
  }
  outputs_.push_back(
      MergeTiers(std::span(inputs_).subspan(plan_.first_index), plan_.first_index == 0));
  if (AppendLaterSplices()) {
    RelabelTiers(outputs_);
  } else if (is_indexed_) {
    IndexMergedTier(inputs_, plan_.first_index, outputs_.front());
  }
}

void Compaction::InstallResult(std::vector<Tier>& tiers) {
  SPANTREE_CHECK(!outputs_.empty(), "finish was called before run, first_index={}",
                 plan_.first_index);
  const auto inputs = std::span(inputs_).subspan(plan_.first_index);
  const auto pinned_end = tiers.begin() + end_index_;
  const auto pinned = pinned_end - inputs.size();
  const bool has_later_splices = AppendLaterSplices();
  if (plan_.kind == CompactionPlan::Kind::kMerge) {
    for (size_t index = 0; index < inputs.size(); ++index) {
      ReplayRemovals(inputs[index], pinned[index], outputs_.front());
    }
    // A bottom tier leaves the later splices pending. Any other must reach the tiers below it.
    if (plan_.first_index > 0 && has_later_splices) RelabelTiers(outputs_);
    tiers.insert(tiers.erase(pinned, pinned_end), std::move_iterator(outputs_.begin()),
                 std::move_iterator(outputs_.end()));
  } else if (!has_later_splices) {  // Otherwise the pinned tiers are ahead of the outputs.
    for (size_t index = 0; index < outputs_.size(); ++index) {
      pinned[index].SetRelabelledSegment(outputs_[index].segment());
    }
  }
  inputs_.clear();
  outputs_.clear();
}

}  // namespace spantree
