#include "shard/merge_policy.h"

namespace spantree {
namespace {

// The weight of a tier is proportional to the time that merging it takes.
constexpr uint64_t kWeightPerLink = 2;
constexpr uint64_t kIndexNsPerLink = 50;

// A tier is merged when it weighs at most this many times the tiers above it.
constexpr uint64_t kTierRatio = 3;
// The bottom tier is merged when it has less than this many times the links above it.
constexpr uint64_t kBottomTierRatio = 8;
// All tiers are merged when the dead links exceed the live ones divided by this.
constexpr uint64_t kMinLiveLinksPerDeadLink = 24;
// A rebuild is overdue at this multiple of any of its thresholds.
constexpr uint64_t kOverdueFactor = 3;
// Mapping fragments through a smaller splice costs at most as much as a scan of a KeyPrefix.
constexpr uint64_t kMaxLinksPerPrefixPiece = 64;
// Relabelling is overdue beyond both of these limits.
constexpr uint64_t kMinLinksPerOverduePiece = 4;
constexpr uint64_t kMaxPendingSpliceCount = 3;
// A foreground merge may weigh a few times as much as the latest epoch, within these limits.
constexpr uint64_t kForegroundRatio = 12;
constexpr uint64_t kMinForegroundLimit = 1 << 14;
constexpr uint64_t kMaxForegroundLimit = 1 << 16;
// The fallback merges only this many tiers or more, which keeps bulk loading near-linear.
constexpr size_t kMinFallbackTierCount = 12;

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

bool IsRebuildDue(std::span<const Tier> tiers, const CompactionConditions& conditions) {
  uint64_t live_count = 0;
  uint64_t dead_count = 0;
  for (const Tier& tier : tiers) {
    live_count += tier.live_count();
    dead_count += tier.GetStoredCount() - tier.live_count();
  }
  const uint64_t factor = conditions.has_snapshot ? kOverdueFactor : 1;
  const uint64_t bottom_count = tiers.front().live_count();
  if (kMinLiveLinksPerDeadLink * dead_count > factor * live_count) return true;
  return kBottomTierRatio * (live_count - bottom_count) > factor * bottom_count;
}

bool IsRelabellingDue(std::span<const Tier> tiers, const CompactionConditions& conditions) {
  const uint64_t piece_count = CountPendingPieces(tiers);
  const uint64_t link_count = CountStoredLinks(tiers);
  if (conditions.is_relabelled_by_search) return false;
  if (kMinLinksPerPiece * piece_count > link_count) return true;
  if (!conditions.needs_indexes) return false;
  // Ski rental: index again once the searches have lost as much time as that takes.
  return (piece_count > 0 && conditions.search_overhead_ns >= kIndexNsPerLink * link_count) ||
         std::ranges::any_of(tiers, &Tier::LacksRangeIndex);
}

}  // namespace

std::optional<size_t> SelectForegroundMerge(std::span<const Tier> tiers, size_t first_index) {
  if (tiers.empty()) return std::nullopt;
  const uint64_t weight_limit = std::clamp(kForegroundRatio * GetWeight(tiers.back()),
                                           kMinForegroundLimit, kMaxForegroundLimit);
  return FindLowestDueTier(
      tiers, first_index, GetWeight, [&](size_t index, uint64_t weight, uint64_t above) {
        if (tiers.size() - index >= kMinFallbackTierCount && 2 * weight <= above) return true;
        // Even a tiny store leaves its bottom tier to the background, so that tests run that path.
        return index > 0 && weight <= kTierRatio * above && weight + above <= weight_limit;
      });
}

uint64_t CountPendingPieces(std::span<const Tier> tiers) {
  uint64_t piece_count = 0;
  for (const Tier& tier : tiers.subspan(1)) piece_count += tier.splice().piece_count() - 1;
  return piece_count;
}

bool IsRelabellingOverdue(std::span<const Tier> tiers) {
  const uint64_t splice_count = std::ranges::count_if(
      tiers, [](const Tier& tier) { return tier.splice().piece_count() > 1; });
  return splice_count > kMaxPendingSpliceCount &&
         kMinLinksPerOverduePiece * CountPendingPieces(tiers) > CountStoredLinks(tiers);
}

bool IsKeyPrefixDue(uint64_t piece_count, uint64_t store_link_count) {
  return piece_count > 1 && kMaxLinksPerPrefixPiece * piece_count >= store_link_count;
}

std::optional<CompactionPlan> SelectCompaction(std::span<const Tier> tiers,
                                               const CompactionConditions& conditions) {
  using enum CompactionPlan::Kind;
  if (tiers.empty()) return std::nullopt;
  if (conditions.pinned_tier_count == 0) {
    if (IsRebuildDue(tiers, conditions)) return CompactionPlan{kMerge};
    if (IsRelabellingDue(tiers, conditions)) return CompactionPlan{kRelabel};
  }
  const auto first_index = FindLowestDueTier(
      tiers, std::max<size_t>(conditions.pinned_tier_count, 1),
      conditions.is_relabelled_by_search ? GetLinkWeight : GetWeight,
      [&](size_t index, uint64_t weight, uint64_t above) {
        // Only a merge builds an inverse, and without one every search reads all pieces.
        if (conditions.needs_indexes && tiers[index].inverse() == nullptr &&
            tiers[index].splice().piece_count() > kMaxForegroundLimit) {
          return true;
        }
        return weight <= kTierRatio * above && weight + above > kMinForegroundLimit;
      });
  if (!first_index) return std::nullopt;
  return CompactionPlan{kMerge, *first_index};
}

}  // namespace spantree
