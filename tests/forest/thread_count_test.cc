// Epochs on one thread and on several, with tasks that are small enough for every parallel path.
#include <gtest/gtest.h>

#include <random>

#include "forest/epoch.h"
#include "forest/graph_model.h"
#include "forest/link_ends.h"
#include "graph/small_tasks.h"

namespace spantree {
namespace {

constexpr uint64_t kSiteCount = 6000;

struct Outcome {
  std::vector<std::string> outputs;  // Every delta, then the blocks of the final checkpoint.
  std::vector<QueryResult> answers;
  uint64_t position_hash = 0;  // Of sites after every epoch.

  bool operator==(const Outcome&) const = default;
};

// Links that leave the tree are forgotten, so no shards are needed.
Outcome RunEpochs(size_t thread_count) {
  const SmallTasks small_tasks(thread_count, 8);
  std::mt19937_64 random(1);
  uint64_t link_count = 0;
  const auto draw_link = [&] {
    return Link{LinkId(link_count++), SiteId(random() % kSiteCount), SiteId(random() % kSiteCount),
                Cost::FromDecimal(static_cast<int64_t>(random() % 10'000))};
  };
  Forest forest;
  Outcome outcome;
  auto& [outputs, answers, position_hash] = outcome;
  for (uint64_t epoch = 0; epoch < 8; ++epoch) {
    std::vector<Update> deletes(epoch == 0 ? 0 : 500);
    for (Update& update : deletes) update = Update::MakeDelete(LinkId(random() % link_count));
    std::vector<Link> links(epoch == 0 ? kSiteCount : 500);
    std::ranges::generate(links, draw_link);

    const std::shared_ptr<const ForestView> view = forest.GetView();
    const EpochCuts cuts = FindCuts(*view, deletes);
    Candidates candidates;
    ClassifyLinks(*view, cuts, links, candidates);
    forest.ApplyDelta(outputs.emplace_back(PlanDelta(*view, cuts, candidates)), Version(epoch));
    if (const auto job = epoch % 4 == 0 ? forest.StartCompaction() : std::nullopt) {
      job->run();
      job->finish();
    }
    std::vector<Query> queries;
    queries.reserve(links.size());
    for (const Link& link : links) queries.emplace_back(PathMaxQuery{link.site_a, link.site_b});
    std::ranges::copy(forest.GetView()->AnswerQueries(queries).results,
                      std::back_inserter(answers));
    for (const TourPosition position :
         FindEndPositions(forest.GetView()->GetIndexedTree(), links)) {
      position_hash = MixBits(position_hash + position.value);
    }
  }
  std::ranges::copy(WriteCheckpoint(*forest.GetView()), std::back_inserter(outputs));
  return outcome;
}

TEST(ThreadCountTest, DoesNotChangeResults) { EXPECT_TRUE(RunEpochs(1) == RunEpochs(4)); }

// A hub has its children in many ranges of a level, and a path with decreasing or increasing costs
// is one cluster that spans many.
TEST(ThreadCountTest, PathIndexOfHubsAndLongClustersFindsPathMaxima) {
  constexpr uint64_t kLinkCount = 3000;
  const SmallTasks small_tasks(4, 8);
  std::mt19937_64 random(1);
  for (const int64_t cost_step : {-1, 0, 1}) {
    std::vector<Link> links;
    std::vector<uint64_t> parents = {0};
    for (uint64_t site = 1; site <= kLinkCount; ++site) {
      parents.push_back(site % 1000 < 800 ? site - 1 : site - site % 1000);
      const auto cost = static_cast<int64_t>(cost_step == 0 ? random() % 50 : cost_step * site);
      links.push_back({LinkId(site), SiteId(site), SiteId(parents[site]), Cost::FromDecimal(cost)});
    }
    const std::unique_ptr<Forest> forest = Forest::Build(links, Epoch(1), Version(1));
    for (int query = 0; query < 200; ++query) {
      const uint64_t site_a = random() % kLinkCount;
      const uint64_t site_b = site_a + 1 + random() % (kLinkCount - site_a);
      Link expected = links[site_b - 1];
      for (uint64_t low = site_a, high = site_b; low != high;) {
        expected = std::max(expected, links[high - 1], IsLighter);
        high = parents[high];
        if (high < low) std::swap(low, high);
      }
      const std::array<Query, 1> queries = {PathMaxQuery{SiteId(site_a), SiteId(site_b)}};
      const QueryResults answers = forest->GetView()->AnswerQueries(queries);
      ASSERT_EQ(std::get<PathMaxResult>(answers.results[0]).link, expected);
    }
  }
}

// Stored deltas name sites by their positions, so the same deltas must always yield the same tour.
TEST(ThreadCountTest, TourEqualsThatOfRelease010) {
  EXPECT_EQ(RunEpochs(3).position_hash, 3050585530168542727U);
}

}  // namespace
}  // namespace spantree
