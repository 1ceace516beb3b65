// Finds the lightest link of one tier that leaves each of several groups, with its RangeIndex.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "graph/fragments.h"
#include "shard/search_budget.h"
#include "shard/tier.h"

namespace spantree {

// The groups of fragments in one round of Borůvka's algorithm.
struct RoundGroups {
  enum class State : uint8_t {
    kIdle,
    kSearched,
    kIsolated,  // No link of the slot leaves the group.
  };

  std::vector<uint32_t> roots;  // By fragment.
  std::vector<uint32_t> sizes;  // By root, in tour positions.
  std::vector<State> states;    // By root.
};

class TierSearch {
 public:
  // `fragments` is in the coordinates of `tier`, which has a range index. Both must outlive this.
  TierSearch(const Tier& tier, const StepFunction& fragments);

  // Ignores a live link, because the attempt changes it.
  void ExcludeLink(uint32_t rank) { excluded_ranks_.insert(rank); }

  // For each searched group, lowers best_ranks[root] to the rank of its lightest outgoing link. The
  // results are incomplete if `budget` is exceeded afterwards. Between calls, groups may only
  // unite or become isolated.
  void FindLightestLinks(const RoundGroups& groups, std::span<uint32_t> best_ranks,
                         SearchBudget& budget);

  const RangeIndex& index() const { return *tier_.segment().range_index; }
  void PrefetchLink(uint32_t rank) const;
  CrossingLink GetCrossingLink(uint32_t rank) const;

 private:
  class Worker;

  // The positions [first, last], which are searched for the links of `group`.
  struct Range {
    uint32_t first;
    uint32_t last;
    uint32_t group;

    bool ContainsPosition(uint32_t position) const { return position - first <= last - first; }
  };

  uint32_t GetLastPosition() const { return index().GetLastPosition(index().block_count() - 1); }
  Range GetRange(size_t interval_index) const;
  uint32_t FindGroup(uint32_t position, const RoundGroups& groups) const {
    return groups.roots[fragments_.GetValue(position)];
  }
  void CoalesceIntervals(const RoundGroups& groups);
  bool MayHaveCrossingLink(const Range& range, const RoundGroups& groups) const;
  void RemoveIntervalsWithoutCrossingLinks(const RoundGroups& groups);

  const Tier& tier_;
  const StepFunction& fragments_;
  boost::unordered_flat_set<uint32_t> excluded_ranks_;
  // Position -> root, within the blocks of the index. An interval in which no link between
  // two groups has a site may be removed, and then counts as part of the previous one.
  std::vector<StepFunction::Step> intervals_;
  int round_count_ = 0;
};

}  // namespace spantree
