#pragma once

#include "graph/step_function.h"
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
  enum class Kind : uint8_t {
    kInside,    // Each position belongs to the group.
    kHasHoles,  // Some belong to other groups.
    kOutside,   // None belongs to the group.
  };

  uint32_t first;
  uint32_t last;
  uint32_t group;
  Kind kind;

  uint64_t GetLength() const { return uint64_t{last} - first + 1; }
  bool ContainsPosition(uint32_t position) const { return position - first <= last - first; }
};

// The intervals of the groups in one coordinate system, which several tiers can have.
class GroupIntervals {
 public:
  // `fragments` must outlive this.
  explicit GroupIntervals(const StepFunction& fragments) : fragments_(fragments) {}

  const StepFunction& fragments() const { return fragments_; }
  uint32_t FindGroup(uint32_t position, const RoundGroups& groups) const {
    return groups.roots[fragments_.GetValue(position)];
  }

  // Returns ranges that cover the searched groups. A range may span *holes*: short intervals of
  // other groups, each of which is also returned, as Kind::kOutside. A link that leaves a group
  // thus leaves all of its ranges or one of its holes. The ranges of one group are in order.
  std::span<const GroupRange> GetSearchedRanges(const RoundGroups& groups, SearchBudget& budget);

 private:
  void RegroupIntervals(const RoundGroups& groups);
  UninitializedVector<GroupRange> ListRanges(const RoundGroups& groups, size_t begin,
                                             size_t end) const;

  const StepFunction& fragments_;
  // Position -> root.
  std::span<const StepFunction::Step> intervals_ = fragments_.steps();
  UninitializedVector<StepFunction::Step> interval_storage_;
  UninitializedVector<GroupRange> searched_ranges_;
  int round_number_ = 0;  // Of `searched_ranges_`.
};

}  // namespace spantree
