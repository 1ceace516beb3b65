#include "shard/kruskal_scan.h"

#include <gtest/gtest.h>

#include <random>

#include "graph/parallel_for.h"
#include "shard/group_filter.h"

namespace spantree {
namespace {

StepFunction DrawFragments(std::mt19937_64& random, uint32_t tour_length, size_t step_count,
                           uint32_t fragment_count) {
  std::vector<StepFunction::Step> steps = {{0, 0}};
  while (steps.size() < step_count) {
    // Some starts are aligned with the cells.
    const uint32_t start = random() % tour_length & UINT32_MAX << random() % 8;
    steps.push_back({start, static_cast<uint32_t>(random() % fragment_count)});
  }
  std::ranges::sort(steps, {}, &StepFunction::Step::start);
  return StepFunction(std::move(steps));
}

// Returns the number of selected labels.
size_t CheckFilter(const StepFunction& fragments, std::span<const uint32_t> roots,
                   std::span<const Label> labels) {
  std::vector<uint32_t> indexes(labels.size());
  const GroupFilter filter(fragments, roots, GroupFilter::ChooseCellCount(fragments, UINT32_MAX));
  indexes.resize(filter.SelectLabels(labels, indexes.data()));
  EXPECT_EQ(std::ranges::adjacent_find(indexes, std::greater_equal()), indexes.end());
  for (uint32_t index = 0; index < labels.size() && !testing::Test::HasFailure(); ++index) {
    const auto [position_a, position_b] = labels[index];
    if (roots[fragments.GetValue(position_a.value)] !=
        roots[fragments.GetValue(position_b.value)]) {
      EXPECT_TRUE(std::ranges::binary_search(indexes, index)) << "index=" << index;
    }
  }
  return indexes.size();
}

TEST(GroupFilterTest, SelectsEveryCrossingLabel) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const uint32_t fragment_count = 1 + random() % 20;
    const StepFunction fragments =
        DrawFragments(random, UINT32_MAX >> random() % 28, 1 + random() % 100, fragment_count);
    std::vector<uint32_t> roots(fragment_count);
    for (uint32_t& root : roots) root = random() % fragment_count;
    const auto draw_position = [&] {
      const uint32_t start = fragments.steps()[random() % fragments.steps().size()].start;
      return TourPosition(random() % 8 == 0 ? random() : start + random() % 5 - 2);
    };
    std::vector<Label> labels(random() % 2000);
    for (Label& label : labels) label = {draw_position(), draw_position()};
    CheckFilter(fragments, roots, labels);
  }
}

TEST(GroupFilterTest, DiscardsMostLabelsWithinGroups) {
  constexpr uint32_t kTourLength = 100'000'000;
  std::mt19937_64 random(2);
  const StepFunction fragments = DrawFragments(random, kTourLength, 1000, 500);
  std::vector<uint32_t> roots(500);
  std::iota(roots.begin(), roots.end(), 0);
  std::vector<Label> labels(20'000);
  for (Label& label : labels) {
    const uint32_t position = random() % kTourLength;
    label = {TourPosition(position), TourPosition(position + 100)};
  }
  EXPECT_LT(CheckFilter(fragments, roots, labels), labels.size() / 20);
}

TEST(GroupFilterTest, DistinguishesMoreGroupsThanACellCanNumber) {
  constexpr uint32_t kGroupCount = 70'000;
  constexpr uint32_t kLength = 64;
  std::vector<StepFunction::Step> steps;
  std::vector<uint32_t> roots;
  std::vector<Label> labels;
  for (uint32_t group = 0; group < kGroupCount; ++group) {
    steps.push_back({group * kLength, group});
    roots.push_back(group);
    for (const uint32_t distance : {1, UINT16_MAX, UINT16_MAX + 1}) {
      labels.push_back({TourPosition(group * kLength), TourPosition((group + distance) * kLength)});
    }
  }
  CheckFilter(StepFunction(steps), roots, labels);
}

class KruskalScanTest : public testing::TestWithParam<size_t> {
 protected:
  KruskalScanTest() { SetComputeThreadCount(GetParam()); }
  ~KruskalScanTest() override { SetComputeThreadCount(1); }
};

// The links are short, and most are live, so the groups keep uniting while filters are in use.
TEST_P(KruskalScanTest, MatchesPlainKruskalWhileItFilters) {
  constexpr uint32_t kTourLength = 3'000'000;
  constexpr uint32_t kLinkCount = 150'000;
  std::mt19937_64 random(GetParam());
  for (int trial = 0; trial < 12; ++trial) {
    const uint32_t fragment_count = 2 + random() % 100;
    struct Part {
      StepFunction fragments;
      std::vector<Link> links;
      std::vector<Label> labels;
      LinkBitmap is_live{kLinkCount};
      std::vector<uint32_t> excluded_indexes;
    };
    std::array<Part, 2> parts;
    for (Part& part : parts) {
      part.fragments = DrawFragments(random, kTourLength, fragment_count, fragment_count);
    }
    const uint32_t max_distance = 16 << random() % 12;
    FragmentGroups expected_groups(fragment_count);
    std::vector<CrossingLink> expected;
    for (uint32_t id = 0; id < kLinkCount; ++id) {
      Part& part = parts[random() % 4 == 0 ? 1 : 0];
      const uint32_t index = part.links.size();
      const uint32_t position_a = random() % kTourLength;
      const uint32_t position_b = position_a + random() % max_distance;
      part.links.push_back({LinkId(id), SiteId(0), SiteId(1), Cost::FromKey(id / 3)});
      part.labels.push_back({TourPosition(position_a), TourPosition(position_b)});
      const CrossingLink link = {part.links.back(), part.fragments.GetValue(position_a),
                                 part.fragments.GetValue(position_b)};
      if (random() % 8 == 0) {
        part.is_live.ClearBit(index);
      } else if (random() % 8 == 0) {
        part.excluded_indexes.push_back(index);
      } else if (expected_groups.UniteSets(link.fragment_a, link.fragment_b)) {
        expected.push_back(link);
      }
    }
    ScanInput input;
    for (const Part& part : parts) {
      input.segments.push_back(
          {part.links, part.labels.data(), &part.is_live, part.excluded_indexes,
           std::make_shared<LabelMapper>(GetIdentitySplice(), part.fragments, part.links.size())});
    }
    FragmentGroups groups(fragment_count);
    ASSERT_EQ(RunKruskalScan(input, groups).certificate, expected) << "trial=" << trial;
  }
}

INSTANTIATE_TEST_SUITE_P(ThreadCounts, KruskalScanTest, testing::Values(1, 4));

}  // namespace
}  // namespace spantree
