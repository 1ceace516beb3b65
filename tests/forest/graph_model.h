// A trivial model of the graph and its minimum spanning forest. It shares no tree code with
// src/forest.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "forest/forest.h"
#include "graph/check.h"
#include "graph/update.h"

namespace spantree {

class GraphModel {
 public:
  void ApplyUpdates(std::span<const Update> updates) {
    for (const Update& update : updates) {
      std::optional<Link> link = FindLink(update.link.id);
      ApplyUpdate(update, link);
      links_.erase(update.link.id);
      if (link) links_[link->id] = *link;
    }
    RunKruskal();
  }

  void ForgetNonTreeLinks() {
    std::erase_if(links_, [&](const auto& entry) {
      return !std::ranges::binary_search(tree_, entry.second, IsLighter);
    });
  }

  const std::map<LinkId, Link>& links() const { return links_; }
  // In LinkKey order.
  const std::vector<Link>& tree() const { return tree_; }

  std::optional<Link> FindLink(LinkId id) const {
    const auto entry = links_.find(id);
    return entry == links_.end() ? std::nullopt : std::optional(entry->second);
  }

  std::vector<SiteId> GetSites() const {
    std::vector<SiteId> sites;
    sites.reserve(unions_.size());
    for (const auto& [site, unused] : unions_) sites.push_back(site);
    return sites;
  }

  TreeSummary GetSummary() const {
    TreeSummary summary = {.link_count = tree_.size(), .site_count = unions_.size()};
    for (const Link& link : tree_) summary.total_cost.Add(link.cost);
    for (const auto& [site, set] : unions_) summary.component_count += set.link ? 0 : 1;
    return summary;
  }

  QueryResult AnswerQuery(const Query& query) const {
    if (const auto* in_tree = std::get_if<InTreeQuery>(&query)) {
      const std::optional<Link> link = FindLink(in_tree->link_id);
      return InTreeResult{link && std::ranges::binary_search(tree_, *link, IsLighter)};
    }
    if (const auto* path_max = std::get_if<PathMaxQuery>(&query)) {
      return FindPathMax(path_max->site_a, path_max->site_b);
    }
    return GetSummary();
  }

 private:
  // Union by size without path compression. `link` made this site a child of `parent`.
  struct Union {
    SiteId parent;
    std::optional<Link> link;
    size_t size = 1;
  };

  SiteId FindRoot(SiteId site) {
    while (unions_[site].link) site = unions_[site].parent;
    return site;
  }

  void RunKruskal() {
    std::vector<Link> links;
    for (const auto& [id, link] : links_) {
      if (!IsSelfLoop(link)) links.push_back(link);
    }
    std::ranges::sort(links, IsLighter);
    unions_.clear();
    tree_.clear();
    for (const Link& link : links) {
      SiteId child = FindRoot(link.site_a);
      SiteId parent = FindRoot(link.site_b);
      if (child == parent) continue;
      if (unions_[child].size > unions_[parent].size) std::swap(child, parent);
      unions_[parent].size += unions_[child].size;
      unions_[child] = {parent, link};
      tree_.push_back(link);
    }
  }

  // The path maximum is the link that first put both sites in one set.
  PathMaxResult FindPathMax(SiteId site_a, SiteId site_b) const {
    if (!unions_.contains(site_a) || !unions_.contains(site_b)) return {};
    std::optional<Link> last_link;
    while (site_a != site_b) {
      const std::optional<Link>& link_a = unions_.at(site_a).link;
      const std::optional<Link>& link_b = unions_.at(site_b).link;
      if (!link_a && !link_b) return {};
      SiteId& site = link_a && (!link_b || IsLighter(*link_a, *link_b)) ? site_a : site_b;
      last_link = unions_.at(site).link;
      site = unions_.at(site).parent;
    }
    return {true, last_link};
  }

  std::map<LinkId, Link> links_;
  std::vector<Link> tree_;
  std::map<SiteId, Union> unions_;
};

// The tree links of `view` in LinkKey order, read in pages of `page_size`.
inline std::vector<Link> ReadSortedLinks(const ForestView& view, size_t page_size = 100) {
  std::vector<Link> links;
  for (std::optional<uint64_t> cursor = 0; cursor;) {
    const size_t previous_count = links.size();
    cursor = view.ReadLinks(*cursor, page_size, links);
    SPANTREE_CHECK(links.size() - previous_count <= page_size, "page_size={}", page_size);
  }
  std::ranges::sort(links, IsLighter);
  return links;
}

inline std::vector<std::string> WriteCheckpoint(const ForestView& view) {
  std::vector<std::string> blocks;
  view.WriteBlocks([&](std::string_view block) { blocks.emplace_back(block); });
  return blocks;
}

inline std::unique_ptr<Forest> RestoreCheckpoint(const std::vector<std::string>& blocks) {
  size_t next_block = 0;
  return Forest::Restore([&] {
    return next_block < blocks.size() ? std::optional(blocks[next_block++]) : std::nullopt;
  });
}

}  // namespace spantree
