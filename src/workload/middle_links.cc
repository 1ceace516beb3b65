#include "workload/middle_links.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <numeric>

#include "graph/check.h"
#include "graph/parallel_for.h"
#include "graph/union_find.h"

namespace spantree::workload {
namespace {

constexpr uint64_t kLinksPerTask = 1 << 16;

// Calls `visit(rank, site_count)` for each link of `tree`, from the leaves up, with the sites of
// the subtree below it. `visit` returns how many of them count toward the subtrees above.
//
// Removes leaves one by one. A site stores the XOR of its remaining neighbours and links, which
// for a leaf are its only neighbour and link, so no adjacency list is needed.
void VisitSubtrees(const SyntheticGraph& graph, const std::vector<uint32_t>& tree, auto visit) {
  struct Site {
    uint32_t degree = 0;
    uint32_t neighbour_xor = 0;
    uint32_t rank_xor = 0;
    uint32_t subtree_size = 1;

    void ToggleLink(uint32_t neighbour, uint32_t rank, int degree_change) {
      degree += degree_change;
      neighbour_xor ^= neighbour;
      rank_xor ^= rank;
    }
  };
  std::vector<Site> sites(graph.site_count());
  for (uint32_t rank = 0; rank < tree.size(); ++rank) {
    const IndexedLink link = graph.GetIndexedLink(tree[rank]);
    sites[link.site_a].ToggleLink(link.site_b, rank, 1);
    sites[link.site_b].ToggleLink(link.site_a, rank, 1);
  }

  for (uint32_t start = 0; start < sites.size(); ++start) {
    for (uint32_t index = start; sites[index].degree == 1; index = sites[index].neighbour_xor) {
      Site& leaf = sites[index];
      leaf.degree = 0;
      sites[leaf.neighbour_xor].ToggleLink(index, leaf.rank_xor, -1);
      sites[leaf.neighbour_xor].subtree_size += visit(leaf.rank_xor, leaf.subtree_size);
    }
  }
}

// Returns the sites on the smaller side of each link of `tree`.
std::vector<uint32_t> CountSmallerSides(const SyntheticGraph& graph,
                                        const std::vector<uint32_t>& tree) {
  std::vector<uint32_t> smaller_sides(tree.size());
  VisitSubtrees(graph, tree, [&](uint32_t rank, uint32_t site_count) {
    smaller_sides[rank] = std::min<uint32_t>(site_count, graph.site_count() - site_count);
    return site_count;
  });
  return smaller_sides;
}

UnionFind FindFragments(const SyntheticGraph& graph, const std::vector<uint32_t>& tree,
                        const std::vector<uint32_t>& cuts) {
  UnionFind fragments(graph.site_count());
  for (const uint32_t link_index : SelectOtherTreeLinks(graph, tree, cuts)) {
    const IndexedLink link = graph.GetIndexedLink(link_index);
    fragments.Unite(link.site_a, link.site_b);
  }
  return fragments;
}

// Bit i of a site's element says on which side of cuts[i] the site is.
std::vector<uint32_t> ComputeSideMasks(const SyntheticGraph& graph,
                                       const std::vector<uint32_t>& tree,
                                       const std::vector<uint32_t>& cuts) {
  const auto unite_sites = [&](UnionFind& sets, uint32_t link_index) {
    const IndexedLink link = graph.GetIndexedLink(link_index);
    sets.Unite(link.site_a, link.site_b);
  };
  UnionFind fragments = FindFragments(graph, tree, cuts);
  std::vector<uint32_t> masks(graph.site_count());
  for (size_t cut = 0; cut < cuts.size(); ++cut) {
    UnionFind sides = fragments;
    for (const uint32_t link_index : cuts) {
      if (link_index != cuts[cut]) unite_sites(sides, link_index);
    }
    const uint32_t root = sides.FindRoot(graph.GetIndexedLink(cuts[cut]).site_a);
    for (const uint32_t link_index : cuts) {
      const IndexedLink link = graph.GetIndexedLink(link_index);
      for (const uint64_t site : {link.site_a, link.site_b}) {
        if (sides.FindRoot(site) == root) masks[fragments.FindRoot(site)] |= 1U << cut;
      }
    }
  }
  for (uint32_t site = 0; site < masks.size(); ++site)
    masks[site] = masks[fragments.FindRoot(site)];
  return masks;
}

}  // namespace

std::vector<uint32_t> FindMiddleLinks(const SyntheticGraph& graph,
                                      const std::vector<uint32_t>& tree) {
  const std::vector<uint32_t> smaller_sides = CountSmallerSides(graph, tree);
  const uint32_t threshold = std::ranges::max(smaller_sides) / 2;
  std::vector<uint32_t> middle_links;
  for (uint32_t rank = 0; rank < tree.size(); ++rank) {
    if (smaller_sides[rank] >= threshold) middle_links.push_back(tree[rank]);
  }
  return middle_links;
}

std::vector<uint32_t> FindMostBalancedLinks(const SyntheticGraph& graph,
                                            const std::vector<uint32_t>& tree, size_t count) {
  const std::vector<uint32_t> smaller_sides = CountSmallerSides(graph, tree);
  std::vector<uint32_t> ranks(tree.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::vector<uint32_t> links(std::min(count, tree.size()));
  const auto get_key = [&](uint32_t rank) { return std::pair(smaller_sides[rank], rank); };
  std::ranges::partial_sort_copy(ranks, links, std::greater(), get_key, get_key);
  for (uint32_t& link : links) link = tree[link];
  return links;
}

std::vector<uint32_t> PartitionTree(const SyntheticGraph& graph, const std::vector<uint32_t>& tree,
                                    uint32_t min_site_count) {
  std::vector<uint32_t> cuts;
  VisitSubtrees(graph, tree, [&](uint32_t rank, uint32_t site_count) {
    if (site_count < min_site_count) return site_count;
    cuts.push_back(tree[rank]);
    return 0U;
  });
  std::ranges::sort(cuts, {}, [](uint32_t link_index) { return MixBits(link_index); });
  return cuts;
}

std::vector<uint32_t> SelectOtherTreeLinks(const SyntheticGraph& graph,
                                           const std::vector<uint32_t>& tree,
                                           const std::vector<uint32_t>& cuts) {
  std::vector<bool> is_cut(graph.link_count());
  for (const uint32_t link_index : cuts) is_cut[link_index] = true;
  std::vector<uint32_t> links = tree;
  std::erase_if(links, [&](uint32_t link_index) { return is_cut[link_index]; });
  return links;
}

std::vector<uint32_t> FindLightestCrossingLinks(const SyntheticGraph& graph,
                                                const std::vector<uint32_t>& tree,
                                                const std::vector<uint32_t>& cuts, size_t count,
                                                size_t thread_count) {
  UnionFind fragments = FindFragments(graph, tree, cuts);
  std::vector<uint32_t> roots(graph.site_count());
  for (uint32_t site = 0; site < roots.size(); ++site) roots[site] = fragments.FindRoot(site);

  using CostAndIndex = std::pair<int64_t, uint32_t>;
  std::vector<CostAndIndex> lightest;
  std::atomic<int64_t> max_cost_units = INT64_MAX;
  const auto remove_heavier_links = [&] {
    if (lightest.size() <= count) return;
    std::ranges::nth_element(lightest, lightest.begin() + count);
    max_cost_units = lightest[count].first;
    lightest.resize(count);
  };
  std::vector<bool> is_cut(graph.link_count());
  for (const uint32_t link_index : cuts) is_cut[link_index] = true;
  std::mutex mutex;
  RunInParallel(graph.link_count() / kLinksPerTask + 1, thread_count, [&](size_t task_index) {
    std::vector<CostAndIndex> found;
    const uint64_t end = std::min(graph.link_count(), (task_index + 1) * kLinksPerTask);
    for (uint32_t index = task_index * kLinksPerTask; index < end; ++index) {
      const IndexedLink link = graph.GetIndexedLink(index);
      if (link.cost_units <= max_cost_units && roots[link.site_a] != roots[link.site_b] &&
          !is_cut[index]) {
        found.emplace_back(link.cost_units, index);
      }
    }
    const std::scoped_lock lock(mutex);
    lightest.insert(lightest.end(), found.begin(), found.end());
    if (lightest.size() > 2 * count) remove_heavier_links();
  });
  remove_heavier_links();
  std::ranges::sort(lightest);
  std::vector<uint32_t> links(lightest.size());
  std::ranges::transform(lightest, links.begin(), &CostAndIndex::second);
  return links;
}

std::vector<uint64_t> CountCrossingLinks(const SyntheticGraph& graph,
                                         const std::vector<uint32_t>& tree,
                                         const std::vector<uint32_t>& cuts, size_t thread_count) {
  SPANTREE_CHECK(cuts.size() <= kMaxCountedCuts, "cut_count={}", cuts.size());
  const std::vector<uint32_t> masks = ComputeSideMasks(graph, tree, cuts);
  std::vector<std::atomic<uint64_t>> counts(cuts.size());
  RunInParallel(graph.link_count() / kLinksPerTask + 1, thread_count, [&](size_t task_index) {
    std::vector<uint32_t> crossed_cuts;
    const uint64_t end = std::min(graph.link_count(), (task_index + 1) * kLinksPerTask);
    for (uint64_t index = task_index * kLinksPerTask; index < end; ++index) {
      const IndexedLink link = graph.GetIndexedLink(index);
      crossed_cuts.push_back(masks[link.site_a] ^ masks[link.site_b]);
    }
    for (size_t cut = 0; cut < cuts.size(); ++cut) {
      counts[cut] += std::ranges::count_if(crossed_cuts,
                                           [&](uint32_t mask) { return (mask >> cut & 1) != 0; });
    }
  });
  return {counts.begin(), counts.end()};
}

}  // namespace spantree::workload
