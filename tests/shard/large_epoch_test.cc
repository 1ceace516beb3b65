// Eager relabelling, and stores that are large enough for several threads.
#include <gtest/gtest.h>

#include <future>
#include <set>

#include "graph/parallel_for.h"
#include "shard/link_store_model.h"
#include "shard/merge_policy.h"

namespace spantree {
namespace {

class LargeEpochTest : public testing::Test {
 protected:
  static constexpr size_t kLargePieceCount = 3000;

  ~LargeEpochTest() override { SetComputeThreadCount(1); }

  void FinishCompactions() {
    while (const auto job = store.StartCompaction()) {
      job->run();
      job->finish();
    }
  }

  // Returns the number of links examined.
  uint64_t CompareSearch(size_t boundary_count) {
    const Fragments fragments = model.MakeFragments(boundary_count);
    const SearchResult result = store.Search({}, fragments);
    EXPECT_EQ(result.certificate, model.Search({}, fragments).certificate);
    return result.examined_count;
  }

  // No site is in the cut's smaller fragment, so a scan would read every link.
  bool SearchesWithIndex() {
    uint32_t position = 1;
    std::set<uint32_t> site_positions;
    for (uint64_t site = 0; site < 4000; ++site)
      site_positions.insert(model.GetPosition(SiteId(site)).value);
    while (site_positions.contains(position)) ++position;
    const Fragments cut = {StepFunction({{0, 0}, {position, 1}, {position + 1, 0}}), 2, 100'000};
    return store.Search({}, cut).examined_count < store.GetLinkCount() / 100;
  }

  LinkStoreModel model{
      {.site_count = 4000, .tour_length = 100'000, .link_id_count = 1 << 20, .cost_count = 1000},
      1};
  LinkStore store;
};

TEST_F(LargeEpochTest, PositionIndexIsDroppedInLargeEpochsAndRebuiltAfterThem) {
  model.ApplyUpdates(model.MakeUpdates(20'000, 100), store);
  for (int epoch = 0; epoch < 3; ++epoch) {
    model.ApplyRandomSplice(kLargePieceCount, store);
    CompareSearch(300);
    EXPECT_FALSE(store.StartCompaction());
  }
  EXPECT_EQ(store.GetTierCount(), 1);
  for (int epoch = 0; epoch < 20; ++epoch) store.ApplySplice(Splice());
  const auto job = store.StartCompaction();
  ASSERT_TRUE(job);
  job->run();
  job->finish();
  EXPECT_LT(CompareSearch(2), store.GetLinkCount() / 2);
}

TEST_F(LargeEpochTest, MergeResultReceivesTheSplicesAppliedWhileItRan) {
  for (int round = 0; round < 2; ++round) model.ApplyUpdates(model.MakeUpdates(10'000, 100), store);
  const auto job = store.StartCompaction();
  ASSERT_TRUE(job);
  for (int epoch = 0; epoch < 3; ++epoch) {
    model.ApplyRandomSplice(kLargePieceCount, store);
    model.ApplyUpdates(model.MakeUpdates(1000), store);
    CompareSearch(300);
    if (epoch == 1) job->run();
  }
  job->finish();
  CompareSearch(300);
}

TEST_F(LargeEpochTest, MergeResultDropsTheDeferredSplicesThatASearchApplied) {
  model.ApplyUpdates(model.MakeUpdates(100'000, 100), store);
  model.ApplyRandomSplice(20'000, store);
  CompareSearch(3000);
  ASSERT_EQ(CountPendingPieces(store.tiers()), 0);
  model.ApplyUpdates(model.MakeUpdates(8000, 100), store);
  for (int epoch = 0; epoch < 3; ++epoch) model.ApplyRandomSplice(2500, store);
  const auto job = store.StartCompaction();
  ASSERT_TRUE(job && !store.IsRebuilding());
  CompareSearch(300);
  job->run();
  job->finish();
  CompareSearch(300);
}

TEST_F(LargeEpochTest, StandbyLeavesRelabellingToAJobThatKeepsLaterRemovals) {
  const std::vector<Update> puts = model.MakeUpdates(5000, 100);
  model.ApplyUpdates(puts, store);
  model.ApplyRandomSplice(kLargePieceCount, store);
  EXPECT_EQ(store.GetTierCount(), 2);
  const auto job = store.StartCompaction();
  ASSERT_TRUE(job && !store.IsRebuilding());
  job->run();
  for (const Update& put : std::span(puts).first(100)) {
    model.ApplyUpdates({Update::MakeDelete(put.link.id)}, store);
  }
  job->finish();
  EXPECT_EQ(store.GetTierCount(), 1);
  CompareSearch(3000);
}

TEST_F(LargeEpochTest, StandbySearchesWhileItsRelabellingJobRuns) {
  model.ApplyUpdates(model.MakeUpdates(5000, 100), store);
  model.ApplyRandomSplice(kLargePieceCount, store);
  const auto job = store.StartCompaction();
  ASSERT_TRUE(job && !store.IsRebuilding());
  std::future<void> result = std::async(std::launch::async, job->run);
  model.ApplyRandomSplice(kLargePieceCount, store);
  CompareSearch(300);
  result.get();
  job->finish();
  CompareSearch(300);
}

TEST_F(LargeEpochTest, StandbyWithoutJobsKeepsAtMostThreeLargeSplicesPending) {
  model.ApplyUpdates(model.MakeUpdates(5000, 100), store);
  for (int epoch = 0; epoch < 10; ++epoch) {
    model.ApplyRandomSplice(50'000, store);
    EXPECT_EQ(store.GetTierCount(), 1 + (epoch + 1) % 4);
  }
  CompareSearch(300);
}

TEST_F(LargeEpochTest, RebuildIndexesItsResult) {
  for (int round = 0; round < 2; ++round) model.ApplyUpdates(model.MakeUpdates(10'000, 100), store);
  const auto job = store.StartCompaction();
  ASSERT_TRUE(job && store.IsRebuilding());
  job->run();
  job->finish();
  EXPECT_TRUE(SearchesWithIndex());
  EXPECT_FALSE(store.StartCompaction());
}

TEST_F(LargeEpochTest, StandbyKeepsItsIndexAcrossRelabellings) {
  model.ApplyUpdates(model.MakeUpdates(20'000, 100), store);
  for (int epoch = 0; epoch < 200; ++epoch) {
    model.ApplyRandomSplice(40, store);
    FinishCompactions();
  }
  ASSERT_LE(kMinLinksPerPiece * CountPendingPieces(store.tiers()), store.GetLinkCount());
  EXPECT_TRUE(SearchesWithIndex());
  CompareSearch(30);
}

TEST_F(LargeEpochTest, SnapshotDelaysRebuildUntilItIsReleased) {
  model.ApplyUpdates(model.MakeUpdates(10'000, 100), store);
  auto snapshot = store.TakeSnapshot();
  model.ApplyUpdates(model.MakeUpdates(2000, 100), store);
  EXPECT_FALSE(store.StartCompaction());
  snapshot.reset();
  EXPECT_TRUE(store.StartCompaction());
  EXPECT_TRUE(store.IsRebuilding());
}

TEST_F(LargeEpochTest, SeveralThreadsMatchTheModel) {
  SetComputeThreadCount(4);
  for (int round = 0; round < 2; ++round) model.ApplyUpdates(model.MakeUpdates(60'000, 100), store);
  FinishCompactions();
  CompareSearch(3000);
  model.ApplyRandomSplice(10 * kLargePieceCount, store);
  CompareSearch(3000);
  model.ApplyRandomSplice(10, store);
  model.ApplyUpdates(model.MakeUpdates(30'000), store);
  CompareSearch(3000);
}

}  // namespace
}  // namespace spantree
