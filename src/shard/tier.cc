#include "shard/tier.h"

#include "graph/check.h"
#include "graph/parallel_for.h"

namespace spantree {

Tier::Tier(std::shared_ptr<const Splice> splice, Segment segment) : splice_(std::move(splice)) {
  SetSegment(std::move(segment));
}

void Tier::ComputeInverse(const Occupancy* occupancy) {
  inverse_ = std::make_shared<InverseSplice>(*splice_, occupancy);
}

void Tier::SetSegment(Segment segment) {
  SPANTREE_CHECK(GetStoredCount() == 0, "link_count={}", GetStoredCount());
  segment_ = std::move(segment);
  live_count_ = GetStoredCount();
  is_live_ = LinkBitmap(live_count_);
}

void Tier::IndexPositions() {
  if (!LacksPositionIndex()) return;
  segment_.position_index = std::make_shared<PositionIndex>(
      BuildPositionIndex(segment_.links(), *segment_.labels, is_live_));
}

void Tier::SetRelabelledSegment(Segment segment) {
  splice_ = GetIdentitySplice();
  inverse_.reset();
  segment_ = std::move(segment);
}

void Tier::RemoveLink(uint32_t link_index) {
  SPANTREE_CHECK(is_live_.IsSet(link_index), "link_index={}", link_index);
  is_live_.ClearBit(link_index);
  --live_count_;
}

size_t CountStoredLinks(std::span<const Tier> tiers) {
  size_t link_count = 0;
  for (const Tier& tier : tiers) link_count += tier.GetStoredCount();
  return link_count;
}

TierMappers CreateMappers(std::span<const Tier> tiers, const StepFunction& fragments) {
  TierMappers mappers(tiers.size());
  std::shared_ptr<const Splice> to_top = GetIdentitySplice();
  for (size_t end = tiers.size(); end > 0;) {
    if (end < tiers.size()) {
      to_top = to_top->piece_count() == 1
                   ? tiers[end].shared_splice()
                   : std::make_shared<const Splice>(ComposeSplices(tiers[end].splice(), *to_top));
    }
    // The tiers [begin, end) have the same coordinates.
    size_t begin = end - 1;
    size_t label_count = tiers[begin].GetStoredCount();
    while (begin > 0 && tiers[begin].splice().piece_count() == 1) {
      label_count += tiers[--begin].GetStoredCount();
    }
    const auto mapper = std::make_shared<const LabelMapper>(to_top, fragments, label_count);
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
    // Another thread reads the labels only while a copy exists that the owner's thread destroys.
    const bool is_shared = tiers[index].segment().labels.use_count() > 1;
    Segment& segment = segments.emplace_back(tiers[index].segment());
    if (index >= moved_count) continue;
    segment.position_index.reset();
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
