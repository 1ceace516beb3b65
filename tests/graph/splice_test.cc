#include "graph/splice.h"

#include <gtest/gtest.h>

#include <optional>

#include "graph/random_splice.h"
#include "graph/small_tasks.h"

namespace spantree {
namespace {

constexpr uint32_t kTourLength = 3000;

// The parameter is the piece count of the first splice.
class SpliceTest : public testing::TestWithParam<size_t> {
 protected:
  std::mt19937_64 random{GetParam()};
  Splice first = MakeRandomSplice(random, kTourLength, GetParam());
};

TEST_P(SpliceTest, CompositionTranslatesByFirstThenSecond) {
  for (const size_t piece_count : {0, 5, 1000}) {
    const Splice second = MakeRandomSplice(random, 2 * kTourLength, piece_count);
    const Splice composed = ComposeSplices(first, second);
    EXPECT_LT(composed.piece_count(), first.piece_count() + second.piece_count());
    for (TourPosition position; position.value < 3 * kTourLength; ++position.value) {
      ASSERT_EQ(composed.Translate(position), second.Translate(first.Translate(position)));
    }
  }
}

TEST_P(SpliceTest, CompositionWithInverseIsIdentity) {
  const Splice inverse = InvertSplice(first);
  for (const Splice& composed : {ComposeSplices(first, inverse), ComposeSplices(inverse, first)}) {
    EXPECT_EQ(composed.piece_count(), 1);
    EXPECT_EQ(composed.Translate(TourPosition(UINT32_MAX)), TourPosition(UINT32_MAX));
  }
}

TEST_P(SpliceTest, ComposeAfterSpliceEvaluatesFunctionAtTranslatedPosition) {
  std::vector<StepFunction::Step> steps;
  for (const uint32_t start : MakeRandomBoundaries(random, kTourLength, 200)) {
    steps.push_back({start, static_cast<uint32_t>(random() % 4)});
  }
  const StepFunction function(std::move(steps));
  const StepFunction composed = ComposeAfterSplice(first, function);
  for (TourPosition position; position.value < 2 * kTourLength; ++position.value) {
    ASSERT_EQ(composed.GetValue(position.value),
              function.GetValue(first.Translate(position).value));
  }
}

// Returns nothing for a position in a gap.
std::optional<uint32_t> FindTarget(const Splice& splice, std::optional<uint32_t> position) {
  if (!position || *position > splice.GetLastSource(splice.offsets().FindStep(*position))) {
    return std::nullopt;
  }
  return splice.Translate(TourPosition(*position)).value;
}

TEST_P(SpliceTest, CompositionHasTheGapsOfBothSplices) {
  const SmallTasks small_tasks;
  for (const Splice& lower : {first, MakeRandomSpliceWithGaps(random, kTourLength, GetParam())}) {
    for (const Splice& upper :
         {InvertSplice(first), MakeRandomSpliceWithGaps(random, kTourLength, 5),
          MakeRandomSpliceWithGaps(random, 2 * kTourLength, 1000)}) {
      const Splice composed = ComposeSplices(lower, upper);
      for (uint32_t position = 0; position < 3 * kTourLength; ++position) {
        ASSERT_EQ(FindTarget(composed, position), FindTarget(upper, FindTarget(lower, position)));
      }
      EXPECT_EQ(FindTarget(composed, UINT32_MAX), UINT32_MAX);
    }
  }
}

TEST_P(SpliceTest, CompositionMergesAllContiguousPiecesWithEqualOffsets) {
  const SmallTasks small_tasks;
  const Splice with_gaps = AddGaps(first, {});
  const Splice composed = ComposeSplices(with_gaps, InvertSplice(first));
  for (size_t index = 1; index < composed.piece_count(); ++index) {
    ASSERT_GT(composed.offsets().steps()[index].start, composed.GetLastSource(index - 1) + 1);
  }
  for (uint32_t position = 0; position <= kTourLength; ++position) {
    ASSERT_EQ(FindTarget(composed, position).has_value(),
              FindTarget(with_gaps, position).has_value());
  }
}

TEST_P(SpliceTest, ComposeAfterSpliceStartsNoStepInAGap) {
  const SmallTasks small_tasks;
  const Splice with_gaps = MakeRandomSpliceWithGaps(random, kTourLength, GetParam());
  const StepFunction function = MakeRandomSplice(random, kTourLength, 200).offsets();
  const StepFunction composed = ComposeAfterSplice(with_gaps, function);
  for (uint32_t position = 0; position <= kTourLength; ++position) {
    const std::optional<uint32_t> target = FindTarget(with_gaps, position);
    ASSERT_EQ(composed.GetValue(position),
              target ? function.GetValue(*target) : composed.GetValue(position - 1));
  }
}

INSTANTIATE_TEST_SUITE_P(PieceCounts, SpliceTest, testing::Values(0, 1, 4, 100, 2000, 50000));

}  // namespace
}  // namespace spantree
