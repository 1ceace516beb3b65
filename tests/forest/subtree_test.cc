// Subtrees, the heaviest links, connecting subtrees and components, against searches of the model.
#include <random>
#include <set>

#include "forest/forest_fixture.h"
#include "forest/heaviest_links.h"
#include "forest/site_components.h"
#include "forest/subtree_sums.h"
#include "forest/tree_path.h"

namespace spantree {
namespace {

// Searches a set of links, without a tour.
class GraphSearch {
 public:
  explicit GraphSearch(std::span<const Link> links) {
    for (const Link& link : links) {
      neighbors_[link.site_a].emplace_back(link.site_b, link);
      neighbors_[link.site_b].emplace_back(link.site_a, link);
    }
  }

  // Maps each site that `start` reaches to the link through which it was reached first.
  std::map<SiteId, std::optional<Link>> FindSites(SiteId start,
                                                  std::optional<LinkId> omitted_id = {}) {
    std::map<SiteId, std::optional<Link>> sites = {{start, std::nullopt}};
    for (std::vector<SiteId> stack = {start}; !stack.empty();) {
      const SiteId site = stack.back();
      stack.pop_back();
      for (const auto& [neighbor, link] : neighbors_[site]) {
        if (link.id != omitted_id && sites.emplace(neighbor, link).second)
          stack.push_back(neighbor);
      }
    }
    return sites;
  }

 private:
  std::map<SiteId, std::vector<std::pair<SiteId, Link>>> neighbors_;
};

SiteId GetOtherSite(const Link& link, SiteId site) {
  return link.site_a == site ? link.site_b : link.site_a;
}

Subtree ComputeSubtree(const GraphModel& model, GraphSearch& tree, SiteId root, LinkId id) {
  const auto link = std::ranges::find(model.tree(), id, &Link::id);
  if (link == model.tree().end()) return {.status = Subtree::Status::kNotInTree};
  const auto near_sites = tree.FindSites(root, id);
  if (!near_sites.contains(link->site_a) && !near_sites.contains(link->site_b)) {
    return {.status = Subtree::Status::kOtherComponent};
  }
  Subtree subtree;
  const SiteId far_site = near_sites.contains(link->site_a) ? link->site_b : link->site_a;
  for (const auto& [site, parent_link] : tree.FindSites(far_site, id)) {
    ++subtree.site_count;
    if (parent_link) subtree.total_cost.Add(parent_link->cost);
  }
  return subtree;
}

ConnectingSubtree ComputeConnectingSubtree(GraphSearch& tree, std::span<const SiteId> sites) {
  ConnectingSubtree subtree;
  std::map<LinkId, Link> links;
  std::map<SiteId, std::optional<Link>> parent_links;
  for (SiteId site : sites) {
    if (!parent_links.contains(site)) {
      ++subtree.component_count;
      parent_links.merge(tree.FindSites(site));
    }
    while (const std::optional<Link> link = parent_links.at(site)) {
      links[link->id] = *link;
      site = GetOtherSite(*link, site);
    }
  }
  for (const auto& [id, link] : links) subtree.links.push_back(link);
  return subtree;
}

// It searches the whole graph, not its tree.
std::vector<SiteComponent> ComputeComponents(const GraphModel& model, Cost max_cost) {
  std::vector<Link> links;
  for (const auto& [id, link] : model.links()) {
    if (link.cost <= max_cost) links.push_back(link);
  }
  GraphSearch graph(links);
  std::map<SiteId, SiteId> components;
  std::vector<SiteComponent> rows;
  for (const SiteId site : model.GetSites()) {  // Ascending.
    if (!components.contains(site)) {
      for (const auto& [member, link] : graph.FindSites(site)) components[member] = site;
    }
    rows.push_back({site, components[site]});
  }
  return rows;
}

std::vector<SiteComponent> ReadComponents(std::shared_ptr<const ForestView> view, Cost max_cost,
                                          size_t page_size) {
  SiteComponents components(std::move(view), max_cost);
  std::vector<SiteComponent> rows;
  for (std::optional<uint64_t> cursor = 0; cursor;) {
    const size_t previous_count = rows.size();
    cursor = components.ReadRows(*cursor, page_size, rows);
    EXPECT_LE(rows.size() - previous_count, page_size);
  }
  std::ranges::sort(rows);
  return rows;
}

class SubtreeTest : public ForestTest, public testing::WithParamInterface<uint64_t> {
 protected:
  Cost DrawCost() {
    const std::array extremes = {"1e20", "-1e20", "1e-20", "-1e-20", "9999999999999999.9", "0"};
    if (random() % 8 == 0) return Cost::Parse(extremes[random() % extremes.size()]);
    return Cost::FromDecimal(static_cast<int64_t>(random() % 40) - 10, -1);
  }

  // With few links per site, sites and components come and go. Short links make the tree deep.
  Update DrawUpdate() {
    const LinkId id(random() % (site_count * (2 + GetParam() % 3)));
    const uint64_t site = random() % site_count;
    const uint64_t span = GetParam() % 2 == 0 ? 12 : site_count;
    // The multiplier makes the order of site ids independent of the tour.
    const auto make_id = [&](uint64_t index) {
      return SiteId(index % site_count * 0x9e3779b97f4a7c15);
    };
    const uint64_t kind = random() % 8;
    if (kind < 2) return Update::MakeDelete(id);
    if (kind < 4) return Update::MakeReprice(id, DrawCost());
    return Update::MakePut({id, make_id(site), make_id(site + random() % span), DrawCost()});
  }

  void RunRandomEpoch(size_t update_count) {
    std::vector<Update> updates(update_count);
    std::ranges::generate(updates, [&] { return DrawUpdate(); });
    const Version version = forest->GetView()->GetVersion() + update_count;
    forest->ApplyDelta(PlanEpoch(updates), version);
  }

  // Jobs finish late, so that layers accumulate above them.
  void AdvanceCompaction() {
    if (!jobs.empty() && random() % 8 == 0) {
      jobs.back().finish();
      jobs.pop_back();
    }
    if (std::optional<BackgroundJob> job = forest->StartCompaction()) {
      job->run();
      jobs.push_back(*std::move(job));
    }
  }

  void CheckSubtrees(const ForestView& view, GraphSearch& tree, SiteId root) {
    SubtreesQuery query{root, {LinkId(random() % site_count)}};
    // The links near the root have large subtrees.
    for (const auto& [site, link] : tree.FindSites(root)) {
      if (link && (link->site_a == root || random() % site_count < 3)) {
        query.link_ids.push_back(link->id);
      }
    }
    query.link_ids.push_back(model.tree()[random() % model.tree().size()].id);
    const auto subtrees = calculator.FindSubtrees(view, query);
    ASSERT_TRUE(subtrees);
    ASSERT_EQ(subtrees->size(), query.link_ids.size());
    for (size_t index = 0; index < subtrees->size(); ++index) {
      const LinkId id = query.link_ids[index];
      const Subtree expected = ComputeSubtree(model, tree, root, id);
      statuses.insert(expected.status);
      EXPECT_EQ((*subtrees)[index].total_cost.ToString(), expected.total_cost.ToString());
      EXPECT_EQ((*subtrees)[index], expected) << "link_id=" << id.value;
      EXPECT_EQ(calculator.FindSubtrees(view, {root, {id}}), std::vector{expected});
    }
  }

  void CheckConnectingSubtree(const ForestView& view, GraphSearch& tree,
                              std::span<const SiteId> sites) {
    const ConnectingSubtree expected = ComputeConnectingSubtree(tree, sites);
    const size_t link_count = expected.links.size();
    EXPECT_EQ(FindConnectingSubtree(view, view.GetPositions(sites), link_count), expected);
    if (link_count == 0) return;
    EXPECT_EQ(FindConnectingSubtree(view, view.GetPositions(sites), link_count - 1), std::nullopt);
  }

  void CheckAnswers() {
    const std::shared_ptr<const ForestView> view = forest->GetView();
    const size_t limit = std::array<size_t, 4>{0, 1, 30, 2 * site_count}[random() % 4];
    const auto heaviest = model.tree().rbegin();
    EXPECT_EQ(FindHeaviestLinks(*view, limit),
              std::vector(heaviest, heaviest + std::min(limit, model.tree().size())));
    const Cost max_cost = random() % 4 == 0 ? kVirtualCost : DrawCost();
    EXPECT_EQ(ReadComponents(view, max_cost, 1 + random() % 50),
              ComputeComponents(model, max_cost));

    GraphSearch tree(model.tree());
    const std::vector<SiteId> all_sites = model.GetSites();
    std::vector<SiteId> sites(1 + random() % 20);
    std::ranges::generate(sites, [&] { return all_sites[random() % all_sites.size()]; });
    CheckConnectingSubtree(*view, tree, sites);
    CheckSubtrees(*view, tree, sites[0]);
  }

  std::mt19937_64 random{GetParam()};
  const uint64_t site_count = GetParam() % 4 < 2 ? 600 : 60;
  std::vector<BackgroundJob> jobs;
  SubtreeCalculator calculator;
  std::set<Subtree::Status> statuses;
};

TEST_P(SubtreeTest, MatchesSearchesOfTheModel) {
  RunRandomEpoch(3 * site_count);
  size_t max_layer_count = 0;
  std::shared_ptr<const ForestView> snapshot_view;
  SubtreesQuery snapshot_query;
  std::optional<std::vector<Subtree>> snapshot_answer;
  for (int epoch = 0; epoch < 60 && !HasFailure(); ++epoch) {
    SCOPED_TRACE(epoch);
    RunRandomEpoch(1 + random() % (epoch % 10 == 0 ? site_count / 4 : 12));
    CheckAnswers();
    max_layer_count = std::max(max_layer_count, forest->GetView()->GetIndexedTree().layers.size());
    // The calculator must not reuse an index for the same layers over another base, even while a
    // reader keeps the old one.
    const std::shared_ptr<const ForestView> old_view = forest->GetView();
    AdvanceCompaction();
    CheckAnswers();
    if (epoch % 7 == 0) {
      snapshot_view = old_view;
      snapshot_query = {model.GetSites()[0]};
      for (const Link& link : model.tree()) snapshot_query.link_ids.push_back(link.id);
      snapshot_answer = calculator.FindSubtrees(*snapshot_view, snapshot_query);
    }
    EXPECT_EQ(calculator.FindSubtrees(*snapshot_view, snapshot_query), snapshot_answer);
  }
  EXPECT_GE(max_layer_count, 3U);
  EXPECT_TRUE(statuses.contains(Subtree::Status::kFound));
  EXPECT_TRUE(statuses.contains(Subtree::Status::kNotInTree));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SubtreeTest, testing::Range<uint64_t>(0, 12));

class SubtreeIndexTest : public ForestTest {
 protected:
  // A base without layers. Its path has the total cost 4000.
  SubtreeIndexTest() {
    PutPath(400);
    forest = Forest::Build(model.tree(), Epoch(1), forest->GetView()->GetVersion());
  }

  void RepriceLink(uint64_t id, int64_t cost) {
    RunEpoch({Update::MakeReprice(LinkId(id), Cost::FromDecimal(cost))});
  }

  std::string GetCostBehind(uint64_t id) {
    const auto subtrees = calculator.FindSubtrees(*forest->GetView(), {SiteId(0), {LinkId(id)}});
    return subtrees.value().at(0).total_cost.ToString();
  }

  SubtreeCalculator calculator;
};

TEST_F(SubtreeIndexTest, IsNotReusedForOtherLinksOverTheSameBase) {
  const std::shared_ptr<const ForestView> base_view = forest->GetView();
  const GraphModel base_model = model;
  RepriceLink(5, 3);
  EXPECT_EQ(GetCostBehind(100), "2990");
  forest = std::make_unique<Forest>(base_view);
  model = base_model;
  RepriceLink(300, 3);
  EXPECT_EQ(GetCostBehind(100), "2983");
}

// Each layer above the lowest has only link 300, and removes another cost of it.
TEST_F(SubtreeIndexTest, IsNotReusedForTheSameLinksOverOtherLayers) {
  for (uint64_t id = 0; id < 10; ++id) RepriceLink(id, 9);
  for (int64_t cost = 9; cost > -30; --cost) {
    if (cost % 3 == 0) {
      LayeredTree tree = forest->GetView()->GetIndexedTree();
      tree.MergeLayers(0);
      forest = std::make_unique<Forest>(
          std::make_shared<const ForestView>(forest->GetView()->header(), std::move(tree)));
    }
    RepriceLink(300, cost);
    EXPECT_EQ(GetCostBehind(100), std::to_string(2980 + cost));
  }
}

TEST_F(ForestTest, HasNoPartsWhenEmpty) {
  const std::shared_ptr<const ForestView> view = forest->GetView();
  EXPECT_EQ(SubtreeCalculator().FindSubtrees(*view, {SiteId(0), {LinkId(0)}}), std::nullopt);
  EXPECT_TRUE(FindHeaviestLinks(*view, 5).empty());
  EXPECT_EQ(FindConnectingSubtree(*view, {}, 0), ConnectingSubtree());
  EXPECT_TRUE(ReadComponents(view, kVirtualCost, 1).empty());
}

// The base has 200 blocks, and the layer removes the maximum of each.
TEST_F(ForestTest, FindsHeaviestLinksAfterThoseOfTheBaseAreRemoved) {
  std::vector<Link> links;
  std::vector<Update> deletes;
  for (uint64_t id = 0; id < 200 * CostBlocks::kBlockSize; ++id) {
    links.push_back(MakeLink(id, id, id + 1, id % 32 == 0 ? 2000 : id * 7 % 1000));
    if (id % 32 == 0) deletes.push_back(Update::MakeDelete(LinkId(id)));
  }
  PutLinks(links);
  forest = Forest::Build(model.tree(), Epoch(1), forest->GetView()->GetVersion());
  const std::shared_ptr<const ForestView> old_view = forest->GetView();
  for (int pass = 0; pass < 2; ++pass) {
    const auto heaviest = model.tree().rbegin();
    EXPECT_EQ(FindHeaviestLinks(*forest->GetView(), 20), std::vector(heaviest, heaviest + 20));
    RunEpoch(deletes);
  }
  EXPECT_TRUE(forest->GetView()->SharesBaseWith(*old_view));
}

// A virtual link has the id of its site.
TEST_F(ForestTest, FindsNoSubtreeForVirtualLinksAndOtherComponents) {
  PutLinks({MakeLink(7, 1, 2, -5), MakeLink(8, 3, 4, 2)});
  const auto subtrees = SubtreeCalculator().FindSubtrees(
      *forest->GetView(), {SiteId(1), {LinkId(1), LinkId(2), LinkId(8), LinkId(7)}});
  const Subtree absent = {.status = Subtree::Status::kNotInTree};
  EXPECT_EQ(subtrees,
            (std::vector<Subtree>{
                absent, absent, {.status = Subtree::Status::kOtherComponent}, {.site_count = 1}}));
}

}  // namespace
}  // namespace spantree
