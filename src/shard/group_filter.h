// Discards most links within one group of fragments at nearly the speed of reading their labels.
//
// The positions are divided into aligned *cells*. A table that fits in the L2 cache names the group
// of each cell whose positions all belong to one. Immutable.
#pragma once

#include <span>

#include "graph/large_vector.h"
#include "shard/label.h"

namespace spantree {

class GroupFilter {
 public:
  // `fragments` is in the coordinates of the labels, and `roots` has the group of each fragment.
  // `max_cell_count` is at least 4.
  GroupFilter(const StepFunction& fragments, std::span<const uint32_t> roots,
              size_t max_cell_count);

  // Returns 0 if a filter would not repay its construction on `label_count` labels.
  static size_t ChooseCellCount(const StepFunction& fragments, size_t label_count);

  // Writes, in order, the indexes of `labels` that may join two groups, and returns their number.
  size_t SelectLabels(std::span<const Label> labels, uint32_t* indexes) const;

 private:
  // Bit i is set if labels[i] may join two groups, for i below 64.
  uint64_t SelectWord(const Label* labels) const;

  int cell_shift_ = 0;
  // By cell: a number of its group, or 0 if it has several groups or if the numbers are exhausted.
  // The last cell also has all later positions.
  std::vector<uint16_t> cell_groups_;
};

}  // namespace spantree
