#include "shard/attempt_links.h"

#include "graph/parallel_algorithms.h"
#include "shard/cut_search_result.h"

namespace spantree {
namespace {

std::vector<CrossingLink> FindRepricedLinks(std::span<const Tier> tiers,
                                            std::span<const NetChange> changes,
                                            const StepFunction& fragments) {
  std::vector<TierLocation> locations;
  std::vector<const Link*> links;
  for (const NetChange& change : changes) {
    if (change.change != Change::kDearer) continue;
    locations.push_back({change.tier_index, change.link_index});
    links.push_back(&*change.after);
  }
  const std::vector<Label> labels = GetCurrentLabels(tiers, locations);
  std::vector<CrossingLink> repriced_links;
  for (size_t index = 0; index < links.size(); ++index) {
    const uint32_t fragment_a = fragments.GetValue(labels[index].position_a.value);
    const uint32_t fragment_b = fragments.GetValue(labels[index].position_b.value);
    if (fragment_a != fragment_b) repriced_links.push_back({*links[index], fragment_a, fragment_b});
  }
  return repriced_links;
}

}  // namespace

AttemptLinks::AttemptLinks(std::span<const Tier> tiers, const NetChanges& attempt,
                           const StepFunction& fragments)
    : tiers_(tiers), changed_indexes_(tiers.size()) {
  const std::span<const NetChange> changes = attempt.changes();
  for (const NetChange& change : changes) {
    if (change.tier_index == NetChange::kAbsent || change.change == Change::kNone) continue;
    changed_indexes_[change.tier_index].push_back(change.link_index);
  }
  repriced_links_ =
      ConcatenateRanges(changes.size(), kChangesPerTask, [&](size_t begin, size_t end) {
        return FindRepricedLinks(tiers, changes.subspan(begin, end - begin), fragments);
      });
  SortByKey(repriced_links_);
}

LinkBitmap AttemptLinks::FindUnchangedLinks(size_t tier_index, size_t link_count) const {
  LinkBitmap is_unchanged = tiers_[tier_index].is_live().CopyPrefix(link_count);
  for (const uint32_t link_index : changed_indexes_[tier_index]) {
    if (link_index < link_count) is_unchanged.ClearBit(link_index);
  }
  return is_unchanged;
}

}  // namespace spantree
