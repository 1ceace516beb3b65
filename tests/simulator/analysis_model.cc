#include "simulator/analysis_model.h"

#include <algorithm>

#include "simulator/what_if_model.h"

namespace spantree::sim {
namespace {

// Returns whether `path`, which ends at `site`, can be extended to `target`, and does so.
bool ExtendPath(const ModelForest& forest, SiteId site, SiteId target, std::vector<Link>& path) {
  if (site == target) return true;
  for (const auto& [id, link] : forest.links()) {
    const bool is_incident = link.site_a == site || link.site_b == site;
    if (!is_incident || (!path.empty() && path.back() == link)) continue;
    path.push_back(link);
    if (ExtendPath(forest, link.site_a == site ? link.site_b : link.site_a, target, path)) {
      return true;
    }
    path.pop_back();
  }
  return false;
}

LinkDetails FindDetails(const ModelForest& forest, LinkId id, bool needs_tolerance) {
  std::vector<Link> graph = forest.graph_links();
  const auto link = std::ranges::find(graph, id, &Link::id);
  if (link == graph.end()) return {};
  LinkDetails details{*link, forest.links().contains(id)};
  if (!needs_tolerance) return details;

  link->cost = Cost::Parse(details.in_tree ? "1e20" : "-1e20");
  const ModelForest changed(std::move(graph));
  LinkMap swapped = details.in_tree ? SubtractLinks(changed.links(), forest.links())
                                    : SubtractLinks(forest.links(), changed.links());
  swapped.erase(id);
  if (!swapped.empty()) details.swap_link = swapped.begin()->second;
  return details;
}

}  // namespace

AnalysisResult AnswerAnalysisByModel(Model& model, const AnalysisQuery& query, Version version) {
  const ModelForest& forest = model.GetForest(version);
  AnalysisResult result{version};
  if (const auto* path = std::get_if<PathQuery>(&query)) {
    const QueryResult maximum = forest.AnswerQuery(PathMaxQuery{path->site_a, path->site_b});
    result.path.connected = std::get<PathMaxResult>(maximum).connected;
    ExtendPath(forest, path->site_a, path->site_b, result.path.links);
  } else if (const auto* what_if = std::get_if<WhatIfQuery>(&query)) {
    auto [graph_links, no_op_indexes] = ApplyScenario(IndexLinksById(forest.graph_links()),
                                                      DecodeUpdates(what_if->encoded_updates));
    const ModelForest changed(std::move(graph_links));
    result.what_if =
        CompareTrees(version, forest.summary(), ListLinks(forest.links()), changed.summary(),
                     ListLinks(changed.links()), std::move(no_op_indexes));
  } else if (const auto* links = std::get_if<LinksQuery>(&query)) {
    for (const LinkId id : links->link_ids) {
      result.links.push_back(FindDetails(forest, id, links->needs_tolerance));
    }
  } else {
    const auto [first, last] = std::get<NoOpsQuery>(query).versions;
    for (const Version no_op : model.no_op_versions()) {
      if (first <= no_op && no_op <= last) result.no_op_versions.push_back(no_op);
    }
  }
  return result;
}

}  // namespace spantree::sim
