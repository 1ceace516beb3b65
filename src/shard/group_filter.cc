#include "shard/group_filter.h"

#include "shard/simd_vector.h"

namespace spantree {
namespace {

// A step's start makes at most one cell useless.
constexpr size_t kCellsPerStep = 128;
constexpr size_t kMaxCellCount = 1 << 18;
constexpr size_t kMinLabelsPerCell = 8;
constexpr size_t kMinLabelsPerStep = 64;
constexpr size_t kLabelsPerWord = 64;
// In labels. The hardware's prefetcher stops at page boundaries, and competes with the table reads.
constexpr size_t kLabelPrefetchDistance = 512;

}  // namespace

size_t GroupFilter::ChooseCellCount(const StepFunction& fragments, size_t label_count) {
  const size_t step_count = fragments.steps().size();
  if (label_count < kMinLabelsPerStep * step_count) return 0;
  return std::min({kCellsPerStep * step_count, label_count / kMinLabelsPerCell, kMaxCellCount});
}

GroupFilter::GroupFilter(const StepFunction& fragments, std::span<const uint32_t> roots,
                         size_t max_cell_count) {
  const auto steps = fragments.steps();
  while ((steps.back().start >> cell_shift_) + size_t{2} > max_cell_count) ++cell_shift_;
  cell_groups_.resize((steps.back().start >> cell_shift_) + 2);
  std::vector<uint16_t> numbers(roots.size());  // By root.
  uint16_t last_number = 0;
  const auto fill_cells = [&](uint32_t root, size_t begin, size_t end) {
    if (numbers[root] == 0 && last_number < UINT16_MAX) numbers[root] = ++last_number;
    std::fill(cell_groups_.begin() + begin, cell_groups_.begin() + end, numbers[root]);
  };
  uint32_t root = roots[steps.front().value];
  size_t first_cell = 0;  // The first that starts within the current interval of `root`.
  for (const auto [start, fragment] : steps) {
    const uint32_t next_root = roots[fragment];
    const size_t end_cell = next_root != root ? start >> cell_shift_ : 0;
    if (first_cell < end_cell) fill_cells(root, first_cell, end_cell);
    first_cell = next_root != root ? ((start - 1) >> cell_shift_) + 1 : first_cell;
    root = next_root;
  }
  fill_cells(root, first_cell, cell_groups_.size());
}

[[gnu::always_inline]] inline uint64_t GroupFilter::SelectWord(const Label* labels) const {
  using simd::ShortVector;
  using simd::Vector;
  // The array is read as two positions per element.
  const auto* const positions = reinterpret_cast<const uint32_t*>(labels);
  const Vector last_cell = Vector{} + static_cast<uint32_t>(cell_groups_.size() - 1);
  std::array<uint32_t, 2 * kLabelsPerWord> cells;
#pragma GCC unroll 8
  for (size_t index = 0; index < cells.size(); index += simd::kLaneCount) {
    const Vector cell = simd::LoadVector(positions + index) >> cell_shift_;
    simd::StoreVector(cell < last_cell ? cell : last_cell, &cells[index]);
  }
  const auto load_groups = [table = cell_groups_.data()](const uint32_t* cell) {
    return ShortVector{table[cell[0]], table[cell[2]],  table[cell[4]],  table[cell[6]],
                       table[cell[8]], table[cell[10]], table[cell[12]], table[cell[14]]};
  };
  uint64_t bits = 0;
  for (size_t index = 0; index < kLabelsPerWord; index += simd::kShortLaneCount) {
    __builtin_prefetch(labels + index + kLabelPrefetchDistance, 0, 2);
    const ShortVector groups_a = load_groups(&cells[2 * index]);
    const ShortVector groups_b = load_groups(&cells[2 * index + 1]);
    const ShortVector is_selected = (groups_a != groups_b) | (groups_a == 0);
    bits |= simd::GetSignBits(is_selected) << index;
  }
  return bits;
}

[[gnu::flatten]] size_t GroupFilter::SelectLabels(std::span<const Label> labels,
                                                  uint32_t* indexes) const {
  const size_t word_end = labels.size() - labels.size() % kLabelsPerWord;
  size_t count = 0;
  for (size_t first = 0; first < word_end; first += kLabelsPerWord) {
    for (uint64_t bits = SelectWord(&labels[first]); bits != 0; bits &= bits - 1) {
      indexes[count++] = first + std::countr_zero(bits);
    }
  }
  for (size_t index = word_end; index < labels.size(); ++index) indexes[count++] = index;
  return count;
}

}  // namespace spantree
