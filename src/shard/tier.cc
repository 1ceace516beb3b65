#include "shard/tier.h"

#include <numeric>
#include <utility>

#include "graph/check.h"
#include "graph/parallel_for.h"

namespace spantree {
namespace {

std::shared_ptr<const Splice> ComposeSharedSplices(std::shared_ptr<const Splice> first,
                                                   std::shared_ptr<const Splice> second) {
  if (first->piece_count() == 1) return second;
  if (second->piece_count() == 1) return first;
  return std::make_shared<const Splice>(ComposeSplices(*first, *second));
}

// By halves, so that each piece is copied O(log tiers) times.
std::shared_ptr<const Splice> ComposeTierSplices(std::span<const Tier> tiers) {
  if (tiers.size() <= 1) return tiers.empty() ? GetIdentitySplice() : tiers[0].shared_splice();
  return ComposeSharedSplices(ComposeTierSplices(tiers.first(tiers.size() / 2)),
                              ComposeTierSplices(tiers.subspan(tiers.size() / 2)));
}

}  // namespace

Tier::Tier(std::shared_ptr<const Splice> splice, Segment segment) : splice_(std::move(splice)) {
  SetSegment(std::move(segment));
}

Tier Tier::CopyWithoutLiveLinks() const {
  Tier copy(splice_, Segment());
  copy.key_prefix_ = key_prefix_;
  copy.segment_ = segment_;
  return copy;
}

size_t Tier::CountLinksThrough(LinkKey key) const {
  const std::span<const Link> links = segment_.links();
  return std::ranges::upper_bound(links, key, {}, GetKey) - links.begin();
}

void Tier::BuildSearchIndexes() {
  if (LacksRangeIndex()) BuildRangeIndex();
  ComputeInverse();
}

void Tier::ComputeInverse() {
  if (!inverse_ && splice_->piece_count() > 1) inverse_ = std::make_shared<InverseSplice>(*splice_);
}

void Tier::SetSegment(Segment segment) {
  SPANTREE_CHECK(GetStoredCount() == 0, "link_count={}", GetStoredCount());
  segment_ = std::move(segment);
  live_count_ = GetStoredCount();
  is_live_ = LinkBitmap(live_count_);
}

void Tier::BuildRangeIndex() {
  if (live_count_ == 0 || segment_.range_index) return;
  segment_.range_index = std::make_shared<RangeIndex>(segment_.links(), *segment_.labels, is_live_);
}

void Tier::SetRelabelledSegment(Segment segment) {
  splice_ = GetIdentitySplice();
  inverse_.reset();
  key_prefix_.reset();
  segment_ = std::move(segment);
}

void Tier::RemoveLink(uint32_t link_index) {
  SPANTREE_CHECK(is_live_.IsSet(link_index), "link_index={}", link_index);
  is_live_.ClearBit(link_index);
  --live_count_;
}

void Tier::RemoveLinks(size_t begin, size_t end) {
  live_count_ -= is_live_.CountSetBits(begin, end);
  is_live_.ClearRange(begin, end);
  if (live_count_ > 0) return;
  segment_ = Segment();
  is_live_ = LinkBitmap();
}

size_t CountLiveLinks(std::span<const Tier> tiers) {
  size_t link_count = 0;
  for (const Tier& tier : tiers) link_count += tier.live_count();
  return link_count;
}

size_t CountStoredLinks(std::span<const Tier> tiers) {
  size_t link_count = 0;
  for (const Tier& tier : tiers) link_count += tier.GetStoredCount();
  return link_count;
}

std::vector<TierLocation> LocateLinks(std::span<const Tier> tiers, std::span<const LinkId> ids) {
  std::vector<TierLocation> locations(ids.size());
  // Of the ids that no lower tier has.
  std::vector<LinkId> open_ids(ids.begin(), ids.end());
  std::vector<uint64_t> hashes(ids.size());
  std::ranges::transform(ids, hashes.begin(), IdIndex::HashId);
  std::vector<uint32_t> indexes(ids.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  size_t open_count = ids.size();
  for (uint32_t tier_index = 0; tier_index < tiers.size(); ++tier_index) {
    tiers[tier_index].FindLinks({open_ids.data(), open_count}, hashes,
                                [&](size_t index, uint32_t link_index) {
                                  locations[indexes[index]] = {tier_index, link_index};
                                });
    const size_t searched_count = std::exchange(open_count, 0);
    for (size_t index = 0; index < searched_count; ++index) {
      open_ids[open_count] = open_ids[index];
      hashes[open_count] = hashes[index];
      indexes[open_count] = indexes[index];
      open_count += locations[indexes[index]].tier_index == TierLocation::kAbsent;
    }
  }
  return locations;
}

std::vector<Label> GetCurrentLabels(std::span<const Tier> tiers,
                                    std::span<const TierLocation> locations) {
  // A counting sort by tier, so that each splice translates a prefix of the labels in one batch.
  std::vector<uint32_t> offsets(tiers.size() + 1);
  for (const TierLocation location : locations) ++offsets[location.tier_index + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<uint32_t> cursors = offsets;
  std::vector<Label> sorted_labels(locations.size());
  for (const auto [tier_index, link_index] : locations) {
    sorted_labels[cursors[tier_index]++] = (*tiers[tier_index].segment().labels)[link_index];
  }
  for (size_t index = 1; index < tiers.size(); ++index) {
    TranslateInPlace(tiers[index].splice(), std::span(sorted_labels).first(offsets[index]));
  }
  std::vector<Label> labels(locations.size());
  std::ranges::transform(locations, labels.begin(), [&](TierLocation location) {
    return sorted_labels[offsets[location.tier_index]++];
  });
  return labels;
}

std::vector<Label> FindCurrentLabels(std::span<const Tier> tiers,
                                     std::span<const CrossingLink> links) {
  std::vector<LinkId> ids(links.size());
  std::ranges::transform(links, ids.begin(), &Link::id, &CrossingLink::link);
  return GetCurrentLabels(tiers, LocateLinks(tiers, ids));
}

TierMappers CreateMappers(std::span<const Tier> tiers, const StepFunction& fragments) {
  TierMappers mappers(tiers.size());
  std::shared_ptr<const Splice> to_top = GetIdentitySplice();
  size_t composed_begin =
      tiers.size();  // `to_top` has the splices of the tiers from this index on.
  for (size_t end = tiers.size(); end > 0;) {
    to_top =
        ComposeSharedSplices(ComposeTierSplices(tiers.subspan(end, composed_begin - end)), to_top);
    composed_begin = end;
    // The tiers [begin, end) have the same coordinates, or no labels.
    size_t begin = end - 1;
    while (begin > 0 && tiers[begin].splice().piece_count() == 1) --begin;
    while (begin > 1 && tiers[begin - 1].GetStoredCount() == 0) --begin;
    const auto mapper = std::make_shared<const LabelMapper>(
        to_top, fragments, CountStoredLinks(tiers.subspan(begin, end - begin)));
    while (end > begin) mappers[--end] = mapper;
  }
  return mappers;
}

void RelabelTiers(std::span<Tier> tiers) {
  constexpr size_t kLabelsPerTask = 1 << 15;
  RelabelTiers(tiers, [&](LabelOutputs outputs) {
    const TierMappers mappers = CreateMappers(tiers);
    for (size_t index = 0; index < tiers.size(); ++index) {
      if (outputs[index] == nullptr) continue;
      const std::span<const Label> labels = *tiers[index].segment().labels;
      RunRangesInParallel(labels.size(), kLabelsPerTask, [&](size_t begin, size_t end) {
        mappers[index]->TranslateLabels(labels.subspan(begin, end - begin), outputs[index] + begin);
      });
    }
  });
}

void RelabelTiers(std::span<Tier> tiers, const std::function<void(LabelOutputs)>& write_labels) {
  std::vector<Segment> segments;
  std::vector<Label*> outputs(tiers.size());
  size_t moved_count = 0;
  for (size_t index = 0; index < tiers.size(); ++index) {
    if (tiers[index].splice().piece_count() > 1) moved_count = index;
  }
  for (size_t index = 0; index < tiers.size(); ++index) {
    // Another thread reads the labels only while it has a copy. The copy below synchronizes with
    // the release of that one, since libstdc++ changes a use count with acq_rel.
    const bool is_shared = tiers[index].segment().labels.use_count() > 1;
    Segment& segment = segments.emplace_back(tiers[index].segment());
    if (index >= moved_count) continue;
    segment.range_index.reset();
    if (is_shared) {
      segment.labels =
          std::make_shared<LargeArray<Label>>(segment.labels->size(), Contents::kArbitrary);
    }
    outputs[index] = segment.labels->data();
  }
  write_labels(outputs);
  for (size_t index = 0; index < tiers.size(); ++index) {
    tiers[index].SetRelabelledSegment(std::move(segments[index]));
  }
}

}  // namespace spantree
