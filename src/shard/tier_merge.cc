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

std::vector<Segment> MergeSegments(std::span<const Tier> tiers, const TierMappers& mappers,
                                   size_t segment_count) {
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
  std::vector<Segment> segments;
  for (size_t begin = 0, end = 0; segments.size() < segment_count; begin = end) {
    const size_t min_end_offset = offsets.back() * (segments.size() + 1) / segment_count;
    end = std::ranges::lower_bound(offsets, min_end_offset) - offsets.begin();
    LargeArray<Link> links(offsets[end] - offsets[begin], Contents::kArbitrary);
    LargeArray<Label> labels(links.size(), Contents::kArbitrary);
    RunInParallel(end - begin, ranges.GetThreadCount(), [&](size_t task) {
      const size_t range_index = begin + task;
      const size_t link_count = offsets[range_index + 1] - offsets[range_index];
      if (link_count == 0) return;
      const size_t offset = offsets[range_index] - offsets[begin];
      CopyEntries(MergeRange(tiers, mappers, ranges, range_index, link_count),
                  links.data() + offset, labels.data() + offset);
    });
    segments.push_back(CreateSegment(std::move(links), std::move(labels)));
  }
  return segments;
}

}  // namespace

Tier MergeTiers(std::span<const Tier> tiers) {
  const TierMappers mappers = CreateMappers(tiers);
  return {std::make_shared<const Splice>(
              ComposeSplices(tiers.front().splice(), mappers.front()->splice())),
          std::move(MergeSegments(tiers, mappers, 1).front())};
}

std::vector<Tier> MergeIntoParts(std::span<const Tier> tiers, size_t part_count) {
  std::vector<Tier> parts;
  for (Segment& segment : MergeSegments(tiers, CreateMappers(tiers), part_count)) {
    parts.emplace_back(GetIdentitySplice(), std::move(segment));
  }
  return parts;
}

void ReplayRemovals(const Tier& before, const Tier& after, std::span<Tier> merged) {
  if (before.live_count() == 0) return;
  LinkBitmap is_removed = before.is_live();
  is_removed.ClearBits(after.is_live());
  std::vector<LinkId> ids;
  is_removed.VisitSetBits([&](size_t index) { ids.push_back(before.segment().links()[index].id); });
  for (const auto [tier_index, link_index] : LocateLinks(merged, ids)) {
    merged[tier_index].RemoveLink(link_index);
  }
}

}  // namespace spantree
