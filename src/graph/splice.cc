#include "graph/splice.h"

#include <utility>

#include "graph/check.h"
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

// Consecutive pieces of a splice with gaps.
struct PieceList {
  UninitializedVector<Step> steps;
  UninitializedVector<uint32_t> last_sources;

  bool IsContinuedBy(Step step) const {
    return !steps.empty() && steps.back().value == step.value &&
           last_sources.back() + 1 == step.start;
  }

  void AppendPiece(Step step, uint32_t last_source) {
    if (IsContinuedBy(step)) {
      last_sources.back() = last_source;
    } else {
      steps.push_back(step);
      last_sources.push_back(last_source);
    }
  }
};

// The pieces of a composition for the pieces [begin, end) of `first`.
[[gnu::flatten]] PieceList IntersectPieces(const Splice& first, size_t begin, size_t end,
                                           const Splice& second) {
  const auto pieces = first.offsets().steps().subspan(begin, end - begin);
  const auto steps = second.offsets().steps();
  PieceList result;
  const size_t mean_count = pieces.size() + pieces.size() * steps.size() / first.piece_count();
  result.steps.reserve(mean_count);
  result.last_sources.reserve(mean_count);
  const auto get_first_target = [&](size_t index) {
    return pieces[index].start + pieces[index].value;
  };
  second.offsets().FindSteps(pieces.size(), get_first_target, [&](size_t index, size_t step) {
    const uint32_t offset = pieces[index].value;
    const uint32_t first_target = get_first_target(index);
    const uint32_t last_target = first.GetLastSource(begin + index) + offset;
    for (; step < steps.size() && steps[step].start <= last_target; ++step) {
      const uint32_t start = std::max(first_target, steps[step].start);
      const uint32_t last = std::min(last_target, second.GetLastSource(step));
      if (start <= last) {
        result.AppendPiece({start - offset, offset + steps[step].value}, last - offset);
      }
    }
  });
  return result;
}

Splice ComposeWithGaps(const Splice& first, const Splice& second) {
  const IndexRanges ranges(first.piece_count());
  std::vector<PieceList> parts(ranges.size());
  ranges.VisitRanges([&](size_t range, size_t begin, size_t end) {
    parts[range] = IntersectPieces(first, begin, end, second);
  });
  // Pieces also merge between ranges, so that the result does not depend on the thread count.
  std::erase_if(parts, [](const PieceList& part) { return part.steps.empty(); });
  for (size_t index = 1; index < parts.size(); ++index) {
    PieceList& previous = parts[index - 1];
    if (!previous.IsContinuedBy(parts[index].steps.front())) continue;
    parts[index].steps.front() = previous.steps.back();
    previous.steps.pop_back();
    previous.last_sources.pop_back();
  }
  if (parts.size() == 1) return {std::move(parts[0].steps), std::move(parts[0].last_sources)};
  PieceList result;
  AppendParts(parts, result.steps, &PieceList::steps);
  AppendParts(parts, result.last_sources, &PieceList::last_sources);
  return {std::move(result.steps), std::move(result.last_sources)};
}

}  // namespace

Splice ComposeSplices(const Splice& first, const Splice& second) {
  if (first.piece_count() == 1) return second;
  if (second.piece_count() == 1) return first;
  if (first.MayHaveGaps() || second.MayHaveGaps()) return ComposeWithGaps(first, second);
  return Splice(Compose(first, second.offsets(), std::plus<uint32_t>()));
}

Splice InvertSplice(const Splice& splice) {
  SPANTREE_CHECK(!splice.MayHaveGaps(), "splice has gaps: piece_count={}", splice.piece_count());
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
