#include "shard/key_prefix.h"

#include "graph/parallel_algorithms.h"

namespace spantree {
namespace {

// With 10 links per site, the lightest twentieth of a random graph are nearly all tree links.
constexpr size_t kLinksPerPrefixLink = 16;

// Of the base's parts, the lightest.
const Tier& FindLightestLargeTier(std::span<const Tier> tiers) {
  const Tier* lightest = &*std::ranges::max_element(tiers, {}, &Tier::GetStoredCount);
  const size_t min_count = lightest->GetStoredCount() / 3 + 1;
  for (const Tier& tier : tiers) {
    if (tier.GetStoredCount() >= min_count &&
        IsLighter(tier.segment().links().back(), lightest->segment().links().back())) {
      lightest = &tier;
    }
  }
  return *lightest;
}

}  // namespace

KeyPrefix::KeyPrefix(std::span<const Tier> tiers, size_t tier_count) {
  const std::span<const Link> links = FindLightestLargeTier(tiers).segment().links();
  const size_t link_count = CountStoredLinks(tiers) / kLinksPerPrefixLink;
  if (!links.empty()) key_limit_ = GetKey(links[std::min(link_count, links.size() - 1)]);
  for (size_t index = 0; index < tier_count; ++index) {
    if (CountLinks(tiers[index]) == 0) continue;
    parts_.push_back({tiers[index].segment().table, TranslateLabels(tiers.subspan(index))});
  }
}

// Of the prefix of the first of `tiers`.
LargeArray<Label> KeyPrefix::TranslateLabels(std::span<const Tier> tiers) const {
  LargeArray<Label> labels(CountLinks(tiers.front()), Contents::kArbitrary);
  const LargeArray<Label>* source = tiers.front().segment().labels.get();
  size_t source_index = 0;
  for (size_t index = 1; index < tiers.size(); ++index) {
    const KeyPrefix* prefix = tiers[index].key_prefix();
    const auto* newer = prefix != nullptr ? prefix->FindLabels(tiers.front()) : nullptr;
    if (newer == nullptr || newer->size() < labels.size()) continue;
    source = newer;
    source_index = index;
  }
  ForEachRange(labels.size(), [&](size_t begin, size_t end) {
    std::copy_n(source->data() + begin, end - begin, labels.data() + begin);
    for (const Tier& tier : tiers.subspan(source_index + 1)) {
      TranslateInPlace(tier.splice(), {labels.data() + begin, end - begin});
    }
  });
  return labels;
}

size_t KeyPrefix::CountLinks(const Tier& tier) const {
  const std::span<const Link> links = tier.segment().links();
  return std::ranges::lower_bound(links, key_limit_, {}, GetKey) - links.begin();
}

const LargeArray<Label>* KeyPrefix::FindLabels(const Tier& tier) const {
  for (const Part& part : parts_) {
    if (part.table.lock() == tier.segment().table) return &part.labels;
  }
  return nullptr;
}

bool KeyPrefix::CoversTiers(std::span<const Tier> lower_tiers) const {
  return std::ranges::all_of(lower_tiers, [&](const Tier& tier) {
    return FindLabels(tier) != nullptr || CountLinks(tier) == 0;
  });
}

}  // namespace spantree
