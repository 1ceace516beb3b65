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

// Stored deltas name sites by their positions, so the same deltas must always yield the same tour.
TEST(ThreadCountTest, TourEqualsThatOfRelease010) {
  EXPECT_EQ(RunEpochs(3).position_hash, 3050585530168542727U);
}

}  // namespace
}  // namespace spantree
