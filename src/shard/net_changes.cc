#include "shard/net_changes.h"

#include "graph/parallel_for.h"

namespace spantree {
namespace {

bool IsSearched(Change change) { return change == Change::kNone || change == Change::kDearer; }

Change ClassifyTwoChanges(const std::optional<Link>& stored, const std::optional<Link>& before,
                          const std::optional<Link>& after) {
  const Change change = ClassifyChange(before, after);
  if (!IsSearched(change)) return change;
  return IsSearched(ClassifyChange(stored, before)) ? ClassifyChange(stored, after)
                                                    : Change::kRemoved;
}

}  // namespace

NetChanges::NetChanges(std::span<const Tier> tiers, std::span<const Update> updates,
                       size_t preceding_count) {
  size_t preceding_link_count = 0;  // The links that the preceding updates name are first.
  std::vector<LinkId> ids;
  std::vector<uint32_t> change_index_by_update;
  ids.reserve(updates.size());
  change_index_by_update.reserve(updates.size());
  change_indexes_.reserve(updates.size());
  for (const Update& update : updates) {
    const auto [entry, is_new] = change_indexes_.try_emplace(update.link.id, ids.size());
    if (is_new) ids.push_back(update.link.id);
    change_index_by_update.push_back(entry->second);
    if (change_index_by_update.size() == preceding_count) preceding_link_count = ids.size();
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

  std::vector<std::optional<Link>> preceding_states(preceding_link_count);
  for (size_t index = 0; index < updates.size(); ++index) {
    NetChange& change = changes_[change_index_by_update[index]];
    if (!change.after && updates[index].operation != Operation::kPut) {
      no_op_indexes_.push_back(index);
    }
    ApplyUpdate(updates[index], change.after);
    if (updates[index].operation == Operation::kPut) change.last_put_index = put_count_++;
    if (index < preceding_count) preceding_states[change_index_by_update[index]] = change.after;
  }
  RunRangesInParallel(changes_.size(), kChangesPerTask, [&](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) {
      NetChange& change = changes_[index];
      std::optional<Link> before;
      if (change.tier_index != NetChange::kAbsent) {
        before = tiers[change.tier_index].segment().links()[change.link_index];
      }
      change.change = index < preceding_link_count
                          ? ClassifyTwoChanges(before, preceding_states[index], change.after)
                          : ClassifyChange(before, change.after);
    }
  });
}

}  // namespace spantree
