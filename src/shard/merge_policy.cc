#include "shard/merge_policy.h"

#include "graph/parallel_for.h"

namespace spantree {
namespace {

// The weight of a tier is proportional to the time that merging it takes.
constexpr uint64_t kWeightPerLink = 2;
constexpr uint64_t kIndexNsPerLink = 50;
// The time of a search counts this many times that of a job, because an epoch waits for it.
constexpr uint64_t kSearchTimeWeight = 4;

// A tier is merged when it weighs at most this many times the tiers above it.
constexpr uint64_t kTierRatio = 3;
// A rebuild holds one part twice. Each further part costs searches a little.
constexpr size_t kMaxPartCount = 3;
constexpr uint64_t kMinLinksPerPart = 20'000;
// The base is rebuilt when it has less than this many times the links above it.
constexpr uint64_t kBaseRatio = 8;
// It is also rebuilt when the dead links exceed the live ones divided by this.
constexpr uint64_t kMinLiveLinksPerDeadLink = 24;
// A rebuild is overdue at this multiple of any of its thresholds.
constexpr uint64_t kOverdueFactor = 3;
// Pending splices slow the scan of an eager standby that is hedged or takes over, so it also
// relabels at this interval. That costs it this fraction of a primary's time.
constexpr uint64_t kMaxDeferredEpochCount = 12;
// Fewer steps cost a search less than a scan of a KeyPrefix.
constexpr uint64_t kMaxLinksPerPrefixStep = 512;
// The limits of SpliceBacklog, which apply beyond kMaxPendingSpliceCount splices.
constexpr uint64_t kMinLinksPerOverduePiece = 4;
constexpr uint64_t kMinLinksPerCriticalPiece = 3;
constexpr uint64_t kMaxPendingSpliceCount = 3;
// A foreground merge may weigh a few times as much as the latest epoch, within these limits.
constexpr uint64_t kForegroundRatio = 12;
constexpr uint64_t kMinForegroundLimit = 1 << 14;
constexpr uint64_t kMaxForegroundLimit = 1 << 16;
// Above this many tiers that no job has pinned, the foreground also runs heavier merges.
constexpr size_t kMaxUnpinnedTierCount = 16;

using enum CompactionPlan::Kind;

uint64_t GetLinkWeight(const Tier& tier) { return kWeightPerLink * tier.live_count(); }
uint64_t GetWeight(const Tier& tier) { return GetLinkWeight(tier) + tier.splice().piece_count(); }

// Returns the lowest index from `first_index` on, other than the top, that satisfies
// `is_due(index, weight, weight_above)`.
template <class IsDue>
std::optional<size_t> FindLowestDueTier(std::span<const Tier> tiers, size_t first_index,
                                        uint64_t (*get_weight)(const Tier&), IsDue is_due) {
  std::optional<size_t> lowest_index;
  uint64_t weight_above = 0;
  for (size_t index = tiers.size(); index-- > first_index;) {
    const uint64_t weight = get_weight(tiers[index]);
    if (index + 1 < tiers.size() && is_due(index, weight, weight_above)) lowest_index = index;
    weight_above += weight;
  }
  return lowest_index;
}

// Of the adjacent pairs whose lower tier weighs at most twice the upper one. Without such a pair,
// the tier count is logarithmic in the weight.
std::optional<CompactionPlan> FindLightestPair(std::span<const Tier> tiers, size_t first_index) {
  std::optional<CompactionPlan> plan;
  uint64_t min_weight = UINT64_MAX;
  for (size_t index = first_index; index + 1 < tiers.size(); ++index) {
    const uint64_t lower_weight = GetWeight(tiers[index]);
    const uint64_t upper_weight = GetWeight(tiers[index + 1]);
    if (lower_weight > 2 * upper_weight || lower_weight + upper_weight >= min_weight) continue;
    min_weight = lower_weight + upper_weight;
    plan = {kMerge, index, index + 2};
  }
  return plan;
}

bool IsRebuildDue(std::span<const Tier> tiers, const CompactionConditions& conditions) {
  const uint64_t live_count = CountLiveLinks(tiers);
  const uint64_t dead_count = CountStoredLinks(tiers) - live_count;
  const uint64_t factor = conditions.has_snapshot ? kOverdueFactor : 1;
  const uint64_t base_count = CountLiveLinks(tiers.first(conditions.base.end_index));
  if (kMinLiveLinksPerDeadLink * dead_count > factor * live_count) return true;
  return kBaseRatio * (live_count - base_count) > factor * base_count;
}

// A step takes whole old parts, so that it frees them, and as few as fill 60% of a new one.
CompactionPlan PlanRebuildStep(std::span<const Tier> tiers, const BaseLayout& base) {
  const std::span<const Tier> sources = tiers.first(base.source_count);
  const uint64_t total_count = CountLiveLinks(tiers.first(base.end_index));
  const uint64_t part_size = total_count / ChoosePartCount(total_count) + 1;
  const uint64_t min_count = part_size * 3 / 5 + 1;
  const uint64_t remaining_count = CountLiveLinks(sources);
  CompactionPlan plan = {kRebuild, 0, base.end_index, base.source_count};
  uint64_t moved_count = remaining_count;
  for (const Tier& part : tiers.first(base.old_part_count - 1)) {
    if (part.GetStoredCount() == 0) continue;
    const LinkKey last_key = GetKey(part.segment().links().back());
    uint64_t count = 0;
    for (const Tier& source : sources) {
      count += source.is_live().CountSetBits(0, source.CountLinksThrough(last_key));
    }
    if (count < min_count) continue;
    if (count + min_count <= remaining_count) {
      plan.last_key = last_key;
      moved_count = count;
    }
    break;
  }
  plan.part_count = std::max<uint64_t>((moved_count + part_size / 2) / part_size, 1);
  return plan;
}

bool IsRelabellingDue(std::span<const Tier> tiers, const CompactionConditions& conditions) {
  const uint64_t piece_count = CountPendingPieces(tiers);
  const uint64_t link_count = CountStoredLinks(tiers);
  if (conditions.is_relabelled_by_search) return false;
  if (kMinLinksPerPiece * piece_count > link_count) return true;
  if (conditions.eager_piece_count > 0) {
    return piece_count > kMaxDeferredEpochCount * conditions.eager_piece_count;
  }
  if (!conditions.needs_indexes) return false;
  // Ski rental: index again once the searches have lost as much time as that takes.
  return (piece_count > 0 && GetRelativeOverhead(conditions.search_overhead_ns, link_count) >= 1) ||
         std::ranges::any_of(tiers, &Tier::LacksRangeIndex);
}

}  // namespace

size_t ChoosePartCount(uint64_t link_count) {
  return std::clamp<uint64_t>(link_count / kMinLinksPerPart, 1, kMaxPartCount);
}

std::optional<CompactionPlan> SelectForegroundMerge(std::span<const Tier> tiers,
                                                    size_t first_index) {
  if (tiers.empty()) return std::nullopt;
  const uint64_t weight_limit = std::clamp(kForegroundRatio * GetWeight(tiers.back()),
                                           kMinForegroundLimit, kMaxForegroundLimit);
  const auto lowest_index = FindLowestDueTier(
      tiers, first_index, GetWeight, [&](size_t, uint64_t weight, uint64_t above) {
        return weight <= kTierRatio * above && weight + above <= weight_limit;
      });
  if (lowest_index) return CompactionPlan{kMerge, *lowest_index, tiers.size()};
  if (tiers.size() <= first_index + kMaxUnpinnedTierCount) return std::nullopt;
  return FindLightestPair(tiers, first_index);
}

bool IsSmallMerge(std::span<const Tier> tiers) {
  uint64_t weight = 0;
  for (const Tier& tier : tiers) weight += GetWeight(tier);
  return weight <= kMaxForegroundLimit;
}

uint64_t CountPendingPieces(std::span<const Tier> tiers) {
  uint64_t piece_count = 0;
  for (const Tier& tier : tiers.subspan(1)) piece_count += tier.splice().piece_count() - 1;
  return piece_count;
}

SpliceBacklog ClassifySpliceBacklog(std::span<const Tier> tiers) {
  const uint64_t splice_count = std::ranges::count_if(
      tiers, [](const Tier& tier) { return tier.splice().piece_count() > 1; });
  if (splice_count <= kMaxPendingSpliceCount) return SpliceBacklog::kNormal;
  const uint64_t piece_count = CountPendingPieces(tiers);
  const uint64_t link_count = CountStoredLinks(tiers);
  if (kMinLinksPerCriticalPiece * piece_count > link_count) return SpliceBacklog::kCritical;
  return kMinLinksPerOverduePiece * piece_count > link_count ? SpliceBacklog::kOverdue
                                                             : SpliceBacklog::kNormal;
}

double GetRelativeBacklog(uint64_t piece_count, uint64_t update_count, uint64_t link_count) {
  return static_cast<double>(kMinLinksPerPiece * piece_count +
                             kMinLiveLinksPerDeadLink * update_count) /
         static_cast<double>(std::max<uint64_t>(link_count, 1));
}

double GetRelativeOverhead(uint64_t overhead_ns, uint64_t link_count) {
  return static_cast<double>(kSearchTimeWeight * overhead_ns) /
         static_cast<double>(kIndexNsPerLink * std::max<uint64_t>(link_count, 1));
}

size_t ChooseJobThreadCount(double backlog) {
  const double share = std::min(backlog * backlog, 1.0);
  return 1 + static_cast<size_t>(share * static_cast<double>(GetComputeThreadCount() - 1));
}

bool IsReindexingDue(const Tier& tier) {
  const RangeIndex* const index = tier.segment().range_index.get();
  return index && GetRelativeOverhead(index->dead_entry_cost_ns(), tier.GetStoredCount()) >= 1;
}

bool IsKeyPrefixDue(uint64_t step_count, uint64_t store_link_count) {
  return kMaxLinksPerPrefixStep * step_count > store_link_count;
}

std::optional<CompactionPlan> SelectBaseCompaction(std::span<const Tier> tiers,
                                                   const CompactionConditions& conditions) {
  if (tiers.empty()) return std::nullopt;
  const BaseLayout& base = conditions.base;
  if (base.IsRebuilding()) return PlanRebuildStep(tiers, base);
  if (IsRebuildDue(tiers, conditions)) {
    return PlanRebuildStep(tiers, base.StartRebuild(tiers.size()));
  }
  if (IsRelabellingDue(tiers, conditions)) return CompactionPlan{kRelabel, 0, tiers.size()};
  for (size_t end = tiers.size(); end > 0 && conditions.needs_indexes; --end) {
    if (!IsReindexingDue(tiers[end - 1])) continue;
    return CompactionPlan{kReindex, 0, std::max(end, base.end_index)};
  }
  return std::nullopt;
}

std::optional<CompactionPlan> SelectBackgroundMerge(std::span<const Tier> tiers, size_t first_index,
                                                    const CompactionConditions& conditions) {
  const auto lowest_index = FindLowestDueTier(
      tiers, first_index, conditions.is_relabelled_by_search ? GetLinkWeight : GetWeight,
      [&](size_t index, uint64_t weight, uint64_t above) {
        // Only a merge builds an inverse, and without one every search reads all pieces.
        if (conditions.needs_indexes && tiers[index].inverse() == nullptr &&
            tiers[index].splice().piece_count() > kMaxForegroundLimit) {
          return true;
        }
        return weight <= kTierRatio * above && weight + above > kMinForegroundLimit;
      });
  if (!lowest_index) return std::nullopt;
  return CompactionPlan{kMerge, *lowest_index, tiers.size()};
}

}  // namespace spantree
