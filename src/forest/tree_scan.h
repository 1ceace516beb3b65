// A tree as a stream: the input of a new base and the content of a checkpoint.
#pragma once

#include <memory>
#include <span>

#include "forest/base_tree.h"
#include "forest/tour_change.h"

namespace spantree {

// Receives all sites, then all links including the virtual ones, in non-empty batches.
class TreeVisitor {
 public:
  virtual ~TreeVisitor() = default;

  virtual void AddSites(std::span<const TreeSite> sites) = 0;
  virtual void AddLinks(std::span<const LinkRecord> links) = 0;
};

// Visits the tree that results from applying `change` to `base`.
void ScanTree(const BaseTree& base, const TourChange& change, TreeVisitor& visitor);
// Returns the nodes of that tree.
std::shared_ptr<const BaseNodes> MergeNodes(const BaseTree& base, const TourChange& change);

}  // namespace spantree
