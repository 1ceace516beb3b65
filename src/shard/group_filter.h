// Discards most links within one group of fragments at nearly the speed of reading their labels.
//
// The positions are divided into aligned *cells*, and each cell into 32 *subcells*. A table that
// fits in the L2 cache names the main group of each cell, and the subcells that it covers. A small
// fragment within a large one thus makes only its own subcells useless. Immutable.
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

  // Writes, in order, the indexes in [begin, end) of the `labels` that may join two groups, and
  // returns their number.
  size_t SelectLabels(const Label* labels, size_t begin, size_t end, uint32_t* indexes) const;

 private:
  static constexpr int kSubcellBits = 5;

  struct Cell {
    uint32_t root;
    uint32_t covered_subcells;  // One bit for each whose positions all belong to `root`.
  };

  void FillCells(const StepFunction& fragments, std::span<const uint32_t> roots, size_t begin,
                 size_t end);
  // `root` has all positions of the subcells [begin, end), which is not empty.
  void AddSubcells(uint32_t root, uint64_t begin, uint64_t end);
  // Bit i is set if labels[i] may join two groups, for i below 64.
  uint64_t SelectWord(const Label* labels) const;

  int subcell_shift_ = 0;
  UninitializedVector<Cell> cells_;  // The last also has all later positions.
};

}  // namespace spantree
