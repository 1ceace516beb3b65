// Finds the lightest link of one tier that leaves each of several groups, with its RangeIndex.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "graph/fragments.h"
#include "shard/group_intervals.h"
#include "shard/tier.h"

namespace spantree {

class TierSearch {
 public:
  // `intervals` is in the coordinates of `tier`, which has a range index. Both must outlive this.
  TierSearch(const Tier& tier, GroupIntervals& intervals);

  // Ignores a live link, because the attempt changes it.
  void ExcludeLink(uint32_t rank) { excluded_ranks_.insert(rank); }

  // Whether a live link has a rank below `rank_bound`.
  bool HasLighterLink(uint32_t rank_bound) const { return first_live_rank_ < rank_bound; }
  // For each searched group, lowers best_ranks[root] to the rank of its lightest outgoing link. The
  // results are incomplete if `budget` is exceeded afterwards.
  void FindLightestLinks(const RoundGroups& groups, std::span<uint32_t> best_ranks,
                         SearchBudget& budget);

  const RangeIndex& index() const { return *tier_.segment().range_index; }
  void PrefetchLink(uint32_t rank) const;
  CrossingLink GetCrossingLink(uint32_t rank) const;

 private:
  struct Round;
  class Worker;

  const Tier& tier_;
  GroupIntervals& intervals_;
  size_t first_live_rank_;
  boost::unordered_flat_set<uint32_t> excluded_ranks_;
};

}  // namespace spantree
