#include "shard/attempt_links.h"

#include "graph/parallel_algorithms.h"
#include "graph/radix_sort.h"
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
    : changed_indexes_(tiers.size()) {
  const std::span<const NetChange> changes = attempt.changes();
  for (const NetChange& change : changes) {
    if (change.tier_index == NetChange::kAbsent || change.change == Change::kNone) continue;
    changed_indexes_[change.tier_index].push_back(change.link_index);
  }
  for (auto& indexes : changed_indexes_) RadixSort(indexes, [](uint32_t index) { return index; });
  repriced_links_ =
      ConcatenateRanges(changes.size(), kChangesPerTask, [&](size_t begin, size_t end) {
        return FindRepricedLinks(tiers, changes.subspan(begin, end - begin), fragments);
      });
  SortByKey(repriced_links_);
}

}  // namespace spantree
