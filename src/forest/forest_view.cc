#include "forest/forest_view.h"

namespace spantree {
namespace {

// `sites` has two elements per query.
std::vector<PathMaxResult> FindPathMaxima(const LayeredTree& tree, std::span<const SiteId> sites) {
  const std::vector<TourPosition> positions = tree.FindPositions(sites);
  std::vector<PathMaxResult> results(sites.size() / 2);
  std::vector<PathSegment> segments;
  for (uint32_t index = 0; index < results.size(); ++index) {
    const PathSegment segment = {positions[2 * index], positions[2 * index + 1], index};
    results[index].connected = segment.from.value != 0 && segment.to.value != 0;
    if (results[index].connected && segment.from != segment.to) segments.push_back(segment);
  }
  std::vector<LinkKey> maxima(results.size(), kEmptyPathKey);
  tree.RaiseMaxima(segments, maxima);

  std::vector<TreeLinkId> ids;
  ids.reserve(segments.size());
  for (const PathSegment& segment : segments) {
    ids.push_back(GetTreeLinkId(maxima[segment.result_index]));
  }
  const std::vector<LinkLocation> locations = tree.LocateLinks(ids);
  for (size_t index = 0; index < segments.size(); ++index) {
    const Link link = tree.GetLink(locations[index]);
    results[segments[index].result_index] =
        IsVirtual(link) ? PathMaxResult() : PathMaxResult{true, link};
  }
  return results;
}

}  // namespace

std::vector<MemoryPart> ForestView::ListMemoryParts() const {
  std::vector<MemoryPart> parts = lookup_tree().ListMemoryParts();
  if (IsIndexed()) std::ranges::copy(GetIndexedTree().ListMemoryParts(), std::back_inserter(parts));
  std::ranges::sort(parts, {}, &MemoryPart::address);
  parts.erase(std::ranges::unique(parts, {}, &MemoryPart::address).begin(), parts.end());
  return parts;
}

uint64_t ForestView::CountBytesNotIn(const ForestView& other) const {
  const std::vector<MemoryPart> other_parts = other.ListMemoryParts();
  uint64_t byte_count = 0;
  for (const auto [address, part_bytes] : ListMemoryParts()) {
    if (std::ranges::count(other_parts, address, &MemoryPart::address) == 0)
      byte_count += part_bytes;
  }
  return byte_count;
}

std::shared_ptr<const ForestView> ForestView::CreateReservedView() const {
  const LayeredTree& tree = GetIndexedTree();
  const std::array<const ReservablePart*, 2> parts = {tree.base.get(), tree.path_index.get()};
  for (const ReservablePart* part : parts) ++part->reservation_count;
  return {new ForestView(header_, tree), [parts](const ForestView* view) {
            for (const ReservablePart* part : parts) --part->reservation_count;
            delete view;
          }};
}

QueryResults ForestView::AnswerQueries(std::span<const Query> queries) const {
  std::vector<TreeLinkId> link_ids;
  std::vector<SiteId> sites;
  for (const Query& query : queries) {
    if (const auto* in_tree = std::get_if<InTreeQuery>(&query)) {
      link_ids.push_back({in_tree->link_id});
    } else if (const auto* path_max = std::get_if<PathMaxQuery>(&query)) {
      sites.push_back(path_max->site_a);
      sites.push_back(path_max->site_b);
    }
  }
  const std::vector<LinkLocation> links = lookup_tree().LocateLinks(link_ids);
  const std::vector<PathMaxResult> maxima =
      FindPathMaxima(sites.empty() ? lookup_tree() : GetIndexedTree(), sites);

  QueryResults answers = {.version = header_.version};
  answers.results.reserve(queries.size());
  auto next_link = links.begin();
  auto next_maximum = maxima.begin();
  for (const Query& query : queries) {
    if (std::holds_alternative<InTreeQuery>(query)) {
      answers.results.emplace_back(InTreeResult{(next_link++)->IsPresent()});
    } else if (std::holds_alternative<PathMaxQuery>(query)) {
      answers.results.emplace_back(*next_maximum++);
    } else {
      answers.results.emplace_back(header_.summary);
    }
  }
  return answers;
}

std::vector<TourPosition> ForestView::GetPositions(std::span<const SiteId> sites) const {
  return lookup_tree().FindPositions(sites);
}

std::optional<uint64_t> ForestView::ReadLinks(uint64_t cursor, size_t max_link_count,
                                              std::vector<Link>& output) const {
  return lookup_tree().ReadLinks(cursor, max_link_count, output);
}

}  // namespace spantree
