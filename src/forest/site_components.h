// The components of a forest under its links of at most some cost. By the cycle property they are
// also the components of the graph under its links of at most that cost.
//
// It is a union-find structure, which is filled in steps of bounded duration. Not thread-safe.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "forest/forest_view.h"
#include "graph/analysis.h"

namespace spantree {

class SiteComponents {
 public:
  // Allocates nothing. With kVirtualCost, all real links count.
  SiteComponents(std::shared_ptr<const ForestView> forest, Cost max_cost)
      : forest_(std::move(forest)), max_cost_(max_cost) {}

  // The memory that the steps allocate for `forest`.
  static uint64_t EstimateBytes(const ForestView& forest);

  // Appends at most `max_row_count` sites, in an unspecified order. Start with cursor 0; returns
  // the next cursor, or nullopt after the last site. Until the components are known, a call
  // performs one step, appends nothing and returns `cursor`.
  std::optional<uint64_t> ReadRows(uint64_t cursor, size_t max_row_count,
                                   std::vector<SiteComponent>& output);

 private:
  // An element is a node of the base, or follows those and stands for a site that the base lacks.
  using Element = uint32_t;

  void CreateElements();
  void UniteLinks(size_t max_link_count);
  void UniteLayerLinks(uint32_t level, size_t begin, size_t end);
  void UniteBaseLinks(size_t begin, size_t end);
  void UniteElements(Element left, Element right);
  Element FindRoot(Element element);
  std::vector<Element> FindElements(std::span<const SiteId> sites) const;
  SiteId GetSite(Element element) const;
  const LayeredTree& GetTree() const { return forest_->lookup_tree(); }

  std::shared_ptr<const ForestView> forest_;
  Cost max_cost_;
  // The links that remain: this many of `level_`, and all of the lower levels. Level 0 is the base.
  uint32_t level_ = 0;
  size_t remaining_count_ = 0;
  LargeVector<Element> parents_;          // The root of a set has its lowest site id.
  std::vector<bool> is_site_absent_;      // By element.
  std::vector<bool> is_link_overridden_;  // By node.
  std::vector<SiteId> added_sites_;
  boost::unordered_flat_map<SiteId, Element> added_elements_;
};

}  // namespace spantree
