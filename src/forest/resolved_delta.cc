#include "forest/resolved_delta.h"

#include "graph/check.h"
#include "graph/parallel_algorithms.h"

namespace spantree {
namespace {

// Locates the links with get_id(0) to get_id(count - 1), which must be in the tree.
template <class GetId>
std::vector<LinkLocation> LocateTreeLinks(const ChunkedTree& tree, size_t count, GetId get_id) {
  const UninitializedVector<TreeLinkId> ids = GenerateValues(count, get_id);
  std::vector<LinkLocation> locations = tree.LocateLinks(ids);
  ForEachIndex(count, [&](size_t index) {
    SPANTREE_CHECK(locations[index].IsPresent(), "not a tree link: link_id={} is_virtual={}",
                   ids[index].id, ids[index].is_virtual);
  });
  return locations;
}

std::vector<LinkLocation> LocateTreeLinks(const ChunkedTree& tree, std::span<const LinkKey> keys) {
  return LocateTreeLinks(tree, keys.size(),
                         [&](size_t index) { return GetTreeLinkId(keys[index]); });
}

UninitializedVector<LinkKey> ListKeys(std::span<const LabelledLink> links) {
  return GenerateValues(links.size(), [&](size_t index) { return links[index].key; });
}

UninitializedVector<LinkKey> ListKeys(std::span<const TreeLink> links) {
  return GenerateValues(links.size(), [&](size_t index) { return GetKey(links[index].link); });
}

UninitializedVector<Link> ListAddedLinks(const ChunkedTree& tree, const Delta& delta,
                                         const LinkEnds& ends) {
  const std::vector<SiteId> sites = tree.FindSites(ends.positions);
  const auto get_site = [&, tour_length = tree.GetTourLength()](size_t end) {
    const uint32_t position = ends.positions[end].value;
    return position < tour_length ? sites[end] : delta.new_sites.at(position - tour_length);
  };
  return GenerateValues(delta.added_links.size(), [&](size_t index) {
    const auto [cost, id] = delta.added_links[index].key;
    return Link{id, get_site(2 * index), get_site(2 * index + 1), cost};
  });
}

}  // namespace

ResolvedDelta ResolveDelta(const ChunkedTree& base, Delta delta) {
  const size_t real_count = delta.removed_links.size();
  const auto get_removed_id = [&](size_t index) {
    return index < real_count
               ? TreeLinkId{delta.removed_links[index]}
               : GetTreeLinkId(MakeVirtualLink(delta.removed_virtual_links[index - real_count]));
  };
  ResolvedDelta resolved = {
      {},
      LocateTreeLinks(base, real_count + delta.removed_virtual_links.size(), get_removed_id),
      LocateTreeLinks(base, delta.repriced_links)};
  resolved.removed_links = base.GetTreeLinks(resolved.removed_locations);
  resolved.repriced_links = base.GetTreeLinks(resolved.repriced_locations);
  resolved.added_ends = {ListEndPositions(delta.added_links), delta.new_sites};
  resolved.added_links = ListAddedLinks(base, delta, resolved.added_ends);
  resolved.delta = std::move(delta);
  return resolved;
}

ChunkedTree WriteDelta(const ChunkedTree& base, const ResolvedDelta& resolved,
                       const SplicedTour& tour) {
  const Delta& delta = resolved.delta;
  return base.ApplyEdit({.intervals = tour.intervals,
                         .removed_links = resolved.removed_locations,
                         .reclaimed_sites = delta.reclaimed_sites,
                         .new_sites = delta.new_sites,
                         .new_site_positions = tour.new_site_positions,
                         .added_links = ListKeys(delta.added_links),
                         .added_ends = resolved.added_ends.positions,
                         .added_tokens = tour.added_tokens,
                         .repriced_locations = resolved.repriced_locations,
                         .repriced_links = resolved.repriced_links,
                         .repriced_keys = delta.repriced_links});
}

ChunkedTree RevertDelta(const ChunkedTree& base, const Delta& delta, const ChunkedTree& tree) {
  const ResolvedDelta resolved = ResolveDelta(base, delta);
  const SplicedTour tour =
      SpliceTour(base.GetTourLength(), resolved.removed_links, resolved.added_ends);
  UninitializedVector<TourInterval> intervals(tour.intervals.size());
  ForEachIndex(intervals.size(), [&](uint32_t index) {
    const auto [source, target, rank] = tour.intervals[index];
    intervals[rank] = {{target, target + source.size()}, source.begin, index};
  });
  const std::span removed_links(resolved.removed_links);
  const auto end_sites = GenerateValues(2 * removed_links.size(), [&](size_t end) {
    const Link& link = removed_links[end / 2].link;
    return end % 2 == 0 || IsVirtual(link) ? link.site_a : link.site_b;
  });
  LinkEnds ends = ResolveSites(tree, end_sites);
  for (size_t index = 0; index < removed_links.size(); ++index) {
    if (IsVirtual(removed_links[index].link)) ends.positions[2 * index + 1] = TourPosition();
  }
  const auto tokens = GenerateValues(
      ends.positions.size(), [&](size_t end) { return removed_links[end / 2].tokens[end % 2]; });
  const std::vector<LinkLocation> repriced = LocateTreeLinks(tree, delta.repriced_links);
  return tree.ApplyEdit({.intervals = intervals,
                         .removed_links = LocateTreeLinks(tree, ListKeys(delta.added_links)),
                         .reclaimed_sites = delta.new_sites,
                         .new_sites = ends.new_sites,
                         .new_site_positions = base.FindPositions(ends.new_sites),
                         .added_links = ListKeys(removed_links),
                         .added_ends = ends.positions,
                         .added_tokens = tokens,
                         .repriced_locations = repriced,
                         .repriced_links = tree.GetTreeLinks(repriced),
                         .repriced_keys = ListKeys(resolved.repriced_links)});
}

}  // namespace spantree
