//   1. Sum up the links of each site.
//   2. Remove leaves until each component is one site, its root. This gives subtree sizes.
//   3. Assign positions in the reverse order of removal, which has parents before children.
// No step needs adjacency lists or follows a chain of dependent cache misses.
#include "forest/canonical_tour.h"

#include "graph/check.h"
#include "graph/parallel_for.h"
#include "graph/radix_sort.h"

namespace spantree {
namespace {

constexpr uint32_t kNone = ~uint32_t{0};
constexpr size_t kBatchSize = 8192;

// End 2 * i + side is that side of link i.
struct Vertex {
  // While the site has links, the XOR of their ends here and of their other sites.
  uint32_t end = 0;
  uint32_t parent = 0;
  // The degree; from removal on, the sites of the parent's subtree that precede this subtree; from
  // step 3 on, the position of the entry token.
  uint32_t degree_or_entry = 0;
  uint32_t subtree_size = 0;  // 0 if the site has no link.
};

// Step 1.
LargeVector<Vertex> CreateVertices(const IndexedForest& forest) {
  LargeVector<Vertex> vertices(forest.site_ids.size());
  for (uint32_t index = 0; index < forest.links.size(); ++index) {
    forest.PrefetchSites(index, vertices);
    const std::array<uint32_t, 2> sites = {forest.links[index].site_a, forest.links[index].site_b};
    for (int side = 0; side < 2; ++side) {
      Vertex& vertex = vertices[sites[side]];
      vertex.end ^= 2 * index + side;
      vertex.parent ^= sites[1 - side];
      ++vertex.degree_or_entry;
      vertex.subtree_size = 1;
    }
  }
  return vertices;
}

// In the order of their links, which does not depend on the sites' indexes.
void AppendLeaves(std::span<const Vertex> vertices, LargeVector<uint32_t>& queue) {
  struct Leaf {
    uint32_t end;
    uint32_t site;
  };
  LargeVector<Leaf> leaves;
  for (uint32_t site = 0; site < vertices.size(); ++site) {
    if (vertices[site].degree_or_entry == 1) leaves.push_back({vertices[site].end, site});
  }
  RadixSort(leaves, [](Leaf leaf) { return leaf.end; });
  for (const Leaf leaf : leaves) queue.push_back(leaf.site);
}

// Step 2. Returns the sites in order of removal. A root gets the parent kNone.
LargeVector<uint32_t> RemoveLeaves(std::span<Vertex> vertices) {
  LargeVector<uint32_t> queue;
  queue.reserve(vertices.size());
  AppendLeaves(vertices, queue);
  uint32_t rooted_count = 0;
  for (size_t index = 0; index < queue.size(); ++index) {
    if (index + 2 * kPrefetchDistance < queue.size()) {
      __builtin_prefetch(&vertices[queue[index + 2 * kPrefetchDistance]]);
      __builtin_prefetch(&vertices[vertices[queue[index + kPrefetchDistance]].parent]);
    }
    Vertex& leaf = vertices[queue[index]];
    if (leaf.degree_or_entry == 0) {
      leaf.parent = kNone;
      leaf.degree_or_entry = rooted_count;
      rooted_count += leaf.subtree_size;
      continue;
    }
    Vertex& parent = vertices[leaf.parent];
    leaf.degree_or_entry = parent.subtree_size - 1;
    parent.subtree_size += leaf.subtree_size;
    parent.end ^= leaf.end ^ 1;
    parent.parent ^= queue[index];
    if (--parent.degree_or_entry == 1) queue.push_back(leaf.parent);
  }
  SPANTREE_CHECK(rooted_count == queue.size(), "links have a cycle: rooted_count={} sites={}",
                 rooted_count, queue.size());
  return queue;
}

// Step 3. A subtree is its entry token, its site's token, its children and its exit token.
void AssignEntryTokens(std::span<const uint32_t> order, std::span<Vertex> vertices) {
  for (size_t index = order.size(); index-- > 0;) {
    if (index >= 2 * kPrefetchDistance) {
      __builtin_prefetch(&vertices[order[index - 2 * kPrefetchDistance]]);
      const uint32_t parent = vertices[order[index - kPrefetchDistance]].parent;
      if (parent != kNone) __builtin_prefetch(&vertices[parent]);
    }
    Vertex& vertex = vertices[order[index]];
    const uint32_t start = vertex.parent == kNone ? 1 : vertices[vertex.parent].degree_or_entry + 2;
    vertex.degree_or_entry = start + 3 * vertex.degree_or_entry;
  }
}

TourPosition GetPosition(const Vertex& vertex) { return TourPosition(vertex.degree_or_entry + 1); }

SiteTokens ListSiteTokens(std::span<const Vertex> vertices) {
  const auto has_link = [](const Vertex& vertex) { return vertex.subtree_size > 0; };
  SiteTokens tokens(GetTourLength(std::ranges::count_if(vertices, has_link)));
  for (size_t site = 0; site < vertices.size(); ++site) {
    tokens.PrefetchRank(
        GetPosition(vertices[std::min(site + kPrefetchDistance, vertices.size() - 1)]));
    if (has_link(vertices[site])) tokens.SetToken(GetPosition(vertices[site]), true);
  }
  return tokens;
}

// Writes the sites [begin, end), each with the link to its parent.
void WriteNodes(const IndexedForest& forest, std::span<const Vertex> vertices, size_t begin,
                size_t end, BaseNodes& nodes) {
  std::vector<TreeSite> sites;
  std::vector<LinkRecord> links;
  sites.reserve(end - begin);
  links.reserve(end - begin);
  for (size_t site = begin; site < end; ++site) {
    if (const Vertex& later = vertices[std::min(site + kPrefetchDistance, end - 1)];
        later.parent != kNone) {
      __builtin_prefetch(&vertices[later.parent]);
      __builtin_prefetch(forest.links.data() + later.end / 2);
    }
    const Vertex& vertex = vertices[site];
    if (vertex.subtree_size == 0) continue;
    const SiteId id(forest.site_ids[site]);
    const bool is_root = vertex.parent == kNone;
    const TourPosition entry_token(vertex.degree_or_entry);
    sites.push_back({id, GetPosition(vertex)});
    links.push_back(LinkRecord{
        is_root ? GetKey(MakeVirtualLink(id)) : forest.links[vertex.end / 2].key,
        GetPosition(vertex), is_root ? 0 : GetPosition(vertices[vertex.parent]).value,
        is_root ? 0 : vertex.end % 2, entry_token, entry_token + (3 * vertex.subtree_size - 1)});
  }
  nodes.SetSites(sites);
  nodes.SetLinks(links);
}

}  // namespace

std::shared_ptr<const BaseNodes> BuildCanonicalTour(const IndexedForest& forest) {
  LargeVector<Vertex> vertices = CreateVertices(forest);
  AssignEntryTokens(RemoveLeaves(vertices), vertices);
  auto nodes = std::make_shared<BaseNodes>(ListSiteTokens(vertices));
  RunRangesInParallel(vertices.size(), kBatchSize, [&](size_t begin, size_t end) {
    WriteNodes(forest, vertices, begin, end, *nodes);
  });
  nodes->ShrinkToFit();
  return nodes;
}

}  // namespace spantree
