#include "shard/tier_search.h"

#include <mutex>

#include "graph/parallel_algorithms.h"
#include "shard/entry_filter.h"
#include "shard/group_ranges.h"

namespace spantree {
namespace {

using Range = GroupRange;
using enum GroupRange::Kind;

// Estimates from bench/shard. They affect speed, never a result.
constexpr uint64_t kNsPerEntry = 1;
constexpr uint64_t kNsPerList = 45;
constexpr uint64_t kNsPerLookup = 20;
constexpr uint64_t kNsPerCandidate = 12;

// The estimated work that repays waking a compute thread.
constexpr uint64_t kMinCostPerThreadNs = 25'000;
// The usual costs of the items of FindLightestLinks.
constexpr uint64_t kNsPerBlock = 2000;
constexpr uint64_t kNsPerRange = 300;
constexpr uint64_t kNsPerTarget = 2000;
constexpr size_t kMinTasksPerThread = 4;
constexpr size_t kMaxItemsPerTask = 128;
constexpr uint32_t kMaxNodesPerRun = 64;
constexpr size_t kRunsPerBatch = 256;
constexpr size_t kCandidatesPerBatch = 128;
constexpr size_t kRunPrefetchDistance = 8;
constexpr size_t kMaxUnorderedEntryCount = 256;
constexpr uint64_t kMaxUnreportedCostNs = 100'000;

[[gnu::always_inline]] inline void PrefetchEntries(std::span<const RangeIndex::Entry> entries,
                                                   size_t max_count) {
  const size_t count = std::min(entries.size(), max_count);
  for (size_t index = 0; index < count; index += RangeIndex::kEntriesPerCacheLine) {
    __builtin_prefetch(&entries[index]);
  }
  if (count > 0) __builtin_prefetch(&entries[count - 1]);
}

// By 2^shift.
uint32_t DivideRoundingUp(uint32_t value, int shift) {
  return (value + (uint64_t{1} << shift) - 1) >> shift;
}

// The positions [first, last] of an index node that `group` covers in part, and to which a node
// within the group has a link of `min_rank`.
struct MixedTarget {
  uint32_t group;
  uint32_t first;
  uint32_t last;
  uint32_t min_rank;
};

// Removes each target that is within another of its group.
void MergeNestedTargets(std::vector<MixedTarget>& targets) {
  std::ranges::sort(targets, {}, [](const MixedTarget& target) {
    return std::pair(uint64_t{target.group} << 32 | target.first, ~target.last);
  });
  size_t count = 0;
  for (const MixedTarget& target : targets) {
    if (count > 0 && targets[count - 1].group == target.group &&
        targets[count - 1].last >= target.last) {
      targets[count - 1].min_rank = std::min(targets[count - 1].min_rank, target.min_rank);
    } else {
      targets[count++] = target;
    }
  }
  targets.resize(count);
}

}  // namespace

// What the workers of one FindLightestLinks share.
struct TierSearch::Round {
  const RoundGroups& groups;
  const GroupRanges group_ranges;
  const std::span<uint32_t> best_ranks;
  SearchBudget& budget;
  std::mutex mutex{};
  std::vector<MixedTarget> mixed_targets{};  // Guarded by `mutex`.
};

// One thread's part of FindLightestLinks. Threads share `best_ranks`, whose elements only decrease,
// so an outdated value excludes fewer links but never a wrong one.
class TierSearch::Worker {
 public:
  Worker(const TierSearch& search, Round& round)
      : search_(search),
        index_(search.index()),
        round_(round),
        groups_(round.groups),
        best_ranks_(round.best_ranks),
        budget_(round.budget) {}
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() {
    budget_.AddCost(cost_ns_ - reported_cost_ns_);
    budget_.AddExaminedLinks(examined_count_);
    if (overhead_ns_ > 0) index_.AddDeadEntryCost(overhead_ns_);
    if (mixed_targets_.empty()) return;
    const std::scoped_lock lock(round_.mutex);
    round_.mixed_targets.insert(round_.mixed_targets.end(), mixed_targets_.begin(),
                                mixed_targets_.end());
  }

  // Calls `visit(worker, index)` for each index below `count`, and finishes the runs. The cost of
  // an index is usually about `item_cost_ns`, but can be a thousand times that. So if this worker
  // starts alone, the compute threads join once its cost so far predicts enough remaining work.
  template <class Visit>
  void RunWorkers(size_t count, uint64_t item_cost_ns, Visit visit) {
    const size_t thread_count = GetComputeThreadCount();
    const size_t task_size =
        thread_count == 1
            ? count
            : std::clamp<size_t>(count / (kMinTasksPerThread * thread_count), 1, kMaxItemsPerTask);
    const auto run_task = [&](Worker& worker, size_t begin) {
      for (size_t index = begin; index < std::min(begin + task_size, count); ++index) {
        visit(worker, index);
      }
      worker.FinishRuns();
    };
    const uint64_t start_cost_ns = cost_ns_;
    size_t begin = 0;
    const auto is_parallel = [&] {
      const uint64_t mean_ns = begin == 0 ? item_cost_ns : (cost_ns_ - start_cost_ns) / begin;
      return IndexRanges(mean_ns * (count - begin), kMinCostPerThreadNs).size() > 1;
    };
    for (; begin < count && !is_parallel(); begin += task_size) run_task(*this, begin);
    if (begin >= count) return;
    std::atomic<size_t> next_begin = begin;
    RunInParallel(std::min(thread_count, (count - begin - 1) / task_size + 1), [&](size_t) {
      Worker worker(search_, round_);
      for (size_t task_begin = 0; (task_begin = next_begin.fetch_add(task_size)) < count;) {
        run_task(worker, task_begin);
      }
    });
  }

  // Searches the positions [first, last] of `range`. The result is complete only after FinishRuns,
  // and after SearchFromOutside for each mixed target.
  void SearchRange(uint32_t first, uint32_t last, const Range& range) {
    last = std::min(last, index_.GetLastPosition());
    if (first > last || !search_.HasLighterLink(GetBestRank(range.group))) return;
    const int shift = index_.GetNodeShift(1);
    const uint32_t begin = DivideRoundingUp(first, shift);
    const uint32_t end = (uint64_t{last} + 1) >> shift;
    if (begin >= end || index_.top_level() == 0) {
      AddBucketRun({first, last, range});
    } else {
      AddCover(range, 1, begin, end);
      if (first < begin << shift) AddBucketRun({first, (begin << shift) - 1, range});
      if (last != (end << shift) - 1) AddBucketRun({end << shift, last, range});
    }
    FinishFullBatch();
  }

  // The lists of a hole's nodes could omit a link to a short range of its group.
  void SearchHole(const Range& hole) {
    const uint32_t last = std::min(hole.last, index_.GetLastPosition());
    if (hole.first > last || !search_.HasLighterLink(GetBestRank(hole.group))) return;
    AddBucketRun({hole.first, last, hole});
    FinishFullBatch();
  }

  // Finds the links between the group's nodes and the positions of `target` outside the group.
  // That replaces a descent into each node that has a link to `target`.
  void SearchFromOutside(const MixedTarget& target) {
    const auto ranges = round_.group_ranges.GetRanges(target.group);
    size_t next =
        ranges.size() - round_.group_ranges.GetRangesFrom(target.group, target.first).size();
    for (; target.min_rank < GetBestRank(target.group); ++next) {
      const bool is_last = next == ranges.size();
      if (is_last || ranges[next].first > target.first) {
        const Range gap = {next == 0 ? 0 : ranges[next - 1].last + 1,
                           is_last ? UINT32_MAX : ranges[next].first - 1, target.group, kOutside};
        SearchRange(std::max(gap.first, target.first), std::min(gap.last, target.last), gap);
      }
      if (is_last || ranges[next].last >= target.last) break;
    }
  }

  // Breadth-first, so that the cache misses of several runs overlap, and so that the wide nodes
  // have lowered the best ranks before any descent.
  void FinishRuns() {
    VisitRuns(node_runs_, [this](const NodeRun& run) { SearchNodes(run); });
    VisitRuns(bucket_runs_, [this](const BucketRun& run) { SearchBuckets(run); });
    OfferCandidates();
    for (auto [target, packed_next_rank] : mixed_entries_) {
      target.min_rank = std::max(target.min_rank, index_.UnpackNextRank(*packed_next_rank));
      if (target.min_rank < GetBestRank(target.group)) mixed_targets_.push_back(target);
    }
    mixed_entries_.clear();
  }

 private:
  // Why a run follows the list of its parent node. A run that does not has the defaults.
  struct Descent {
    uint32_t min_rank = 0;     // Of the links that the run can add.
    bool is_overhead = false;  // A dead entry caused it, here or at a higher level.
  };

  // The nodes [begin, end) of a level above 0, which are within `interval`.
  struct NodeRun {
    int level;
    uint32_t begin;
    uint32_t end;
    Range interval;
    Descent descent{};
  };

  // The positions [first, last] of `interval`, which are read from their buckets.
  struct BucketRun {
    uint32_t first;
    uint32_t last;
    Range interval;
    Descent descent{};
  };

  // An entry that leaves its interval.
  struct Candidate {
    uint32_t rank;
    uint32_t other_position;
    uint32_t group;
    Range::Kind kind;  // Of the interval.
  };

  // An entry with a mixed target, whose next rank is being prefetched.
  struct MixedEntry {
    MixedTarget target;
    const uint16_t* packed_next_rank;
  };

  void FinishFullBatch() {
    if (node_runs_.size() + bucket_runs_.size() >= kRunsPerBatch) FinishRuns();
  }

  uint32_t GetRank(RangeIndex::Entry entry) const {
    return entry.rank_and_offset >> index_.bucket_shift();
  }
  uint32_t GetBestRank(uint32_t group) const {
    return std::atomic_ref(best_ranks_[group]).load(std::memory_order_relaxed);
  }

  bool IsBudgetExceeded() {
    if (cost_ns_ - reported_cost_ns_ > kMaxUnreportedCostNs) {
      budget_.AddCost(cost_ns_ - std::exchange(reported_cost_ns_, cost_ns_));
    }
    return budget_.IsExceeded(cost_ns_ - reported_cost_ns_);
  }

  // Covers the nodes [begin, end) of `level` with the widest nodes. Those come first, because they
  // tend to have the lightest links.
  void AddCover(const Range& interval, int level, uint32_t begin, uint32_t end) {
    const auto add_run = [&](uint32_t run_begin, uint32_t run_end) {
      for (; run_begin < run_end; run_begin += kMaxNodesPerRun) {
        AddNodeRun({level, run_begin, std::min(run_end, run_begin + kMaxNodesPerRun), interval});
      }
    };
    const int shift = index_.GetNodeShift(level + 1) - index_.GetNodeShift(level);
    const uint32_t parent_begin = DivideRoundingUp(begin, shift);
    const uint32_t parent_end = end >> shift;
    if (level == index_.top_level() || parent_begin >= parent_end) return add_run(begin, end);
    AddCover(interval, level + 1, parent_begin, parent_end);
    add_run(begin, parent_begin << shift);
    add_run(parent_end << shift, end);
  }

  [[gnu::always_inline]] void AddNodeRun(const NodeRun& run) {
    node_runs_.push_back(run);
    __builtin_prefetch(&index_.GetReach(run.level, run.begin));
  }

  // Returns a bit for each node of `run` with a link that leaves
  // the interval.
  uint64_t SelectLeavingNodes(const NodeRun& run) const {
    const RangeIndex::Reach* const reaches = &index_.GetReach(run.level, run.begin);
    uint64_t bits = 0;
    for (uint32_t index = 0; index < run.end - run.begin; ++index) {
      const auto [first, last] = reaches[index];
      bits |= uint64_t{first < run.interval.first || last > run.interval.last} << index;
    }
    return bits;
  }

  [[gnu::always_inline]] void AddBucketRun(const BucketRun& run) {
    bucket_runs_.push_back(run);
    index_.PrefetchBucketOffset(run.first);
    index_.PrefetchBucketOffset(run.last);
  }

  // Empties `runs`, to which `visit` may append.
  template <class Run, class Visit>
  void VisitRuns(std::vector<Run>& runs, Visit visit) {
    const auto may_improve_group = [this](const Run& run) {
      return run.descent.min_rank < GetBestRank(run.interval.group);
    };
    for (size_t index = 0, next = 0; index < runs.size() && !IsBudgetExceeded(); ++index) {
      for (; next < std::min(index + kRunPrefetchDistance, runs.size()); ++next) {
        if (may_improve_group(runs[next])) PrefetchRun(runs[next]);
      }
      const Run run = runs[index];
      if (!may_improve_group(run)) continue;
      const uint64_t start_cost_ns = cost_ns_;
      visit(run);
      if (run.descent.is_overhead) overhead_ns_ += cost_ns_ - start_cost_ns;
    }
    runs.clear();
  }

  // Inlined, since GCC would otherwise drop the calls as free of side effects.
  [[gnu::always_inline]] void PrefetchRun(const NodeRun& run) const {
    for (uint64_t bits = SelectLeavingNodes(run); bits != 0; bits &= bits - 1) {
      const uint32_t node = run.begin + std::countr_zero(bits);
      const RangeIndex::Entry* const entries = index_.GetNodeEntries(run.level, node).data();
      __builtin_prefetch(entries);
      __builtin_prefetch(entries + RangeIndex::kEntriesPerCacheLine);
    }
  }
  [[gnu::always_inline]] void PrefetchRun(const BucketRun& run) const {
    const int shift = index_.bucket_shift();
    PrefetchEntries(index_.GetBucketEntries(run.first >> shift, (run.last >> shift) + 1),
                    kMaxUnorderedEntryCount);
  }

  EntryFilter CreateFilter(const Range& interval) const {
    return {.rank_and_offset_limit = GetBestRank(interval.group) << index_.bucket_shift(),
            .first_position = interval.first,
            .max_position_distance = interval.last - interval.first};
  }

  void SearchBuckets(const BucketRun& run) {
    const int shift = index_.bucket_shift();
    const uint32_t first_bucket = run.first >> shift;
    const uint32_t last_bucket = run.last >> shift;
    const auto entries = index_.GetBucketEntries(first_bucket, last_bucket + 1);
    EntryFilter filter = CreateFilter(run.interval);
    filter.offset_mask = (1U << shift) - 1;
    // One pass over small buckets saves a mispredicted branch for each.
    if (entries.size() <= kMaxUnorderedEntryCount) {
      filter.first_bucket_end = index_.GetBucketEntries(first_bucket, first_bucket + 1).size();
      filter.first_offset = run.first & filter.offset_mask;
      filter.last_bucket_begin = index_.GetBucketEntries(first_bucket, last_bucket).size();
      filter.last_offset = run.last & filter.offset_mask;
      return AddCandidates(entries, filter, run.interval);
    }
    filter.first_bucket_end = kEntriesPerMask;
    for (uint32_t bucket = first_bucket; bucket <= last_bucket; ++bucket) {
      filter.first_offset = bucket == first_bucket ? run.first & filter.offset_mask : 0;
      filter.last_offset = (bucket == last_bucket ? run.last : UINT32_MAX) & filter.offset_mask;
      SearchBucket(index_.GetBucketEntries(bucket, bucket + 1), filter, run.interval);
    }
  }

  void SearchBucket(std::span<const RangeIndex::Entry> entries, const EntryFilter& filter,
                    const Range& interval) {
    const auto get_offset = [&](RangeIndex::Entry entry) {
      return entry.rank_and_offset & filter.offset_mask;
    };
    const bool is_in_rank_order = entries.size() <= RangeIndex::kMaxRankOrderedBucketSize;
    if (!is_in_rank_order) {
      entries = {std::ranges::lower_bound(entries, filter.first_offset, {}, get_offset),
                 std::ranges::upper_bound(entries, filter.last_offset, {}, get_offset)};
    }
    while (!entries.empty()) {
      const auto part = entries.first(std::min(entries.size(), kEntriesPerMask));
      if (GetRank(part.front()) >= GetBestRank(interval.group)) {
        if (is_in_rank_order) return;
        if (const uint32_t offset = get_offset(part.front()); offset == get_offset(part.back())) {
          entries = {std::ranges::upper_bound(entries, offset, {}, get_offset), entries.end()};
          continue;
        }
      }
      VisitSelectedEntries(part, filter, [&](RangeIndex::Entry entry) {
        if (GetRank(entry) < GetBestRank(interval.group)) TryAcceptEntry(entry, interval);
      });
      entries = entries.subspan(part.size());
    }
  }

  void SearchNodes(const NodeRun& run) {
    const int shift = index_.GetNodeShift(run.level);
    const int child_bits = shift - index_.GetNodeShift(run.level - 1);
    // No entry counts whose target is within the interval.
    EntryFilter filter = CreateFilter(run.interval);
    if (run.interval.kind != kOutside) {
      filter.first_position = DivideRoundingUp(run.interval.first, shift) << shift;
      filter.max_position_distance =
          ((run.interval.last + 1) >> shift << shift) - 1 - filter.first_position;
    }
    cost_ns_ += kNsPerLookup;
    examined_count_ += run.end - run.begin;
    for (uint64_t bits = SelectLeavingNodes(run); bits != 0; bits &= bits - 1) {
      const uint32_t node = run.begin + std::countr_zero(bits);
      cost_ns_ += kNsPerList;
      const Descent descent = SearchList(run, node, filter);
      if (descent.min_rank >= GetBestRank(run.interval.group)) continue;
      if (run.level > 1) {
        AddNodeRun(
            {run.level - 1, node << child_bits, (node + 1) << child_bits, run.interval, descent});
      } else {
        AddBucketRun({node << shift, ((node + 1) << shift) - 1, run.interval, descent});
      }
    }
  }

  // No descent is needed unless its `min_rank` is below the group's best rank.
  Descent SearchList(const NodeRun& run, uint32_t node, EntryFilter& filter) {
    constexpr size_t kStride = RangeIndex::kEntriesPerCacheLine;
    const auto entries = index_.GetNodeEntries(run.level, node);
    Descent descent = {UINT32_MAX, run.descent.is_overhead};
    for (size_t begin = 0; begin < entries.size(); begin += kStride) {
      cost_ns_ += kNsPerEntry * kStride;
      examined_count_ += kStride;
      uint64_t bits = filter.SelectNodeEntries(&entries[begin]);
      if (bits != 0) {
        for (; bits != 0; bits &= bits - 1) {
          const size_t index = begin + std::countr_zero(bits);
          VisitNodeEntry(run, entries[index], index_.GetPackedNextRank(run.level, node, index),
                         descent);
        }
        filter.rank_and_offset_limit = GetBestRank(run.interval.group) << index_.bucket_shift();
      }
      if (entries[begin + kStride - 1].rank_and_offset >= filter.rank_and_offset_limit) {
        return descent;
      }
    }
    descent.min_rank = std::min(descent.min_rank, GetRank(entries.back()));
    return descent;
  }

  // An entry that is not accepted may hide a link to the same target that would be.
  void VisitNodeEntry(const NodeRun& run, RangeIndex::Entry entry, const uint16_t& packed_next_rank,
                      Descent& descent) {
    const Range& interval = run.interval;
    const uint32_t rank = GetRank(entry);
    if (rank >= GetBestRank(interval.group)) return;
    cost_ns_ += kNsPerCandidate;
    const uint32_t position = entry.other_position;
    const uint32_t offset_mask = (1U << index_.GetNodeShift(run.level)) - 1;
    const MixedTarget target = {interval.group, position & ~offset_mask, position | offset_mask,
                                rank};
    const GroupRanges& ranges = round_.group_ranges;
    // The filter has excluded the targets within the interval, so one that overlaps it is mixed.
    const bool is_own = interval.ContainsPosition(position);
    const Coverage coverage =
        is_own ? Coverage::kMixed : ranges.GetCoverage(target.group, target.first, target.last);
    if ((coverage == Coverage::kInner) != (interval.kind == kOutside)) return;
    if (coverage != Coverage::kMixed ||
        (!is_own && ranges.GetCoverage(target.group, position, position) == Coverage::kOuter)) {
      if (TryAcceptEntry(entry, interval)) return;
      if (!search_.tier_.is_live().IsSet(rank)) {
        descent.is_overhead = true;
        if (!run.descent.is_overhead) overhead_ns_ += kNsPerCandidate + kNsPerLookup;
      }
    }
    if (coverage == Coverage::kMixed) {
      __builtin_prefetch(&packed_next_rank);
      mixed_entries_.push_back({target, &packed_next_rank});
    } else {
      descent.min_rank =
          std::min(descent.min_rank, std::max(rank, index_.UnpackNextRank(packed_next_rank)));
    }
  }

  template <class Visit>
  void VisitSelectedEntries(std::span<const RangeIndex::Entry> entries, const EntryFilter& filter,
                            Visit visit) {
    cost_ns_ += kNsPerList + kNsPerEntry * entries.size();
    examined_count_ += entries.size();
    for (size_t begin = 0; begin < entries.size(); begin += kEntriesPerMask) {
      for (uint64_t bits = filter.SelectEntries(entries, begin); bits != 0; bits &= bits - 1) {
        visit(entries[begin + std::countr_zero(bits)]);
      }
    }
  }

  // No descent depends on these entries, so their cache misses can overlap in OfferCandidates.
  void AddCandidates(std::span<const RangeIndex::Entry> entries, const EntryFilter& filter,
                     const Range& interval) {
    VisitSelectedEntries(entries, filter, [&](RangeIndex::Entry entry) {
      const uint32_t rank = GetRank(entry);
      search_.tier_.is_live().PrefetchBit(rank);
      candidates_[candidate_count_++] = {rank, entry.other_position, interval.group, interval.kind};
    });
    if (candidate_count_ >= kCandidatesPerBatch) OfferCandidates();
  }

  void OfferCandidates() {
    cost_ns_ += kNsPerCandidate * candidate_count_;
    size_t count = 0;
    for (const Candidate candidate :
         std::span(candidates_).first(std::exchange(candidate_count_, 0))) {
      candidates_[count] = candidate;
      count += search_.tier_.is_live().IsSet(candidate.rank) ? 1 : 0;
    }
    search_.intervals_.fragments().GetValues(
        count, [&](size_t index) { return candidates_[index].other_position; },
        [&](size_t index, uint32_t fragment) {
          const Candidate& candidate = candidates_[index];
          if (candidate.rank < GetBestRank(candidate.group)) {
            TryAcceptCandidate(candidate, groups_.roots[fragment]);
          }
        });
  }

  bool TryAcceptEntry(RangeIndex::Entry entry, const Range& interval) {
    cost_ns_ += kNsPerLookup;
    const uint32_t rank = GetRank(entry);
    return search_.tier_.is_live().IsSet(rank) &&
           TryAcceptCandidate({rank, entry.other_position, interval.group, interval.kind},
                              search_.intervals_.FindGroup(entry.other_position, groups_));
  }

  // The link must be live, and `other_group` has its other position.
  bool TryAcceptCandidate(const Candidate& candidate, uint32_t other_group) {
    const uint32_t rank = candidate.rank;
    if ((other_group == candidate.group) != (candidate.kind == kOutside) ||
        search_.excluded_ranks_.contains(rank) ||
        (candidate.kind == kHasHoles && !HasSiteInGroup(rank, candidate.group))) {
      return false;
    }
    const std::atomic_ref best_rank(best_ranks_[candidate.group]);
    for (uint32_t old_rank = best_rank.load(std::memory_order_relaxed); rank < old_rank;) {
      if (best_rank.compare_exchange_weak(old_rank, rank, std::memory_order_relaxed)) break;
    }
    return true;
  }

  bool HasSiteInGroup(uint32_t rank, uint32_t group) const {
    const auto [position_a, position_b] = (*search_.tier_.segment().labels)[rank];
    return search_.intervals_.FindGroup(position_a.value, groups_) == group ||
           search_.intervals_.FindGroup(position_b.value, groups_) == group;
  }

  const TierSearch& search_;
  const RangeIndex& index_;
  Round& round_;
  const RoundGroups& groups_;
  std::span<uint32_t> best_ranks_;
  SearchBudget& budget_;
  uint64_t cost_ns_ = 0;
  uint64_t reported_cost_ns_ = 0;  // The part of `cost_ns_` that `budget_` has.
  uint64_t overhead_ns_ = 0;       // The part of `cost_ns_` that dead entries caused.
  uint64_t examined_count_ = 0;
  std::vector<NodeRun> node_runs_;
  std::vector<BucketRun> bucket_runs_;
  std::vector<MixedEntry> mixed_entries_;
  std::vector<MixedTarget> mixed_targets_;
  std::array<Candidate, kCandidatesPerBatch + kMaxUnorderedEntryCount> candidates_;
  size_t candidate_count_ = 0;
};

TierSearch::TierSearch(const Tier& tier, GroupIntervals& intervals)
    : tier_(tier), intervals_(intervals), first_live_rank_(tier.is_live().FindSetBit(0)) {}

void TierSearch::FindLightestLinks(const RoundGroups& groups, std::span<uint32_t> best_ranks,
                                   SearchBudget& budget) {
  const std::span<const Range> ranges = intervals_.GetSearchedRanges(groups, budget);
  Round round{groups, GroupRanges(ranges, groups.roots.size(), index()), best_ranks, budget};
  // Each whole block is an item of its own, since one range can have all of the work. The blocks
  // come first, because they tend to have the lightest links.
  const int shift = index().block_shift();
  const auto get_whole_blocks = [&](const Range& range) {
    const uint64_t limit = uint64_t{std::min(range.last, index().GetLastPosition())} + 1;
    return std::pair<uint32_t, uint32_t>(DivideRoundingUp(range.first, shift), limit >> shift);
  };
  std::vector<std::pair<uint32_t, const Range*>> blocks;
  for (const Range& range : ranges) {
    if (range.GetLength() >> shift == 0 || range.kind == kOutside) continue;
    const auto [begin, end] = get_whole_blocks(range);
    for (uint32_t block = begin; block < end; ++block) blocks.emplace_back(block, &range);
  }
  Worker(*this, round).RunWorkers(blocks.size(), kNsPerBlock, [&](Worker& worker, size_t index) {
    const auto [block, range] = blocks[index];
    worker.SearchRange(block << shift, ((block + 1) << shift) - 1, *range);
  });
  Worker(*this, round).RunWorkers(ranges.size(), kNsPerRange, [&](Worker& worker, size_t index) {
    const Range& range = ranges[index];
    if (range.kind == kOutside) return worker.SearchHole(range);
    const auto [begin, end] = get_whole_blocks(range);
    if (begin >= end) return worker.SearchRange(range.first, range.last, range);
    if (range.first < begin << shift) worker.SearchRange(range.first, (begin << shift) - 1, range);
    if (range.last > (end << shift) - 1) worker.SearchRange(end << shift, range.last, range);
  });
  std::vector<MixedTarget> targets = std::move(round.mixed_targets);
  std::erase_if(targets, [&](const MixedTarget& target) {
    return target.min_rank >= best_ranks[target.group];
  });
  MergeNestedTargets(targets);
  Worker(*this, round).RunWorkers(targets.size(), kNsPerTarget, [&](Worker& worker, size_t index) {
    worker.SearchFromOutside(targets[index]);
  });
}

void TierSearch::PrefetchLink(uint32_t rank) const {
  __builtin_prefetch(tier_.segment().links().data() + rank);
  __builtin_prefetch(tier_.segment().labels->data() + rank);
}

CrossingLink TierSearch::GetCrossingLink(uint32_t rank) const {
  const Label label = (*tier_.segment().labels)[rank];
  const StepFunction& fragments = intervals_.fragments();
  return {tier_.segment().links()[rank], fragments.GetValue(label.position_a.value),
          fragments.GetValue(label.position_b.value)};
}

}  // namespace spantree
