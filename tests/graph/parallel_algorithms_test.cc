#include "graph/parallel_algorithms.h"

#include <gmock/gmock.h>

#include <random>

#include "graph/radix_sort.h"
#include "graph/random_splice.h"
#include "graph/small_tasks.h"

namespace spantree {
namespace {

using Step = StepFunction::Step;

// The parameter is the thread count.
class ParallelAlgorithmsTest : public testing::TestWithParam<size_t> {
 protected:
  SmallTasks small_tasks{GetParam()};
  std::mt19937_64 random{GetParam()};
};

TEST_P(ParallelAlgorithmsTest, FiltersPreserveOrder) {
  for (const size_t count : {0, 1, 5, 100, 5000}) {
    const auto is_selected = [](size_t index) { return MixBits(index) % 3 != 0; };
    const auto filter_range = [&](size_t begin, size_t end) {
      std::vector<size_t> indexes;
      for (size_t index = begin; index < end; ++index) {
        if (is_selected(index)) indexes.push_back(index);
      }
      return indexes;
    };
    std::vector<size_t> expected = filter_range(0, count);
    EXPECT_EQ(ConcatenateRanges(count, kScanGrainSize, filter_range), expected);
    std::vector<size_t> output = {7};
    AppendSelected(count, output, is_selected, std::identity());
    expected.insert(expected.begin(), 7);
    EXPECT_EQ(output, expected);
  }
}

TEST_P(ParallelAlgorithmsTest, RadixSortIsStableForSparseAndSkewedKeys) {
  struct Element {
    uint64_t key;
    size_t index;
    bool operator==(const Element&) const = default;
  };
  for (const uint64_t mask : {0UL, 1UL, 0xfffffUL, 0x70000000f0UL, ~0UL}) {
    for (const size_t count : {0, 1, 31, 32, 33, 3000}) {
      std::vector<Element> elements(count);
      for (size_t index = 0; index < count; ++index) {
        elements[index] = {(random() & mask) >> (index % 50 == 0 ? 0 : random() % 24), index};
      }
      std::vector<Element> expected = elements;
      std::ranges::stable_sort(expected, {}, &Element::key);
      RadixSort(elements, [](Element element) { return element.key; });
      EXPECT_TRUE(elements == expected) << "mask=" << mask << " count=" << count;
    }
  }
}

TEST_P(ParallelAlgorithmsTest, StepFunctionMergesStepsAcrossRanges) {
  for (const uint32_t max_length : {2, 100, 20'000}) {
    std::vector<Step> steps;
    std::vector<Step> expected;
    for (uint32_t start = 0; steps.size() < 300 || start == steps.back().start;) {
      steps.push_back({start, static_cast<uint32_t>(random() % 2)});
      if (random() % 2 == 0) continue;
      start += 1 + random() % max_length;
      if (expected.empty() || expected.back().value != steps.back().value) {
        expected.push_back(steps.back());
      }
    }
    const StepFunction function(steps);
    ASSERT_THAT(function.steps(), testing::ElementsAreArray(expected));
    for (size_t index = 0; index < expected.size(); ++index) {
      ASSERT_EQ(function.FindStep(expected[index].start), index);
      ASSERT_EQ(function.FindStep(GetLastArgument(expected, index)), index);
    }
  }
}

TEST_P(ParallelAlgorithmsTest, CompositionMergesPiecesAcrossRanges) {
  const Splice first = MakeRandomSplice(random, 100'000, 30);
  const Splice second = MakeRandomSplice(random, 100'000, 500);
  const Splice restored = ComposeSplices(ComposeSplices(first, second), InvertSplice(second));
  EXPECT_TRUE(std::ranges::equal(restored.offsets().steps(), first.offsets().steps()));
}

TEST_P(ParallelAlgorithmsTest, BatchesRunTheirLoopsOnOneThread) {
  ForEachBatch(100, [](size_t, size_t) { EXPECT_EQ(GetComputeThreadCount(), 1); });
  EXPECT_EQ(GetComputeThreadCount(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(ThreadCounts, ParallelAlgorithmsTest, testing::Values(1, 2, 7, 40));

}  // namespace
}  // namespace spantree
