#include <gtest/gtest.h>

#include "graph/parallel_for.h"
#include "shard/link_store_model.h"

namespace spantree {
namespace {

// The parameter is the number of distinct costs.
class FullScanTest : public testing::TestWithParam<uint64_t> {
 protected:
  FullScanTest() { SetMaxGrainSizeForTesting(8); }
  ~FullScanTest() override {
    SetComputeThreadCount(1);
    SetMaxGrainSizeForTesting(SIZE_MAX);
  }
};

TEST_P(FullScanTest, MatchesTheModelOnAnyThreadCount) {
  LinkStoreModel model(
      {.site_count = 1500, .tour_length = 4501, .link_id_count = 6000, .cost_count = GetParam()},
      GetParam());
  LinkStore store;
  model.ApplyUpdates(model.MakeUpdates(6000, 100), store);
  for (int epoch = 0; epoch < 60; ++epoch) {
    const std::vector<Update> updates = model.MakeUpdates(model.DrawSize(2000));
    Fragments fragments = model.MakeFragments(2 + model.DrawSize(2000));
    model.AddDearerLinks(model.DrawSize(fragments.count), fragments);
    const SearchResult expected = model.Search(updates, fragments);
    std::optional<uint64_t> examined_count;
    // The first search also relabels, if the splice was large.
    for (const size_t thread_count : {4, 2, 1}) {
      SetComputeThreadCount(thread_count);
      const SearchResult actual = store.Search(updates, fragments, SearchMode::kFlatScan);
      ASSERT_EQ(actual.certificate, expected.certificate) << "epoch=" << epoch;
      ASSERT_EQ(actual.examined_count, examined_count.value_or(actual.examined_count));
      examined_count = actual.examined_count;
    }
    SetComputeThreadCount(3);
    model.ApplyRandomSplice(model.DrawSize(2000), store);
    model.ApplyUpdates(updates, store);
  }
}

INSTANTIATE_TEST_SUITE_P(CostCounts, FullScanTest, testing::Values(1, 8, 1 << 20));

TEST(SearchPolicyTest, AbandonedSearchesMakeSmallSplicesEager) {
  constexpr uint32_t kLinkCount = 20'000;
  SearchPolicy searching_policy;
  SearchPolicy standby_policy;
  for (int epoch = 0; epoch < 60; ++epoch) {
    searching_policy.RecordIndexSearch(/*has_exceeded_budget=*/true);
    searching_policy.RecordSplice(50, kLinkCount);
    standby_policy.RecordSplice(50, kLinkCount);
  }
  EXPECT_TRUE(searching_policy.IsEager());
  EXPECT_FALSE(standby_policy.IsEager());
  for (int epoch = 0; epoch < 1000; ++epoch) searching_policy.RecordSplice(50, kLinkCount);
  EXPECT_FALSE(searching_policy.IsEager());
}

TEST(SearchPolicyTest, BacksOffAfterAbandonedSearchesAndReturns) {
  constexpr uint64_t kLinkCount = 40'000'000;
  SearchPolicy policy;
  const uint64_t full_budget_ns = policy.GetIndexBudgetNs(SearchMode::kAutomatic, kLinkCount);
  // Returns the number of searches with the full budget.
  const auto run_searches = [&](int search_count, uint64_t index_cost_ns) {
    int full_count = 0;
    for (int search = 0; search < search_count; ++search) {
      const uint64_t budget_ns = policy.GetIndexBudgetNs(SearchMode::kAutomatic, kLinkCount);
      full_count += budget_ns == full_budget_ns ? 1 : 0;
      policy.RecordIndexSearch(index_cost_ns > budget_ns);
    }
    return full_count;
  };
  EXPECT_LE(run_searches(200, 2 * full_budget_ns), 20);
  EXPECT_GE(run_searches(20, full_budget_ns), 1);
  EXPECT_EQ(run_searches(20, full_budget_ns), 20);
  // A single abandoned search reduces only the next budget.
  run_searches(1, 2 * full_budget_ns);
  EXPECT_EQ(run_searches(20, full_budget_ns), 19);
}

TEST(SearchPolicyTest, SmallEpochsKeepTheIndexOnManyThreads) {
  constexpr uint64_t kSlotLinkCount = 2'000'000;
  for (const size_t thread_count : {8, 32, 128}) {
    SetComputeThreadCount(thread_count);
    SearchPolicy policy;
    for (int epoch = 0; epoch < 1000; ++epoch) policy.RecordSplice(500, kSlotLinkCount);
    EXPECT_FALSE(policy.IsEager()) << "thread_count=" << thread_count;
    for (int epoch = 0; epoch < 20; ++epoch) policy.RecordSplice(5000, kSlotLinkCount);
    EXPECT_TRUE(policy.IsEager()) << "thread_count=" << thread_count;
  }
  SetComputeThreadCount(1);
}

TEST(SearchPolicyTest, OnlyAHighRateOfPiecesDropsTheIndex) {
  using namespace std::chrono_literals;
  constexpr uint64_t kSlotLinkCount = 17'000'000;
  constexpr uint64_t kPiecesPerEpoch = 300'000;
  SetComputeThreadCount(8);
  SearchPolicy policy;
  // Returns the number of eager epochs.
  const auto run_epochs = [&](std::chrono::milliseconds period) {
    int eager_count = 0;
    for (int epoch = 0; epoch < 20; ++epoch) {
      policy.RecordElapsedTime(period);
      policy.RecordSplice(kPiecesPerEpoch, kSlotLinkCount);
      eager_count += policy.IsEager() ? 1 : 0;
    }
    return eager_count;
  };
  EXPECT_EQ(run_epochs(2s), 0);
  EXPECT_GE(run_epochs(150ms), 10);
  EXPECT_EQ(run_epochs(150ms), 20);
  // The epochs stay large, as they do if scans are slow.
  EXPECT_LE(run_epochs(2s), 3);
  EXPECT_FALSE(policy.IsEager());
  SetComputeThreadCount(1);
}

}  // namespace
}  // namespace spantree
