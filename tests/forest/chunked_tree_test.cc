// Seeded epochs on trees with thousands of chunks, compared with GraphModel. Links that leave the
// tree are forgotten, so no shards are needed.
#include <gtest/gtest.h>

#include <mutex>
#include <random>
#include <thread>

#include "forest/epoch.h"
#include "forest/graph_model.h"
#include "graph/small_tasks.h"

namespace spantree {
namespace {

enum class Shape : uint8_t { kRandom, kPath, kCaterpillar, kHubs, kComponents };

struct TreeOptions {
  std::string name;
  Shape shape;
  uint64_t site_count = 16'000;  // More than 16 groups, so the table has a second level.
  int64_t min_cost = -500'000;
  uint64_t cost_count = 1'000'000;
  size_t thread_count = 1;
};

void PrintTo(const TreeOptions& options, std::ostream* stream) { *stream << options.name; }

// A view with what it must return for as long as it exists.
struct Snapshot {
  void CheckQueries() const {
    EXPECT_EQ(view->AnswerQueries(queries).results, answers) << "epoch=" << view->GetEpoch();
    EXPECT_EQ(view->GetPositions(sites), positions) << "epoch=" << view->GetEpoch();
  }
  void CheckScans() const {
    EXPECT_EQ(ReadSortedLinks(*view, 1000), links) << "epoch=" << view->GetEpoch();
    EXPECT_TRUE(WriteCheckpoint(*view) == checkpoint) << "epoch=" << view->GetEpoch();
  }

  std::shared_ptr<const ForestView> view;
  std::vector<Link> links;
  std::vector<Query> queries;
  std::vector<QueryResult> answers;
  std::vector<SiteId> sites;
  std::vector<TourPosition> positions;
  std::vector<std::string> checkpoint;
};

class ChunkedTreeTest : public testing::TestWithParam<TreeOptions> {
 protected:
  ChunkedTreeTest() {
    std::vector<Update> puts;
    for (uint64_t site = 1; site < GetParam().site_count; ++site) {
      if (GetParam().shape != Shape::kComponents || site % 4 != 0) {
        puts.push_back(Update::MakePut(DrawLink(site)));
      }
    }
    model.ApplyUpdates(puts);
    forest = Forest::Build(model.tree(), {}, {});
  }

  Cost DrawCost() {
    return Cost::FromDecimal(GetParam().min_cost +
                             static_cast<int64_t>(random() % GetParam().cost_count));
  }

  // A link from `site` to a lower one.
  Link DrawLink(uint64_t site) {
    const std::array parents = {random() % site, site - 1, site - 1 - (site - 1) % 8,
                                random() % std::min<uint64_t>(site, 3), site - 1};
    return {LinkId(link_count++), SiteId(site),
            SiteId(parents[static_cast<size_t>(GetParam().shape)]), DrawCost()};
  }

  // Includes sites that the tree lacks.
  SiteId DrawSite() { return SiteId(1 + random() % (GetParam().site_count * 21 / 20)); }

  std::vector<Update> DrawUpdates() {
    std::vector<Update> updates(std::array{1, 4, 30, 300, 3000}[random() % 5]);
    for (Update& update : updates) {
      const Link& link = model.tree()[random() % model.tree().size()];
      const std::array choices = {
          Update::MakeDelete(link.id), Update::MakeReprice(link.id, DrawCost()),
          Update::MakePut({link.id, link.site_a, DrawSite(), link.cost}),
          Update::MakePut(DrawLink(DrawSite().value)),
          Update::MakePut({LinkId(link_count++), DrawSite(), DrawSite(), DrawCost()})};
      update = choices[random() % choices.size()];
    }
    return updates;
  }

  std::string PlanEpoch(const std::vector<Update>& updates) const {
    std::map<LinkId, std::optional<Link>> states;
    for (const Update& update : updates) {
      const LinkId id = update.link.id;
      ApplyUpdate(update, states.try_emplace(id, model.FindLink(id)).first->second);
    }
    std::vector<Link> changed_links;
    for (const auto& [id, link] : states) {
      const Change change = ClassifyChange(model.FindLink(id), link);
      if (change == Change::kCheaper || change == Change::kNewSites) changed_links.push_back(*link);
    }
    const ForestView& view = *forest->GetView();
    const EpochCuts cuts = FindCuts(view, updates);
    Candidates candidates;
    ClassifyLinks(view, cuts, changed_links, candidates);
    return PlanDelta(view, cuts, std::move(candidates));
  }

  // They must equal those in the chunks.
  void CheckLookupsBeforeIndexing(const std::vector<Update>& last_updates) {
    const ForestView& view = *forest->GetView();
    std::vector<Update> updates = DrawUpdates();
    updates.insert(updates.end(), last_updates.rbegin(), last_updates.rend());
    std::vector<Query> queries;
    queries.reserve(updates.size());
    for (const Update& update : updates) queries.emplace_back(InTreeQuery{update.link.id});
    std::vector<SiteId> sites(GetParam().site_count * 21 / 20);
    for (size_t site = 0; site < sites.size(); ++site) sites[site] = SiteId(site);
    const auto look_up_all = [&] {
      std::vector<std::tuple<Link, std::array<TourPosition, 2>, std::array<TourPosition, 2>>> links;
      const EpochCuts cuts = FindCuts(view, updates);
      for (const auto* list : {&cuts.links, &cuts.cheaper_links}) {
        for (const auto& [link, positions, tokens] : *list) {
          links.emplace_back(link, positions, tokens);
        }
      }
      return std::tuple(links, view.AnswerQueries(queries).results, view.GetPositions(sites));
    };
    const bool was_indexed = view.IsIndexed();  // Only after a delta without changes.
    const auto results = look_up_all();
    EXPECT_EQ(view.IsIndexed(), was_indexed);
    const std::jthread writer([&] { view.GetIndexedTree(); });
    EXPECT_TRUE(look_up_all() == results);
    view.GetIndexedTree();
    EXPECT_TRUE(look_up_all() == results);
  }

  // Returns the delta. Other deltas may be applied and discarded before it.
  std::string RunEpoch() {
    const std::shared_ptr<const ForestView> base = forest->GetView();
    const Version version = base->GetVersion() + 1;
    std::shared_ptr<const ForestView> discarded_view;
    while (random() % 4 == 0) {
      forest->ApplyDelta(PlanEpoch(DrawUpdates()), version);
      if (random() % 2 == 0) forest->GetView()->GetIndexedTree();
      if (random() % 2 == 0) discarded_view = forest->GetView();
      forest = std::make_unique<Forest>(base);
    }
    const std::vector<Update> updates = DrawUpdates();
    std::string delta = PlanEpoch(updates);
    const auto [change, summary] = PreviewDelta(*base, delta);
    EXPECT_EQ(forest->ApplyDelta(delta, version).change.added, change.added);
    EXPECT_TRUE(forest->GetView()->SharesMemoryWith(*base));
    model.ApplyUpdates(updates);
    model.ForgetNonTreeLinks();
    EXPECT_EQ(summary, model.GetSummary());
    CheckLookupsBeforeIndexing(updates);
    if (discarded_view) discarded_view->GetIndexedTree();
    return delta;
  }

  Snapshot TakeSnapshot() {
    Snapshot snapshot = {forest->GetView(), model.tree()};
    for (int index = 0; index < 300; ++index) {
      const SiteId site = snapshot.sites.emplace_back(DrawSite());
      snapshot.queries.insert(
          snapshot.queries.end(),
          {PathMaxQuery{site, DrawSite()}, PathMaxQuery{site, SiteId(site.value + random() % 200)},
           InTreeQuery{LinkId(random() % (link_count + link_count / 4))}});
    }
    for (const Query& query : snapshot.queries)
      snapshot.answers.push_back(model.AnswerQuery(query));
    snapshot.positions = snapshot.view->GetPositions(snapshot.sites);
    snapshot.checkpoint = WriteCheckpoint(*snapshot.view);
    return snapshot;
  }

  const SmallTasks small_tasks{GetParam().thread_count, GetParam().thread_count > 1 ? 8 : SIZE_MAX};
  // --gtest_shuffle draws other seeds, and prints them.
  std::mt19937_64 random{testing::UnitTest::GetInstance()->random_seed() *
                         uint64_t{testing::GTEST_FLAG(shuffle)}};
  uint64_t link_count = 0;
  GraphModel model;
  std::unique_ptr<Forest> forest;
};

TEST_P(ChunkedTreeTest, OldAndNewViewsEqualTheModel) {
  // It discards no delta, and is often restored, so its chunks have other borders.
  std::unique_ptr<Forest> replica = RestoreCheckpoint(WriteCheckpoint(*forest->GetView()));
  std::vector<Snapshot> snapshots(4, TakeSnapshot());
  for (int epoch = 0; epoch < 24 && !HasFailure(); ++epoch) {
    const std::string delta = RunEpoch();
    replica->ApplyDelta(delta, forest->GetView()->GetVersion());
    // The first snapshot is retained to the end.
    const Snapshot& newest = snapshots[1 + random() % 3] = TakeSnapshot();
    EXPECT_TRUE(WriteCheckpoint(*replica->GetView()) == newest.checkpoint);
    if (epoch % 5 == 0) replica = RestoreCheckpoint(newest.checkpoint);
    for (const Snapshot& snapshot : snapshots) snapshot.CheckQueries();
    newest.CheckScans();
    snapshots[random() % snapshots.size()].CheckScans();
  }
}

TEST_P(ChunkedTreeTest, ReadersRunDuringEpochs) {
  std::mutex mutex;
  auto newest = std::make_shared<const Snapshot>(TakeSnapshot());
  const auto get_newest = [&] {
    const std::scoped_lock lock(mutex);
    return newest;
  };
  const auto read_snapshots = [&](const std::stop_token& stop_token, int repeat_count) {
    while (!stop_token.stop_requested()) {
      const std::shared_ptr<const Snapshot> snapshot = get_newest();
      for (int i = 0; i < repeat_count && !stop_token.stop_requested(); ++i) {
        snapshot->CheckQueries();
      }
      if (repeat_count > 1) snapshot->CheckScans();
    }
  };
  const std::jthread short_reader(read_snapshots, 1);
  const std::jthread long_reader(read_snapshots, 100);
  for (int epoch = 0; epoch < 10 && !HasFailure(); ++epoch) {
    RunEpoch();
    auto snapshot = std::make_shared<const Snapshot>(TakeSnapshot());
    const std::scoped_lock lock(mutex);
    newest.swap(snapshot);
  }
}

// Costs near 10^15 differ only in the bits that tokens lack.
INSTANTIATE_TEST_SUITE_P(
    Shapes, ChunkedTreeTest,
    testing::Values(
        TreeOptions{"Random", Shape::kRandom}, TreeOptions{"Path", Shape::kPath},
        TreeOptions{"Hubs", Shape::kHubs}, TreeOptions{"Components", Shape::kComponents},
        TreeOptions{
            .name = "CaterpillarOnThreads", .shape = Shape::kCaterpillar, .thread_count = 3},
        TreeOptions{.name = "PathWithTies", .shape = Shape::kPath, .cost_count = 2},
        TreeOptions{"CloseCosts", Shape::kCaterpillar, 3000, 1'000'000'000'000'000, 100}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace spantree
