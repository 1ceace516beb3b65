// A tree as a stream: the input of a new base and the content of a checkpoint.
#pragma once

#include <functional>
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

// Visits a tree, as often as it is called.
using TreeScan = std::function<void(TreeVisitor&)>;

// Returns the scan of the tree that results from applying `change` to `base`. It keeps only the
// nodes of `base` in memory.
TreeScan PrepareScan(const BaseTree& base, std::shared_ptr<const TourChange> change);
// Returns the nodes of that tree.
std::shared_ptr<const BaseNodes> MergeNodes(const BaseTree& base, const TourChange& change);

}  // namespace spantree
