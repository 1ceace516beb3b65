#include "shard/inverse_splice.h"

#include "graph/radix_sort.h"

namespace spantree {
namespace {

using Step = StepFunction::Step;

// The work of a step equals that of this many pieces, most of which are skipped by their zones.
constexpr size_t kWorkPerStep = 32;
// About 50 us, unless the zones skip nearly all pieces.
constexpr size_t kWorkPerTask = 1 << 15;
constexpr size_t kZonesPerBatch = 128;
constexpr size_t kZonePrefetchDistance = 6;

uint32_t GetFirstTarget(const Splice& splice, size_t piece_index) {
  const auto [start, offset] = splice.offsets().steps()[piece_index];
  return start + offset;
}

uint32_t GetLastTarget(const Splice& splice, size_t piece_index) {
  return splice.GetLastSource(piece_index) + splice.offsets().steps()[piece_index].value;
}

}  // namespace

InverseSplice::InverseSplice(const Splice& splice) : pieces_(splice.piece_count()) {
  const size_t piece_count = splice.piece_count();
  // Each value is the piece's index in `splice`, until its first source replaces it.
  auto steps = GenerateValues(piece_count, [&](size_t index) {
    return Step{GetFirstTarget(splice, index), static_cast<uint32_t>(index)};
  });
  RadixSort(steps, [](Step step) { return step.start; });
  ForEachRange(piece_count, [&](size_t begin, size_t end) {
    for (size_t rank = begin; rank < end; ++rank) {
      const size_t index = steps[rank].value;
      steps[rank].value = splice.offsets().steps()[index].start;
      pieces_[rank] = {GetLastTarget(splice, index),
                       index > 0 ? GetLastTarget(splice, index - 1) : 0,
                       index + 1 < piece_count ? GetFirstTarget(splice, index + 1) : UINT32_MAX};
    }
  });
  sources_ = StepFunction::AdoptSteps(std::move(steps));
  zones_ = GenerateValues((piece_count - 1) / kPiecesPerZone + 1, [&](size_t zone) {
    Interval bounds = {UINT32_MAX, 0};
    const size_t begin = zone * kPiecesPerZone;
    for (size_t index = begin; index < std::min(begin + kPiecesPerZone, piece_count); ++index) {
      bounds.first = std::min({bounds.first, pieces_[index].previous, pieces_[index].next});
      bounds.last = std::max({bounds.last, pieces_[index].previous, pieces_[index].next});
    }
    return bounds;
  });
}

// One call of MapFragments.
class InverseSplice::Mapping {
 public:
  Mapping(const InverseSplice& inverse, const StepFunction& fragments,
          std::span<const uint32_t> sizes)
      : inverse_(inverse), fragments_(fragments), steps_(fragments.steps()), sizes_(sizes) {
    FindExtents();
    FindSmallSteps();
  }

  // Each small step takes consecutive units of work: one per piece, and then kWorkPerStep.
  size_t GetTotalWork() const { return small_steps_.empty() ? 0 : small_steps_.back().work_end; }

  // Returns, in no order, the steps of the result that start where the pieces of the work units
  // [begin, end) meet a larger fragment.
  UninitializedVector<Step> FindBoundaries(size_t begin, size_t end) const {
    constexpr ptrdiff_t kStepPrefetchDistance = 8;
    UninitializedVector<Step> boundaries;
    auto step = std::ranges::upper_bound(small_steps_, begin, {}, &SmallStep::work_end);
    for (; step != small_steps_.end() && step->GetWorkBegin() < end; ++step) {
      const SmallStep& later = step[std::min(kStepPrefetchDistance, small_steps_.end() - step - 1)];
      for (const uint32_t piece : {later.first_piece, later.last_piece}) {
        __builtin_prefetch(&inverse_.pieces_[piece]);
        __builtin_prefetch(&inverse_.sources_.steps()[piece]);
      }
      const size_t work_begin = step->GetWorkBegin();
      const size_t first_piece = step->first_piece + std::max(begin, work_begin) - work_begin;
      const size_t last_piece =
          std::min<size_t>(step->last_piece, step->first_piece + end - 1 - work_begin);
      if (first_piece <= last_piece) AddStep(step->index, first_piece, last_piece, boundaries);
    }
    return boundaries;
  }

 private:
  // A step of another fragment than the largest.
  struct SmallStep {
    size_t GetWorkBegin() const { return work_end - kWorkPerStep - (last_piece - first_piece + 1); }

    uint32_t index;
    uint32_t first_piece;
    uint32_t last_piece;
    size_t work_end;
  };

  void FindSmallSteps() {
    small_steps_.resize(steps_.size());
    size_t count = 0;
    for (size_t index = 0; index < steps_.size(); ++index) {
      small_steps_[count].index = index;
      count += steps_[index].value != largest_fragment_;
    }
    small_steps_.resize(count);
    IndexRanges(count, kWorkPerTask / kWorkPerStep)
        .VisitRanges([&](size_t, size_t begin, size_t end) {
          SmallStep* const steps = &small_steps_[begin];
          inverse_.sources_.FindSteps(
              2 * (end - begin),
              [&](size_t index) {
                const size_t step = steps[index / 2].index;
                return index % 2 == 0 ? steps_[step].start : GetLastArgument(steps_, step);
              },
              [&](size_t index, size_t piece) {
                (index % 2 == 0 ? steps[index / 2].first_piece : steps[index / 2].last_piece) =
                    piece;
              });
        });
    size_t work = 0;
    for (SmallStep& step : small_steps_) {
      step.work_end = work += step.last_piece - step.first_piece + 1 + kWorkPerStep;
    }
  }

  // A total order of the fragments.
  uint64_t GetSizeKey(uint32_t fragment) const {
    return uint64_t{sizes_[fragment]} << 32 | fragment;
  }

  void FindExtents() {
    struct OpenStep {
      uint64_t size_key;
      size_t step;
    };
    extents_.assign(steps_.size(), {0, UINT32_MAX});
    std::vector<OpenStep> stack;  // Their size keys do not increase.
    for (size_t step = 0; step < steps_.size(); ++step) {
      const uint64_t size_key = GetSizeKey(steps_[step].value);
      for (; !stack.empty() && stack.back().size_key < size_key; stack.pop_back()) {
        extents_[stack.back().step].last = steps_[step].start - 1;
      }
      if (!stack.empty()) {
        extents_[step].first = stack.back().size_key == size_key
                                   ? extents_[stack.back().step].first
                                   : steps_[stack.back().step + 1].start;
      }
      stack.push_back({size_key, step});
    }
    largest_fragment_ = steps_[stack.front().step].value;
  }

  void AddStep(size_t step, size_t first_piece, size_t last_piece,
               UninitializedVector<Step>& boundaries) const {
    const Interval extent = extents_[step];
    AddPiece(step, first_piece, boundaries);
    const size_t first_zone = first_piece / kPiecesPerZone + 1;
    const size_t end_zone = std::max(first_zone, last_piece / kPiecesPerZone);
    AddInnerPieces(step, first_piece + 1, std::min(first_zone * kPiecesPerZone, last_piece),
                   boundaries);
    for (size_t zone = first_zone; zone < end_zone;) {
      // Listing the zones first lets the cache misses of their pieces overlap.
      std::array<uint32_t, kZonesPerBatch> zones;
      size_t count = 0;
      for (; zone < end_zone && count < zones.size(); ++zone) {
        const Interval bounds = inverse_.zones_[zone];
        zones[count] = zone;
        count += static_cast<int>(bounds.first < extent.first) |
                 static_cast<int>(bounds.last > extent.last);
      }
      for (size_t index = 0; index < count + kZonePrefetchDistance; ++index) {
        if (index < count) PrefetchZone(zones[index]);
        if (index < kZonePrefetchDistance) continue;
        const size_t begin = zones[index - kZonePrefetchDistance] * kPiecesPerZone;
        AddInnerPieces(step, begin, begin + kPiecesPerZone, boundaries);
      }
    }
    AddInnerPieces(step, end_zone * kPiecesPerZone, last_piece, boundaries);
    if (last_piece != first_piece) AddPiece(step, last_piece, boundaries);
  }

  [[gnu::always_inline]] void PrefetchZone(size_t zone) const {
    constexpr size_t kCacheLineBytes = 64;
    const auto* bytes = reinterpret_cast<const char*>(&inverse_.pieces_[zone * kPiecesPerZone]);
    for (size_t offset = 0; offset <= kPiecesPerZone * sizeof(Piece); offset += kCacheLineBytes) {
      __builtin_prefetch(bytes + offset);
    }
  }

  // The pieces [begin, end) are within one zone and within `step`.
  void AddInnerPieces(size_t step, size_t begin, size_t end,
                      UninitializedVector<Step>& boundaries) const {
    const Interval extent = extents_[step];
    uint32_t leaves_extent = 0;  // One bit per piece, which saves a mispredicted branch for each.
    for (size_t index = end; index > begin; --index) {
      const Piece& piece = inverse_.pieces_[index - 1];
      leaves_extent =
          2 * leaves_extent + (static_cast<int>(!extent.ContainsPosition(piece.previous)) |
                               static_cast<int>(!extent.ContainsPosition(piece.next)));
    }
    for (; leaves_extent != 0; leaves_extent &= leaves_extent - 1) {
      const size_t index = begin + std::countr_zero(leaves_extent);
      const Piece& piece = inverse_.pieces_[index];
      if (IsInLargerFragment(piece.previous, step) || IsInLargerFragment(piece.next, step)) {
        AddPiece(step, index, boundaries);
      }
    }
  }

  bool IsInLargerFragment(uint32_t position, size_t step) const {
    return !extents_[step].ContainsPosition(position) &&
           GetSizeKey(fragments_.GetValue(position)) > GetSizeKey(steps_[step].value);
  }

  // Tests both ends of the part of a piece that lies in `step`.
  void AddPiece(size_t step, size_t piece_index, UninitializedVector<Step>& boundaries) const {
    const auto [first_target, first_source] = inverse_.sources_.steps()[piece_index];
    const Piece piece = inverse_.pieces_[piece_index];
    const uint32_t first = std::max(first_target, steps_[step].start);
    const uint32_t last = std::min(piece.last, GetLastArgument(steps_, step));
    if (first > last) return;
    const Interval extent = extents_[step];
    const uint32_t fragment = steps_[step].value;
    const uint32_t offset = first_source - first_target;
    if (first > first_target ? first == extent.first : IsInLargerFragment(piece.previous, step)) {
      boundaries.push_back({first + offset, fragment});
    }
    if (last < piece.last) {
      if (last == extent.last) boundaries.push_back({last + offset + 1, steps_[step + 1].value});
    } else if (IsInLargerFragment(piece.next, step)) {
      boundaries.push_back({last + offset + 1, fragments_.GetValue(piece.next)});
    }
  }

  const InverseSplice& inverse_;
  const StepFunction& fragments_;
  std::span<const Step> steps_;
  std::span<const uint32_t> sizes_;
  // By step: the widest interval around it that contains no larger fragment.
  std::vector<Interval> extents_;
  uint32_t largest_fragment_ = 0;
  UninitializedVector<SmallStep> small_steps_;
};

StepFunction InverseSplice::MapFragments(const StepFunction& fragments,
                                         std::span<const uint32_t> sizes) const {
  const Mapping mapping(*this, fragments, sizes);
  UninitializedVector<Step> steps = ConcatenateRanges(
      mapping.GetTotalWork(), kWorkPerTask,
      [&](size_t begin, size_t end) { return mapping.FindBoundaries(begin, end); });
  steps.push_back(fragments.steps().front());  // No splice moves position 0.
  RadixSort(steps, [](Step step) { return step.start; });
  return StepFunction::AdoptSteps(std::move(steps));
}

double EstimateBoundaryShare(const Splice& splice, const StepFunction& fragments) {
  constexpr size_t kMaxSampleCount = 256;
  constexpr size_t kMinPiecesPerSample = 16;
  const size_t pair_count = splice.piece_count() - 1;
  if (pair_count == 0) return 0;
  const size_t sample_count = std::min(kMaxSampleCount, pair_count / kMinPiecesPerSample + 1);
  size_t boundary_count = 0;
  for (size_t sample = 0; sample < sample_count; ++sample) {
    const size_t index = (2 * sample + 1) * pair_count / (2 * sample_count);
    boundary_count += fragments.GetValue(GetLastTarget(splice, index)) !=
                      fragments.GetValue(GetFirstTarget(splice, index + 1));
  }
  return static_cast<double>(boundary_count) / sample_count;
}

uint64_t EstimateLargeFragmentSteps(const Splice& splice) {
  const uint32_t length = splice.offsets().steps().back().start / 4;
  const StepFunction quarters({{0, 0}, {length, 1}, {2 * length, 2}, {3 * length, 3}});
  return static_cast<uint64_t>(EstimateBoundaryShare(splice, quarters) * splice.piece_count());
}

}  // namespace spantree
