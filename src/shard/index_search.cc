#include "shard/index_search.h"

#include <list>

#include "shard/parallel_link_filter.h"
#include "shard/run_scanner.h"

namespace spantree {
namespace {

// Estimates from bench/shard. They affect speed, never a result.
constexpr uint64_t kFlatScanNsPerLink = 2;
constexpr uint64_t kBoundaryScanNsPerLink = 3;
constexpr uint64_t kBoundaryScanNsPerInterval = 30;
constexpr uint64_t kCoalesceNsPerInterval = 2;
constexpr uint64_t kPullBackNsPerPiece = 4;
constexpr uint64_t kComposeNsPerPiece = 12;
constexpr uint64_t kTierNsPerStep = 40;
constexpr uint64_t kNsPerMatch = 25;
constexpr uint64_t kNsPerCandidate = 30;
// No measured search was faster than this, per step of its fragments.
constexpr uint64_t kMinNsPerStep = 400;
static_assert(kCoalesceNsPerInterval <= kBoundaryScanNsPerInterval);
// Pulling back one step costs about as much as composing this many pieces.
constexpr uint64_t kInverseCostRatio = 2;
// With more steps per link, removing the unused steps takes longer than a flat scan.
constexpr uint64_t kMaxStepsPerLink = 1;

class IndexSearch {
 public:
  IndexSearch(std::span<const Tier> tiers, const NetChanges& attempt, const Fragments& fragments,
              uint64_t budget_ns)
      : tiers_(tiers),
        attempt_(attempt),
        fragments_(fragments),
        budget_ns_(budget_ns),
        groups_(fragments.count),
        parallel_links_(fragments.count),
        scanner_by_tier_(tiers.size()) {}

  std::optional<CutSearchResult> FindCertificate() && {
    if (!CreateScanners()) return std::nullopt;
    ListRuns();
    AddDearerLinks();
    for (size_t rank = 0; rank < runs_.size() && !IsConnected(); ++rank) {
      if (!ScanRun(rank)) return std::nullopt;
      DecideCandidates(runs_[rank].candidates);
    }
    for (const RunScanner& scanner : scanners_) result_.examined_count += scanner.examined_count();
    RemoveDearerLinks();
    return std::move(result_);
  }

 private:
  struct RankedRun {
    const Run* run;
    size_t tier_index;
    // The crossing links found so far with keys from this run's min_key up to the next run's.
    std::vector<CrossingLink> candidates;
  };

  // Accounts for the next operation. Returns false, as do its callers, if the budget is exceeded.
  bool TryAddCost(uint64_t cost_ns) { return (cost_ns_ += cost_ns) <= budget_ns_; }

  bool IsConnected() const { return result_.certificate.size() + 1 == fragments_.count; }

  void MeasureFragments() {
    group_sizes_.resize(fragments_.count);
    const auto steps = fragments_.by_position.steps();
    for (size_t index = 0; index < steps.size(); ++index) {
      const uint32_t end =
          index + 1 < steps.size() ? steps[index + 1].start : fragments_.tour_length;
      group_sizes_[steps[index].value] += std::max(end, steps[index].start) - steps[index].start;
    }
  }

  bool CreateScanners() {
    StepFunction function = fragments_.by_position;
    RunScanner* shared_scanner = nullptr;  // Has `function` with all its steps.
    for (size_t index = tiers_.size(); index-- > 0;) {
      const Tier& tier = tiers_[index];
      if (!TryAddCost(kTierNsPerStep * function.steps().size())) return false;
      if (tier.live_count() > function.steps().size() / kMaxStepsPerLink) {
        scanner_by_tier_[index] = &scanners_.emplace_back(
            tier.segment().position_index->occupancy.DropUnusedSteps(function), groups_);
      } else if (tier.live_count() > 0) {
        if (shared_scanner == nullptr) shared_scanner = &scanners_.emplace_back(function, groups_);
        scanner_by_tier_[index] = shared_scanner;
      }
      if (index > 0 && tier.splice().piece_count() > 1) {
        function = PullBackFunction(tier, function);
        shared_scanner = nullptr;
      }
    }
    return true;
  }

  void AddOverhead(uint64_t overhead_ns) {
    result_.overhead_ns += overhead_ns;
    cost_ns_ += overhead_ns;
  }

  // Expresses `function`, which is in the coordinates of `tier`, in those of the tier below.
  StepFunction PullBackFunction(const Tier& tier, const StepFunction& function) {
    const size_t piece_count = tier.splice().piece_count();
    if (tier.inverse() == nullptr || piece_count < kInverseCostRatio * function.steps().size()) {
      AddOverhead(kComposeNsPerPiece * piece_count);
      return ComposeAfterSplice(tier.splice(), function);
    }
    uint64_t read_count = 0;
    StepFunction result =
        tier.inverse()->PullBackFunction(function, FindLargestGroup(), read_count);
    AddOverhead(kPullBackNsPerPiece * read_count);
    return result;
  }

  void ListRuns() {
    for (size_t index = 0; index < tiers_.size(); ++index) {
      if (tiers_[index].live_count() == 0) continue;
      for (const Run& run : tiers_[index].segment().position_index->runs)
        runs_.push_back({&run, index, {}});
    }
    std::ranges::stable_sort(runs_, {}, GetMinKey);
  }

  static LinkKey GetMinKey(const RankedRun& ranked_run) { return ranked_run.run->min_key; }

  // Requires that the runs below `first_rank` are decided and that the others are not.
  void AddCandidate(const CrossingLink& candidate, size_t first_rank) {
    const auto later_runs = std::span(runs_).subspan(first_rank + 1);
    const size_t rank_offset =
        std::ranges::upper_bound(later_runs, GetKey(candidate.link), {}, GetMinKey) -
        later_runs.begin();
    runs_[first_rank + rank_offset].candidates.push_back(candidate);
  }

  void AddDearerLinks() {
    if (runs_.empty()) return;
    for (const CrossingLink& link : fragments_.dearer_links) AddCandidate(link, 0);
  }

  void RemoveDearerLinks() {
    DearerKeys dearer_keys(fragments_);
    std::erase_if(result_.certificate, [&](const CrossingLink& crossing) {
      return dearer_keys.ContainsKey(GetKey(crossing.link));
    });
  }

  // Returns false if a flat scan is estimated to be faster.
  bool TryBoundaryScan(const PositionIndex& position_index, const Run& run, RunScanner& scanner) {
    const uint64_t flat_ns =
        budget_ns_ == kUnlimitedBudget
            ? UINT64_MAX
            : std::min(kFlatScanNsPerLink * run.GetLinkCount(), budget_ns_ - cost_ns_);
    if (flat_ns > kCoalesceNsPerInterval * scanner.GetIntervalCount()) {
      scanner.CoalesceIntervals(result_.certificate.size());
    }
    const uint64_t boundary_ns = kBoundaryScanNsPerInterval * scanner.GetIntervalCount();
    const uint64_t compacted_ns =
        kBoundaryScanNsPerInterval * fragments_.by_position.steps().size();
    result_.overhead_ns += std::max(std::min(flat_ns, boundary_ns), compacted_ns) - compacted_ns;
    if (boundary_ns >= flat_ns) return false;
    const uint64_t previous_count = scanner.examined_count();
    const bool is_scanned = scanner.ScanBoundaries(position_index, run, FindLargestGroup(),
                                                   flat_ns / kBoundaryScanNsPerLink, matches_);
    cost_ns_ += boundary_ns + kBoundaryScanNsPerLink * (scanner.examined_count() - previous_count);
    return is_scanned;
  }

  bool ScanRun(size_t rank) {
    const Run& run = *runs_[rank].run;
    const Tier& tier = tiers_[runs_[rank].tier_index];
    const PositionIndex& position_index = *tier.segment().position_index;
    RunScanner& scanner = *scanner_by_tier_[runs_[rank].tier_index];
    matches_.clear();
    if (!TryBoundaryScan(position_index, run, scanner)) {
      if (!TryAddCost(kFlatScanNsPerLink * run.GetLinkCount())) return false;
      scanner.ScanAll(position_index, run, result_.certificate.size(), matches_);
    }
    return TryAddCost(kNsPerMatch * matches_.size()) &&
           TryAddCost(kNsPerCandidate * AddMatches(tier, rank));
  }

  // Returns the number of new candidates.
  size_t AddMatches(const Tier& tier, size_t rank) {
    const Link* links = tier.segment().links().data();
    std::vector<uint32_t> link_indexes(matches_.size());
    std::ranges::transform(matches_, link_indexes.begin(), [&](const RunScanner::Match& match) {
      return tier.segment().position_index->link_indexes[match.entry_index];
    });
    size_t candidate_count = 0;
    for (size_t index = 0; index < matches_.size(); ++index) {
      if (index + kPrefetchDistance < matches_.size()) {
        __builtin_prefetch(&links[link_indexes[index + kPrefetchDistance]]);
      }
      const auto [entry_index, fragment_a, fragment_b] = matches_[index];
      const uint32_t link_index = link_indexes[index];
      Link link = links[link_index];
      // The stored key suffices, because the attempt can only raise it.
      if (parallel_links_.HasLighterLink(fragment_a, fragment_b, GetKey(link))) continue;
      if (!tier.is_live().IsSet(link_index)) continue;
      if (const NetChange* change = attempt_.FindChange(link.id)) {
        if (change->change != Change::kNone && change->change != Change::kDearer) continue;
        link = *change->after;
      }
      parallel_links_.RecordLink(fragment_a, fragment_b, GetKey(link));
      AddCandidate({link, fragment_a, fragment_b}, rank);
      ++candidate_count;
    }
    return candidate_count;
  }

  // Every link lighter than one of `candidates` is among them, or has been decided.
  void DecideCandidates(std::vector<CrossingLink>& candidates) {
    if (candidates.empty()) return;
    KeepSpanningForest(candidates, groups_);
    std::ranges::copy(candidates, std::back_inserter(result_.certificate));
    if (!candidates.empty()) largest_group_.reset();
    candidates.clear();
    candidates.shrink_to_fit();
  }

  uint32_t FindLargestGroup() {
    if (largest_group_) return *largest_group_;
    if (group_sizes_.empty()) MeasureFragments();
    for (uint32_t fragment = 0; fragment < fragments_.count; ++fragment) {
      const uint32_t size = std::exchange(group_sizes_[fragment], 0);
      if (size > 0) group_sizes_[groups_.FindRoot(fragment)] += size;
    }
    largest_group_ = std::ranges::max_element(group_sizes_) - group_sizes_.begin();
    return *largest_group_;
  }

  std::span<const Tier> tiers_;
  const NetChanges& attempt_;
  const Fragments& fragments_;
  uint64_t budget_ns_;
  uint64_t cost_ns_ = 0;
  UnionFind groups_;
  std::vector<uint32_t> group_sizes_;      // In tour positions, by root; 0 for other fragments.
  std::optional<uint32_t> largest_group_;  // Absent if outdated.
  ParallelLinkFilter parallel_links_;
  std::list<RunScanner> scanners_;
  std::vector<RunScanner*> scanner_by_tier_;
  std::vector<RankedRun> runs_;
  std::vector<RunScanner::Match> matches_;
  CutSearchResult result_;
};

}  // namespace

bool CanSearchIndex(std::span<const Tier> tiers, const Fragments& fragments, uint64_t budget_ns) {
  uint64_t min_cost_ns = kMinNsPerStep * fragments.by_position.steps().size();
  for (const Tier& tier : tiers) {
    if (tier.LacksPositionIndex()) return false;
    if (tier.inverse() == nullptr) min_cost_ns += kComposeNsPerPiece * tier.splice().piece_count();
  }
  return min_cost_ns <= budget_ns;
}

std::optional<CutSearchResult> SearchIndex(std::span<const Tier> tiers, const NetChanges& attempt,
                                           const Fragments& fragments, uint64_t budget_ns) {
  return IndexSearch(tiers, attempt, fragments, budget_ns).FindCertificate();
}

}  // namespace spantree
