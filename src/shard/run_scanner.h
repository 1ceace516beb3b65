#pragma once

#include <optional>

#include "graph/step_function.h"
#include "graph/union_find.h"
#include "shard/label_mapper.h"
#include "shard/position_index.h"

namespace spantree {

// Finds the links whose sites lie in different groups of fragments, in the segments that share one
// coordinate system.
class RunScanner {
 public:
  struct Match {
    uint32_t entry_index;
    uint32_t fragment_a;
    uint32_t fragment_b;
  };

  // `fragments` maps the segments' coordinates to fragments. `groups` may unite sets between scans.
  RunScanner(StepFunction fragments, UnionFind& groups);
  RunScanner(const RunScanner&) = delete;
  RunScanner& operator=(const RunScanner&) = delete;

  // Merges adjacent intervals of one group. `union_count` is the number of unions in `groups`.
  void CoalesceIntervals(size_t union_count);
  size_t GetIntervalCount() const { return intervals_.size(); }
  uint64_t examined_count() const { return examined_count_; }

  // Both scans append the same links to `matches`, dead ones included.

  // Tests every link of `run`.
  void ScanAll(const PositionIndex& position_index, const Run& run, size_t union_count,
               std::vector<Match>& matches);
  // Tests only the links that can leave an interval of a group other than `skipped_group`: those
  // that start within max_span of its end, or end within max_span of its start. The intervals must
  // have been coalesced since the last union. Returns false, without matches, if that would be more
  // than `max_link_count` links.
  bool ScanBoundaries(const PositionIndex& position_index, const Run& run, uint32_t skipped_group,
                      uint64_t max_link_count, std::vector<Match>& matches);

 private:
  // A range of positions in one group, and the ranges of a run's two lists to read for it. In a
  // run without high ends, both are ranges of links.
  struct Window {
    uint32_t first;
    uint32_t last;
    uint32_t low_begin;
    uint32_t low_end;
    uint32_t high_begin;
    uint32_t high_end;
  };

  // A link that may have one position in a window, and the other outside it.
  struct Exit {
    uint32_t entry_index;
    uint32_t window_index;  // Only in the result of FindBackwardCandidates.
  };

  bool IsBetweenGroups(const Match& match);
  void FindWindows(const PositionIndex& position_index, const Run& run, uint32_t skipped_group);
  std::span<const Exit> FindForwardExits(const PositionIndex& position_index);
  Exit* FindBackwardCandidates(const PositionIndex& position_index, const Run& run);
  std::span<const Exit> FindBackwardExits(const PositionIndex& position_index, const Run& run);
  Match GetMatch(const PositionIndex& position_index, uint32_t entry_index) const;

  StepFunction fragments_;
  UnionFind& groups_;
  uint64_t examined_count_ = 0;

  // For ScanAll.
  size_t flat_link_count_ = 0;
  std::optional<LabelMapper> mapper_;
  size_t mapper_link_count_ = 0;  // flat_link_count_ when `mapper_` was created.
  std::vector<uint32_t> roots_;   // By fragment, as of root_union_count_ unions.
  size_t root_union_count_ = 0;

  // For ScanBoundaries.
  std::vector<StepFunction::Step> intervals_;  // Position -> group, as of the last coalescing.
  size_t coalesced_union_count_ = 0;
  std::vector<Window> windows_;
  LargeArray<Exit> exits_;
};

}  // namespace spantree
