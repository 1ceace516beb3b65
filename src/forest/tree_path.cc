#include "forest/tree_path.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "graph/radix_sort.h"

namespace spantree {
namespace {

// The side of `link` that is nearer to the site at `position`.
int GetNearSide(const TreeLink& link, TourPosition position) {
  const int child_side = link.GetChildSide();
  const bool is_below =
      link.tokens[child_side] < position && position < link.tokens[child_side ^ 1];
  return is_below ? child_side : child_side ^ 1;
}

// Returns the heaviest link of each segment, which is virtual if its ends are disconnected. The
// result_index of a segment must be its index.
UninitializedVector<TreeLink> FindMaximumLinks(const LayeredTree& tree,
                                               std::span<const PathSegment> segments) {
  std::vector<LinkKey> maxima(segments.size(), kEmptyPathKey);
  tree.RaiseMaxima(segments, maxima);
  std::vector<TreeLinkId> ids(segments.size());
  std::ranges::transform(maxima, ids.begin(), [](LinkKey key) { return GetTreeLinkId(key); });
  return tree.GetTreeLinks(tree.LocateLinks(ids));
}

}  // namespace

std::optional<TreePath> FindTreePath(const ForestView& forest, const PathQuery& query,
                                     size_t max_link_count) {
  const LayeredTree& tree = forest.GetIndexedTree();
  const std::vector<TourPosition> ends = tree.FindPositions(std::array{query.site_a, query.site_b});
  if (ends[0].value == 0 || ends[1].value == 0) return TreePath();

  // A linked list in path order. Element 0 is its head and has no link.
  struct ListElement {
    Link link;
    uint32_t next = 0;
  };
  std::vector<ListElement> list(1);
  std::vector<PathSegment> segments;
  std::vector<uint32_t> predecessors;  // The list element before each segment.
  const auto add_segment = [&](TourPosition from, TourPosition to, uint32_t predecessor) {
    if (from == to) return;
    segments.push_back({from, to, static_cast<uint32_t>(segments.size())});
    predecessors.push_back(predecessor);
  };
  add_segment(ends[0], ends[1], 0);

  while (!segments.empty()) {
    const std::vector<PathSegment> batch = std::exchange(segments, {});
    const std::vector<uint32_t> batch_predecessors = std::exchange(predecessors, {});
    const UninitializedVector<TreeLink> links = FindMaximumLinks(tree, batch);
    if (IsVirtual(links[0].link)) return TreePath();
    if (list.size() - 1 + batch.size() > max_link_count) return std::nullopt;
    for (const auto& [from, to, index] : batch) {
      const TreeLink& link = links[index];
      const uint32_t element = list.size();
      const uint32_t next = std::exchange(list[batch_predecessors[index]].next, element);
      list.push_back({link.link, next});
      const int near_side = GetNearSide(link, from);
      add_segment(from, link.site_positions[near_side], batch_predecessors[index]);
      add_segment(link.site_positions[near_side ^ 1], to, element);
    }
  }

  TreePath path{.connected = true};
  path.links.reserve(list.size() - 1);
  for (uint32_t index = list[0].next; index != 0; index = list[index].next) {
    path.links.push_back(list[index].link);
  }
  return path;
}

std::optional<ConnectingSubtree> FindConnectingSubtree(const ForestView& forest,
                                                       std::vector<TourPosition> positions,
                                                       size_t max_link_count) {
  const LayeredTree& tree = forest.GetIndexedTree();
  std::vector<PathSegment> segments;
  // Two paths divide their common part at the same links, so most of it is searched only once.
  boost::unordered_flat_set<uint64_t> known_segments;
  const auto add_segment = [&](TourPosition from, TourPosition to) {
    const auto [low, high] = std::minmax(from.value, to.value);
    if (from == to || !known_segments.insert(uint64_t{low} << 32 | high).second) return;
    segments.push_back({from, to, static_cast<uint32_t>(segments.size())});
  };
  std::ranges::sort(positions);
  for (size_t index = 1; index < positions.size(); ++index) {
    add_segment(positions[index - 1], positions[index]);
  }

  ConnectingSubtree subtree{.component_count = positions.empty() ? 0U : 1U};
  boost::unordered_flat_set<LinkId> known_links;
  while (!segments.empty()) {
    const std::vector<PathSegment> batch = std::exchange(segments, {});
    const UninitializedVector<TreeLink> links = FindMaximumLinks(tree, batch);
    for (const auto& [from, to, index] : batch) {
      const TreeLink& link = links[index];
      if (IsVirtual(link.link)) {
        ++subtree.component_count;  // A component is one interval of the tour.
        continue;
      }
      if (known_links.insert(link.link.id).second) subtree.links.push_back(link.link);
      if (subtree.links.size() > max_link_count) return std::nullopt;
      const int near_side = GetNearSide(link, from);
      add_segment(from, link.site_positions[near_side]);
      add_segment(link.site_positions[near_side ^ 1], to);
    }
  }
  RadixSort(subtree.links, [](const Link& link) { return link.id.value; });
  return subtree;
}

}  // namespace spantree
