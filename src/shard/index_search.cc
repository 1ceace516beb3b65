#include "shard/index_search.h"

#include <deque>
#include <map>

#include "graph/parallel_algorithms.h"
#include "shard/attempt_links.h"
#include "shard/boruvka_rounds.h"
#include "shard/key_prefix.h"
#include "shard/kruskal_scan.h"
#include "shard/merge_policy.h"

namespace spantree {
namespace {

// Estimates from bench/shard. They affect speed, never a result.
constexpr uint64_t kScanNsPerLink = 5;
constexpr uint64_t kComposeNsPerPiece = 10;
constexpr uint64_t kMapNsPerStep = 60;
constexpr uint64_t kSearchNsPerStep = 100;
// Of the tiers in the same coordinates. The heavier ones are seldom searched.
constexpr uint64_t kMaxSearchedTiersPerStep = 2;
constexpr uint64_t kMinNsPerFragment = 1500;

// In tour positions.
std::vector<uint32_t> MeasureFragments(const Fragments& fragments) {
  std::vector<uint32_t> sizes(fragments.count);
  const auto steps = fragments.by_position.steps();
  for (size_t index = 0; index < steps.size(); ++index) {
    const uint32_t end = index + 1 < steps.size() ? steps[index + 1].start : fragments.tour_length;
    sizes[steps[index].value] += std::max(end, steps[index].start) - steps[index].start;
  }
  return sizes;
}

std::span<const CrossingLink> GetLighterLinks(std::span<const CrossingLink> links, LinkKey limit) {
  return {links.begin(), std::ranges::lower_bound(links, limit, {}, GetCrossingKey)};
}

class IndexSearch {
 public:
  IndexSearch(std::span<const Tier> tiers, const NetChanges& attempt, const Fragments& fragments,
              uint64_t budget_ns)
      : tiers_(tiers),
        fragments_(fragments),
        attempt_links_(tiers, attempt, fragments.by_position),
        budget_(budget_ns),
        groups_(fragments.count),
        sizes_(MeasureFragments(fragments)),
        tier_maps_(tiers.size()) {}

  CutSearchResult FindCertificate() && {
    MapFragmentsDown();
    if (!groups_.IsConnected()) SearchTiers();
    SortByKey(result_.certificate);
    DearerKeys dearer_keys(fragments_.dearer_links);
    std::erase_if(result_.certificate, [&](const CrossingLink& crossing) {
      return dearer_keys.ContainsKey(GetKey(crossing.link));
    });
    if (has_scanned_prefix_) RestoreFragments();
    result_.examined_count += budget_.examined_count();
    return std::move(result_);
  }

 private:
  void MapFragmentsDown() {
    const StepFunction* map = &fragments_.by_position;
    for (size_t index = tiers_.size(); index-- > 0 && !groups_.IsConnected();) {
      tier_maps_[index] = map;
      if (index == 0 || tiers_[index].splice().piece_count() == 1) continue;
      if (ShouldScanPrefix(index)) {
        ScanPrefix(index);
        map = &maps_.emplace_back(MapToGroups(*map));
        const Splice& splice = tiers_[index].splice();
        result_.is_prefix_effective = 2 * EstimateBoundaryShare(splice, *map) <
                                      EstimateBoundaryShare(splice, *tier_maps_[index]);
      }
      map = &maps_.emplace_back(MapThroughTier(tiers_[index], *map));
    }
  }

  // Expresses `map`, which is in the coordinates of `tier`, in those of the tier below.
  StepFunction MapThroughTier(const Tier& tier, const StepFunction& map) {
    const Splice& splice = tier.splice();
    const uint64_t compose_ns = kComposeNsPerPiece * splice.piece_count();
    const auto estimate_step_count = [&] {
      return map.steps().size() + EstimateBoundaryShare(splice, map) * splice.piece_count();
    };
    const bool uses_inverse =
        tier.inverse() != nullptr &&
        (budget_.IsUnlimited() || kMapNsPerStep * estimate_step_count() < compose_ns);
    StepFunction result =
        uses_inverse ? tier.inverse()->MapFragments(map, sizes_) : ComposeAfterSplice(splice, map);
    AddOverhead(kMapNsPerStep, result);
    return result;
  }

  // Accounts for the steps that `map` has only because its coordinates are outdated.
  void AddOverhead(uint64_t ns_per_step, const StepFunction& map) {
    const size_t current_count = fragments_.by_position.steps().size();
    result_.overhead_ns +=
        ns_per_step * (std::max(map.steps().size(), current_count) - current_count);
  }

  // Whether the steps that the splices from `tier_index` down would add cost more than the scan.
  bool ShouldScanPrefix(size_t tier_index) const {
    const KeyPrefix* prefix = tiers_[tier_index].key_prefix();
    if (has_scanned_prefix_ || prefix == nullptr ||
        !prefix->CoversTiers(tiers_.first(tier_index))) {
      return false;
    }
    const double added_step_count =
        EstimateBoundaryShare(tiers_[tier_index].splice(), *tier_maps_[tier_index]) *
        CountPendingPieces(tiers_.first(tier_index + 1));
    size_t link_count = 0;
    for (const Tier& tier : tiers_) link_count += prefix->CountLinks(tier);
    return (kMapNsPerStep + kSearchNsPerStep) * added_step_count > kScanNsPerLink * link_count;
  }

  void ScanPrefix(size_t tier_index) {
    const KeyPrefix& prefix = *tiers_[tier_index].key_prefix();
    ScanInput input{
        .extra_links = {GetLighterLinks(fragments_.dearer_links, prefix.key_limit()),
                        GetLighterLinks(attempt_links_.repriced_links(), prefix.key_limit())}};
    for (size_t index = 0; index < tiers_.size(); ++index) {
      const Tier& tier = tiers_[index];
      if (prefix.CountLinks(tier) == 0) continue;
      const auto& labels = index < tier_index ? *prefix.FindLabels(tier) : *tier.segment().labels;
      AddScannedLinks(index, {labels.data(), prefix.CountLinks(tier)},
                      *tier_maps_[std::max(index, tier_index)], input);
    }
    SelectByScan(input);
    has_scanned_prefix_ = true;
  }

  // Replaces each fragment by the root of its group, which also receives its size.
  StepFunction MapToGroups(const StepFunction& map) {
    for (uint32_t fragment = 0; fragment < sizes_.size(); ++fragment) {
      const uint32_t size = std::exchange(sizes_[fragment], 0);
      sizes_[groups_.FindRoot(fragment)] += size;
    }
    // FindRoot has made each parent a root.
    auto steps = GenerateValues(map.steps().size(), [&](size_t index) {
      const auto [start, fragment] = map.steps()[index];
      return StepFunction::Step{start, groups_.parents()[fragment]};
    });
    return StepFunction::CompactSteps(steps);
  }

  // After MapToGroups, the selected links name groups instead of their own fragments.
  void RestoreFragments() {
    const std::vector<Label> labels = FindCurrentLabels(tiers_, result_.certificate);
    for (size_t index = 0; index < labels.size(); ++index) {
      CrossingLink& link = result_.certificate[index];
      link.fragment_a = fragments_.by_position.GetValue(labels[index].position_a.value);
      link.fragment_b = fragments_.by_position.GetValue(labels[index].position_b.value);
    }
  }

  bool ShouldSearchIndex(size_t tier_index) const {
    const Tier& tier = tiers_[tier_index];
    const uint64_t min_cost_ns = kSearchNsPerStep * tier_maps_[tier_index]->steps().size();
    const uint64_t searched_tier_count = std::min<uint64_t>(
        std::ranges::count(tier_maps_, tier_maps_[tier_index]), kMaxSearchedTiersPerStep);
    return tier.segment().range_index &&
           (budget_.IsUnlimited() || (min_cost_ns < kScanNsPerLink * tier.GetStoredCount() &&
                                      !budget_.IsExceeded(searched_tier_count * min_cost_ns +
                                                          kMinNsPerFragment * fragments_.count)));
  }

  void SearchTiers() {
    ScanInput input{.extra_links = {fragments_.dearer_links, attempt_links_.repriced_links()}};
    std::vector<size_t> indexed_tiers;
    std::deque<GroupIntervals> intervals;
    std::vector<TierSearch> searches;
    for (size_t index = 0; index < tiers_.size(); ++index) {
      if (!ShouldSearchIndex(index)) {
        AddScannedTier(index, input);
        continue;
      }
      indexed_tiers.push_back(index);
      if (intervals.empty() || &intervals.back().fragments() != tier_maps_[index]) {
        intervals.emplace_back(*tier_maps_[index]);
        AddOverhead(kSearchNsPerStep, *tier_maps_[index]);
      }
      TierSearch& search = searches.emplace_back(tiers_[index], intervals.back());
      for (const uint32_t rank : attempt_links_.GetChangedIndexes(index)) search.ExcludeLink(rank);
    }
    if (searches.empty()) return SelectByScan(input);

    // A link outside the minimum spanning forest of the scanned links is outside that of all.
    FragmentGroups scanned_groups = groups_;
    const CutSearchResult scanned = RunKruskalScan(input, scanned_groups);
    result_.examined_count += scanned.examined_count;
    if (RunBoruvkaRounds(searches, scanned.certificate, sizes_, groups_, result_.certificate,
                         budget_)) {
      return;
    }
    result_.has_exceeded_budget = true;
    input = {.extra_links = {scanned.certificate}};
    for (const size_t index : indexed_tiers) AddScannedTier(index, input);
    SelectByScan(input);
  }

  void AddScannedTier(size_t tier_index, ScanInput& input) {
    AddScannedLinks(tier_index, *tiers_[tier_index].segment().labels, *tier_maps_[tier_index],
                    input);
  }

  // `labels` are those of the tier's first links, in the coordinates of `map`.
  void AddScannedLinks(size_t tier_index, std::span<const Label> labels, const StepFunction& map,
                       ScanInput& input) {
    if (labels.empty()) return;
    std::shared_ptr<const LabelMapper>& mapper = mappers_[&map];
    if (!mapper) mapper = std::make_shared<LabelMapper>(GetIdentitySplice(), map, labels.size());
    const Tier& tier = tiers_[tier_index];
    input.segments.push_back({tier.segment().links().first(labels.size()), labels.data(),
                              &tier.is_live(), attempt_links_.GetChangedIndexes(tier_index),
                              mapper});
  }

  // `input` must have all undecided links up to its heaviest one.
  void SelectByScan(ScanInput& input) {
    // They can be nearly all of the selected links.
    input.omitted_links = fragments_.dearer_links;
    CutSearchResult scanned = RunKruskalScan(input, groups_);
    result_.examined_count += scanned.examined_count;
    if (result_.certificate.empty()) return result_.certificate.swap(scanned.certificate);
    result_.certificate.insert(result_.certificate.end(), scanned.certificate.begin(),
                               scanned.certificate.end());
  }

  std::span<const Tier> tiers_;
  const Fragments& fragments_;
  AttemptLinks attempt_links_;
  SearchBudget budget_;
  FragmentGroups groups_;
  std::vector<uint32_t> sizes_;  // By fragment.
  // By tier: position in its coordinates -> fragment.
  std::vector<const StepFunction*> tier_maps_;
  std::deque<StepFunction> maps_;
  std::map<const StepFunction*, std::shared_ptr<const LabelMapper>> mappers_;  // By their map.
  bool has_scanned_prefix_ = false;
  CutSearchResult result_;
};

}  // namespace

bool CanSearchIndex(std::span<const Tier> tiers, const Fragments& fragments, uint64_t budget_ns) {
  uint64_t min_cost_ns = kMinNsPerFragment * fragments.count;
  for (const Tier& tier : tiers) {
    if (tier.LacksRangeIndex()) return false;
    if (tier.inverse() == nullptr) min_cost_ns += kComposeNsPerPiece * tier.splice().piece_count();
  }
  return min_cost_ns <= budget_ns;
}

CutSearchResult SearchIndex(std::span<const Tier> tiers, const NetChanges& attempt,
                            const Fragments& fragments, uint64_t budget_ns) {
  return IndexSearch(tiers, attempt, fragments, budget_ns).FindCertificate();
}

}  // namespace spantree
