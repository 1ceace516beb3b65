#include "shard/cut_search.h"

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
static_assert(kCoalesceNsPerInterval <= kBoundaryScanNsPerInterval);
// Pulling back one step costs about as much as composing this many pieces.
constexpr uint64_t kInverseCostRatio = 2;
// With more steps per link, removing the unused steps takes longer than a flat scan.
constexpr uint64_t kMaxStepsPerLink = 1;

class CutSearch {
 public:
  CutSearch(std::span<const Tier> tiers, const NetChanges& attempt, const Fragments& fragments,
            SearchMode mode)
      : tiers_(tiers),
        attempt_(attempt),
        fragments_(fragments),
        mode_(mode),
        groups_(fragments.count),
        parallel_links_(fragments.count),
        scanner_by_tier_(tiers.size()) {}

  CutSearchResult FindCertificate() && {
    CreateScanners();
    ListRuns();
    AddDearerLinks();
    for (size_t rank = 0; rank < runs_.size() && !IsConnected(); ++rank) {
      ScanRun(rank);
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

  void CreateScanners() {
    StepFunction function = fragments_.by_position;
    RunScanner* shared_scanner = nullptr;  // Has `function` with all its steps.
    for (size_t index = tiers_.size(); index-- > 0;) {
      const Tier& tier = tiers_[index];
      const auto& position_index = tier.segment().position_index;
      if (position_index && tier.live_count() > function.steps().size() / kMaxStepsPerLink) {
        scanner_by_tier_[index] =
            &scanners_.emplace_back(position_index->occupancy.DropUnusedSteps(function), groups_);
      } else if (tier.live_count() > 0) {
        if (shared_scanner == nullptr) shared_scanner = &scanners_.emplace_back(function, groups_);
        if (!position_index) shared_scanner->ExpectFlatScan(tier.GetStoredCount());
        scanner_by_tier_[index] = shared_scanner;
      }
      if (index > 0 && tier.splice().piece_count() > 1) {
        function = PullBackFunction(tier, function);
        shared_scanner = nullptr;
      }
    }
  }

  // Expresses `function`, which is in the coordinates of `tier`, in those of the tier below.
  StepFunction PullBackFunction(const Tier& tier, const StepFunction& function) {
    const size_t piece_count = tier.splice().piece_count();
    if (tier.inverse() == nullptr || piece_count < kInverseCostRatio * function.steps().size()) {
      result_.overhead_ns += kComposeNsPerPiece * piece_count;
      return ComposeAfterSplice(tier.splice(), function);
    }
    uint64_t read_count = 0;
    StepFunction result =
        tier.inverse()->PullBackFunction(function, FindLargestGroup(), read_count);
    result_.overhead_ns += kPullBackNsPerPiece * read_count;
    return result;
  }

  void ListRuns() {
    for (size_t index = 0; index < tiers_.size(); ++index) {
      if (tiers_[index].live_count() == 0) continue;
      for (const Run& run : tiers_[index].segment().table->runs) runs_.push_back({&run, index, {}});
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

  // The forest has them already. Both lists are in LinkKey order, and a key may repeat in both.
  void RemoveDearerLinks() {
    std::span<const CrossingLink> dearer_links = fragments_.dearer_links;
    size_t kept_count = 0;
    for (const CrossingLink& crossing : result_.certificate) {
      while (!dearer_links.empty() && IsLighter(dearer_links.front().link, crossing.link)) {
        dearer_links = dearer_links.subspan(1);
      }
      if (dearer_links.empty() || IsLighter(crossing.link, dearer_links.front().link)) {
        result_.certificate[kept_count++] = crossing;
      }
    }
    result_.certificate.resize(kept_count);
  }

  // Returns false if a flat scan is estimated to be faster.
  bool TryBoundaryScan(const Segment& segment, const Run& run, RunScanner& scanner) {
    if (mode_ == SearchMode::kFlatScan || !segment.position_index) return false;
    const uint64_t flat_ns =
        mode_ == SearchMode::kLevels ? UINT64_MAX : kFlatScanNsPerLink * run.GetLinkCount();
    if (flat_ns > kCoalesceNsPerInterval * scanner.GetIntervalCount()) {
      scanner.CoalesceIntervals(result_.certificate.size());
    }
    const uint64_t boundary_ns = kBoundaryScanNsPerInterval * scanner.GetIntervalCount();
    const uint64_t compacted_ns =
        kBoundaryScanNsPerInterval * fragments_.by_position.steps().size();
    result_.overhead_ns += std::max(std::min(flat_ns, boundary_ns), compacted_ns) - compacted_ns;
    return boundary_ns < flat_ns &&
           scanner.ScanBoundaries(segment, run, FindLargestGroup(),
                                  flat_ns / kBoundaryScanNsPerLink, matches_);
  }

  void ScanRun(size_t rank) {
    const Run& run = *runs_[rank].run;
    const Segment& segment = tiers_[runs_[rank].tier_index].segment();
    RunScanner& scanner = *scanner_by_tier_[runs_[rank].tier_index];
    matches_.clear();
    if (!TryBoundaryScan(segment, run, scanner)) {
      scanner.ScanAll(segment, run, result_.certificate.size(), matches_);
    }
    AddMatches(tiers_[runs_[rank].tier_index], rank);
  }

  void AddMatches(const Tier& tier, size_t rank) {
    constexpr size_t kPrefetchDistance = 16;
    const Link* links = tier.segment().links().data();
    for (size_t index = 0; index < matches_.size(); ++index) {
      if (index + kPrefetchDistance < matches_.size()) {
        __builtin_prefetch(&links[matches_[index + kPrefetchDistance].link_index]);
      }
      const auto [link_index, fragment_a, fragment_b] = matches_[index];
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
    }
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
  SearchMode mode_;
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

CutSearchResult SearchCuts(std::span<const Tier> tiers, const NetChanges& attempt,
                           const Fragments& fragments, SearchMode mode) {
  if (fragments.count == 1) return {};
  return CutSearch(tiers, attempt, fragments, mode).FindCertificate();
}

}  // namespace spantree
