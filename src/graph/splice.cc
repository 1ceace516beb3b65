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
    last_value = combine(offset, function.GetValue(splice.GetLastSource(begin - 1) + offset));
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
    const uint32_t last_target = splice.GetLastSource(begin + index) + offset;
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

struct Piece {
  uint32_t first_source;
  uint32_t last_source;
  uint32_t offset;
};

Splice CreateSplice(std::span<const Piece> pieces) {
  auto steps = GenerateValues(pieces.size(), [&](size_t index) {
    return Step{pieces[index].first_source, pieces[index].offset};
  });
  return {StepFunction::AdoptSteps(std::move(steps)),
          GenerateValues(pieces.size(), [&](size_t index) { return pieces[index].last_source; })};
}

// The parts of the pieces [begin, end) of `first` whose targets are in no gap of `second`.
[[gnu::flatten]] UninitializedVector<Piece> IntersectPieces(const Splice& first, size_t begin,
                                                            size_t end, const Splice& second) {
  const auto pieces = first.offsets().steps().subspan(begin, end - begin);
  const auto steps = second.offsets().steps();
  UninitializedVector<Piece> result;
  result.reserve(pieces.size() * (first.piece_count() + steps.size()) / first.piece_count());
  const auto get_first_target = [&](size_t index) {
    return pieces[index].start + pieces[index].value;
  };
  second.offsets().FindSteps(pieces.size(), get_first_target, [&](size_t index, size_t step) {
    const uint32_t offset = pieces[index].value;
    const uint32_t last_target = first.GetLastSource(begin + index) + offset;
    for (; step < steps.size() && steps[step].start <= last_target; ++step) {
      const uint32_t low = std::max(get_first_target(index), steps[step].start);
      const uint32_t high = std::min(last_target, second.GetLastSource(step));
      if (low <= high) result.push_back({low - offset, high - offset, offset + steps[step].value});
    }
  });
  return result;
}

}  // namespace

Splice DropPieces(const Splice& splice, const std::vector<bool>& is_dropped) {
  const auto steps = splice.offsets().steps();
  UninitializedVector<Piece> pieces;
  AppendSelected(
      steps.size(), pieces,
      [&](size_t index) { return !is_dropped[index] || index == 0 || index + 1 == steps.size(); },
      [&](size_t index) {
        return Piece{steps[index].start, splice.GetLastSource(index), steps[index].value};
      });
  return CreateSplice(pieces);
}

Splice ComposeSplices(const Splice& first, const Splice& second) {
  if (first.piece_count() == 1) return second;
  if (second.piece_count() == 1) return first;
  if (first.MayHaveGaps() || second.MayHaveGaps()) {
    return CreateSplice(ConcatenateRanges(
        first.piece_count(), kScanGrainSize,
        [&](size_t begin, size_t end) { return IntersectPieces(first, begin, end, second); }));
  }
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
