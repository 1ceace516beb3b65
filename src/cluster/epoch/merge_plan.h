// Which of a cell's primaries merge their certificates with each other
// (cluster/slot/certificate_merge.h) in one attempt. No merge spans cells: those start an attempt
// at different times (journal/shard-exchange.md).
#pragma once

#include <map>
#include <vector>

#include "graph/slot.h"
#include "io/runtime.h"

namespace spantree {

class MergePlan {
 public:
  // Two slots gain nothing over a merge at their cell.
  static constexpr size_t kMinMemberCount = 3;

  MergePlan() = default;
  // Divides `primaries` into the fewest equal merges that have at most `max_member_count` members.
  MergePlan(const std::map<Slot, NodeId>& primaries, size_t max_member_count);

  // Returns null if the replica of `slot` on `node` takes part in no merge.
  const wire::MergeMembers* FindMembers(Slot slot, NodeId node) const;
  // The most links that the merges keep from the cell, less their own cost. They wait for the
  // slowest member, which a hedge cannot shorten, so a small saving is a loss
  // (journal/search-tail.md).
  uint64_t EstimateSavedLinks(uint64_t cut_count) const;

 private:
  std::vector<wire::MergeMembers> merges_;
};

}  // namespace spantree
