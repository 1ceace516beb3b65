#include "workload/workload.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "graph/check.h"
#include "graph/union_find.h"
#include "workload/middle_links.h"

namespace spantree::workload {
namespace {

// A workload's graph under updates, with its tree recomputed on demand.
class GraphModel {
 public:
  explicit GraphModel(const SyntheticGraph& graph) {
    for (uint64_t row = 0; row < graph.link_count(); ++row) {
      Apply(Update::MakePut(graph.GetRow(row)));
    }
  }

  void Apply(const Update& update) {
    std::optional<Link>& link = links_[update.link.id];
    ApplyUpdate(update, link);
    if (!link) links_.erase(update.link.id);
    if (update.operation != Operation::kPut) return;
    for (const SiteId site : {update.link.site_a, update.link.site_b}) {
      site_indexes_.try_emplace(site, site_indexes_.size());
    }
  }

  std::set<LinkId> ComputeTree() const {
    std::vector<Link> sorted;
    sorted.reserve(links_.size());
    for (const auto& [id, link] : links_) sorted.push_back(*link);
    std::ranges::sort(sorted, IsLighter);
    UnionFind sets(site_count());
    std::set<LinkId> tree;
    for (const Link& link : sorted) {
      if (UniteSites(link, sets)) tree.insert(link.id);
    }
    return tree;
  }

  // The number of sites on the smaller side of the tree link `cut`.
  size_t CountSmallerSide(LinkId cut) const {
    UnionFind sets = ComputeSides(cut);
    size_t count = 0;
    for (uint32_t site = 0; site < site_count(); ++site) count += sets.FindRoot(site) == 0;
    return std::min(count, site_count() - count);
  }

  size_t CountCrossingLinks(LinkId cut) const {
    UnionFind sets = ComputeSides(cut);
    return std::ranges::count_if(links_, [&](const auto& entry) {
      return sets.FindRoot(site_indexes_.at(entry.second->site_a)) !=
             sets.FindRoot(site_indexes_.at(entry.second->site_b));
    });
  }

  const Link& GetLink(LinkId id) const { return *links_.at(id); }
  bool HasLink(LinkId id) const { return links_.contains(id); }
  size_t link_count() const { return links_.size(); }
  size_t site_count() const { return site_indexes_.size(); }

 private:
  UnionFind ComputeSides(LinkId cut) const {
    UnionFind sets(site_count());
    for (const LinkId id : ComputeTree()) {
      if (id != cut) UniteSites(GetLink(id), sets);
    }
    return sets;
  }

  bool UniteSites(const Link& link, UnionFind& sets) const {
    return sets.Unite(site_indexes_.at(link.site_a), site_indexes_.at(link.site_b));
  }

  std::map<LinkId, std::optional<Link>> links_;
  std::map<SiteId, uint32_t> site_indexes_;
};

class TopologyTest : public testing::TestWithParam<Topology> {
 protected:
  static Workload CreateWorkload(WorkloadKind kind) {
    return Workload({kind, /*site_count=*/1'003, /*seed=*/7, GetParam()});
  }
};

INSTANTIATE_TEST_SUITE_P(All, TopologyTest,
                         testing::Values(Topology::kMetro, Topology::kRandom, Topology::kClusters,
                                         Topology::kHubs, Topology::kTies, Topology::kTwoRegions,
                                         Topology::kSixtyFourRegions, Topology::kTowns));

TEST_P(TopologyTest, RowsAreDistinctAndInitialTreeIsMinimum) {
  const Workload workload = CreateWorkload(WorkloadKind::kMetro);
  const GraphModel model(workload.graph());
  EXPECT_EQ(model.link_count(), workload.graph().link_count());
  EXPECT_EQ(model.site_count(), workload.graph().site_count());
  std::set<LinkId> tree;
  for (const uint32_t index : workload.initial_tree())
    tree.insert(workload.graph().GetLinkId(index));
  EXPECT_EQ(tree, model.ComputeTree());
  EXPECT_EQ(tree.size(), model.site_count() - 1);
}

TEST_P(TopologyTest, MixedStreamKeepsItsSharesAfterManyUpdatesPerLink) {
  const Workload workload = CreateWorkload(WorkloadKind::kMetro);
  GraphModel model(workload.graph());
  const auto stream = workload.CreateUpdateStream();
  for (int index = 0; index < 200'000; ++index) model.Apply(stream->DrawUpdate());

  std::map<Operation, int> operation_counts;
  int tree_hit_count = 0;
  for (int round = 0; round < 40; ++round) {
    const std::set<LinkId> tree = model.ComputeTree();
    for (int index = 0; index < 100; ++index) {
      const Update update = stream->DrawUpdate();
      ASSERT_EQ(model.HasLink(update.link.id), update.operation != Operation::kPut);
      ++operation_counts[update.operation];
      tree_hit_count += tree.contains(update.link.id);
      model.Apply(update);
    }
  }
  EXPECT_GE(tree_hit_count, 400);
  EXPECT_EQ(operation_counts[Operation::kReprice], 2000);
  EXPECT_EQ(operation_counts[Operation::kPut], 1000);
  EXPECT_EQ(model.link_count(), workload.graph().link_count());
  EXPECT_GT(model.site_count(), workload.graph().site_count());
}

TEST_P(TopologyTest, EveryTreeHitOfConcurrentStreamsTouchesTheCurrentTree) {
  const Workload workload = CreateWorkload(WorkloadKind::kTreeHits);
  GraphModel model(workload.graph());
  const std::array streams = {workload.CreateUpdateStream({0, 2}),
                              workload.CreateUpdateStream({1, 2})};
  for (int index = 0; index < 20'000; ++index) {
    const Update update = streams[index % 2]->DrawUpdate();
    const bool is_sampled = index % 401 == 0;
    if (is_sampled && update.operation != Operation::kPut) {
      ASSERT_TRUE(model.ComputeTree().contains(update.link.id)) << index;
    }
    model.Apply(update);
    if (is_sampled && update.operation == Operation::kPut) {
      ASSERT_TRUE(model.ComputeTree().contains(update.link.id)) << index;
    }
  }
}

// 20,000 updates are 20 rounds, and twice the number of links.
TEST_P(TopologyTest, TreeRaisesFollowTheTreeAndRestoreNothing) {
  const Workload workload = CreateWorkload(WorkloadKind::kTreeRaises);
  GraphModel model(workload.graph());
  const auto stream = workload.CreateUpdateStream();
  for (int index = 0; index < 20'000; ++index) {
    const Update update = stream->DrawUpdate();
    ASSERT_TRUE(model.HasLink(update.link.id));
    ASSERT_TRUE(update.operation == Operation::kDelete ||
                update.link.cost > model.GetLink(update.link.id).cost);
    ASSERT_TRUE(index % 401 != 0 || model.ComputeTree().contains(update.link.id)) << index;
    model.Apply(update);
  }
  EXPECT_LT(model.link_count(), workload.graph().link_count() * 3 / 4);
}

// A stream that is a round ahead of another can miss the tree.
TEST_P(TopologyTest, MostTreeRaisesOfConcurrentStreamsTouchTheCurrentTree) {
  const Workload workload = CreateWorkload(WorkloadKind::kTreeRaises);
  GraphModel model(workload.graph());
  const std::array streams = {workload.CreateUpdateStream({0, 2}),
                              workload.CreateUpdateStream({1, 2})};
  int hit_count = 0;
  for (int index = 0; index < 50 * 101; ++index) {
    const Update update = streams[index % 2]->DrawUpdate();
    hit_count += index % 101 == 0 && model.ComputeTree().contains(update.link.id);
    model.Apply(update);
  }
  EXPECT_GE(hit_count, 45);
}

TEST(WorkloadTest, TreeRaisesDependNeitherOnPrecomputationNorOnThreadCount) {
  const auto draw_updates = [](uint64_t precomputed_count, size_t thread_count) {
    const Workload workload(
        {.kind = WorkloadKind::kTreeRaises, .site_count = 15'000, .thread_count = thread_count});
    workload.PrecomputeUpdates(precomputed_count);
    const auto stream = workload.CreateUpdateStream();
    std::vector<Update> updates(40'000);
    for (Update& update : updates) update = stream->DrawUpdate();
    return updates;
  };
  EXPECT_EQ(draw_updates(0, 1), draw_updates(50'000, 4));
}

TEST_P(TopologyTest, MiddleCutsStayNearTheMiddle) {
  const Workload workload = CreateWorkload(WorkloadKind::kMiddleCuts);
  GraphModel model(workload.graph());
  const auto stream = workload.CreateUpdateStream();
  for (int period = 0; period < 20; ++period) {
    const Update first_update = stream->DrawUpdate();
    ASSERT_EQ(first_update.operation, Operation::kDelete);
    // A hub is the centroid of its tree, and its subtrees are small.
    const size_t expected_sites = GetParam() == Topology::kHubs ? 20 : 150;
    EXPECT_GE(model.CountSmallerSide(first_update.link.id), expected_sites);
    model.Apply(first_update);
    for (int index = 1; index < 1000; ++index) model.Apply(stream->DrawUpdate());
  }
}

TEST_P(TopologyTest, CentralCutsOfConcurrentStreamsHitTheTreeAndSeparateMoreSitesThanTreeHits) {
  const auto count_separated_sites = [](WorkloadKind kind) {
    const Workload workload = CreateWorkload(kind);
    GraphModel model(workload.graph());
    const std::array streams = {workload.CreateUpdateStream({0, 2}),
                                workload.CreateUpdateStream({1, 2})};
    size_t site_count = 0;
    for (int index = 0; index < 20'000; ++index) {
      const Update update = streams[index % 2]->DrawUpdate();
      if (index % 201 == 0 && update.operation != Operation::kPut) {
        EXPECT_TRUE(model.ComputeTree().contains(update.link.id)) << index;
        site_count += model.CountSmallerSide(update.link.id);
      }
      model.Apply(update);
    }
    return site_count;
  };
  const size_t central_site_count = count_separated_sites(WorkloadKind::kCentralCuts);
  // The tree of two regions is two paths, on which a random link is already central.
  if (GetParam() == Topology::kTwoRegions) return;
  EXPECT_GT(central_site_count, count_separated_sites(WorkloadKind::kTreeHits));
}

TEST_P(TopologyTest, TrunkCutsHitTheMostExpensiveTreeLinks) {
  const Workload workload = CreateWorkload(WorkloadKind::kTrunkCuts);
  const std::vector<uint32_t>& tree = workload.initial_tree();
  const GraphModel initial_model(workload.graph());
  const Cost min_cost = workload.graph().GetLink(tree[tree.size() - 200]).cost;
  GraphModel model(workload.graph());
  const auto stream = workload.CreateUpdateStream();
  for (int index = 0; index < 4'000; ++index) {
    const Update update = stream->DrawUpdate();
    ASSERT_TRUE(index % 2 == 1 || initial_model.GetLink(update.link.id).cost >= min_cost);
    if (index % 201 == 0 && update.operation != Operation::kPut) {
      ASSERT_TRUE(model.ComputeTree().contains(update.link.id)) << index;
    }
    model.Apply(update);
  }
}

TEST_P(TopologyTest, BoundaryCutsSeparateRegionsWhoseLightestCrossingLinksAreWithdrawn) {
  const Workload workload = CreateWorkload(WorkloadKind::kBoundaryCuts);
  const GraphModel initial_model(workload.graph());
  const std::set<LinkId> initial_tree = initial_model.ComputeTree();
  GraphModel model(workload.graph());
  const auto stream = workload.CreateUpdateStream();
  std::vector<Link> withdrawn_links;
  while (withdrawn_links.size() < workload.graph().link_count() / 25) {
    const Update cut = stream->DrawUpdate();
    if (withdrawn_links.size() % 41 == 0 && cut.operation != Operation::kPut) {
      ASSERT_TRUE(model.ComputeTree().contains(cut.link.id));
    }
    model.Apply(cut);
    const Update withdrawal = stream->DrawUpdate();
    ASSERT_NE(withdrawal.operation, Operation::kPut);
    ASSERT_FALSE(initial_tree.contains(withdrawal.link.id));
    withdrawn_links.push_back(model.GetLink(withdrawal.link.id));
    model.Apply(withdrawal);
  }
  EXPECT_TRUE(std::ranges::is_sorted(withdrawn_links, {}, &Link::cost));
  for (; !withdrawn_links.empty(); withdrawn_links.pop_back()) {
    stream->DrawUpdate();
    ASSERT_EQ(stream->DrawUpdate(), Update::MakePut(withdrawn_links.back()));
  }
}

TEST_P(TopologyTest, EachLinkOfATreePartitionSeparatesARegion) {
  const Workload workload = CreateWorkload(WorkloadKind::kMetro);
  const GraphModel model(workload.graph());
  const std::vector<uint32_t> cuts =
      PartitionTree(workload.graph(), workload.initial_tree(), /*min_site_count=*/20);
  EXPECT_LE(cuts.size(), 50);
  // One side of a link can be the root's fragment alone.
  EXPECT_GE(std::ranges::count_if(cuts,
                                  [&](uint32_t link_index) {
                                    return model.CountSmallerSide(
                                               workload.graph().GetLinkId(link_index)) >= 20;
                                  }),
            std::max<int>(cuts.size() - 1, 2));
}

TEST_P(TopologyTest, SingleCutsHaveTheReportedCrossingLinks) {
  const Workload workload = CreateWorkload(WorkloadKind::kSingleCuts);
  GraphModel model(workload.graph());
  const auto stream = workload.CreateUpdateStream();
  const std::vector<uint64_t> counts = workload.CountCrossingLinks(/*thread_count=*/2);
  ASSERT_FALSE(counts.empty());
  size_t previous_side_size = model.site_count();
  for (const uint64_t count : counts) {
    const Update cut = stream->DrawUpdate();
    ASSERT_EQ(cut.operation, Operation::kDelete);
    EXPECT_EQ(model.CountCrossingLinks(cut.link.id), count);
    const size_t side_size = model.CountSmallerSide(cut.link.id);
    EXPECT_LE(side_size, std::exchange(previous_side_size, side_size));
    model.Apply(cut);
    model.Apply(stream->DrawUpdate());
  }
}

TEST(WorkloadTest, TreeDeletesAreHalfDeletesAndHalfRestores) {
  const Workload workload({.kind = WorkloadKind::kTreeDeletes, .site_count = 1'000});
  const auto stream = workload.CreateUpdateStream();
  std::map<Operation, int> counts;
  for (int index = 0; index < 20'000; ++index) ++counts[stream->DrawUpdate().operation];
  EXPECT_NEAR(counts[Operation::kDelete], 10'000, 100);
  EXPECT_EQ(counts[Operation::kReprice], 0);
}

TEST(WorkloadTest, OutputDependsOnSeedButNotOnThreadCount) {
  const auto draw_updates = [](uint64_t seed, size_t thread_count) {
    const Workload workload({.site_count = 30'000, .seed = seed, .thread_count = thread_count});
    const auto stream = workload.CreateUpdateStream();
    std::vector<Update> updates(1000);
    for (Update& update : updates) update = stream->DrawUpdate();
    return updates;
  };
  EXPECT_EQ(draw_updates(1, 1), draw_updates(1, 4));
  EXPECT_NE(draw_updates(1, 1), draw_updates(2, 1));
}

TEST(WorkloadTest, PartitionsTouchDisjointLinks) {
  for (const auto& [name, kind] : GetWorkloadNames()) {
    const Workload workload({.kind = kind, .site_count = 1'000});
    std::map<LinkId, uint32_t> owners;
    for (uint32_t index = 0; index < 3; ++index) {
      const auto updates = workload.CreateUpdateStream({index, 3});
      const auto bursts = workload.CreateBurstStream({index, 3});
      for (int count = 0; count < 5'000; ++count) {
        for (const Update& update : {updates->DrawUpdate(), bursts->DrawUpdate()}) {
          ASSERT_EQ(owners.try_emplace(update.link.id, index).first->second, index) << name;
        }
      }
    }
  }
}

TEST(WorkloadTest, HalfOfTheHubsUpdatesTouchAHub) {
  const Workload workload({.kind = WorkloadKind::kHubs, .site_count = 5'000});
  const SyntheticGraph& graph = workload.graph();
  GraphModel model(graph);
  std::set<SiteId> hubs;
  for (int index = 1; index <= 100; ++index)
    hubs.insert(graph.GetLink(graph.link_count() - index).site_a);
  ASSERT_EQ(hubs.size(), 4);
  const auto stream = workload.CreateUpdateStream();
  int hub_update_count = 0;
  for (int index = 0; index < 10'000; ++index) {
    const Update update = stream->DrawUpdate();
    const bool is_put = update.operation == Operation::kPut;
    hub_update_count +=
        hubs.contains((is_put ? update.link : model.GetLink(update.link.id)).site_a);
    model.Apply(update);
  }
  EXPECT_GE(hub_update_count, 5'000);
  EXPECT_LE(hub_update_count, 7'000);
}

TEST(WorkloadTest, BurstsRepriceOneRegionUpAndDown) {
  const Workload workload({.kind = WorkloadKind::kBurst, .site_count = 1'000});
  GraphModel model(workload.graph());
  const auto stream = workload.CreateBurstStream();
  for (const bool is_raise : {true, false, true}) {
    for (uint64_t index = 0; index < workload.GetBurstSize(); ++index) {
      const Update update = stream->DrawUpdate();
      ASSERT_EQ(update.link.cost > model.GetLink(update.link.id).cost, is_raise);
      model.Apply(update);
    }
  }
}

TEST_P(TopologyTest, TreeBurstsOfConcurrentStreamsHitTheTreeAndThenRestoreIt) {
  const Workload workload = CreateWorkload(WorkloadKind::kTreeBurst);
  ASSERT_EQ(workload.GetBurstSize(), 200);
  const GraphModel initial_model(workload.graph());
  const std::set<LinkId> initial_tree = initial_model.ComputeTree();
  uint64_t total_size = 0;
  for (Partition partition{0, 3}; partition.index < partition.count; ++partition.index) {
    const auto stream = workload.CreateBurstStream(partition);
    const uint64_t burst_size = partition.GetShare(workload.GetBurstSize());
    total_size += burst_size;
    for (int cycle = 0; cycle < 3; ++cycle) {
      std::set<LinkId> modified_ids;
      for (uint64_t index = 0; index < burst_size; ++index) {
        const Update update = stream->DrawUpdate();
        ASSERT_TRUE(initial_tree.contains(update.link.id));
        ASSERT_TRUE(update.operation == Operation::kDelete ||
                    update.link.cost > initial_model.GetLink(update.link.id).cost);
        ASSERT_TRUE(modified_ids.insert(update.link.id).second);
      }
      while (!modified_ids.empty()) {
        const Update update = stream->DrawUpdate();
        ASSERT_EQ(modified_ids.erase(update.link.id), 1);
        ASSERT_EQ(update, Update::MakePut(initial_model.GetLink(update.link.id)));
      }
    }
  }
  EXPECT_EQ(total_size, 200);
}

TEST(WorkloadTest, SteadyUpdatesLeaveMostLinksOfATreeBurstInTheTree) {
  for (const Topology topology : {Topology::kMetro, Topology::kHubs, Topology::kTwoRegions}) {
    const Workload workload({WorkloadKind::kTreeBurst, /*site_count=*/1'003, /*seed=*/7, topology});
    GraphModel model(workload.graph());
    const auto steady_stream = workload.CreateUpdateStream();
    for (int index = 0; index < 100'000; ++index) model.Apply(steady_stream->DrawUpdate());
    const std::set<LinkId> tree = model.ComputeTree();
    const auto burst_stream = workload.CreateBurstStream();
    int hit_count = 0;
    for (int index = 0; index < 200; ++index)
      hit_count += tree.contains(burst_stream->DrawUpdate().link.id);
    EXPECT_GE(hit_count, 160);
  }
}

TEST(WorkloadTest, PriceRegionsHaveDisjointCostsAndUpdatesInTheExpensiveHalf) {
  for (const auto& [topology, region_count] :
       {std::pair(Topology::kTwoRegions, 2), std::pair(Topology::kSixtyFourRegions, 64)}) {
    const Workload workload(
        {WorkloadKind::kPriceRegions, /*site_count=*/1'280, /*seed=*/3, topology});
    const SyntheticGraph& graph = workload.graph();
    std::map<int64_t, int> counts_by_whole_cost;
    for (uint64_t index = 0; index < graph.link_count(); ++index) {
      const IndexedLink link = graph.GetIndexedLink(index);
      const int64_t whole_cost = link.cost_units / 10'000;
      ++counts_by_whole_cost[whole_cost];
      if (whole_cost == 0) {
        ASSERT_EQ(link.site_a, link.site_b + 1);
      } else if (whole_cost <= region_count) {
        ASSERT_EQ(1 + link.site_a * region_count / 1'280, whole_cost);
        ASSERT_EQ(1 + link.site_b * region_count / 1'280, whole_cost);
      }
    }
    EXPECT_EQ(counts_by_whole_cost[0], 1'280 - region_count);
    EXPECT_EQ(counts_by_whole_cost[region_count + 1], 4 * (region_count - 1));

    std::set<LinkId> expensive_tree_ids;
    for (const uint32_t index : workload.initial_tree()) {
      if (index >= graph.link_count() / 2) expensive_tree_ids.insert(graph.GetLinkId(index));
    }
    const auto stream = workload.CreateUpdateStream();
    for (int index = 0; index < 2'000; ++index) {
      const Update update = stream->DrawUpdate();
      ASSERT_NE(update.operation, Operation::kReprice);
      ASSERT_TRUE(expensive_tree_ids.contains(update.link.id));
    }
  }
}

TEST(WorkloadTest, TiesHasEightDistinctCosts) {
  const auto graph = CreateGraph({.kind = WorkloadKind::kTies, .site_count = 1'000});
  std::set<Cost> costs;
  for (uint64_t row = 0; row < graph->link_count(); ++row) costs.insert(graph->GetRow(row).cost);
  EXPECT_EQ(costs.size(), 8);
}

TEST_P(TopologyTest, TheLargestGraphHas32BitIndexesAndDistinctRows) {
  const auto graph = SyntheticGraph::Create(GetParam(), kMaxSiteCount, /*seed=*/7);
  ASSERT_LE(graph->link_count(), UINT32_MAX);
  // The rows are a permutation if their stride and the link count are coprime, and nothing
  // overflows.
  const uint64_t stride = graph->GetLinkIndexOfRow(1);
  EXPECT_EQ(std::gcd(stride, graph->link_count()), 1);
  for (uint64_t row = graph->link_count() - 1; row > 0; row -= std::min<uint64_t>(row, 1'000'003)) {
    const uint64_t link_index = graph->GetLinkIndexOfRow(row);
    ASSERT_EQ(link_index, __uint128_t{row} * stride % graph->link_count());
    const IndexedLink link = graph->GetIndexedLink(link_index);
    ASSERT_LT(std::max(link.site_a, link.site_b), kMaxSiteCount);
    ASSERT_GT(link.cost_units, 0);
  }
}

TEST(WorkloadTest, RejectsInvalidSizes) {
  EXPECT_THROW(CreateGraph({.site_count = kMaxSiteCount + 1}), InputError);
  EXPECT_THROW(Workload({.site_count = 999}), InputError);
  EXPECT_THROW(Workload({.site_count = 1'000}).CreateUpdateStream({0, 11}), InputError);
  EXPECT_THROW(Workload({.site_count = 1'000}).CreateUpdateStream({2, 2}), InputError);
}

}  // namespace
}  // namespace spantree::workload
