#include "shard/net_changes.h"

#include "graph/parallel_for.h"

namespace spantree {

NetChanges::NetChanges(std::span<const Tier> tiers, std::span<const Update> updates) {
  std::vector<LinkId> ids;
  std::vector<uint32_t> change_index_by_update;
  ids.reserve(updates.size());
  change_index_by_update.reserve(updates.size());
  change_indexes_.reserve(updates.size());
  for (const Update& update : updates) {
    const auto [entry, is_new] = change_indexes_.try_emplace(update.link.id, ids.size());
    if (is_new) ids.push_back(update.link.id);
    change_index_by_update.push_back(entry->second);
  }

  changes_.resize(ids.size());
  RunRangesInParallel(ids.size(), kChangesPerTask, [&](size_t begin, size_t end) {
    const std::vector<TierLocation> locations =
        LocateLinks(tiers, std::span(ids).subspan(begin, end - begin));
    for (size_t index = begin; index < end; ++index) {
      const auto [tier_index, link_index] = locations[index - begin];
      if (tier_index == TierLocation::kAbsent) continue;
      changes_[index] = {tiers[tier_index].segment().links()[link_index], tier_index, link_index};
    }
  });

  for (size_t index = 0; index < updates.size(); ++index) {
    NetChange& change = changes_[change_index_by_update[index]];
    if (!change.after && updates[index].operation != Operation::kPut) {
      no_op_indexes_.push_back(index);
    }
    ApplyUpdate(updates[index], change.after);
    if (updates[index].operation == Operation::kPut) change.last_put_index = put_count_++;
  }
  RunRangesInParallel(changes_.size(), kChangesPerTask, [&](size_t begin, size_t end) {
    for (NetChange& change : std::span(changes_).subspan(begin, end - begin)) {
      std::optional<Link> before;
      if (change.tier_index != NetChange::kAbsent) {
        before = tiers[change.tier_index].segment().links()[change.link_index];
      }
      change.change = ClassifyChange(before, change.after);
    }
  });
}

}  // namespace spantree
