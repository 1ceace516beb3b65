#include "forest/forest.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "forest/delta.h"
#include "forest/epoch.h"
#include "forest/forest_fixture.h"
#include "forest/link_ends.h"
#include "forest/tree_path.h"

namespace spantree {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

PathMaxResult FindPathMax(const ForestView& view, uint64_t site_a, uint64_t site_b) {
  const std::vector<Query> queries = {PathMaxQuery{SiteId(site_a), SiteId(site_b)}};
  return std::get<PathMaxResult>(view.AnswerQueries(queries).results.at(0));
}

TEST_F(ForestTest, AnswersQueriesWhenEmpty) {
  const std::vector<Query> queries = {TotalQuery(), InTreeQuery(), PathMaxQuery()};
  EXPECT_THAT(forest->GetView()->AnswerQueries(queries).results,
              ElementsAre(TreeSummary(), InTreeResult(), PathMaxResult()));
}

TEST_F(ForestTest, AdvancesEpochAndTourHashWithoutChanges) {
  const uint64_t old_hash = forest->GetView()->GetTourHash();
  RunEpoch({});
  const uint64_t first_hash = forest->GetView()->GetTourHash();
  EXPECT_EQ(RunEpoch({Update::MakeDelete(LinkId(1))}).splice.piece_count(), 1U);
  EXPECT_EQ(forest->GetView()->GetEpoch(), Epoch(2));
  EXPECT_NE(first_hash, old_hash);
  EXPECT_NE(forest->GetView()->GetTourHash(), first_hash);
}

TEST_F(ForestTest, DistinguishesEqualDisconnectedAndUnknownSites) {
  PutLinks({MakeLink(1, 1, 2, -5), MakeLink(2, 3, 4, 0), MakeLink(3, 5, 5, 1)});
  const ForestView& view = *forest->GetView();
  EXPECT_EQ(FindPathMax(view, 2, 1), (PathMaxResult{true, MakeLink(1, 1, 2, -5)}));
  EXPECT_EQ(FindPathMax(view, 1, 1), (PathMaxResult{true, std::nullopt}));
  EXPECT_EQ(FindPathMax(view, 1, 3), PathMaxResult());
  EXPECT_EQ(FindPathMax(view, 5, 5), PathMaxResult());
  EXPECT_EQ(FindPathMax(view, 1, 9), PathMaxResult());
}

TEST_F(ForestTest, ListsPathUpToTheLinkLimit) {
  PutPath(3000);
  const PathQuery query{SiteId(2500), SiteId(500)};
  TreePath expected{.connected = true};
  for (uint64_t id = 2499; id >= 500; --id) expected.links.push_back(MakeLink(id, id, id + 1, 10));
  EXPECT_EQ(FindTreePath(*forest->GetView(), query, 2000), expected);
  EXPECT_EQ(FindTreePath(*forest->GetView(), query, 1999), std::nullopt);
}

TEST_F(ForestTest, RepricesReselectedLinksWithoutSplice) {
  PutLinks({MakeLink(1, 1, 2, 1), MakeLink(2, 2, 3, 5), MakeLink(3, 1, 3, 9)});
  const AppliedDelta applied = RunEpoch({Update::MakeReprice(LinkId(1), Cost::FromDecimal(8)),
                                         Update::MakeReprice(LinkId(2), Cost::FromDecimal(2))});
  EXPECT_EQ(applied.splice.piece_count(), 1U);
  EXPECT_EQ(applied.change.removed.size(), 2U);
}

TEST_F(ForestTest, RecomputesCachedMaximumWhenLinkMovesAtEqualCost) {
  PutPath(400);
  PutLinks({MakeLink(5, 5, 6, 9), MakeLink(1000, 100, 1000, 1)});
  EXPECT_EQ(FindPathMax(*forest->GetView(), 1000, 0).link->id, LinkId(99));
  PutLinks({MakeLink(1000, 50, 1000, 1)});
  EXPECT_EQ(FindPathMax(*forest->GetView(), 1000, 0).link->id, LinkId(49));
}

TEST_F(ForestTest, MergesTheLastChangeOnceForConcurrentReaders) {
  PutPath(4000);
  PutLinks({MakeLink(5000, 3, 20, 1)});
  forest->ApplyDelta(PlanEpoch({Update::MakePut(MakeLink(5001, 20, 90, 2))}), Version(4002));
  const std::shared_ptr<const ForestView> view = forest->GetView();
  const auto check_path = [&] { EXPECT_EQ(FindPathMax(*view, 3, 90).link->id, LinkId(5001)); };
  const std::jthread reader(check_path);
  check_path();
  EXPECT_EQ(view->lookup_tree().layers.size(), 2U);
  EXPECT_EQ(view->GetIndexedTree().layers.size(), 1U);
}

TEST_F(ForestTest, ReclaimsSitesWithoutLinks) {
  PutPath(2);
  RunEpoch({Update::MakeDelete(LinkId(0))});
  EXPECT_THAT(forest->GetView()->GetPositions(std::array{SiteId(0)}), ElementsAre(TourPosition()));
  EXPECT_EQ(forest->GetView()->GetTourLength(), 7U);
  RunEpoch({Update::MakePut(MakeLink(1, 1, 1, 10))});
  EXPECT_EQ(forest->GetView()->GetTourLength(), 1U);
}

// Both counts include the two pieces before and after the part of the tour that moves.
TEST_F(ForestTest, SplicesLeavesWithFewPieces) {
  PutPath(20);
  EXPECT_EQ(PutLinks({MakeLink(100, 5, 100, 50)}).splice.piece_count(), 3U);
  EXPECT_EQ(PutLinks({MakeLink(101, 15, 100, 40)}).splice.piece_count(), 4U);
}

TEST_F(ForestTest, RejectsDeltaOfAnotherEpochAndStaysUnchanged) {
  const std::string delta = PlanEpoch({Update::MakePut(MakeLink(1, 1, 2, 1))});
  forest->ApplyDelta(delta, Version(1));
  EXPECT_THAT([&] { forest->ApplyDelta(delta, Version(2)); },
              ThrowsMessage<InvariantViolation>(HasSubstr("base_tour_hash")));
  EXPECT_EQ(forest->GetView()->GetEpoch(), Epoch(1));
}

TEST_F(ForestTest, RejectsDeltaThatYieldsNoTree) {
  PutPath(4);
  const Delta delta = {.base_tour_hash = forest->GetView()->GetTourHash(),
                       .removed_links = {LinkId(3)},
                       .added_links = LabelLinks(forest->GetView()->GetIndexedTree(),
                                                 std::array{MakeLink(9, 0, 2, 1)})};
  EXPECT_THAT([&] { forest->ApplyDelta(EncodeDelta(delta), Version(5)); },
              ThrowsMessage<InvariantViolation>(HasSubstr("yields no tree")));
}

TEST_F(ForestTest, RejectsDeltaThatRemovesALinkTwice) {
  PutPath(4);
  const Delta delta = {.base_tour_hash = forest->GetView()->GetTourHash(),
                       .removed_links = {LinkId(3), LinkId(3)}};
  EXPECT_THAT([&] { forest->ApplyDelta(EncodeDelta(delta), Version(5)); },
              ThrowsMessage<InvariantViolation>(HasSubstr("removed twice")));
}

TEST_F(ForestTest, RejectsCertificateWithWrongLabel) {
  PutPath(4);
  const EpochCuts cuts = FindCuts(*forest->GetView(), std::array{Update::MakeDelete(LinkId(3))});
  Candidates candidates = {.crossing = LabelLinks(forest->GetView()->GetIndexedTree(),
                                                  std::array{MakeLink(9, 0, 2, 20)})};
  candidates.crossing[0].positions[1] = forest->GetView()->GetPositions(std::array{SiteId(4)})[0];
  EXPECT_THAT([&] { PlanDelta(*forest->GetView(), cuts, candidates); },
              ThrowsMessage<InvariantViolation>(HasSubstr("mislabelled certificate")));
}

TEST_F(ForestTest, KeepsCheaperTreeLinkThatItsOldCostWouldEvict) {
  PutLinks({MakeLink(1, 1, 2, 9), MakeLink(2, 2, 3, 5), MakeLink(3, 3, 4, 7)});
  const AppliedDelta applied = RunEpoch({Update::MakeReprice(LinkId(1), Cost::FromDecimal(1)),
                                         Update::MakePut(MakeLink(4, 1, 4, 6))});
  EXPECT_THAT(applied.change.removed, testing::Contains(MakeLink(3, 3, 4, 7)));
}

TEST_F(ForestTest, DefersRebuildWhileTheRetiredBaseIsInUseWithoutAReservation) {
  PutPath(400);
  int64_t cost = 10;
  const auto count_epochs_until_rebuild = [&] {
    const BaseTree* base = forest->GetView()->GetIndexedTree().base.get();
    size_t epoch_count = 0;
    for (; forest->GetView()->GetIndexedTree().base.get() == base; ++epoch_count) {
      RunEpoch({Update::MakeReprice(LinkId(epoch_count), Cost::FromDecimal(--cost))});
      if (const std::optional<BackgroundJob> job = forest->StartCompaction()) {
        job->run();
        job->finish();
      }
    }
    return epoch_count;
  };
  count_epochs_until_rebuild();
  const size_t usual_epoch_count = count_epochs_until_rebuild();
  RunDueJobs();
  const std::shared_ptr<const ForestView> exported_view = forest->GetView();
  count_epochs_until_rebuild();
  EXPECT_GT(count_epochs_until_rebuild(), usual_epoch_count * 5 / 4);

  RunDueJobs();
  const std::shared_ptr<const ForestView> snapshot = forest->GetView()->CreateReservedView();
  count_epochs_until_rebuild();
  EXPECT_LT(count_epochs_until_rebuild(), usual_epoch_count * 5 / 4);
}

TEST_F(ForestTest, AnswersAndAdvancesBetweenTheTwoJobsOfARebuild) {
  PutPath(4000);
  RunDueJobs();
  PutLinks({MakeLink(5000, 3, 20, 1), MakeLink(5001, 100, 9000, 11)});
  for (uint64_t id = 0; id < 10; ++id) PutLinks({MakeLink(6000 + id, 200 * id + 300, 3999, 2)});
  std::shared_ptr<const ForestView> old_view = forest->GetView();
  const std::optional<BackgroundJob> base_job = forest->StartCompaction(/*is_idle=*/true);
  ASSERT_TRUE(base_job);
  base_job->run();
  base_job->finish();
  EXPECT_FALSE(forest->GetView()->SharesBaseWith(*old_view));
  EXPECT_EQ(forest->GetView()->GetIndexedTree().path_index, old_view->GetIndexedTree().path_index);
  EXPECT_FALSE(forest->StartCompaction()) << "old_view still has the retired base";
  old_view.reset();

  const std::optional<BackgroundJob> index_job = forest->StartCompaction();
  ASSERT_TRUE(index_job);
  index_job->run();
  PutLinks({MakeLink(5002, 4, 21, 2), MakeLink(5003, 9000, 2000, 3)});
  const auto expect_path_maxima = [&] {
    EXPECT_EQ(FindPathMax(*forest->GetView(), 3, 20).link->id, LinkId(5000));
    EXPECT_EQ(FindPathMax(*forest->GetView(), 300, 500).link->id, LinkId(6001));
    EXPECT_EQ(FindPathMax(*forest->GetView(), 9000, 2000).link->id, LinkId(5003));
  };
  expect_path_maxima();
  index_job->finish();
  EXPECT_THAT(forest->GetView()->GetIndexedTree().absorbed_layers, IsEmpty());
  expect_path_maxima();
}

TEST_F(ForestTest, CountsTheBytesThatOnlyAnOldViewRetains) {
  constexpr uint64_t kLinkCount = 4000;
  PutPath(kLinkCount);
  RunDueJobs();
  const std::shared_ptr<const ForestView> old_view = forest->GetView();
  for (uint64_t id = 0; id < 10; ++id) PutLinks({MakeLink(6000 + id, 200 * id, 3999, 2)});
  EXPECT_EQ(old_view->CountBytesNotIn(*forest->GetView()), 0);
  EXPECT_GT(forest->GetView()->CountBytesNotIn(*old_view), 10 * sizeof(TreeLink));
  forest = Forest::Build(model.tree(), Epoch(1), Version(1));
  EXPECT_THAT(old_view->CountBytesNotIn(*forest->GetView()) / kLinkCount,
              testing::AllOf(testing::Ge(50), testing::Le(70)));
}

TEST_F(ForestTest, MergesTheLayersAboveARebuildBeforeOrAfterItFinishes) {
  PutPath(4000);
  uint64_t link_id = 5000;
  const auto put_links_until_job = [&](bool is_idle) {
    while (true) {
      ++link_id;
      PutLinks({MakeLink(link_id, link_id * 7 % 4000, link_id * 13 % 4000, -1)});
      const std::optional<BackgroundJob> job = forest->StartCompaction(is_idle);
      if (!job) continue;
      job->run();
      if (forest->IsRebuilding()) return *job;
      job->finish();
    }
  };
  for (const size_t first_index : {0, 1}) {
    const std::array jobs = {put_links_until_job(true), put_links_until_job(false)};
    jobs[first_index].finish();
    jobs[1 - first_index].finish();
    EXPECT_EQ(forest->GetView()->GetIndexedTree().layers.size(), 1U);
    EXPECT_EQ(ReadSortedLinks(*forest->GetView()), model.tree());
  }
}

TEST_F(ForestTest, InstallsTheMergedLayersOfARebuildBeforeItBuildsTheBase) {
  for (const bool finishes_second_job_first : {false, true}) {
    forest = std::make_unique<Forest>();
    model = {};
    PutPath(4000);
    RunDueJobs();
    uint64_t link_id = 5000;
    const auto put_link = [&] {
      ++link_id;
      PutLinks({MakeLink(link_id, link_id * 7 % 4000, link_id * 13 % 4000, -1)});
    };
    const auto get_tree = [&] { return forest->GetView()->GetIndexedTree(); };
    const auto put_links_until_job = [&] {
      std::optional<BackgroundJob> job;
      for (; !job; job = forest->StartCompaction()) put_link();
      job->run();
      return *job;
    };
    while (get_tree().layers.size() < 2) {
      put_link();
      RunDueJobs();
    }
    const BaseTree* const old_base = get_tree().base.get();
    const std::optional<BackgroundJob> merge_job = forest->StartCompaction(/*is_idle=*/true);
    ASSERT_TRUE(merge_job && forest->IsRebuilding());
    merge_job->run();
    const BackgroundJob second_job = put_links_until_job();
    if (finishes_second_job_first) second_job.finish();
    const size_t layer_count = get_tree().layers.size();
    merge_job->finish();
    EXPECT_EQ(get_tree().base.get(), old_base);
    EXPECT_EQ(get_tree().layers.size(), layer_count - 1);

    const std::optional<BackgroundJob> base_job = forest->StartCompaction();
    ASSERT_TRUE(base_job && forest->IsRebuilding());
    base_job->run();
    base_job->finish();
    if (!finishes_second_job_first) second_job.finish();
    EXPECT_EQ(get_tree().absorbed_layers.size(), 1U);
    EXPECT_EQ(get_tree().layers.size(), 1U);
    for (int count = 0; count < 20; ++count) put_link();
  }
}

TEST_F(ForestTest, AppliesABatchOfDeltasLikeSingleOnes) {
  PutPath(2000);
  RunDueJobs();
  Forest replica(forest->GetView());
  std::mt19937_64 random(1);
  std::vector<std::string> payloads;
  std::vector<std::shared_ptr<const ForestView>> views;
  for (uint64_t index = 0; index < 40; ++index) {
    std::vector<Update> updates;
    for (uint64_t count = index % 3 * 4; count > 0; --count) {
      updates.push_back(Update::MakeDelete(LinkId(random() % 2000)));
      updates.push_back(Update::MakePut(
          MakeLink(1900 + random() % 200, random() % 2100, random() % 2100, random() % 20)));
    }
    payloads.push_back(PlanEpoch(updates));
    forest->ApplyDelta(payloads.back(), Version(2001 + index));
    views.push_back(forest->GetView());
  }
  std::vector<Forest::EncodedDelta> deltas;
  deltas.reserve(payloads.size());
  for (const std::string& payload : payloads) {
    deltas.push_back({payload, Version(2001 + deltas.size())});
  }
  std::vector<Query> queries;
  std::vector<SiteId> sites;
  for (uint64_t site = 0; site < 2100; ++site) {
    queries.emplace_back(PathMaxQuery{SiteId(site), SiteId((site + 30) % 2100)});
    sites.emplace_back(site);
  }
  std::vector<std::shared_ptr<const ForestView>> batch_views;
  replica.ApplyDeltas(deltas,
                      [&](const AppliedDelta&, const auto& view) { batch_views.push_back(view); });
  ASSERT_EQ(batch_views.size(), views.size());
  EXPECT_FALSE(batch_views[20]->IsIndexed());
  for (size_t index = 0; index < views.size(); ++index) {
    ASSERT_EQ(batch_views[index]->GetTourHash(), views[index]->GetTourHash());
    ASSERT_EQ(batch_views[index]->GetPositions(sites), views[index]->GetPositions(sites));
    ASSERT_EQ(batch_views[index]->AnswerQueries(queries).results,
              views[index]->AnswerQueries(queries).results);
  }
  EXPECT_EQ(ReadSortedLinks(*replica.GetView()), model.tree());
}

TEST_F(ForestTest, RebuildsEarlierWhenIdle) {
  PutPath(400);
  forest = Forest::Build(model.tree(), Epoch(1), forest->GetView()->GetVersion());
  PutLinks({MakeLink(1000, 3, 20, -1)});
  EXPECT_FALSE(forest->StartCompaction());
  EXPECT_TRUE(forest->StartCompaction(/*is_idle=*/true));
  EXPECT_TRUE(forest->IsRebuilding());
}

TEST_F(ForestTest, CheckpointRetainsNoDirectoriesOrPathIndex) {
  PutPath(400);
  RunDueJobs();
  PutLinks({MakeLink(1000, 3, 20, -1)});
  std::shared_ptr<const ForestView> view = std::exchange(forest, nullptr)->GetView();
  const std::vector<std::string> expected_blocks = WriteCheckpoint(*view);
  const std::weak_ptr base = view->lookup_tree().base;
  const std::weak_ptr path_index = view->lookup_tree().path_index;
  std::vector<std::string> blocks;
  ForestView::WriteBlocks(std::move(view), [&](std::string_view block) {
    EXPECT_TRUE(base.expired() && path_index.expired());
    blocks.emplace_back(block);
  });
  EXPECT_EQ(blocks, expected_blocks);
}

TEST_F(ForestTest, RejectsDamagedCheckpoints) {
  PutPath(4);
  const std::vector<std::string> blocks = WriteCheckpoint(*forest->GetView());
  const auto expect_rejection = [](const std::vector<std::string>& damaged, const char* message) {
    EXPECT_THAT([&] { RestoreCheckpoint(damaged); },
                ThrowsMessage<InvariantViolation>(HasSubstr(message)));
  };
  expect_rejection({blocks.begin(), blocks.end() - 1}, "truncated");
  std::vector<std::string> damaged = blocks;
  damaged.push_back(blocks.back());
  expect_rejection(damaged, "trailing blocks");
  damaged[0][0] = 99;
  expect_rejection(damaged, "format_version=99");
}

TEST_F(ForestTest, BoundsLayersWithoutBackgroundJobs) {
  PutPath(400);
  size_t max_layer_count = 0;
  const auto first_base = forest->GetView()->GetIndexedTree().base;
  for (uint64_t id = 0; id < 600; ++id) {
    PutLinks({MakeLink(1000 + id, id % 400, id * 7 % 400, -static_cast<int64_t>(id))});
    max_layer_count = std::max(max_layer_count, forest->GetView()->GetIndexedTree().layers.size());
  }
  EXPECT_THAT(max_layer_count, testing::AllOf(testing::Ge(2U), testing::Le(6U)));
  EXPECT_NE(forest->GetView()->GetIndexedTree().base, first_base);
}

TEST_F(ForestTest, SmallEpochAfterBurstSharesTheLargeLayer) {
  PutPath(5000);
  std::vector<Update> burst(700);
  for (int64_t cost = 9; cost > 0; --cost) {
    for (size_t id = 0; id < burst.size(); ++id) {
      burst[id] = Update::MakeReprice(LinkId(id), Cost::FromDecimal(cost));
    }
    RunEpoch(burst);
  }
  const auto large_layer = forest->GetView()->GetIndexedTree().layers.back();
  PutLinks({MakeLink(9000, 1, 9000, 1)});
  EXPECT_THAT(forest->GetView()->GetIndexedTree().layers, testing::Contains(large_layer));
}

TEST_F(ForestTest, RunsOneJobAtATimeWhichMayOutliveTheForest) {
  PutPath(30);
  const std::optional<BackgroundJob> job = forest->StartCompaction();
  ASSERT_TRUE(job);
  EXPECT_FALSE(forest->StartCompaction());
  const std::shared_ptr<const ForestView> view = forest->GetView();
  forest.reset();
  job->run();
  EXPECT_EQ(ReadSortedLinks(*view), model.tree());
}

TEST_F(ForestTest, InstallsConcurrentJobUnderLaterEpochs) {
  PutPath(30);
  const std::optional<BackgroundJob> job = forest->StartCompaction();
  ASSERT_TRUE(job);
  std::thread worker(job->run);
  PutLinks({MakeLink(100, 3, 20, 1)});
  worker.join();
  job->finish();
  EXPECT_EQ(forest->GetView()->GetIndexedTree().base->nodes().size(), 32U);
  EXPECT_EQ(FindPathMax(*forest->GetView(), 3, 20).link, MakeLink(100, 3, 20, 1));
  EXPECT_EQ(ReadSortedLinks(*forest->GetView()), model.tree());
}

TEST(ForestBuildTest, DependsOnlyOnTheSetOfLinks) {
  std::mt19937_64 random(1);
  std::vector<Link> links;
  for (uint64_t site = 1; site < 500; ++site) {
    if (site % 50 != 0) links.push_back(MakeLink(site, site, random() % site, random() % 5));
  }
  const auto first = Forest::Build(links, Epoch(7), Version(70))->GetView();
  std::ranges::shuffle(links, random);
  const auto second = Forest::Build(links, Epoch(7), Version(70))->GetView();
  EXPECT_EQ(WriteCheckpoint(*first), WriteCheckpoint(*second));
  EXPECT_EQ(first->GetEpoch(), Epoch(7));
  EXPECT_EQ(first->GetVersion(), Version(70));
  std::ranges::sort(links, IsLighter);
  EXPECT_EQ(ReadSortedLinks(*first), links);
  EXPECT_THAT(ReadSortedLinks(*Forest::Build({}, Epoch(1), Version(1))->GetView()), IsEmpty());
}

TEST(ForestBuildTest, RejectsCycle) {
  EXPECT_THAT([] { Forest::Build({MakeLink(1, 1, 2, 1), MakeLink(2, 2, 1, 1)}, {}, {}); },
              ThrowsMessage<InvariantViolation>(HasSubstr("cycle")));
}

TEST(ForestBuildTest, HandlesLongPathAndLargeHub) {
  constexpr int64_t kCount = 300'000;
  std::vector<Link> links;
  for (int64_t index = 1; index <= kCount; ++index) {
    links.push_back(MakeLink(index, index - 1, index, index));
    links.push_back(MakeLink(kCount + index, 0, kCount + index, -index));
  }
  const auto built = Forest::Build(links, Epoch(1), Version(1))->GetView();
  const auto view = RestoreCheckpoint(WriteCheckpoint(*built))->GetView();
  EXPECT_EQ(FindPathMax(*view, 2 * kCount, kCount).link->id, LinkId(kCount));
  EXPECT_EQ(FindPathMax(*view, 2 * kCount, kCount + 7).link->id, LinkId(kCount + 7));
  EXPECT_EQ(view->GetTourHash(), built->GetTourHash());
}

}  // namespace
}  // namespace spantree
