#include "shard/tier_search.h"

#include "graph/radix_sort.h"
#include "shard/entry_filter.h"

namespace spantree {
namespace {

using Range = GroupRange;

// Estimates from bench/shard. They affect speed, never a result.
constexpr uint64_t kNsPerEntry = 1;
constexpr uint64_t kNsPerList = 25;
constexpr uint64_t kNsPerLookup = 20;

// A group with fewer positions than this many blocks covers too few to gain from the matrix.
constexpr uint32_t kMinBlocksPerLargeGroup = 6;
constexpr size_t kRangesPerTask = 1024;
constexpr size_t kMixedPartsPerTask = 128;
constexpr size_t kMixedBlocksPerTask = 32;
constexpr size_t kRunsPerBatch = 256;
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
    budget_.AddCost(cost_ns_);
    budget_.AddExaminedLinks(examined_count_);
  }

  void SearchIntervals(std::span<const Range> intervals) {
    for (const Range& interval : intervals) SearchRange(interval.first, interval.last, interval);
    FinishRuns();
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
    for (const auto& [min_rank, block] : inner_blocks) {
      if (min_rank >= GetBestRank(group)) break;
      const Range whole = GetBlockRange(block, group);
      SearchRange(whole.first, whole.last,
                  *std::ranges::lower_bound(intervals, whole.last, {}, &Range::last));
      FinishRuns();
    }
    RunWorkers(mixed_parts.size(), kMixedPartsPerTask, [&](Worker& worker, size_t index) {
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
    RunWorkers(mixed_blocks.size(), kMixedBlocksPerTask, [&](Worker& worker, size_t index) {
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

  // The nodes [begin, end) of one level, which are within `interval`.
  struct NodeRun {
    Range interval;
    uint32_t min_rank = 0;  // Of the links that the nodes can add.
    int level = 0;
    uint32_t begin = 0;
    uint32_t end = 0;
    // The low bits select the positions of a bucket that is only partly in the searched range.
    uint32_t first_offset = 0;
    uint32_t last_offset = UINT32_MAX;
  };

  // Calls `visit(worker, index)` for each index below `count`, on the compute threads.
  template <class Visit>
  void RunWorkers(size_t count, size_t grain_size, Visit visit) const {
    IndexRanges(count, grain_size).VisitRanges([&](size_t, size_t begin, size_t end) {
      Worker worker(search_, groups_, best_ranks_, budget_);
      for (size_t index = begin; index < end; ++index) visit(worker, index);
      worker.FinishRuns();
    });
  }

  uint32_t GetBlock(uint32_t position) const { return position >> index_.block_shift(); }
  Range GetBlockRange(uint32_t block, uint32_t group) const {
    return {block << index_.block_shift(), index_.GetLastPosition(block), group};
  }
  uint32_t GetRank(RangeIndex::Entry entry) const {
    return entry.rank_and_offset >> index_.bucket_shift();
  }
  uint32_t GetBestRank(uint32_t group) const {
    return std::atomic_ref(best_ranks_[group]).load(std::memory_order_relaxed);
  }

  bool IsBudgetExceeded() {
    if (cost_ns_ > kMaxUnreportedCostNs) budget_.AddCost(std::exchange(cost_ns_, 0));
    return budget_.IsExceeded(cost_ns_);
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
                   next == intervals.end() ? UINT32_MAX : next->first - 1, group,
                   /*is_outside=*/true});
    }
  }

  // [first, last] is a part of `interval`, within which no link leaves the group. The result is
  // complete only after FinishRuns.
  void SearchRange(uint32_t first, uint32_t last, const Range& interval) {
    if (IsBudgetExceeded()) return;
    const uint32_t first_bucket = first >> index_.bucket_shift();
    const uint32_t last_bucket = last >> index_.bucket_shift();
    const NodeRun run = {.interval = interval};
    const auto add_bucket = [&](uint32_t bucket, uint32_t first_offset, uint32_t last_offset) {
      AddRun(run, 0, bucket, bucket + 1);
      runs_.back().first_offset = first_offset;
      runs_.back().last_offset = last_offset;
    };
    if (first_bucket == last_bucket) {
      add_bucket(first_bucket, first, last);
    } else {
      AddCover(run, 0, first_bucket + 1, last_bucket);
      add_bucket(first_bucket, first, UINT32_MAX);
      add_bucket(last_bucket, 0, last);
    }
    if (runs_.size() >= kRunsPerBatch) FinishRuns();
  }

  // Covers the nodes [begin, end) of `level` with the widest nodes. Those come first, because they
  // tend to have the lightest links.
  void AddCover(const NodeRun& run, int level, uint32_t begin, uint32_t end) {
    const uint32_t parent_begin = (begin + kFanOut - 1) / kFanOut;
    const uint32_t parent_end = end / kFanOut;
    if (level == index_.GetTopLevel() || parent_begin >= parent_end) {
      return AddRun(run, level, begin, end);
    }
    AddCover(run, level + 1, parent_begin, parent_end);
    AddRun(run, level, begin, kFanOut * parent_begin);
    AddRun(run, level, kFanOut * parent_end, end);
  }

  void AddRun(NodeRun run, int level, uint32_t begin, uint32_t end) {
    if (begin == end) return;
    run.level = level;
    run.begin = begin;
    run.end = end;
    runs_.push_back(run);
    if (level > 0) return;
    index_.PrefetchBucketOffset(begin << index_.bucket_shift());
    index_.PrefetchBucketOffset((end - 1) << index_.bucket_shift());
  }

  // Breadth-first, so that the cache misses of several runs overlap, and so that the wide nodes
  // have lowered the best ranks before any descent.
  void FinishRuns() {
    for (size_t index = 0, prefetched_count = 0; index < runs_.size() && !IsBudgetExceeded();
         ++index) {
      while (prefetched_count < std::min(index + kRunPrefetchDistance, runs_.size())) {
        PrefetchRun(runs_[prefetched_count++]);
      }
      run_ = runs_[index];
      if (!MayImproveGroup(run_)) continue;
      run_.level == 0 ? SearchBuckets() : SearchNodes();
    }
    runs_.clear();
  }

  bool MayImproveGroup(const NodeRun& run) const {
    return run.min_rank < GetBestRank(run.interval.group);
  }

  // Inlined, since GCC would otherwise drop the call as free of side effects.
  [[gnu::always_inline]] void PrefetchRun(const NodeRun& run) const {
    if (!MayImproveGroup(run)) return;
    if (run.level == 0) {
      return PrefetchEntries(index_.GetBucketEntries(run.begin, run.end), kMaxUnorderedEntryCount);
    }
    for (uint32_t node = run.begin; node < run.end; ++node) {
      PrefetchEntries(index_.GetNodeEntries(run.level, node), kMaxPrefetchedNodeEntryCount);
    }
  }

  void SearchBuckets() {
    const auto entries = index_.GetBucketEntries(run_.begin, run_.end);
    // One pass over small buckets saves a mispredicted branch for each.
    if (entries.size() <= kMaxUnorderedEntryCount) return ScanEntries(entries);
    for (uint32_t bucket = run_.begin; bucket < run_.end; ++bucket) {
      ScanOrderedEntries(index_.GetBucketEntries(bucket, bucket + 1));
    }
  }

  void SearchNodes() {
    const size_t lightest_count = RangeIndex::GetLightestCount(run_.level);
    for (uint32_t node = run_.begin; node < run_.end; ++node) {
      const auto entries = index_.GetNodeEntries(run_.level, node);
      ScanOrderedEntries(entries.first(lightest_count));
      // The node's other outgoing links are heavier than all of its lightest ones.
      if (GetRank(entries[lightest_count - 1]) >= GetBestRank(run_.interval.group)) continue;
      if (const auto min_rank = SearchRecords(entries.subspan(lightest_count))) {
        AddRun({.interval = run_.interval, .min_rank = *min_rank},
               run_.level - 1, kFanOut * node, kFanOut * (node + 1));
      }
    }
  }

  // The first record that leaves the interval is the lightest remaining link of the node that does.
  // If that link is dead or stays within the group, or if the list ends before it, returns a lower
  // bound on the ranks that a descent can find.
  std::optional<uint32_t> SearchRecords(std::span<const RangeIndex::Entry> records) {
    const uint32_t best_rank = GetBestRank(run_.interval.group);
    for (const RangeIndex::Entry record : records) {
      cost_ns_ += kNsPerEntry;
      ++examined_count_;
      if (GetRank(record) >= best_rank) return std::nullopt;
      if (run_.interval.ContainsPosition(record.other_position)) continue;
      return TryAcceptEntry(record) ? std::nullopt : std::optional(GetRank(record));
    }
    return GetRank(records.back());
  }

  // `entries` are in rank order.
  void ScanOrderedEntries(std::span<const RangeIndex::Entry> entries) {
    while (!entries.empty() && GetRank(entries.front()) < GetBestRank(run_.interval.group)) {
      const size_t count = std::min(entries.size(), kEntriesPerMask);
      ScanEntries(entries.first(count));
      entries = entries.subspan(count);
    }
  }

  // Offers the `entries` that leave the run's interval and are within its offsets.
  void ScanEntries(std::span<const RangeIndex::Entry> entries) {
    cost_ns_ += kNsPerList + kNsPerEntry * entries.size();
    examined_count_ += entries.size();
    const uint32_t offset_mask = (1U << index_.bucket_shift()) - 1;
    const EntryFilter filter = {
        .rank_and_offset_limit = GetBestRank(run_.interval.group) << index_.bucket_shift(),
        .offset_mask = offset_mask,
        .first_offset = run_.first_offset,
        .max_offset_distance = (run_.last_offset - run_.first_offset) & offset_mask,
        .first_position = run_.interval.first,
        .max_position_distance = run_.interval.last - run_.interval.first};
    for (size_t begin = 0; begin < entries.size(); begin += kEntriesPerMask) {
      const auto part = entries.subspan(begin, std::min(kEntriesPerMask, entries.size() - begin));
      for (uint64_t bits = filter.SelectEntries(part); bits != 0; bits &= bits - 1) {
        const RangeIndex::Entry entry = part[std::countr_zero(bits)];
        if (GetRank(entry) < GetBestRank(run_.interval.group)) TryAcceptEntry(entry);
      }
    }
  }

  bool TryAcceptEntry(RangeIndex::Entry entry) {
    cost_ns_ += kNsPerLookup;
    const auto is_in_group = [&](uint32_t position) {
      return search_.intervals_.FindGroup(position, groups_) == run_.interval.group;
    };
    const uint32_t rank = GetRank(entry);
    if (is_in_group(entry.other_position) != run_.interval.is_outside ||
        !search_.tier_.is_live().IsSet(rank) || search_.excluded_ranks_.contains(rank)) {
      return false;
    }
    // The entry's own site may be in a hole, or in an isolated group.
    const Label label = (*search_.tier_.segment().labels)[rank];
    if (is_in_group(label.position_a.value) == is_in_group(label.position_b.value)) return false;
    const std::atomic_ref best_rank(best_ranks_[run_.interval.group]);
    for (uint32_t old_rank = best_rank.load(std::memory_order_relaxed); rank < old_rank;) {
      if (best_rank.compare_exchange_weak(old_rank, rank, std::memory_order_relaxed)) break;
    }
    return true;
  }

  const TierSearch& search_;
  const RangeIndex& index_;
  const RoundGroups& groups_;
  std::span<uint32_t> best_ranks_;
  SearchBudget& budget_;
  uint64_t cost_ns_ = 0;  // Not yet added to `budget_`.
  uint64_t examined_count_ = 0;
  std::vector<NodeRun> runs_;
  NodeRun run_ = {};  // The one being searched.
};

TierSearch::TierSearch(const Tier& tier, GroupIntervals& intervals)
    : tier_(tier), intervals_(intervals), first_live_rank_(tier.is_live().FindSetBit(0)) {}

void TierSearch::FindLightestLinks(const RoundGroups& groups, std::span<uint32_t> best_ranks,
                                   SearchBudget& budget) {
  // A task has all ranges of one large group, or some ranges of small groups.
  const auto is_large = [&](const Range& range) {
    return !range.is_outside && groups.sizes[range.group] >> index().block_shift() >= kMinBlocksPerLargeGroup;
  };
  LargeVector<Range> ranges;
  LargeVector<Range> large_ranges;
  for (Range range : intervals_.GetSearchedRanges(groups, budget)) {
    range.last = std::min(range.last, index().GetLastPosition());
    if (range.first > range.last || !HasLighterLink(best_ranks[range.group])) continue;
    (is_large(range) ? large_ranges : ranges).push_back(range);
  }
  if (!std::ranges::is_sorted(large_ranges, {}, &Range::group)) {
    RadixSort(large_ranges, [](const Range& range) { return range.group; });
  }
  std::vector<std::span<const Range>> tasks;
  for (auto begin = large_ranges.begin(); begin != large_ranges.end();) {
    const auto end = std::ranges::upper_bound(large_ranges, begin->group, {}, &Range::group);
    tasks.emplace_back(std::exchange(begin, end), end);
  }
  const size_t task_size = ChooseRangeSize(ranges.size(), kRangesPerTask);
  for (size_t begin = 0; begin < ranges.size(); begin += task_size) {
    tasks.emplace_back(&ranges[begin], std::min(task_size, ranges.size() - begin));
  }
  const size_t work = ranges.size() + large_ranges.size() * (kRangesPerTask / kMixedPartsPerTask);
  const size_t thread_count =
      std::min(IndexRanges(work, kRangesPerTask).size(), GetComputeThreadCount());
  RunInParallel(tasks.size(), thread_count, [&](size_t task) {
    Worker worker(*this, groups, best_ranks, budget);
    if (is_large(tasks[task].front())) {
      worker.SearchLargeGroup(tasks[task]);
    } else {
      worker.SearchIntervals(tasks[task]);
    }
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
