#include "shard/group_filter.h"

#include "graph/parallel_algorithms.h"
#include "shard/simd_vector.h"

namespace spantree {
namespace {

using simd::kLaneCount;
using simd::Vector;
using simd::WideVector;

constexpr size_t kCellsPerStep = 8;
constexpr size_t kMaxCellCount = 1 << 17;
constexpr size_t kMinLabelsPerCell = 16;
constexpr size_t kMinLabelsPerStep = 16;
constexpr size_t kLabelsPerWord = 64;
// In labels. The hardware's prefetcher stops at page boundaries, and competes with the table reads.
constexpr size_t kLabelPrefetchDistance = 512;

}  // namespace

size_t GroupFilter::ChooseCellCount(const StepFunction& fragments, size_t label_count) {
  const size_t step_count = fragments.steps().size();
  const size_t cell_count =
      std::min({kCellsPerStep * step_count, label_count / kMinLabelsPerCell, kMaxCellCount});
  return label_count < kMinLabelsPerStep * step_count || cell_count < 4 ? 0 : cell_count;
}

GroupFilter::GroupFilter(const StepFunction& fragments, std::span<const uint32_t> roots,
                         size_t max_cell_count) {
  const auto count_cells = [&] {
    return (fragments.steps().back().start >> (subcell_shift_ + kSubcellBits)) + size_t{2};
  };
  while (count_cells() > max_cell_count) ++subcell_shift_;
  cells_.resize(count_cells());
  IndexRanges(cells_.size() - 1, 4 * kScanGrainSize)
      .VisitRanges(
          [&](size_t, size_t begin, size_t end) { FillCells(fragments, roots, begin, end); });
  cells_.back() = {roots[fragments.steps().back().value], UINT32_MAX};
}

[[gnu::always_inline]] inline void GroupFilter::AddSubcells(uint32_t root, uint64_t begin,
                                                            uint64_t end) {
  const auto add_bits = [root](Cell& cell, uint32_t bits) {
    if (cell.root == root) bits |= cell.covered_subcells;
    if (std::popcount(bits) > std::popcount(cell.covered_subcells)) cell = {root, bits};
  };
  Cell* const first = &cells_[begin >> kSubcellBits];
  Cell* const last = &cells_[(end - 1) >> kSubcellBits];
  const uint32_t first_bits = UINT32_MAX << begin % 32;
  const uint32_t last_bits = UINT32_MAX >> -end % 32;
  if (first == last) return add_bits(*first, first_bits & last_bits);
  add_bits(*first, first_bits);
  std::fill(first + 1, last, Cell{root, UINT32_MAX});
  *last = {root, last_bits};
}

void GroupFilter::FillCells(const StepFunction& fragments, std::span<const uint32_t> roots,
                            size_t begin, size_t end) {
  std::fill(&cells_[begin], &cells_[end], Cell{});
  const int cell_shift = subcell_shift_ + kSubcellBits;
  const size_t first_step = fragments.FindStep(begin << cell_shift);
  const size_t last_step = fragments.FindStep((end << cell_shift) - 1);
  uint32_t root = roots[fragments.steps()[first_step].value];
  uint64_t first_subcell = begin << kSubcellBits;  // Within the current interval of `root`.
  for (const auto [start, fragment] :
       fragments.steps().subspan(first_step + 1, last_step - first_step)) {
    if (roots[fragment] == root) continue;
    if (first_subcell < start >> subcell_shift_) {
      AddSubcells(root, first_subcell, start >> subcell_shift_);
    }
    first_subcell = ((start - 1) >> subcell_shift_) + 1;
    root = roots[fragment];
  }
  if (first_subcell < end << kSubcellBits) AddSubcells(root, first_subcell, end << kSubcellBits);
}

[[gnu::always_inline]] inline uint64_t GroupFilter::SelectWord(const Label* labels) const {
  // The array is read as two positions per element.
  const auto* const positions = reinterpret_cast<const uint32_t*>(labels);
  const Vector last_cell = Vector{} + static_cast<uint32_t>(cells_.size() - 1);
  std::array<uint32_t, 2 * kLabelsPerWord> cell_indexes;
  std::array<uint32_t, 2 * kLabelsPerWord> subcell_bits;
#pragma GCC unroll 4
  for (size_t index = 0; index < cell_indexes.size(); index += kLaneCount) {
    const Vector subcell = simd::LoadVector(positions + index) >> subcell_shift_;
    const Vector cell = subcell >> kSubcellBits;
    simd::StoreVector(cell < last_cell ? cell : last_cell, &cell_indexes[index]);
    simd::StoreVector(simd::GetPowersOfTwo(subcell % 32), &subcell_bits[index]);
  }
  // Of the two positions of one label: the root and the covered subcells, twice.
  const auto load_cells = [&, cells = cells_.data()](size_t label) {
    return reinterpret_cast<Vector>(
        WideVector{std::bit_cast<uint64_t>(cells[cell_indexes[2 * label]]),
                   std::bit_cast<uint64_t>(cells[cell_indexes[2 * label + 1]])});
  };
  // By position of two labels: the root, or a value that no root has if the subcell is not covered.
  const auto find_roots = [&](size_t label) {
    const Vector first = load_cells(label);
    const Vector second = load_cells(label + 1);
    const Vector covered = __builtin_shufflevector(first, second, 1, 3, 5, 7);
    const Vector is_unknown = (covered & simd::LoadVector(&subcell_bits[2 * label])) == 0;
    return __builtin_shufflevector(first, second, 0, 2, 4, 6) | is_unknown;
  };
  uint64_t bits = 0;
#pragma GCC unroll 2
  for (size_t label = 0; label < kLabelsPerWord; label += kLaneCount) {
    if (label % 8 == 0) __builtin_prefetch(labels + label + kLabelPrefetchDistance, 0, 2);
    const Vector low = find_roots(label);
    const Vector high = find_roots(label + 2);
    const Vector roots_a = __builtin_shufflevector(low, high, 0, 2, 4, 6);
    const Vector roots_b = __builtin_shufflevector(low, high, 1, 3, 5, 7);
    // Only an unknown root has its highest bit set.
    const Vector are_different = roots_a != roots_b;
    bits = bits >> kLaneCount | simd::GetSignBits(are_different | roots_a) << (64 - kLaneCount);
  }
  return bits;
}

[[gnu::flatten]] size_t GroupFilter::SelectLabels(const Label* labels, size_t begin, size_t end,
                                                  uint32_t* indexes) const {
  size_t count = 0;
  for (; begin + kLabelsPerWord <= end; begin += kLabelsPerWord) {
    for (uint64_t bits = SelectWord(labels + begin); bits != 0; bits &= bits - 1) {
      indexes[count++] = begin + std::countr_zero(bits);
    }
  }
  while (begin < end) indexes[count++] = begin++;
  return count;
}

}  // namespace spantree
