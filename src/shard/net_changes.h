#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "graph/update.h"
#include "shard/tier.h"

namespace spantree {

// The share of one thread in a parallel loop over changes.
inline constexpr size_t kChangesPerTask = 4096;

// The net effect of a batch of updates on one link.
struct NetChange {
  static constexpr uint32_t kAbsent = UINT32_MAX;

  std::optional<Link> after;
  uint32_t tier_index = kAbsent;  // Where the link is stored before the batch.
  uint32_t link_index = kAbsent;
  uint32_t last_put_index = kAbsent;  // Counts the puts of the batch.
  Change change = Change::kNone;
};

// Reduces a batch of updates to one NetChange per link id, without changing the tiers.
class NetChanges {
 public:
  NetChanges(std::span<const Tier> tiers, std::span<const Update> updates);

  // In the order of each link's first update.
  std::span<const NetChange> changes() const { return changes_; }
  size_t put_count() const { return put_count_; }
  // Of the deletes and reprices of absent links.
  const std::vector<uint32_t>& no_op_indexes() const { return no_op_indexes_; }

  // Returns null if no update names `id`.
  const NetChange* FindChange(LinkId id) const {
    const auto found = change_indexes_.find(id);
    return found == change_indexes_.end() ? nullptr : &changes_[found->second];
  }

 private:
  std::vector<NetChange> changes_;
  boost::unordered_flat_map<LinkId, uint32_t> change_indexes_;
  size_t put_count_ = 0;
  std::vector<uint32_t> no_op_indexes_;
};

}  // namespace spantree
