#include "shard/tier_merge.h"

#include <numeric>

#include "graph/parallel_for.h"
#include "shard/key_ranges.h"

namespace spantree {
namespace {

// The live links of `tiers` in one key range, in LinkKey order and with translated labels.
std::vector<SegmentEntry> MergeRange(std::span<const Tier> tiers, const TierMappers& mappers,
                                     const KeyRanges& ranges, size_t range_index,
                                     size_t link_count) {
  std::vector<SegmentEntry> entries(link_count);
  SegmentEntry* next_entry = entries.data();
  std::vector<size_t> offsets = {0};
  std::vector<Label> labels;
  for (size_t tier_index = 0; tier_index < tiers.size(); ++tier_index) {
    const Segment& segment = tiers[tier_index].segment();
    const auto [begin, end] = ranges.FindIndexes(range_index, segment.links(), GetKey);
    labels.resize(end - begin);
    mappers[tier_index]->TranslateLabels({segment.labels->data() + begin, end - begin},
                                         labels.data());
    tiers[tier_index].is_live().VisitSetBits(
        begin, end, [&, first = begin, links = segment.links().data()](size_t index) {
          *next_entry++ = {&links[index], labels[index - first]};
        });
    offsets.push_back(next_entry - entries.data());
  }
  MergeSortedParts(entries, std::move(offsets));
  return entries;
}

Segment MergeSegments(std::span<const Tier> tiers, const TierMappers& mappers) {
  KeyRanges ranges(CountStoredLinks(tiers));
  for (const Tier& tier : tiers) ranges.DivideArray(tier.segment().links(), GetKey);
  std::vector<size_t> offsets(ranges.GetRangeCount() + 1);
  for (size_t range_index = 0; range_index < ranges.GetRangeCount(); ++range_index) {
    offsets[range_index + 1] = offsets[range_index];
    for (const Tier& tier : tiers) {
      const auto [begin, end] = ranges.FindIndexes(range_index, tier.segment().links(), GetKey);
      offsets[range_index + 1] += tier.is_live().CountSetBits(begin, end);
    }
  }
  LargeArray<Link> links(offsets.back(), Contents::kArbitrary);
  LargeArray<Label> labels(offsets.back(), Contents::kArbitrary);
  RunInParallel(ranges.GetRangeCount(), ranges.GetThreadCount(), [&](size_t range_index) {
    const size_t offset = offsets[range_index];
    CopyEntries(MergeRange(tiers, mappers, ranges, range_index, offsets[range_index + 1] - offset),
                links.data() + offset, labels.data() + offset);
  });
  return CreateSegment(std::move(links), std::move(labels));
}

}  // namespace

Tier MergeTiers(std::span<const Tier> tiers, bool is_bottom) {
  const TierMappers mappers = CreateMappers(tiers);
  return {is_bottom ? GetIdentitySplice()
                    : std::make_shared<const Splice>(
                          ComposeSplices(tiers.front().splice(), mappers.front()->splice())),
          MergeSegments(tiers, mappers)};
}

void ReplayRemovals(const Tier& before, const Tier& after, Tier& merged) {
  if (before.live_count() == after.live_count()) return;
  LinkBitmap is_removed = before.is_live();
  is_removed.ClearBits(after.is_live());
  std::vector<LinkId> ids;
  is_removed.VisitSetBits([&](size_t index) { ids.push_back(before.segment().links()[index].id); });
  std::vector<uint64_t> hashes(ids.size());
  std::ranges::transform(ids, hashes.begin(), IdIndex::HashId);
  merged.FindLinks(ids, hashes, [&](size_t, uint32_t index) { merged.RemoveLink(index); });
}

}  // namespace spantree
