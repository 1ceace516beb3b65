#include "forest/forest_view.h"

namespace spantree {
namespace {

// `sites` has two elements per query.
std::vector<PathMaxResult> FindPathMaxima(const ChunkedTree& tree, std::span<const SiteId> sites) {
  const std::vector<TourPosition> positions = tree.FindPositions(sites);
  std::vector<PathMaxResult> results(sites.size() / 2);
  std::vector<PathSegment> segments;
  for (uint32_t index = 0; index < results.size(); ++index) {
    const PathSegment segment = {positions[2 * index], positions[2 * index + 1], index};
    results[index].connected = segment.from.value != 0 && segment.to.value != 0;
    if (results[index].connected && segment.from != segment.to) segments.push_back(segment);
  }
  const std::vector<Link> links = tree.GetLinks(tree.LocateMaxima(segments));
  for (size_t index = 0; index < segments.size(); ++index) {
    results[segments[index].result_index] =
        IsVirtual(links[index]) ? PathMaxResult() : PathMaxResult{true, links[index]};
  }
  return results;
}

}  // namespace

ForestView::ForestView(const ForestHeader& header, ChunkedTree tree)
    : ForestView(header, std::make_shared<const LazyTree>(std::move(tree)),
                 std::make_shared<EditState>()) {
  edit_state_->newest_tree = GetIndexedTree();
  edit_state_->base_tour_hash = header.tour_hash;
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
  const std::vector<bool> is_in_tree = tree_->MarkTreeLinks(link_ids);
  const std::vector<PathMaxResult> maxima =
      sites.empty() ? std::vector<PathMaxResult>() : FindPathMaxima(GetIndexedTree(), sites);

  QueryResults answers = {.version = header_.version};
  answers.results.reserve(queries.size());
  auto next_link = is_in_tree.begin();
  auto next_maximum = maxima.begin();
  for (const Query& query : queries) {
    if (std::holds_alternative<InTreeQuery>(query)) {
      answers.results.emplace_back(InTreeResult{*next_link++});
    } else if (std::holds_alternative<PathMaxQuery>(query)) {
      answers.results.emplace_back(*next_maximum++);
    } else {
      answers.results.emplace_back(header_.summary);
    }
  }
  return answers;
}

std::vector<TourPosition> ForestView::GetPositions(std::span<const SiteId> sites) const {
  return tree_->FindPositions(sites);
}

std::optional<uint64_t> ForestView::ReadLinks(uint64_t cursor, size_t max_link_count,
                                              std::vector<Link>& output) const {
  return GetIndexedTree().ReadLinks(cursor, max_link_count, output);
}

}  // namespace spantree
