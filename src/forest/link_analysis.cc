#include "forest/link_analysis.h"

namespace spantree {
namespace {

// Each link of `certificate` replaces those cut links on its path that no lighter link replaces.
// They are then contracted, so that each is visited once.
void AssignReplacements(const EpochCuts& cuts, std::span<const CrossingLink> certificate,
                        boost::unordered_flat_map<LinkId, LinkDetails>& details) {
  UnionFind groups(cuts.fragments.count);  // The root of a group is its highest fragment.
  for (const CrossingLink& crossing : certificate) {
    uint32_t lower = groups.FindRoot(crossing.fragment_a);
    for (uint32_t other = groups.FindRoot(crossing.fragment_b); lower != other;
         lower = groups.FindRoot(lower)) {
      // Fragments are numbered in preorder, so the later one is no ancestor of the other.
      if (lower < other) std::swap(lower, other);
      const TreeLink& cut = cuts.links[lower - 1];
      details.at(cut.link.id).swap_link = crossing.link;
      const TourPosition parent_site = cut.site_positions[cut.GetChildSide() ^ 1];
      groups.Unite(lower, cuts.fragments.by_position.GetValue(parent_site.value));
    }
  }
}

}  // namespace

LinkAnalysis::LinkAnalysis(std::shared_ptr<const ForestView> forest,
                           std::span<const LinkId> link_ids,
                           std::span<const LinkId> tolerance_link_ids)
    : forest_(std::move(forest)) {
  std::vector<TreeLinkId> ids(link_ids.size());
  std::ranges::transform(link_ids, ids.begin(), [](LinkId id) { return TreeLinkId{id}; });
  std::vector<LinkLocation> locations = forest_->GetIndexedTree().LocateLinks(ids);
  for (size_t index = 0; index < ids.size(); ++index) {
    if (!locations[index].IsPresent()) non_tree_link_ids_.push_back(link_ids[index]);
  }
  std::erase_if(locations, [](LinkLocation location) { return !location.IsPresent(); });
  tree_links_ = forest_->GetIndexedTree().GetLinks(locations);
  std::vector<Update> deletes(tolerance_link_ids.size());
  std::ranges::transform(tolerance_link_ids, deletes.begin(), Update::MakeDelete);
  cuts_ = FindCuts(*forest_, deletes);
}

boost::unordered_flat_map<LinkId, LinkDetails> LinkAnalysis::ComputeDetails(
    std::span<const Link> non_tree_links, std::span<const CrossingLink> certificate) const {
  boost::unordered_flat_map<LinkId, LinkDetails> details;
  for (const Link& link : tree_links_) details[link.id] = {.link = link, .in_tree = true};
  AssignReplacements(cuts_, certificate, details);

  std::vector<Query> queries;
  queries.reserve(non_tree_links.size());
  for (const Link& link : non_tree_links) {
    queries.emplace_back(PathMaxQuery{link.site_a, link.site_b});
  }
  const std::vector<QueryResult> maxima = forest_->AnswerQueries(queries).results;
  for (size_t index = 0; index < maxima.size(); ++index) {
    const Link& link = non_tree_links[index];
    details[link.id] = {.link = link, .swap_link = std::get<PathMaxResult>(maxima[index]).link};
  }
  return details;
}

}  // namespace spantree
