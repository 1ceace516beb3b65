// Runs whole epochs on real link stores and forest replicas, and compares each with Kruskal.
#include "forest/epoch.h"

#include <gtest/gtest.h>

#include <set>

#include "epoch/update_generator.h"
#include "graph/change_kinds.h"
#include "graph/small_tasks.h"
#include "shard/link_store.h"

namespace spantree {
namespace {

struct Scenario {
  std::string name;
  GraphOptions graph;
  uint32_t shard_count;
  size_t max_epoch_size;
  int epoch_count;
  int seed_count;
};

// A forest that applies and discards `discarded_count` copies of the epoch's delta or of an empty
// one before each delta, as after a change of the coordinator.
struct Replica {
  int discarded_count = 0;
  std::unique_ptr<Forest> forest = std::make_unique<Forest>();

  AppliedDelta ApplyDelta(const std::string& delta, Version version) {
    const std::shared_ptr<const ForestView> view = forest->GetView();
    for (int index = 0; index < discarded_count; ++index) {
      forest->ApplyDelta(index == 1 ? PlanDelta(*view, FindCuts(*view, {}), {}) : delta, version);
      forest->GetView()->GetIndexedTree();
      forest = std::make_unique<Forest>(view);
    }
    return forest->ApplyDelta(delta, version);
  }
};

class EpochHarness {
 public:
  EpochHarness(const Scenario& scenario, SearchMode mode, uint64_t seed)
      : mode_(mode), generator_(scenario.graph, seed), stores_(scenario.shard_count) {
    for (const int discarded_count : {0, 0, 1, 3}) replicas_.push_back({discarded_count});
  }

  void RunEpochs(const Scenario& scenario) {
    if (generator_.DrawBelow(3) != 0) RunEpoch(generator_.DrawInitialGraph());
    for (int epoch = 0; epoch < scenario.epoch_count && !testing::Test::HasFailure(); ++epoch) {
      SCOPED_TRACE(fmt::format("epoch={}", epoch));
      const size_t size_limit =
          generator_.DrawBelow(6) == 0 ? scenario.max_epoch_size : scenario.max_epoch_size / 8 + 2;
      RunEpoch(generator_.DrawUpdates(model_, generator_.DrawBelow(size_limit)));
      if (generator_.DrawBelow(30) == 0) {
        Replica& replica = replicas_[1 + generator_.DrawBelow(replicas_.size() - 1)];
        replica = {replica.discarded_count, RestoreCheckpoint(WriteCheckpoint(*DrawView()))};
      }
    }
  }

 private:
  std::shared_ptr<const ForestView> DrawView() {
    return replicas_[generator_.DrawBelow(replicas_.size())].forest->GetView();
  }

  std::vector<Update> SelectUpdates(std::span<const Update> updates, uint32_t slot) const {
    std::vector<Update> selected;
    for (const Update& update : updates) {
      if (GetSlotIndex(update.link.id, stores_.size()) == slot) selected.push_back(update);
    }
    return selected;
  }

  // Each step runs on a random replica, and some replies arrive twice.
  std::string RunAttempt(std::span<const Update> updates) {
    const EpochCuts cuts = FindCuts(*DrawView(), updates);
    Candidates candidates;
    for (uint32_t slot = 0; slot < stores_.size(); ++slot) {
      const SearchResult result =
          stores_[slot].Search(SelectUpdates(updates, slot), cuts.fragments, mode_);
      do {
        std::ranges::copy(stores_[slot].LabelCertificate(result.certificate),
                          std::back_inserter(candidates.crossing));
        ClassifyLinks(*DrawView(), cuts, result.changed_links, candidates);
      } while (generator_.DrawBelow(4) == 0);
    }
    return PlanDelta(*DrawView(), cuts, std::move(candidates));
  }

  void RunEpoch(std::span<const Update> updates) {
    if (generator_.DrawBelow(4) == 0) {
      RunAttempt(updates.first(generator_.DrawBelow(updates.size() + 1)));  // Abandoned.
    }
    const std::string delta = RunAttempt(updates);
    if (generator_.DrawBelow(4) == 0) {
      EXPECT_EQ(RunAttempt(updates), delta) << "two coordinators planned different deltas";
    }
    const std::shared_ptr<const ForestView> old_view = DrawView();
    const std::vector<Link> old_tree = model_.tree();
    model_.ApplyUpdates(updates);
    version_ = version_ + updates.size();

    AppliedDelta applied;
    for (Replica& replica : replicas_) applied = replica.ApplyDelta(delta, version_);
    CommitToStores(updates, applied.splice);
    CheckReplicas();
    CheckSplice(*old_view, applied.splice);
    CheckTreeChange(old_tree, applied.change);
    EXPECT_EQ(ReadSortedLinks(*old_view), old_tree) << "a view changed";
  }

  void CommitToStores(std::span<const Update> updates, const Splice& splice) {
    for (uint32_t slot = 0; slot < stores_.size(); ++slot) {
      const std::vector<Update> selected = SelectUpdates(updates, slot);
      std::vector<SiteId> sites;
      for (const auto& [operation, link] : selected) {
        if (operation == Operation::kPut) sites.insert(sites.end(), {link.site_a, link.site_b});
      }
      stores_[slot].ApplySplice(splice);
      stores_[slot].ApplyUpdates(selected, DrawView()->GetPositions(sites));
      if (generator_.DrawBelow(2) == 0) continue;
      if (const std::optional<BackgroundJob> job = stores_[slot].StartCompaction()) {
        job->run();
        job->finish();
      }
    }
  }

  void CheckReplicas() {
    std::vector<Query> queries = {TotalQuery()};
    for (int index = 0; index < 20; ++index) {
      queries.emplace_back(InTreeQuery{generator_.DrawLinkId()});
      queries.emplace_back(PathMaxQuery{generator_.DrawSite(), generator_.DrawSite()});
    }
    std::vector<QueryResult> expected;
    expected.reserve(queries.size());
    for (const Query& query : queries) expected.push_back(model_.AnswerQuery(query));

    const std::vector<SiteId> sites = model_.GetSites();
    const std::shared_ptr<const ForestView> reference = replicas_[0].forest->GetView();
    const std::vector<TourPosition> positions = reference->GetPositions(sites);
    std::set<TourPosition> distinct_positions(positions.begin(), positions.end());
    distinct_positions.erase(TourPosition(0));
    EXPECT_EQ(distinct_positions.size(), sites.size());
    for (const Replica& replica : replicas_) {
      const std::shared_ptr<const ForestView> view = replica.forest->GetView();
      EXPECT_EQ(ReadSortedLinks(*view), model_.tree());
      EXPECT_EQ(view->AnswerQueries(queries).results, expected);
      EXPECT_EQ(view->GetVersion(), version_);
      EXPECT_EQ(view->GetEpoch(), reference->GetEpoch());
      EXPECT_EQ(view->GetTourHash(), reference->GetTourHash());
      EXPECT_EQ(view->GetPositions(sites), positions);
    }
  }

  void CheckSplice(const ForestView& old_view, const Splice& splice) {
    const std::vector<SiteId> sites = model_.GetSites();
    const std::vector<TourPosition> before = old_view.GetPositions(sites);
    const std::vector<TourPosition> after = DrawView()->GetPositions(sites);
    for (size_t index = 0; index < sites.size(); ++index) {
      if (before[index].value == 0) continue;
      ASSERT_EQ(splice.Translate(before[index]), after[index]) << "site=" << sites[index];
      const uint32_t source = before[index].value;
      ASSERT_LE(source, splice.GetLastSource(splice.offsets().FindStep(source)));
    }
    // The first and last targets of the pieces, which must be disjoint.
    std::vector<std::pair<uint32_t, uint32_t>> targets;
    for (const auto [start, offset] : splice.offsets().steps()) {
      targets.emplace_back(start + offset, splice.GetLastSource(targets.size()) + offset);
      ASSERT_LE(targets.back().first, targets.back().second);
    }
    std::ranges::sort(targets);
    for (size_t index = 1; index < targets.size(); ++index) {
      ASSERT_LT(targets[index - 1].second, targets[index].first);
    }
  }

  void CheckTreeChange(const std::vector<Link>& old_tree, TreeChange change) const {
    const auto subtract_links = [](const std::vector<Link>& left, const std::vector<Link>& right) {
      std::vector<Link> difference;
      for (const Link& link : left) {
        const auto match = std::ranges::lower_bound(right, link, IsLighter);
        if (match == right.end() || *match != link) difference.push_back(link);
      }
      return difference;
    };
    const auto is_repriced = [&](const Link& removed) {
      const std::optional<Link> link = model_.FindLink(removed.id);
      return link && link->site_a == removed.site_a && link->site_b == removed.site_b &&
             std::ranges::binary_search(model_.tree(), *link, IsLighter);
    };
    EXPECT_TRUE(std::ranges::all_of(SplitByKind(change).repriced_at_old_costs, is_repriced));
    EXPECT_TRUE(std::ranges::none_of(SplitByKind(change).left, is_repriced));
    std::ranges::sort(change.removed, IsLighter);
    std::ranges::sort(change.added, IsLighter);
    EXPECT_EQ(change.removed, subtract_links(old_tree, model_.tree()));
    EXPECT_EQ(change.added, subtract_links(model_.tree(), old_tree));
    EXPECT_EQ(change.total_cost, model_.GetSummary().total_cost);
    EXPECT_EQ(change.version, version_);
  }

  SearchMode mode_;
  UpdateGenerator generator_;
  GraphModel model_;
  Version version_;
  std::vector<LinkStore> stores_;
  std::vector<Replica> replicas_;
};

class EpochTest : public testing::TestWithParam<std::tuple<Scenario, SearchMode>> {};

TEST_P(EpochTest, MatchesKruskalAfterEveryEpoch) {
  const auto& [scenario, mode] = GetParam();
  for (int seed = 0; seed < scenario.seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    EpochHarness(scenario, mode, 2 * seed + (mode == SearchMode::kIndex ? 1 : 0))
        .RunEpochs(scenario);
  }
}

TEST_P(EpochTest, MatchesKruskalOnSeveralThreads) {
  auto [scenario, mode] = GetParam();
  scenario.epoch_count /= 4;
  const SmallTasks small_tasks(3, scenario.max_epoch_size / 50 + 1);
  EpochHarness(scenario, mode, 1000).RunEpochs(scenario);
}

std::vector<Scenario> ListScenarios() {
  return {
      {"Tiny", {Shape::kRandom, 5, 8, 4}, 1, 12, 100, 30},
      {"Disconnected", {Shape::kRandom, 80, 50, 1000}, 3, 60, 150, 10},
      {"DenseWithTies", {Shape::kRandom, 40, 400, 3}, 7, 200, 100, 6},
      {"Hubs", {Shape::kHub, 300, 700, 50}, 4, 300, 100, 4},
      {"ManyDeletesOnOnePath", {Shape::kPath, 300, 1500, 1000}, 2, 600, 100, 3},
      {"SmallEpochs", {Shape::kRandom, 1000, 2000, 100'000}, 16, 40, 300, 1},
      {"SmallEpochsOnPath", {Shape::kPath, 600, 3000, 100'000}, 5, 60, 200, 1},
      {"LargeEpochs", {Shape::kRandom, 5000, 15'000, 100'000}, 32, 20'000, 20, 1},
  };
}

INSTANTIATE_TEST_SUITE_P(Scenarios, EpochTest,
                         testing::Combine(testing::ValuesIn(ListScenarios()),
                                          testing::Values(SearchMode::kFlatScan,
                                                          SearchMode::kIndex)),
                         [](const auto& test) {
                           const bool uses_levels = std::get<1>(test.param) == SearchMode::kIndex;
                           return std::get<0>(test.param).name +
                                  (uses_levels ? "Levels" : "FlatScan");
                         });

}  // namespace
}  // namespace spantree
