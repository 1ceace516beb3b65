#include "shard/index_search.h"

#include <gtest/gtest.h>

#include "graph/parallel_for.h"
#include "shard/cut_search.h"
#include "shard/full_scan.h"
#include "shard/key_prefix.h"
#include "shard/link_store_model.h"
#include "shard/search_budget.h"

namespace spantree {
namespace {

constexpr uint32_t kTourLength = 60'000;

enum class Shape : uint8_t { kRandom, kShortSpans, kHubs, kPriceRegions };

// Builds tiers directly, so that each test decides which indexes they have.
class IndexSearchTest : public testing::TestWithParam<Shape> {
 protected:
  IndexSearchTest() { SetMaxGrainSizeForTesting(8); }
  ~IndexSearchTest() override {
    SetMaxGrainSizeForTesting(SIZE_MAX);
    SetComputeThreadCount(1);
  }

  void PushTier(size_t link_count, size_t piece_count) {
    constexpr uint32_t kRegionLength = kTourLength / 6;
    std::vector<Link> links(link_count);
    std::vector<SegmentEntry> entries;
    for (Link& link : links) {
      const uint32_t position_a = random() % kTourLength;
      uint32_t position_b = random() % kTourLength;
      auto cost_key = static_cast<int64_t>(random() % 1000);
      if (GetParam() == Shape::kShortSpans) {
        position_b = (position_a + model.DrawSize(300)) % kTourLength;
      } else if (GetParam() == Shape::kHubs && random() % 2 == 0) {
        position_b -= position_b % kRegionLength;
      } else if (GetParam() == Shape::kPriceRegions && cost_key < 995) {
        position_b = position_a - position_a % kRegionLength + position_b % kRegionLength;
        cost_key = position_a / kRegionLength * 100 + cost_key % 100;
      }
      link = {LinkId(next_link_id++), SiteId(0), SiteId(1), Cost::FromKey(cost_key)};
      entries.push_back({&link, {TourPosition(position_a), TourPosition(position_b)}});
    }
    Tier& tier = tiers.emplace_back(
        std::make_shared<const Splice>(MakeRandomSplice(random, kTourLength, piece_count)),
        SortIntoSegment(entries));
    tier.BuildRangeIndex();
    tier.ComputeInverse();
    for (uint32_t rank = 0; rank < link_count; ++rank) {
      if (random() % 10 == 0) tier.RemoveLink(rank);
    }
  }

  CutSearchResult CompareWithScan(const Fragments& fragments, uint64_t budget_ns) {
    const NetChanges attempt(tiers, model.MakeUpdates(model.DrawSize(3000)));
    SetComputeThreadCount(random() % 4 == 0 ? 3 : 1);
    CutSearchResult result = SearchIndex(tiers, attempt, fragments, budget_ns);
    SetComputeThreadCount(1);
    EXPECT_EQ(result.certificate, ScanAllLinks(tiers, attempt, fragments).certificate);
    return result;
  }

  Fragments DrawFragments() {
    Fragments fragments = model.MakeFragments(2 + model.DrawSize(2000));
    model.AddDearerLinks(model.DrawSize(fragments.count), fragments);
    // As on the wire, where several of them share the key of the heaviest.
    for (size_t index = fragments.dearer_links.size(); index-- > 1;) {
      if (index % 4 != 0)
        fragments.dearer_links[index - 1].link = fragments.dearer_links[index].link;
    }
    return fragments;
  }

  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
  LinkStoreModel model{
      {.site_count = 100, .tour_length = kTourLength, .link_id_count = 50'000, .cost_count = 1000},
      1};
  std::vector<Tier> tiers;
  uint64_t next_link_id = 0;
};

TEST_P(IndexSearchTest, MatchesTheScanWithAnyBudget) {
  PushTier(40'000, 0);
  PushTier(4000, 1000);
  PushTier(100, 30);
  size_t abandoned_count = 0;
  for (int trial = 0; trial < 200 && !HasFailure(); ++trial) {
    const Fragments fragments = DrawFragments();
    EXPECT_FALSE(CompareWithScan(fragments, SearchBudget::kUnlimitedNs).has_exceeded_budget);
    for (const uint64_t budget_ns : {20'000, 60'000, 200'000}) {
      abandoned_count += CompareWithScan(fragments, budget_ns).has_exceeded_budget ? 1 : 0;
    }
  }
  EXPECT_GT(abandoned_count, 0);
}

TEST_P(IndexSearchTest, MatchesTheScanWhereMostGroupsAreIsolated) {
  PushTier(300, 0);
  PushTier(30, 300);
  for (int trial = 0; trial < 300 && !HasFailure(); ++trial) {
    CompareWithScan(DrawFragments(), SearchBudget::kUnlimitedNs);
  }
}

TEST_P(IndexSearchTest, MatchesTheScanWhereLongIntervalsHaveHoles) {
  PushTier(40'000, 0);
  PushTier(300, 0);
  for (int trial = 0; trial < 200 && !HasFailure(); ++trial) {
    const uint32_t fragment_count = 2 + random() % 30;
    std::vector<StepFunction::Step> steps;
    uint32_t fragment = 0;
    for (uint32_t start = 0; start < kTourLength; start += 1 + model.DrawSize(100)) {
      steps.push_back({start, fragment});
      start += 1 + model.DrawSize(3000);
      steps.push_back({start, static_cast<uint32_t>(random() % fragment_count)});
      if (random() % 8 == 0) fragment = random() % fragment_count;
    }
    CompareWithScan({StepFunction(steps), fragment_count, 2 * kTourLength},
                    SearchBudget::kUnlimitedNs);
  }
}

TEST_P(IndexSearchTest, KeyPrefixReducesTheMappedSteps) {
  PushTier(40'000, 0);
  for (const size_t piece_count : {5000, 2000, 20}) PushTier(2000, piece_count);
  std::vector<Fragments> trials(100);
  std::ranges::generate(trials, [&] { return DrawFragments(); });
  const auto sum_overhead_ns = [&] {
    uint64_t overhead_ns = 0;
    for (const Fragments& fragments : trials) {
      overhead_ns += CompareWithScan(fragments, SearchBudget::kUnlimitedNs).overhead_ns;
    }
    return overhead_ns;
  };
  const uint64_t overhead_without_prefix_ns = sum_overhead_ns();
  for (const size_t index : {1, 2}) {
    tiers[index].SetKeyPrefix(
        std::make_shared<KeyPrefix>(std::span(tiers).first(index + 1), index));
  }
  EXPECT_LT(sum_overhead_ns(), overhead_without_prefix_ns);
}

TEST_P(IndexSearchTest, MiddleCutExaminesFewLinks) {
  constexpr size_t kLinkCount = 400'000;
  PushTier(kLinkCount, 0);
  const Fragments cut = {StepFunction({{0, 0}, {10'000, 1}, {30'000, 0}}), 2, kTourLength};
  EXPECT_LT(CompareWithScan(cut, SearchBudget::kUnlimitedNs).examined_count, kLinkCount / 10);
}

// Dead links fill every list, so that each round descends to all buckets of its groups.
TEST_P(IndexSearchTest, BudgetBoundsTheWorkWhereNoListHelps) {
  constexpr size_t kLinkCount = 400'000;
  constexpr uint32_t kFragmentCount = 64;
  PushTier(kLinkCount, 0);
  tiers[0].RemoveLinks(0, kLinkCount - 2000);
  std::vector<StepFunction::Step> steps(kFragmentCount);
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    steps[index] = {index * (kTourLength / kFragmentCount), index};
  }
  const Fragments fragments = {StepFunction(steps), kFragmentCount, kTourLength};
  constexpr uint64_t kBudgetNs = kLinkCount / 2;
  const CutSearchResult result = CompareWithScan(fragments, kBudgetNs);
  EXPECT_TRUE(result.has_exceeded_budget);
  EXPECT_LT(result.examined_count, kLinkCount * 3 / 2);
  EXPECT_GT(CompareWithScan(fragments, SearchBudget::kUnlimitedNs).examined_count,
            kLinkCount * 3 / 2);

  // The policy learns of the searches that exceed its own budget.
  SearchPolicy searching_policy;
  SearchPolicy standby_policy;
  for (SearchPolicy* policy : {&searching_policy, &standby_policy}) {
    for (int epoch = 0; epoch < 200; ++epoch) policy->RecordSplice(500, kLinkCount);
  }
  for (int epoch = 0; epoch < 10; ++epoch) {
    TrySearchWithoutFullScan(tiers, NetChanges(tiers, {}), fragments, SearchMode::kAutomatic,
                             searching_policy);
    searching_policy.RecordSplice(500, kLinkCount);
    standby_policy.RecordSplice(500, kLinkCount);
  }
  EXPECT_TRUE(searching_policy.IsEager());
  EXPECT_FALSE(standby_policy.IsEager());
}

// Fragment 2 has no link, so only the index can tell that the scan need not look for one.
TEST(AbandonedSearchTest, ScanEndsOnceOnlyIsolatedGroupsRemain) {
  constexpr uint32_t kLinkCount = 400'000;
  constexpr uint32_t kHalf = kTourLength / 2;
  std::mt19937_64 random(1);
  std::vector<Link> links(kLinkCount);
  std::vector<SegmentEntry> entries;
  for (uint32_t id = 0; id < kLinkCount; ++id) {
    links[id] = {LinkId(id), SiteId(0), SiteId(1), Cost::FromKey(id)};
    entries.push_back(
        {&links[id], {TourPosition(random() % kTourLength), TourPosition(random() % kTourLength)}});
  }
  std::array tiers = {Tier(GetIdentitySplice(), SortIntoSegment(entries))};
  tiers[0].BuildRangeIndex();
  tiers[0].RemoveLinks(0, kLinkCount / 4);
  const Fragments fragments = {StepFunction({{0, 0}, {kHalf, 1}, {kTourLength, 2}}), 3,
                               kTourLength + 1};
  const NetChanges attempt(tiers, {});
  const CutSearchResult result = SearchIndex(tiers, attempt, fragments, /*budget_ns=*/10'000);
  EXPECT_TRUE(result.has_exceeded_budget);
  EXPECT_EQ(result.certificate, ScanAllLinks(tiers, attempt, fragments).certificate);
  EXPECT_LT(result.examined_count, kLinkCount / 2);
}

// The fragment covers the block of one site, and only a part of the other site's block.
TEST(BlockMatrixTest, FindsALinkIntoTheRestOfAPartlyCoveredBlock) {
  const Fragments cut = {StepFunction({{0, 0}, {10'001, 1}, {30'001, 0}}), 2, kTourLength};
  for (const uint32_t outer_position : {10'000, 30'001}) {
    std::vector<Link> links(kTourLength);
    std::vector<SegmentEntry> entries;
    for (uint32_t id = 0; id < links.size(); ++id) {
      links[id] = {LinkId(id), SiteId(0), SiteId(1), Cost::FromKey(id)};
      const Label label = id == 0 ? Label{TourPosition(20'000), TourPosition(outer_position)}
                                  : Label{TourPosition(id - 1), TourPosition(id)};
      entries.push_back({&links[id], label});
    }
    std::array tiers = {Tier(GetIdentitySplice(), SortIntoSegment(entries))};
    tiers[0].BuildRangeIndex();
    EXPECT_EQ(
        SearchIndex(tiers, NetChanges(tiers, {}), cut, SearchBudget::kUnlimitedNs).certificate,
        (std::vector<CrossingLink>{{links[0], 1, 0}}));
  }
}

// All links across the holes are lighter than the only one that leaves the fragment.
TEST(GroupIntervalsTest, HolesAddFewExaminedLinks) {
  std::mt19937_64 random(1);
  std::vector<Link> links(100'000);
  std::vector<SegmentEntry> entries;
  for (uint32_t id = 0; id < links.size(); ++id) {
    links[id] = {LinkId(id), SiteId(0), SiteId(1), Cost::FromKey(id)};
    const uint32_t position = 10'000 + 2 * (random() % 9700);
    const uint32_t other_position = id + 1 == links.size() ? 0 : position + 2 * (random() % 300);
    entries.push_back({&links[id], {TourPosition(position), TourPosition(other_position)}});
  }
  std::array tiers = {Tier(GetIdentitySplice(), SortIntoSegment(entries))};
  tiers[0].BuildRangeIndex();
  const auto count_examined_links = [&](uint32_t hole_count) {
    std::vector<StepFunction::Step> steps = {{0, 0}, {10'000, 1}};
    for (uint32_t index = 1; index <= hole_count; ++index) {
      steps.insert(steps.end(), {{10'001 + 500 * index, 0}, {10'002 + 500 * index, 1}});
    }
    steps.push_back({30'000, 0});
    const CutSearchResult result =
        SearchIndex(tiers, NetChanges(tiers, {}), {StepFunction(steps), 2, kTourLength},
                    SearchBudget::kUnlimitedNs);
    EXPECT_EQ(result.certificate, (std::vector<CrossingLink>{{links.back(), 1, 0}}));
    return result.examined_count;
  };
  constexpr uint32_t kHoleCount = 39;
  EXPECT_LT(count_examined_links(kHoleCount), count_examined_links(0) + 100 * kHoleCount);
}

INSTANTIATE_TEST_SUITE_P(Shapes, IndexSearchTest,
                         testing::Values(Shape::kRandom, Shape::kShortSpans, Shape::kHubs,
                                         Shape::kPriceRegions));

}  // namespace
}  // namespace spantree
