#include "shard/label_mapper.h"

#include <gtest/gtest.h>

#include <random>

#include "graph/parallel_for.h"
#include "graph/random_splice.h"

namespace spantree {
namespace {

// Half of the starts are consecutive, so that a bucket has more steps than one comparison tests.
StepFunction MakeRandomFunction(std::mt19937_64& random, uint32_t max_start, size_t step_count) {
  std::vector<StepFunction::Step> steps = {{0, 0}};
  const uint32_t dense_range_start = random() % (max_start - step_count);
  for (uint32_t index = 1; index < step_count; ++index) {
    const uint32_t start = index % 2 == 0 ? dense_range_start + index : 1 + random() % max_start;
    steps.push_back({start, index});
  }
  std::ranges::sort(steps, {}, &StepFunction::Step::start);
  return StepFunction(std::move(steps));
}

// The labels are in the source coordinates of `splice`.
std::vector<Label> MakeLabelsAtBoundaries(const Splice& splice, const StepFunction& function,
                                          std::mt19937_64& random) {
  std::vector<Label> labels;
  for (const StepFunction& boundaries : {splice.offsets(), ComposeAfterSplice(splice, function)}) {
    for (const auto [start, value] : boundaries.steps()) {
      labels.push_back({TourPosition(start), TourPosition(start - 1)});
      labels.push_back({TourPosition(random()), TourPosition(start + 1)});
    }
  }
  return labels;
}

// The parameter is the number of threads that build the table.
class LabelMapperTest : public testing::TestWithParam<size_t> {
 protected:
  LabelMapperTest() {
    SetComputeThreadCount(GetParam());
    SetMaxGrainSizeForTesting(4);
  }
  ~LabelMapperTest() override {
    SetComputeThreadCount(1);
    SetMaxGrainSizeForTesting(SIZE_MAX);
  }
};

TEST_P(LabelMapperTest, MatchesTheSpliceFollowedByTheFunction) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    const uint32_t max_start = UINT32_MAX >> random() % 21;
    const StepFunction function = MakeRandomFunction(random, max_start, 1 + random() % 700);
    const Splice splice =
        round % 3 == 0 ? Splice() : MakeRandomSplice(random, max_start, random() % 700);
    const std::vector<Label> labels = MakeLabelsAtBoundaries(splice, function, random);
    // A label count of 0 selects the portable lookup.
    const LabelMapper mapper(std::make_shared<Splice>(splice), function,
                             round % 4 == 0 ? 0 : labels.size());
    std::vector<Label> translated = labels;
    std::vector<FragmentPair> pairs(labels.size());
    for (size_t begin = 0; begin < labels.size();) {
      const size_t count = std::min(1 + random() % LabelMapper::kBatchSize, labels.size() - begin);
      mapper.MapBatch({&translated[begin], count}, &translated[begin], &pairs[begin]);
      begin += count;
    }
    for (size_t index = 0; index < labels.size(); ++index) {
      const TourPosition expected_a = splice.Translate(labels[index].position_a);
      const TourPosition expected_b = splice.Translate(labels[index].position_b);
      ASSERT_EQ(std::tuple(translated[index].position_a, translated[index].position_b,
                           pairs[index].fragment_a, pairs[index].fragment_b),
                std::tuple(expected_a, expected_b, function.GetValue(expected_a.value),
                           function.GetValue(expected_b.value)))
          << "round=" << round << " index=" << index;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(ThreadCounts, LabelMapperTest, testing::Values(1, 3));

}  // namespace
}  // namespace spantree
