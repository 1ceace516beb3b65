// The details and tolerances of a set of links at one epoch.
//
// The tree links whose tolerance is needed are cut together, as if one epoch deleted them all. Each
// one's cut separates whole fragments, so by the cut property the minimum spanning forest of the
// other links over the fragments contains every replacement.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "forest/epoch.h"
#include "graph/analysis.h"

namespace spantree {

class LinkAnalysis {
 public:
  // `tolerance_link_ids` is a subset of `link_ids`.
  LinkAnalysis(std::shared_ptr<const ForestView> forest, std::span<const LinkId> link_ids,
               std::span<const LinkId> tolerance_link_ids);

  Version GetVersion() const { return forest_->GetVersion(); }
  // What the slots must supply: these links, and a certificate without the cut links.
  const std::vector<LinkId>& non_tree_link_ids() const { return non_tree_link_ids_; }
  const EpochCuts& cuts() const { return cuts_; }

  // Returns the details of the links that exist. `certificate` is in LinkKey order.
  boost::unordered_flat_map<LinkId, LinkDetails> ComputeDetails(
      std::span<const Link> non_tree_links, std::span<const CrossingLink> certificate) const;

 private:
  std::shared_ptr<const ForestView> forest_;
  std::vector<Link> tree_links_;
  std::vector<LinkId> non_tree_link_ids_;
  EpochCuts cuts_;
};

}  // namespace spantree
