#include "graph/splice.h"

#include <utility>

#include "graph/radix_sort.h"

namespace spantree {
namespace {

using Step = StepFunction::Step;

// `combine(offset, value)` gives the result for a piece of `splice` and a step of `function`.
template <class Combine>
[[gnu::flatten]] StepFunction Compose(const Splice& splice, const StepFunction& function,
                                      Combine combine) {
  const auto pieces = splice.offsets().steps();
  const auto steps = function.steps();
  LargeVector<Step> result(pieces.size() + steps.size());
  Step* output = result.data();
  uint64_t last_value = UINT64_MAX;
  const auto append_step = [&](uint32_t start, uint32_t value) {
    *output = {start, value};
    output += value != std::exchange(last_value, value);
  };
  const auto get_target_start = [&](size_t index) {
    return pieces[index].start + pieces[index].value;
  };
  function.FindSteps(pieces.size(), get_target_start, [&](size_t index, size_t step) {
    const auto [start, offset] = pieces[index];
    const uint64_t end = index + 1 < pieces.size() ? pieces[index + 1].start : uint64_t{1} << 32;
    const uint64_t target_end = get_target_start(index) + (end - start);
    append_step(start, combine(offset, steps[step].value));
    for (++step; step < steps.size() && steps[step].start < target_end; ++step) {
      append_step(steps[step].start - offset, combine(offset, steps[step].value));
    }
  });
  result.resize(output - result.data());
  return StepFunction::AdoptSteps(std::move(result));
}

}  // namespace

Splice ComposeSplices(const Splice& first, const Splice& second) {
  if (first.piece_count() == 1) return second;
  if (second.piece_count() == 1) return first;
  return Splice(Compose(first, second.offsets(), std::plus<uint32_t>()));
}

Splice InvertSplice(const Splice& splice) {
  std::vector<Step> steps = StepFunction::ReserveSteps(splice.piece_count());
  for (const auto [start, offset] : splice.offsets().steps()) {
    steps.push_back({start + offset, -offset});
  }
  RadixSort(steps, [](Step step) { return step.start; });
  return Splice(StepFunction(std::move(steps)));
}

StepFunction ComposeAfterSplice(const Splice& splice, const StepFunction& function) {
  return Compose(splice, function, [](uint32_t, uint32_t value) { return value; });
}

}  // namespace spantree
