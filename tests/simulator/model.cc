#include "simulator/model.h"

#include <algorithm>
#include <tuple>

#include "graph/check.h"

namespace spantree::sim {
namespace {

bool Precedes(const Link& left, const Link& right) {
  return std::tie(left.cost, left.id) < std::tie(right.cost, right.id);
}

}  // namespace

ModelForest::ModelForest(std::vector<Link> graph_links) : graph_links_(std::move(graph_links)) {
  std::ranges::sort(graph_links_, Precedes);
  for (const Link& link : graph_links_) {
    if (link.site_a == link.site_b) continue;
    vertices_.try_emplace(link.site_a);
    vertices_.try_emplace(link.site_b);
    SiteId child = FindRoot(link.site_a);
    SiteId parent = FindRoot(link.site_b);
    if (child == parent) continue;
    if (vertices_[child].size > vertices_[parent].size) std::swap(child, parent);
    vertices_[child].parent = parent;
    vertices_[child].link = link;
    vertices_[parent].size += vertices_[child].size;
    links_[link.id] = link;
    summary_.total_cost.Add(link.cost);
  }
  summary_.link_count = links_.size();
  summary_.site_count = vertices_.size();
  summary_.component_count = vertices_.size() - links_.size();
}

QueryResult ModelForest::AnswerQuery(const Query& query) const {
  if (const auto* in_tree = std::get_if<InTreeQuery>(&query)) {
    return InTreeResult{links_.contains(in_tree->link_id)};
  }
  if (const auto* path = std::get_if<PathMaxQuery>(&query)) {
    return FindPathMax(path->site_a, path->site_b);
  }
  return summary_;
}

SiteId ModelForest::FindRoot(SiteId site) const {
  while (const auto parent = vertices_.at(site).parent) site = *parent;
  return site;
}

PathMaxResult ModelForest::FindPathMax(SiteId site_a, SiteId site_b) const {
  if (!vertices_.contains(site_a) || !vertices_.contains(site_b)) return {};
  if (FindRoot(site_a) != FindRoot(site_b)) return {};
  // Links become heavier toward the root, so climbing the lighter side ends with the maximum.
  PathMaxResult result{.connected = true};
  while (site_a != site_b) {
    const Vertex& a = vertices_.at(site_a);
    const Vertex& b = vertices_.at(site_b);
    const bool climbs_a = a.parent && (!b.parent || Precedes(a.link, b.link));
    result.link = (climbs_a ? a : b).link;
    (climbs_a ? site_a : site_b) = *(climbs_a ? a : b).parent;
  }
  return result;
}

void Model::AppendRequest(std::span<const Update> updates) {
  Version version = GetLastVersion();
  for (const auto& [operation, link] : updates) {
    version = version + 1;
    if (operation != Operation::kPut && !graph_.contains(link.id)) {
      no_op_versions_.push_back(version);
    }
    if (operation == Operation::kPut) graph_[link.id] = link;
    if (operation == Operation::kDelete) graph_.erase(link.id);
    if (operation == Operation::kReprice && graph_.contains(link.id)) {
      graph_[link.id].cost = link.cost;
    }
  }
  SkipVersions(version);
}

void Model::SkipVersions(Version version) {
  std::vector<Link>& links = boundaries_[version].graph_links;
  links.reserve(graph_.size());
  for (const auto& [id, link] : graph_) links.push_back(link);
}

const ModelForest& Model::GetForest(Version version) {
  const auto entry = boundaries_.find(version);
  SPANTREE_CHECK(entry != boundaries_.end(),
                 "version={} is not the end of a committed request; last_version={}", version,
                 GetLastVersion());
  Boundary& boundary = entry->second;
  if (!boundary.forest) boundary.forest.emplace(std::move(boundary.graph_links));
  return *boundary.forest;
}

LinkMap SubtractLinks(const LinkMap& left, const LinkMap& right) {
  LinkMap difference;
  for (const auto& [id, link] : left) {
    const auto entry = right.find(id);
    if (entry == right.end() || entry->second != link) difference[id] = link;
  }
  return difference;
}

}  // namespace spantree::sim
