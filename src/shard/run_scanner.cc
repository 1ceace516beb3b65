#include "shard/run_scanner.h"

namespace spantree {

RunScanner::RunScanner(StepFunction fragments, UnionFind& groups)
    : fragments_(std::move(fragments)),
      groups_(groups),
      intervals_(fragments_.steps().begin(), fragments_.steps().end()) {}

inline bool RunScanner::IsBetweenGroups(const Match& match) {
  return groups_.FindRoot(match.fragment_a) != groups_.FindRoot(match.fragment_b);
}

void RunScanner::ScanAll(const PositionIndex& position_index, const Run& run, size_t union_count,
                         std::vector<Match>& matches) {
  examined_count_ += run.GetLinkCount();
  flat_link_count_ += run.GetLinkCount();
  // The mapper's table grows with the links that repay it.
  constexpr size_t kMapperGrowthFactor = 8;
  if (flat_link_count_ > kMapperGrowthFactor * mapper_link_count_) {
    mapper_.emplace(GetIdentitySplice(), fragments_, mapper_link_count_ = flat_link_count_);
  }
  // Outdated roots only yield extra candidates, which costs a short run less than an update.
  if (roots_.empty() || (root_union_count_ != union_count && run.GetLinkCount() > roots_.size())) {
    roots_.resize(groups_.GetElementCount());
    for (size_t index = 0; index < roots_.size(); ++index) roots_[index] = groups_.FindRoot(index);
    root_union_count_ = union_count;
  }
  mapper_->VisitCrossingLinks(position_index.labels.data(), nullptr, run.begin, run.end,
                              roots_.data(), [&](uint32_t entry_index, FragmentPair pair) {
                                const Match match{entry_index, pair.fragment_a, pair.fragment_b};
                                if (IsBetweenGroups(match)) matches.push_back(match);
                              });
}

void RunScanner::CoalesceIntervals(size_t union_count) {
  if (std::exchange(coalesced_union_count_, union_count) == union_count) return;
  size_t kept_count = 0;
  uint32_t previous_group = UINT32_MAX;
  for (const auto [start, old_group] : intervals_) {
    const uint32_t group = groups_.FindRoot(old_group);
    intervals_[kept_count] = {start, group};
    kept_count += std::exchange(previous_group, group) != group;
  }
  intervals_.resize(kept_count);
}

// Two passes, so that the cache misses of all windows overlap: the first finds buckets, and the
// second replaces them with their offsets.
void RunScanner::FindWindows(const PositionIndex& position_index, const Run& run,
                             uint32_t skipped_group) {
  windows_.clear();
  for (size_t index = 0; index < intervals_.size(); ++index) {
    const uint32_t group = intervals_[index].value;
    const uint32_t first = std::max(intervals_[index].start, run.min_position);
    const uint32_t last = std::min(GetLastArgument(intervals_, index), run.max_position);
    if (group == skipped_group || first > last) continue;
    const uint32_t reach = std::min(last - first, run.max_span);
    const uint32_t lowest_start = first - std::min(first - run.min_position, run.max_span);
    windows_.push_back({first, last, run.GetBucket(last - reach), run.GetBucket(last) + 1,
                        run.GetBucket(run.has_high_ends ? first : lowest_start),
                        run.GetBucket(run.has_high_ends ? first + reach : first) + 1});
  }
  const uint32_t* high_offsets =
      (run.has_high_ends ? position_index.high_offsets : position_index.low_offsets).data();
  for (Window& window : windows_) {
    window.low_begin = position_index.low_offsets[window.low_begin];
    window.low_end = position_index.low_offsets[window.low_end];
    window.high_begin = high_offsets[window.high_begin];
    window.high_end = high_offsets[window.high_end];
    __builtin_prefetch(position_index.labels.data() + window.low_begin);
    if (run.has_high_ends) {
      __builtin_prefetch(position_index.high_ends.data() + window.high_begin);
    } else {
      __builtin_prefetch(position_index.labels.data() + window.high_begin);
    }
  }
}

std::span<const RunScanner::Exit> RunScanner::FindForwardExits(
    const PositionIndex& position_index) {
  const Label* labels = position_index.labels.data();
  Exit* kept = exits_.data();
  for (const Window window : windows_) {
    const uint32_t width = window.last - window.first;
    for (uint32_t index = window.low_begin; index < window.low_end; ++index) {
      const Label label = labels[index];
      kept->entry_index = index;
      kept += static_cast<int>(label.GetLow() - window.first <= width) &
              static_cast<int>(label.GetHigh() > window.last);
    }
  }
  return {exits_.data(), kept};
}

// Returns the end of the candidates in `exits_`.
RunScanner::Exit* RunScanner::FindBackwardCandidates(const PositionIndex& position_index,
                                                     const Run& run) {
  const uint32_t* high_ends = position_index.high_ends.data();
  const int index_bit_count = run.GetIndexBitCount();
  const uint32_t index_mask = (uint32_t{1} << index_bit_count) - 1;
  const uint32_t first_entry_index = run.begin;
  Exit* end = exits_.data();
  for (uint32_t window_index = 0; window_index < windows_.size(); ++window_index) {
    const Window window = windows_[window_index];
    for (uint32_t index = window.high_begin; index < window.high_end; ++index) {
      const uint32_t high_end = high_ends[index];
      *end = {first_entry_index + (high_end & index_mask), window_index};
      // Only the low bits of the position are stored, so this can also keep a link outside.
      end += (high_end - (window.first << index_bit_count)) >> index_bit_count <=
             window.last - window.first;
    }
  }
  return end;
}

std::span<const RunScanner::Exit> RunScanner::FindBackwardExits(const PositionIndex& position_index,
                                                                const Run& run) {
  const Label* labels = position_index.labels.data();
  Exit* kept = exits_.data();
  const auto keep_if_exit = [&](uint32_t entry_index, const Window& window) {
    const Label label = labels[entry_index];
    kept->entry_index = entry_index;
    kept += static_cast<int>(label.GetHigh() - window.first <= window.last - window.first) &
            static_cast<int>(label.GetLow() < window.first);
  };
  if (run.has_high_ends) {
    // A separate pass, so that the cache misses on the labels overlap.
    for (const Exit exit : std::span(kept, FindBackwardCandidates(position_index, run))) {
      keep_if_exit(exit.entry_index, windows_[exit.window_index]);
    }
  } else {
    for (const Window window : windows_) {
      for (uint32_t index = window.high_begin; index < window.high_end; ++index)
        keep_if_exit(index, window);
    }
  }
  return {exits_.data(), kept};
}

inline RunScanner::Match RunScanner::GetMatch(const PositionIndex& position_index,
                                              uint32_t entry_index) const {
  const Label label = position_index.labels[entry_index];
  return {entry_index, fragments_.GetValue(label.position_a.value),
          fragments_.GetValue(label.position_b.value)};
}

bool RunScanner::ScanBoundaries(const PositionIndex& position_index, const Run& run,
                                uint32_t skipped_group, uint64_t max_link_count,
                                std::vector<Match>& matches) {
  FindWindows(position_index, run, skipped_group);
  size_t link_count = 0;
  for (const Window& window : windows_) {
    link_count += (window.low_end - window.low_begin) + (window.high_end - window.high_begin);
  }
  if (link_count > max_link_count) return false;
  examined_count_ += link_count;
  if (exits_.size() < link_count) exits_ = LargeArray<Exit>(link_count, Contents::kArbitrary);

  for (const Exit exit : FindForwardExits(position_index)) {
    const Match match = GetMatch(position_index, exit.entry_index);
    if (IsBetweenGroups(match)) matches.push_back(match);
  }
  // If neither group is skipped, the link was a forward exit too.
  for (const Exit exit : FindBackwardExits(position_index, run)) {
    const Match match = GetMatch(position_index, exit.entry_index);
    if (groups_.FindRoot(match.fragment_a) == skipped_group ||
        groups_.FindRoot(match.fragment_b) == skipped_group) {
      matches.push_back(match);
    }
  }
  return true;
}

}  // namespace spantree
