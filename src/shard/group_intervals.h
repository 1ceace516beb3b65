#pragma once

#include "shard/range_index.h"
#include "shard/search_budget.h"

namespace spantree {

// The groups of fragments in one round of Borůvka's algorithm. Between rounds, groups may only
// unite or become isolated.
struct RoundGroups {
  enum class State : uint8_t {
    kIdle,
    kSearched,
    kIsolated,  // No link of the slot leaves the group.
  };

  int round_number = 0;
  std::vector<uint32_t> roots;  // By fragment.
  std::vector<uint32_t> sizes;  // By root, in tour positions.
  std::vector<State> states;    // By root.
};

// The positions [first, last], which are searched for the links of `group`.
struct GroupRange {
  uint32_t first;
  uint32_t last;
  uint32_t group;

  bool ContainsPosition(uint32_t position) const { return position - first <= last - first; }
};

// The intervals of the groups in one coordinate system, which several tiers can have.
class GroupIntervals {
 public:
  // `fragments` and each `index` must outlive this.
  explicit GroupIntervals(const StepFunction& fragments) : fragments_(fragments) {}
  void AddIndex(const RangeIndex& index) { indexes_.push_back(&index); }

  const StepFunction& fragments() const { return fragments_; }
  uint32_t FindGroup(uint32_t position, const RoundGroups& groups) const {
    return groups.roots[fragments_.GetValue(position)];
  }

  // Returns the intervals of the searched groups, in order. One may include positions of other
  // groups, at which no indexed link between two groups has a site.
  std::span<const GroupRange> GetSearchedRanges(const RoundGroups& groups, SearchBudget& budget);

 private:
  GroupRange GetRange(size_t interval_index) const;
  template <class GetGroup>
  void RegroupIntervals(size_t grain_size, GetGroup get_group);
  bool MayHaveCrossingLink(const GroupRange& range, const RoundGroups& groups) const;
  void RemoveIntervalsWithoutCrossingLinks(const RoundGroups& groups);

  const StepFunction& fragments_;
  std::vector<const RangeIndex*> indexes_;
  // Position -> root. A removed interval counts as part of the previous one.
  std::span<const StepFunction::Step> intervals_ = fragments_.steps();
  UninitializedVector<StepFunction::Step> interval_storage_;
  UninitializedVector<GroupRange> searched_ranges_;
  int round_number_ = 0;  // Of `searched_ranges_`.
  bool has_removed_intervals_ = false;
};

}  // namespace spantree
