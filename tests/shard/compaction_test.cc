// Rebuilds in steps, and stores whose background jobs fall behind.
#include <gtest/gtest.h>

#include <set>

#include "graph/parallel_for.h"
#include "shard/link_store_model.h"
#include "shard/merge_policy.h"
#include "shard/segment_builder.h"
#include "shard/tier.h"

namespace spantree {
namespace {

constexpr uint32_t kTourLength = 1'000'000;
constexpr size_t kLinkCount = 90'000;

class CompactionTest : public testing::Test {
 protected:
  CompactionTest() {
    for (int batch = 0; batch < 2; ++batch) {
      model.ApplyUpdates(model.MakeUpdates(kLinkCount / 2, 100), store);
    }
    FinishCompactions();
  }

  void FinishCompactions() {
    while (const auto job = store.StartCompaction()) {
      job->run();
      job->finish();
    }
  }

  void CompareSearches() {
    const Fragments fragments = model.MakeFragments(300);
    const std::vector<Update> updates = model.MakeUpdates(100);
    const std::vector<CrossingLink> expected = model.Search(updates, fragments).certificate;
    EXPECT_EQ(store.Search(updates, fragments).certificate, expected);
    for (const SearchMode mode : {SearchMode::kIndex, SearchMode::kFlatScan}) {
      EXPECT_EQ(store.Fork()->Search(updates, fragments, mode).certificate, expected);
    }
  }

  std::set<std::shared_ptr<const LinkTable>> ListTables() const {
    std::set<std::shared_ptr<const LinkTable>> tables;
    for (const Tier& tier : store.tiers()) tables.insert(tier.segment().table);
    return tables;
  }

  // Runs a due rebuild, with a small epoch during each step. Returns the most links that a step
  // held twice.
  size_t RunRebuild() {
    size_t max_copied_count = 0;
    do {
      const auto job = store.StartCompaction();
      if (!job || !store.IsRebuilding()) {
        ADD_FAILURE() << "no rebuild step is due";
        break;
      }
      model.ApplyRandomSplice(10, store);
      model.ApplyUpdates(model.MakeUpdates(200), store);
      CompareSearches();
      job->run();
      const auto old_tables = ListTables();
      const size_t old_count = CountStoredLinks(store.tiers());
      job->finish();
      size_t copied_count = 0;
      for (const auto& table : ListTables()) {
        if (!old_tables.contains(table)) copied_count += table->links.size();
      }
      max_copied_count = std::max(max_copied_count, copied_count);
      // The step has freed the old parts that it copied.
      EXPECT_LT(CountStoredLinks(store.tiers()), old_count + kLinkCount / 5);
      CompareSearches();
    } while (store.IsRebuilding());
    EXPECT_EQ(store.GetLinkCount(), model.GetLinks().size());
    return max_copied_count;
  }

  // Commits epochs that are small enough for lazy relabelling.
  void AddPendingPieces(uint64_t piece_count) {
    constexpr size_t kPiecesPerEpoch = 100;
    for (size_t epoch = 0; epoch < piece_count / kPiecesPerEpoch; ++epoch) {
      store.Search({}, Fragments());
      const Splice splice = MakeRandomSplice(random, kTourLength, kPiecesPerEpoch);
      model.ApplySplice(splice, store);
    }
  }

  uint64_t CountPieces() const {
    uint64_t piece_count = 0;
    for (const Tier& tier : store.tiers()) piece_count += tier.splice().piece_count();
    return piece_count;
  }

  bool IsBaseIndexed() const { return store.tiers().front().segment().range_index != nullptr; }

  LinkStoreModel model{{.site_count = 4000,
                        .tour_length = kTourLength,
                        .link_id_count = 1 << 22,
                        .cost_count = 1000},
                       1};
  std::mt19937_64 random{1};
  LinkStore store;
};

TEST_F(CompactionTest, RebuildCopiesAtMostHalfOfTheLinksAtOnce) {
  // Each round moves the lightest links to the heaviest costs, so the parts must be rebalanced.
  for (int64_t round = 0; round < 5; ++round) {
    std::vector<Link> links = model.GetLinks();
    std::ranges::sort(links, IsLighter);
    std::vector<Update> updates;
    for (const Link& link : std::span(links).first(kLinkCount / 16)) {
      updates.push_back(Update::MakeReprice(link.id, Cost::FromKey(1000 + round)));
    }
    model.ApplyUpdates(updates, store);
    EXPECT_LT(RunRebuild(), store.GetLinkCount() * 6 / 10) << "round=" << round;
    EXPECT_TRUE(IsBaseIndexed());
    EXPECT_LE(store.GetTierCount(), 6);
  }
}

TEST_F(CompactionTest, RebuildHandlesPartsWithoutLiveLinks) {
  for (const int64_t min_kept_cost : {500, 1000}) {
    std::vector<Update> deletes;
    for (const Link& link : model.GetLinks()) {
      if (link.cost.key() < min_kept_cost) deletes.push_back(Update::MakeDelete(link.id));
    }
    model.ApplyUpdates(deletes, store);
    RunRebuild();
  }
  model.ApplyUpdates(model.MakeUpdates(1000, 100), store);
  FinishCompactions();
  CompareSearches();
}

TEST_F(CompactionTest, LateJobOmitsItsIndexesBeforeTheForegroundRelabels) {
  AddPendingPieces(kLinkCount / 7);
  const auto job = store.StartCompaction();
  ASSERT_TRUE(job && !store.IsRebuilding());
  AddPendingPieces(kLinkCount / 7);
  ASSERT_GT(CountPieces(), kLinkCount / 4);
  EXPECT_TRUE(IsBaseIndexed());
  job->run();
  job->finish();
  EXPECT_FALSE(IsBaseIndexed());
  EXPECT_LT(CountPieces(), kLinkCount / 6);
  CompareSearches();
  FinishCompactions();
  EXPECT_TRUE(IsBaseIndexed());
}

TEST_F(CompactionTest, JobOmitsItsIndexesOnceTheStoreIsEager) {
  AddPendingPieces(kLinkCount / 7);
  const auto job = store.StartCompaction();
  ASSERT_TRUE(job && !store.IsEager());
  model.ApplySplice(MakeRandomSplice(random, kTourLength, kLinkCount / 20), store);
  ASSERT_TRUE(store.IsEager());
  ASSERT_LT(CountPieces(), kLinkCount / 4);
  job->run();
  job->finish();
  EXPECT_FALSE(IsBaseIndexed());
  CompareSearches();
}

TEST_F(CompactionTest, ReindexingReplacesOnlyTheIndexThatHasLostTime) {
  const auto get_index = [&](size_t tier_index) {
    return store.tiers()[tier_index].segment().range_index;
  };
  AddPendingPieces(500);
  const uint64_t piece_count = CountPendingPieces(store.tiers());
  const std::array old_indexes = {get_index(0), get_index(1)};
  old_indexes[1]->AddDeadEntryCost(1'000'000'000);
  const auto job = store.StartCompaction();
  ASSERT_TRUE(job);
  model.ApplyUpdates(model.MakeUpdates(200), store);
  job->run();
  job->finish();
  EXPECT_EQ(get_index(0), old_indexes[0]);
  ASSERT_NE(get_index(1), nullptr);
  EXPECT_NE(get_index(1), old_indexes[1]);
  EXPECT_EQ(CountPendingPieces(store.tiers()), piece_count);
  CompareSearches();
}

TEST_F(CompactionTest, ReindexingIsDiscardedAfterAForegroundRelabelling) {
  store.tiers().front().segment().range_index->AddDeadEntryCost(1'000'000'000);
  const auto job = store.StartCompaction();
  ASSERT_TRUE(job);
  job->run();
  for (int epoch = 0; epoch < 100 && IsBaseIndexed(); ++epoch) AddPendingPieces(kLinkCount / 20);
  ASSERT_FALSE(IsBaseIndexed());
  job->finish();
  ASSERT_FALSE(IsBaseIndexed());
  CompareSearches();
}

TEST_F(CompactionTest, JobThatNeverRunsCannotHoldUnboundedSplices) {
  AddPendingPieces(kLinkCount / 7);
  const auto job = store.StartCompaction();
  ASSERT_TRUE(job);
  AddPendingPieces(kLinkCount / 2);
  EXPECT_LT(CountPieces(), kLinkCount / 3);
  CompareSearches();
}

TEST_F(CompactionTest, ForegroundMergesASmallShareOfTheBacklogAtOnce) {
  constexpr size_t kLinksPerEpoch = 20'000;
  constexpr size_t kEpochCount = 32;
  for (size_t epoch = 0; epoch < kEpochCount; ++epoch) {
    model.ApplyUpdates(model.MakeUpdates(kLinksPerEpoch, 100), store);
    ASSERT_LE(store.GetTierCount(), 20);
  }
  for (const Tier& tier : store.tiers()) {
    EXPECT_LE(tier.GetStoredCount(), kEpochCount * kLinksPerEpoch / 6);
  }
}

TEST(JobThreadCountTest, ReachesAllThreadsWhenTheNextJobIsDue) {
  constexpr uint64_t kPieceCount = kLinkCount / kMinLinksPerPiece;
  SetComputeThreadCount(8);
  EXPECT_EQ(ChooseJobThreadCount(GetRelativeBacklog(kPieceCount / 4, 0, kLinkCount)), 1);
  EXPECT_EQ(ChooseJobThreadCount(GetRelativeBacklog(kPieceCount, 0, kLinkCount)), 8);
  EXPECT_EQ(ChooseJobThreadCount(GetRelativeBacklog(0, kLinkCount / 10, kLinkCount)), 8);
  SetComputeThreadCount(1);
}

TEST(BasePartsTest, HaveAllLinksInOrderAndTheirIndexes) {
  LinkBlock links(kLinkCount);
  for (uint64_t id = 0; id < links.size(); ++id) {
    links[id] = {LinkId(id), SiteId(id), SiteId(id + 1), Cost::FromKey(static_cast<int64_t>(id))};
  }
  std::vector<Segment> parts = BuildUnlabelledParts({links});
  for (const Segment& part : parts) {
    std::ranges::transform(part.links(), part.labels->begin(), [](const Link& link) {
      return Label{TourPosition(link.site_a.value + 1), TourPosition(link.site_b.value + 1)};
    });
  }
  IndexParts(parts);
  LinkStore store(std::move(parts));
  EXPECT_EQ(store.GetTierCount(), 3);
  EXPECT_FALSE(store.StartCompaction());
  for (const uint32_t id : {0, 29'999, 30'000, 89'999}) {
    EXPECT_EQ(store.FindLinks(std::array{LinkId(id)}), std::vector{links[id]});
    const SearchResult result = store.Search(
        {}, {StepFunction({{0, 0}, {id + 2, 1}, {kLinkCount + 2, 0}}), 2, kLinkCount + 2});
    EXPECT_EQ(result.certificate, (std::vector<CrossingLink>{{links[id], 0, 1}}));
    EXPECT_LT(result.examined_count, 1000);
  }
}

}  // namespace
}  // namespace spantree
