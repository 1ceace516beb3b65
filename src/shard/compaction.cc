#include "shard/compaction.h"

#include "graph/check.h"
#include "graph/thread_priority.h"
#include "shard/key_prefix.h"
#include "shard/tier_merge.h"

namespace spantree {

using enum CompactionPlan::Kind;

Compaction::Compaction(CompactionPlan plan, std::span<const Tier> tiers, bool is_indexed,
                       bool needs_key_prefix)
    : plan_(plan),
      is_indexed_(is_indexed),
      may_build_prefix_(is_indexed && needs_key_prefix && plan.kind == kMerge &&
                        IsKeyPrefixDue(CountPendingPieces(tiers.subspan(plan.first_index - 1)),
                                       CountStoredLinks(tiers))),
      end_index_(plan.end_index) {
  for (const Tier& tier : tiers.first(plan.first_index)) {
    // A copy would keep a replaced segment in memory, and prevent relabelling in place.
    inputs_.push_back(may_build_prefix_ ? tier.CopyWithoutLiveLinks()
                                        : Tier(GetIdentitySplice(), Segment()));
  }
  for (size_t index = plan.first_index; index < plan.end_index; ++index) {
    Tier& input = inputs_.emplace_back(tiers[index]);
    if (plan.kind != kRebuild) continue;
    const bool is_new_part = index >= plan.source_count;
    input.RemoveLinks(is_new_part ? 0 : input.CountLinksThrough(plan.last_key),
                      input.GetStoredCount());
  }
}

void Compaction::RecordRelabelling(std::span<const Tier> tiers) {
  // Even without a later splice, the result must lose its own, as the pinned tiers do.
  later_splices_.PushSplice(GetIdentitySplice());
  for (const Tier& tier : tiers.subspan(end_index_)) {
    if (tier.splice().piece_count() > 1) later_splices_.PushSplice(tier.shared_splice());
  }
}

bool Compaction::ApplyLaterSplices() {
  const auto splices = later_splices_.TakeSplices();
  if (splices.empty()) return false;
  for (const auto& splice : splices) outputs_.emplace_back(splice, Segment());
  RelabelTiers(outputs_);
  outputs_.erase(outputs_.end() - splices.size(), outputs_.end());
  return true;
}

void Compaction::BuildResult() {
  GetSharedThreadLimit() = &thread_limit_;
  GetSharedYieldFlag() = &yields_to_searches_;
  BuildOutputs();
  GetSharedThreadLimit() = nullptr;
  GetSharedYieldFlag() = nullptr;
}

void Compaction::BuildOutputs() {
  const auto inputs = std::span(inputs_).subspan(plan_.first_index);
  if (plan_.kind == kReindex) {
    outputs_ = inputs_;
    for (Tier& tier : outputs_) {
      if (!is_indexed_ || !IsReindexingDue(tier)) continue;
      tier.SetRangeIndex(nullptr);
      tier.BuildRangeIndex();
    }
    return;
  }
  if (plan_.kind == kRelabel) {
    RelabelTiers(outputs_ = inputs_);
  } else {
    if (plan_.kind == kRebuild) outputs_ = MergeIntoParts(inputs, plan_.part_count);
    if (plan_.kind == kMerge) outputs_.push_back(MergeTiers(inputs));
    if (ApplyLaterSplices()) return;
  }
  for (Tier& tier : outputs_) {
    if (!is_indexed_) return;
    tier.BuildSearchIndexes();
  }
  if (may_build_prefix_ && IsKeyPrefixDue(EstimateLargeFragmentSteps(outputs_.front().splice()),
                                          CountStoredLinks(inputs_))) {
    outputs_.front().SetKeyPrefix(std::make_shared<const KeyPrefix>(inputs_, plan_.first_index));
  }
}

void Compaction::InstallResult(std::vector<Tier>& tiers) {
  SPANTREE_CHECK(!outputs_.empty(), "finish was called before run, first_index={}",
                 plan_.first_index);
  const auto inputs = std::span(inputs_).subspan(plan_.first_index);
  const auto pinned_end = tiers.begin() + end_index_;
  const auto pinned = pinned_end - inputs.size();
  if (plan_.kind == kRelabel || plan_.kind == kReindex) {
    // After a later splice, the pinned tiers are ahead of the outputs.
    if (!later_splices_.TakeSplices().empty()) return;
    for (size_t index = 0; index < outputs_.size(); ++index) {
      const Segment& segment = outputs_[index].segment();
      if (plan_.kind == kRelabel) pinned[index].SetRelabelledSegment(segment);
      if (plan_.kind == kReindex) pinned[index].SetRangeIndex(segment.range_index);
    }
    return;
  }
  ApplyLaterSplices();
  for (size_t index = 0; index < inputs.size(); ++index) {
    ReplayRemovals(inputs[index], pinned[index], outputs_);
  }
  if (plan_.kind == kRebuild) {
    for (Tier& source : std::span(pinned, plan_.source_count)) {
      source.RemoveLinks(0, source.CountLinksThrough(plan_.last_key));
    }
  }
  tiers.insert(plan_.kind == kRebuild ? pinned_end : tiers.erase(pinned, pinned_end),
               std::move_iterator(outputs_.begin()), std::move_iterator(outputs_.end()));
}

}  // namespace spantree
