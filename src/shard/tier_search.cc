#include "shard/tier_search.h"

#include "graph/parallel_algorithms.h"
#include "graph/radix_sort.h"
#include "shard/entry_filter.h"

namespace spantree {
namespace {

using Range = GroupRange;
using enum GroupRange::Kind;

// Estimates from bench/shard. They affect speed, never a result.
constexpr uint64_t kNsPerEntry = 1;
constexpr uint64_t kNsPerList = 25;
constexpr uint64_t kNsPerLookup = 20;
constexpr uint64_t kNsPerCandidate = 12;

// A group that covers fewer blocks does not gain from the matrix.
constexpr uint32_t kMinBlocksPerLargeGroup = 6;
// The estimated work that repays waking a compute thread.
constexpr uint64_t kMinCostPerThreadNs = 50'000;
constexpr size_t kMinTasksPerThread = 4;
constexpr size_t kMaxItemsPerTask = 128;
constexpr size_t kRunsPerBatch = 256;
constexpr size_t kCandidatesPerBatch = 128;
constexpr size_t kRunPrefetchDistance = 8;
constexpr size_t kMaxUnorderedEntryCount = 256;
constexpr size_t kMaxPrefetchedNodeEntryCount = 32;
constexpr uint64_t kMaxUnreportedCostNs = 100'000;
constexpr uint32_t kFanOut = 1 << RangeIndex::kFanOutBits;

[[gnu::always_inline]] inline void PrefetchEntries(std::span<const RangeIndex::Entry> entries,
                                                   size_t max_count) {
  const size_t count = std::min(entries.size(), max_count);
  for (size_t index = 0; index < count; index += RangeIndex::kEntriesPerCacheLine) {
    __builtin_prefetch(&entries[index]);
  }
  if (count > 0) __builtin_prefetch(&entries[count - 1]);
}

}  // namespace

// One thread's part of FindLightestLinks. Threads share `best_ranks`, whose elements only decrease,
// so an outdated value excludes fewer links but never a wrong one.
class TierSearch::Worker {
 public:
  Worker(const TierSearch& search, const RoundGroups& groups, std::span<uint32_t> best_ranks,
         SearchBudget& budget)
      : search_(search),
        index_(search.index()),
        groups_(groups),
        best_ranks_(best_ranks),
        budget_(budget) {}
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() {
    budget_.AddCost(cost_ns_ - reported_cost_ns_);
    budget_.AddExaminedLinks(examined_count_);
  }

  // Calls `visit(worker, index)` for each index below `count`, and finishes the runs. The cost of
  // an index is unknown beforehand and varies a thousandfold. So this worker starts alone, and the
  // compute threads join once its cost so far predicts enough remaining work.
  template <class Visit>
  void RunWorkers(size_t count, Visit visit) {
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
    while (begin < count) {
      run_task(*this, begin);
      begin = std::min(begin + task_size, count);
      const uint64_t remaining_ns = (cost_ns_ - start_cost_ns) * (count - begin) / begin;
      if (IndexRanges(remaining_ns, kMinCostPerThreadNs).size() > 1) break;
    }
    if (begin == count) return;
    std::atomic<size_t> next_begin = begin;
    RunInParallel(std::min(thread_count, (count - begin - 1) / task_size + 1), [&](size_t) {
      Worker worker(search_, groups_, best_ranks_, budget_);
      for (size_t task_begin = 0; (task_begin = next_begin.fetch_add(task_size)) < count;) {
        run_task(worker, task_begin);
      }
    });
  }

  // [first, last] is a part of `interval`, within which no link needs to be found. The result is
  // complete only after FinishRuns.
  void SearchRange(uint32_t first, uint32_t last, const Range& interval) {
    const uint32_t first_bucket = first >> index_.bucket_shift();
    const uint32_t last_bucket = last >> index_.bucket_shift();
    // The nodes of level 1 between the two buckets.
    const uint32_t begin = first_bucket / kFanOut + 1;
    const uint32_t end = last_bucket / kFanOut;
    if (begin >= end || index_.GetTopLevel() == 0) {
      AddBucketRun({first, last, interval});
    } else {
      const int node_shift = index_.bucket_shift() + RangeIndex::kFanOutBits;
      AddCover(interval, 1, begin, end);
      AddBucketRun({first, (begin << node_shift) - 1, interval});
      AddBucketRun({end << node_shift, last, interval});
    }
    if (node_runs_.size() + bucket_runs_.size() >= kRunsPerBatch) FinishRuns();
  }

  // Breadth-first, so that the cache misses of several runs overlap, and so that the wide nodes
  // have lowered the best ranks before any descent.
  void FinishRuns() {
    VisitRuns(node_runs_, [this](NodeRun run) { SearchNodes(run); });
    VisitRuns(bucket_runs_, [this](const BucketRun& run) { SearchBuckets(run); });
    OfferCandidates();
  }

  // `intervals` are all those of one group, in order. A block is *inner* if the group covers it,
  // *outer* if the group has none of it, and otherwise *mixed*. The lists of an inner block may be
  // full of light links to other inner blocks, and the matrix shows that without reading them.
  void SearchLargeGroup(std::span<const Range> intervals) {
    const uint32_t group = intervals.front().group;
    std::vector<BlockKind> kinds(index_.block_count(), BlockKind::kOuter);
    std::vector<MixedPart> mixed_parts;
    for (const Range& interval : intervals) {
      for (uint32_t block = GetBlock(interval.first); block <= GetBlock(interval.last); ++block) {
        const Range whole = GetBlockRange(block, group);
        if (interval.first <= whole.first && whole.last <= interval.last) {
          kinds[block] = BlockKind::kInner;
        } else {
          kinds[block] = BlockKind::kMixed;
          mixed_parts.push_back({std::max(interval.first, whole.first),
                                 std::min(interval.last, whole.last), &interval});
        }
      }
    }
    // By their lightest links to outer blocks. Unless that link is dead, the first one suffices.
    std::vector<std::pair<uint32_t, uint32_t>> inner_blocks;
    for (uint32_t block = 0; block < index_.block_count(); ++block) {
      if (kinds[block] != BlockKind::kInner) continue;
      inner_blocks.emplace_back(FindMinRank(block, kinds, BlockKind::kOuter), block);
    }
    std::ranges::sort(inner_blocks);
    RunWorkers(inner_blocks.size(), [&](Worker& worker, size_t index) {
      const auto [min_rank, block] = inner_blocks[index];
      if (min_rank >= GetBestRank(group)) return;
      const Range whole = GetBlockRange(block, group);
      worker.SearchRange(whole.first, whole.last,
                         *std::ranges::lower_bound(intervals, whole.last, {}, &Range::last));
      worker.FinishRuns();
    });
    RunWorkers(mixed_parts.size(), [&](Worker& worker, size_t index) {
      const MixedPart& part = mixed_parts[index];
      worker.SearchRange(part.first, part.last, *part.interval);
    });
    std::vector<std::span<const MixedPart>> mixed_blocks;
    for (auto begin = mixed_parts.begin(); begin != mixed_parts.end();) {
      const uint32_t block = GetBlock(begin->first);
      const auto end = std::ranges::upper_bound(
          begin, mixed_parts.end(), index_.GetLastPosition(block), {}, &MixedPart::first);
      if (!inner_blocks.empty() &&
          FindMinRank(block, kinds, BlockKind::kInner) < GetBestRank(group)) {
        mixed_blocks.emplace_back(begin, end);
      }
      begin = end;
    }
    RunWorkers(mixed_blocks.size(), [&](Worker& worker, size_t index) {
      worker.SearchMixedBlockFromOutside(intervals, mixed_blocks[index]);
    });
  }

 private:
  enum class BlockKind : uint8_t { kInner, kMixed, kOuter };

  // The positions of `interval` in one mixed block.
  struct MixedPart {
    uint32_t first;
    uint32_t last;
    const Range* interval;
  };

  // The nodes [begin, end) of a level above 0, which are within `interval`.
  struct NodeRun {
    int level;
    uint32_t begin;
    uint32_t end;
    Range interval;
    uint32_t min_rank = 0;  // Of the links that the nodes can add.
  };

  // The positions [first, last] of `interval`, which are read from their buckets.
  struct BucketRun {
    uint32_t first;
    uint32_t last;
    Range interval;
    uint32_t min_rank = 0;
  };

  // An entry that leaves its interval.
  struct Candidate {
    uint32_t rank;
    uint32_t other_position;
    uint32_t group;
    Range::Kind kind;  // Of the interval.
  };

  uint32_t GetBlock(uint32_t position) const { return position >> index_.block_shift(); }
  Range GetBlockRange(uint32_t block, uint32_t group) const {
    return {block << index_.block_shift(), index_.GetLastPosition(block), group, kInside};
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

  // Of the links from `block` to a block of `kind`, or UINT32_MAX.
  uint32_t FindMinRank(uint32_t block, std::span<const BlockKind> kinds, BlockKind kind) {
    const auto neighbours = index_.GetNeighbours(block);
    const auto found = std::ranges::find(
        neighbours, kind, [&](RangeIndex::Neighbour neighbour) { return kinds[neighbour.block]; });
    cost_ns_ += kNsPerList + kNsPerEntry * (found - neighbours.begin());
    return found == neighbours.end() ? UINT32_MAX : found->min_rank;
  }

  // Finds the links from an inner block to the mixed one of `parts`, at their sites outside the
  // group.
  void SearchMixedBlockFromOutside(std::span<const Range> intervals,
                                   std::span<const MixedPart> parts) {
    const uint32_t group = intervals.front().group;
    const Range whole = GetBlockRange(GetBlock(parts.front().first), group);
    for (size_t index = 0; index <= parts.size(); ++index) {
      // Modulo 2^32, the gap before parts[index] is empty exactly if these are equal.
      const uint32_t first = index == 0 ? whole.first : parts[index - 1].last + 1;
      const uint32_t limit = index == parts.size() ? whole.last + 1 : parts[index].first;
      if (first == limit) continue;
      const auto next = std::ranges::upper_bound(intervals, first, {}, &Range::first);
      SearchRange(first, limit - 1,
                  {next == intervals.begin() ? 0 : next[-1].last + 1,
                   next == intervals.end() ? UINT32_MAX : next->first - 1, group, kOutside});
    }
  }

  // Covers the nodes [begin, end) of `level` with the widest nodes. Those come first, because they
  // tend to have the lightest links.
  void AddCover(const Range& interval, int level, uint32_t begin, uint32_t end) {
    const auto add_run = [&](uint32_t run_begin, uint32_t run_end) {
      if (run_begin < run_end) node_runs_.push_back({level, run_begin, run_end, interval});
    };
    const uint32_t parent_begin = (begin + kFanOut - 1) / kFanOut;
    const uint32_t parent_end = end / kFanOut;
    if (level == index_.GetTopLevel() || parent_begin >= parent_end) return add_run(begin, end);
    AddCover(interval, level + 1, parent_begin, parent_end);
    add_run(begin, kFanOut * parent_begin);
    add_run(kFanOut * parent_end, end);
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
      return run.min_rank < GetBestRank(run.interval.group);
    };
    for (size_t index = 0, next = 0; index < runs.size() && !IsBudgetExceeded(); ++index) {
      for (; next < std::min(index + kRunPrefetchDistance, runs.size()); ++next) {
        if (may_improve_group(runs[next])) PrefetchRun(runs[next]);
      }
      if (may_improve_group(runs[index])) visit(runs[index]);
    }
    runs.clear();
  }

  // Inlined, since GCC would otherwise drop the calls as free of side effects.
  [[gnu::always_inline]] void PrefetchRun(const NodeRun& run) const {
    for (uint32_t node = run.begin; node < run.end; ++node) {
      PrefetchEntries(index_.GetNodeEntries(run.level, node), kMaxPrefetchedNodeEntryCount);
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
      ScanOrderedEntries(index_.GetBucketEntries(bucket, bucket + 1), filter, run.interval);
    }
  }

  void SearchNodes(const NodeRun& run) {
    const Range& interval = run.interval;
    const size_t lightest_count = RangeIndex::GetLightestCount(run.level);
    for (uint32_t node = run.begin; node < run.end; ++node) {
      const auto entries = index_.GetNodeEntries(run.level, node);
      ScanOrderedEntries(entries.first(lightest_count), CreateFilter(interval), interval);
      // The node's other outgoing links are heavier than all of its lightest ones.
      if (GetRank(entries[lightest_count - 1]) >= GetBestRank(interval.group)) continue;
      const auto min_rank = SearchRecords(entries.subspan(lightest_count), interval);
      if (!min_rank) continue;
      if (run.level > 1) {
        node_runs_.push_back(
            {run.level - 1, kFanOut * node, kFanOut * (node + 1), interval, *min_rank});
      } else {
        const int shift = index_.bucket_shift() + RangeIndex::kFanOutBits;
        AddBucketRun({node << shift, ((node + 1) << shift) - 1, interval, *min_rank});
      }
    }
  }

  // The first record that leaves the interval is the lightest remaining link of the node that does.
  // If that link is dead or stays within the group, or if the list ends before it, returns a lower
  // bound on the ranks that a descent can find.
  std::optional<uint32_t> SearchRecords(std::span<const RangeIndex::Entry> records,
                                        const Range& interval) {
    const uint32_t best_rank = GetBestRank(interval.group);
    for (const RangeIndex::Entry record : records) {
      cost_ns_ += kNsPerEntry;
      ++examined_count_;
      if (GetRank(record) >= best_rank) return std::nullopt;
      if (interval.ContainsPosition(record.other_position)) continue;
      return TryAcceptEntry(record, interval) ? std::nullopt : std::optional(GetRank(record));
    }
    return GetRank(records.back());
  }

  // `entries` are in rank order.
  void ScanOrderedEntries(std::span<const RangeIndex::Entry> entries, const EntryFilter& filter,
                          const Range& interval) {
    while (!entries.empty() && GetRank(entries.front()) < GetBestRank(interval.group)) {
      const auto part = entries.first(std::min(entries.size(), kEntriesPerMask));
      VisitSelectedEntries(part, filter, [&](RangeIndex::Entry entry) {
        if (GetRank(entry) < GetBestRank(interval.group)) TryAcceptEntry(entry, interval);
      });
      entries = entries.subspan(part.size());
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
        groups_.states[other_group] == RoundGroups::State::kIsolated ||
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
  const RoundGroups& groups_;
  std::span<uint32_t> best_ranks_;
  SearchBudget& budget_;
  uint64_t cost_ns_ = 0;
  uint64_t reported_cost_ns_ = 0;  // The part of `cost_ns_` that `budget_` has.
  uint64_t examined_count_ = 0;
  std::vector<NodeRun> node_runs_;
  std::vector<BucketRun> bucket_runs_;
  std::array<Candidate, kCandidatesPerBatch + kMaxUnorderedEntryCount> candidates_;
  size_t candidate_count_ = 0;
};

TierSearch::TierSearch(const Tier& tier, GroupIntervals& intervals)
    : tier_(tier), intervals_(intervals), first_live_rank_(tier.is_live().FindSetBit(0)) {}

void TierSearch::FindLightestLinks(const RoundGroups& groups, std::span<uint32_t> best_ranks,
                                   SearchBudget& budget) {
  const std::span<const Range> ranges = intervals_.GetSearchedRanges(groups, budget);
  std::vector<uint32_t> block_counts(groups.roots.size());  // By root: in its long ranges.
  bool has_large_group = false;
  for (const Range& range : ranges) {
    const uint64_t block_count = range.GetLength() >> index().block_shift();
    if (block_count == 0 || range.kind == kOutside) continue;
    has_large_group |= (block_counts[range.group] += block_count) >= kMinBlocksPerLargeGroup;
  }
  const auto is_large = [&](const Range& range) {
    return block_counts[range.group] >= kMinBlocksPerLargeGroup && range.kind != kOutside;
  };
  // Returns false if the tier has no link for `range`.
  const auto clip_range = [&](Range& range) {
    range.last = std::min(range.last, index().GetLastPosition());
    return range.first <= range.last &&
           HasLighterLink(std::atomic_ref(best_ranks[range.group]).load(std::memory_order_relaxed));
  };
  UninitializedVector<Range> large_ranges;
  for (Range range : has_large_group ? ranges : ranges.first(0)) {
    if (is_large(range) && clip_range(range)) large_ranges.push_back(range);
  }
  if (!std::ranges::is_sorted(large_ranges, {}, &Range::group)) {
    RadixSort(large_ranges, [](const Range& range) { return range.group; });
  }
  std::vector<std::span<const Range>> large_groups;
  for (auto begin = large_ranges.begin(); begin != large_ranges.end();) {
    const auto end = std::ranges::upper_bound(large_ranges, begin->group, {}, &Range::group);
    large_groups.emplace_back(std::exchange(begin, end), end);
  }
  Worker first_worker(*this, groups, best_ranks, budget);
  first_worker.RunWorkers(large_groups.size(), [&](Worker& worker, size_t index) {
    worker.SearchLargeGroup(large_groups[index]);
  });
  first_worker.RunWorkers(ranges.size(), [&](Worker& worker, size_t index) {
    Range range = ranges[index];
    if (!is_large(range) && clip_range(range)) worker.SearchRange(range.first, range.last, range);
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
