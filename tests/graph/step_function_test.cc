#include "graph/step_function.h"

#include <gmock/gmock.h>

#include <numeric>

#include "graph/check.h"
#include "graph/random_splice.h"

namespace spantree {
namespace {

using Step = StepFunction::Step;

TEST(StepFunctionTest, DefaultIsZeroEverywhere) {
  EXPECT_EQ(StepFunction().GetValue(0), 0);
  EXPECT_EQ(StepFunction().GetValue(UINT32_MAX), 0);
}

TEST(StepFunctionTest, KeepsLastOfEqualStartsAndMergesEqualValues) {
  const StepFunction function({{0, 1}, {0, 2}, {4, 3}, {4, 2}, {6, 2}, {9, 5}});
  EXPECT_THAT(function.steps(), testing::ElementsAre(Step{0, 2}, Step{9, 5}));
}

TEST(StepFunctionTest, RejectsStepsThatDoNotStartAtZero) {
  EXPECT_THROW(StepFunction(std::vector<Step>{}), InvariantViolation);
  EXPECT_THROW(StepFunction(std::vector<Step>{{1, 0}}), InvariantViolation);
}

TEST(StepFunctionTest, FindsFirstMiddleAndLastArgumentOfEveryStep) {
  std::mt19937_64 random(1);
  for (const uint32_t last_start : {2U, 100U, 1U << 20, UINT32_MAX}) {
    for (const size_t step_count : {0, 3, 50, 5000}) {
      std::vector<Step> steps;
      for (const uint32_t start : MakeRandomBoundaries(random, last_start, step_count)) {
        steps.push_back({start, static_cast<uint32_t>(steps.size())});
      }
      const StepFunction function(steps);
      for (size_t index = 0; index < steps.size(); ++index) {
        ASSERT_EQ(function.FindStep(steps[index].start), index);
        ASSERT_EQ(function.GetValue(steps[index].start - 1),
                  (index == 0 ? steps.size() : index) - 1);
        const uint32_t middle = std::midpoint(steps[index].start, GetLastArgument(steps, index));
        ASSERT_EQ(function.FindStep(middle), index);
      }
    }
  }
}

}  // namespace
}  // namespace spantree
