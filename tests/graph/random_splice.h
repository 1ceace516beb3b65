#pragma once

#include <algorithm>
#include <random>
#include <vector>

#include "graph/splice.h"

namespace spantree {

// Returns 0, 1, `tour_length` and up to `random_count` positions between them, in increasing order.
inline std::vector<uint32_t> MakeRandomBoundaries(std::mt19937_64& random, uint32_t tour_length,
                                                  size_t random_count) {
  std::vector<uint32_t> boundaries = {0, 1, tour_length};
  for (size_t index = 0; index < random_count; ++index) {
    // Every other boundary is close to the previous one, as for a small subtree.
    const uint64_t position = index % 2 == 0 ? random() : boundaries.back() + random() % 8;
    boundaries.push_back(position % tour_length);
  }
  std::ranges::sort(boundaries);
  boundaries.erase(std::unique(boundaries.begin(), boundaries.end()), boundaries.end());
  return boundaries;
}

// Returns a splice that shuffles about `piece_count` intervals of [1, tour_length).
inline Splice MakeRandomSplice(std::mt19937_64& random, uint32_t tour_length, size_t piece_count) {
  const std::vector<uint32_t> boundaries = MakeRandomBoundaries(random, tour_length, piece_count);
  std::vector<StepFunction::Step> steps;
  std::vector<size_t> order;
  for (const uint32_t start : boundaries) {
    if (start != 0 && start != tour_length) order.push_back(steps.size());
    steps.push_back({start, 0});
  }
  std::ranges::shuffle(order, random);
  uint32_t target = 1;
  for (const size_t index : order) {
    steps[index].value = target - boundaries[index];
    target += boundaries[index + 1] - boundaries[index];
  }
  return Splice(StepFunction(std::move(steps)));
}

// Returns `splice` with gaps that contain none of `used_positions`. Three quarters of the pieces
// shrink to the range of their used positions. Those without any keep one position or disappear.
inline Splice AddGaps(const Splice& splice, std::span<const TourPosition> used_positions) {
  const auto pieces = splice.offsets().steps();
  std::vector<std::pair<uint32_t, uint32_t>> used_ranges(pieces.size(), {UINT32_MAX, 0});
  for (const TourPosition position : used_positions) {
    auto& [first, last] = used_ranges[splice.offsets().FindStep(position.value)];
    first = std::min(first, position.value);
    last = std::max(last, position.value);
  }
  UninitializedVector<StepFunction::Step> steps;
  UninitializedVector<uint32_t> last_sources;
  for (size_t index = 0; index < pieces.size(); ++index) {
    if (index == 0 || index + 1 == pieces.size() || MixBits(pieces[index].start) % 4 == 0) {
      used_ranges[index] = {pieces[index].start, splice.GetLastSource(index)};
    }
    auto [first, last] = used_ranges[index];
    if (first > last && MixBits(pieces[index].start) % 16 == 1) continue;
    if (first > last) first = last = splice.GetLastSource(index);
    steps.push_back({first, pieces[index].value});
    last_sources.push_back(last);
  }
  return {std::move(steps), std::move(last_sources)};
}

// As MakeRandomSplice, with gaps of all sizes.
inline Splice MakeRandomSpliceWithGaps(std::mt19937_64& random, uint32_t tour_length,
                                       size_t piece_count) {
  std::vector<TourPosition> positions(4 * piece_count);
  for (TourPosition& position : positions) position.value = random() % tour_length;
  return AddGaps(MakeRandomSplice(random, tour_length, piece_count), positions);
}

// The last source of each piece.
inline std::vector<uint32_t> ListLastSources(const Splice& splice) {
  std::vector<uint32_t> last_sources(splice.piece_count());
  for (size_t index = 0; index < last_sources.size(); ++index) {
    last_sources[index] = splice.GetLastSource(index);
  }
  return last_sources;
}

}  // namespace spantree
