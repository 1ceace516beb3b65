// A whole tree with its directories. Immutable; about 46 bytes per site.
#pragma once

#include <span>

#include "forest/base_nodes.h"
#include "forest/cost_blocks.h"
#include "forest/id_directory.h"
#include "forest/reservable_part.h"

namespace spantree {

class BaseTree : public ReservablePart {
 public:
  explicit BaseTree(std::shared_ptr<const BaseNodes> nodes);
  BaseTree(const BaseTree&) = delete;
  BaseTree& operator=(const BaseTree&) = delete;

  const BaseNodes& nodes() const { return *nodes_; }
  const std::shared_ptr<const BaseNodes>& shared_nodes() const { return nodes_; }
  const CostBlocks& cost_blocks() const { return cost_blocks_; }
  // Without nodes().keys().
  size_t CountBytes() const;

  // Both call `on_found(index in ids, node)` for each id that is present.
  template <class OnFound>
  void FindNodes(std::span<const SiteId> ids, OnFound on_found) const {
    const NodeRecord* records = nodes_->records().data();
    site_directory_.FindIndexes(
        ids, records, [records](uint32_t node) { return records[node].site; }, on_found);
  }
  template <class OnFound>
  void FindNodes(std::span<const TreeLinkId> ids, OnFound on_found) const {
    const LinkKey* keys = nodes_->keys()->link_keys.data();
    link_directory_.FindIndexes(
        ids, keys, [keys](uint32_t node) { return GetTreeLinkId(keys[node]); }, on_found);
  }

 private:
  std::shared_ptr<const BaseNodes> nodes_;
  CostBlocks cost_blocks_;
  IdDirectory site_directory_;
  IdDirectory link_directory_;
};

}  // namespace spantree
