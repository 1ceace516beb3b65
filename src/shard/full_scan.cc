#include "shard/full_scan.h"

#include "shard/attempt_links.h"
#include "shard/kruskal_scan.h"

namespace spantree {

CutSearchResult ScanAllLinks(std::span<const Tier> tiers, const NetChanges& attempt,
                             const Fragments& fragments, LabelOutputs label_outputs) {
  const AttemptLinks attempt_links(tiers, attempt, fragments.by_position);
  const TierMappers mappers = CreateMappers(tiers, fragments.by_position);
  ScanInput input{.extra_links = {fragments.dearer_links, attempt_links.repriced_links()},
                  .omitted_links = fragments.dearer_links};
  for (size_t index = 0; index < tiers.size(); ++index) {
    const Segment& segment = tiers[index].segment();
    input.segments.push_back({segment.links(), segment.labels->data(), &tiers[index].is_live(),
                              attempt_links.GetChangedIndexes(index), mappers[index],
                              label_outputs.empty() ? nullptr : label_outputs[index]});
  }
  FragmentGroups groups(fragments.count);
  return RunKruskalScan(input, groups);
}

}  // namespace spantree
