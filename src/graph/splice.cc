#include "graph/splice.h"

#include <utility>

#include "graph/radix_sort.h"

namespace spantree {
namespace {

using Step = StepFunction::Step;

[[gnu::noinline]] void DoubleSize(UninitializedVector<Step>& steps) {
  steps.resize(2 * steps.size());
}

// The steps of a composition for the pieces [begin, end) of `splice`. `combine(offset, value)`
// gives the result for a piece and a step of `function`.
template <class Combine>
[[gnu::flatten]] UninitializedVector<Step> ComposePieces(const Splice& splice, size_t begin,
                                                         size_t end, const StepFunction& function,
                                                         Combine combine) {
  const auto pieces = splice.offsets().steps();
  const auto steps = function.steps();
  // At first, room for the pieces' mean share of the steps.
  UninitializedVector<Step> result((end - begin) * (pieces.size() + steps.size()) / pieces.size());
  size_t size = 0;
  uint64_t last_value = UINT64_MAX;
  if (begin > 0) {
    const uint32_t offset = pieces[begin - 1].value;
    last_value = combine(offset, function.GetValue(pieces[begin].start - 1 + offset));
  }
  const auto append_step = [&](uint32_t start, uint32_t value) {
    if (size == result.size()) [[unlikely]]
      DoubleSize(result);
    result[size] = {start, value};
    size += value != std::exchange(last_value, value);
  };
  const auto get_target_start = [&](size_t index) {
    return pieces[begin + index].start + pieces[begin + index].value;
  };
  function.FindSteps(end - begin, get_target_start, [&](size_t index, size_t step) {
    const auto [start, offset] = pieces[begin + index];
    const uint32_t last_target = GetLastArgument(pieces, begin + index) + offset;
    append_step(start, combine(offset, steps[step].value));
    for (++step; step < steps.size() && steps[step].start <= last_target; ++step) {
      append_step(steps[step].start - offset, combine(offset, steps[step].value));
    }
  });
  result.resize(size);
  return result;
}

template <class Combine>
StepFunction Compose(const Splice& splice, const StepFunction& function, Combine combine) {
  return StepFunction::AdoptSteps(
      ConcatenateRanges(splice.piece_count(), kScanGrainSize, [&](size_t begin, size_t end) {
        return ComposePieces(splice, begin, end, function, combine);
      }));
}

}  // namespace

Splice ComposeSplices(const Splice& first, const Splice& second) {
  if (first.piece_count() == 1) return second;
  if (second.piece_count() == 1) return first;
  return Splice(Compose(first, second.offsets(), std::plus<uint32_t>()));
}

Splice InvertSplice(const Splice& splice) {
  const auto pieces = splice.offsets().steps();
  auto steps = GenerateValues(pieces.size(), [&](size_t index) {
    return Step{pieces[index].start + pieces[index].value, -pieces[index].value};
  });
  RadixSort(steps, [](Step step) { return step.start; });
  // Pieces with equal offsets that are adjacent in one tour are adjacent in both.
  return Splice(StepFunction::AdoptSteps(std::move(steps)));
}

StepFunction ComposeAfterSplice(const Splice& splice, const StepFunction& function) {
  return Compose(splice, function, [](uint32_t, uint32_t value) { return value; });
}

}  // namespace spantree
