// The specification of a what-if result, given the trees that Kruskal's algorithm yields.
#pragma once

#include <map>

#include "graph/what_if.h"

namespace spantree::sim {

struct AppliedScenario {
  std::vector<Link> graph_links;
  std::vector<uint32_t> no_op_indexes;
};

inline std::map<LinkId, Link> IndexLinksById(std::span<const Link> links) {
  std::map<LinkId, Link> links_by_id;
  for (const Link& link : links) links_by_id[link.id] = link;
  return links_by_id;
}

inline std::vector<Link> ListLinks(const std::map<LinkId, Link>& links_by_id) {
  std::vector<Link> links;
  links.reserve(links_by_id.size());
  for (const auto& [id, link] : links_by_id) links.push_back(link);
  return links;
}

inline AppliedScenario ApplyScenario(std::map<LinkId, Link> graph,
                                     std::span<const Update> updates) {
  std::vector<uint32_t> no_op_indexes;
  for (uint32_t index = 0; index < updates.size(); ++index) {
    const auto& [operation, link] = updates[index];
    if (operation == Operation::kPut) {
      graph[link.id] = link;
    } else if (!graph.contains(link.id)) {
      no_op_indexes.push_back(index);
    } else if (operation == Operation::kDelete) {
      graph.erase(link.id);
    } else {
      graph[link.id].cost = link.cost;
    }
  }
  return {ListLinks(graph), std::move(no_op_indexes)};
}

inline WhatIfResult CompareTrees(Version version, const TreeSummary& before,
                                 std::span<const Link> links_before, const TreeSummary& after,
                                 std::span<const Link> links_after,
                                 std::vector<uint32_t> no_op_indexes) {
  std::map<LinkId, Link> left = IndexLinksById(links_before);
  TreeChange change{version, version, {}, {}, after.total_cost};
  std::vector<std::pair<Link, Link>> reprices;
  for (const auto& [id, link] : IndexLinksById(links_after)) {
    if (!left.contains(id) || left[id].site_a != link.site_a || left[id].site_b != link.site_b) {
      change.added.push_back(link);
      continue;
    }
    if (left[id].cost != link.cost) reprices.emplace_back(left[id], link);
    left.erase(id);
  }
  change.removed = ListLinks(left);
  for (const auto& [old_link, new_link] : reprices) {
    change.removed.push_back(old_link);
    change.added.push_back(new_link);
  }
  return {before, after, std::move(change), std::move(no_op_indexes)};
}

}  // namespace spantree::sim
