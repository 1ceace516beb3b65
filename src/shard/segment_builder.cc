#include "shard/segment_builder.h"

#include "graph/link_sort.h"
#include "shard/merge_policy.h"

namespace spantree {
namespace {

LargeArray<Link> ConcatenateBlocks(std::vector<LinkBlock> blocks) {
  std::vector<size_t> offsets = {0};
  for (const LinkBlock& block : blocks) offsets.push_back(offsets.back() + block.size());
  LargeArray<Link> links(offsets.back(), Contents::kArbitrary);
  RunInParallel(blocks.size(), [&](size_t index) {
    std::ranges::copy(LinkBlock(std::move(blocks[index])), links.data() + offsets[index]);
  });
  return links;
}

// Returns the ascending indexes of the links whose id a later link has too.
std::vector<uint32_t> FindReplacedLinks(std::span<const Link> links) {
  struct Entry {
    uint32_t hash;
    uint32_t index;
  };
  auto entries = GenerateValues(links.size(), [&](uint32_t index) {
    return Entry{static_cast<uint32_t>(IdIndex::HashId(links[index].id)), index};
  });
  RadixSort(entries, [](Entry entry) { return entry.hash; });
  const auto is_replaced = [&](size_t rank) {
    const Entry entry = entries[rank];
    for (++rank; rank < entries.size() && entries[rank].hash == entry.hash; ++rank) {
      if (links[entries[rank].index].id == links[entry.index].id) return true;
    }
    return false;
  };
  std::vector<uint32_t> indexes;
  AppendSelected(entries.size(), indexes, is_replaced,
                 [&](size_t rank) { return entries[rank].index; });
  RadixSort(indexes, [](uint32_t index) { return index; });
  return indexes;
}

LargeArray<Link> RemoveReplacedLinks(LargeArray<Link> links) {
  const std::vector<uint32_t> replaced_indexes = FindReplacedLinks(links);
  if (replaced_indexes.empty()) return links;
  LargeArray<Link> kept_links(links.size() - replaced_indexes.size(), Contents::kArbitrary);
  Link* output = kept_links.begin();
  Link* input = links.begin();
  for (const uint32_t index : replaced_indexes) {
    output = std::copy(input, &links[index], output);
    input = &links[index] + 1;
  }
  std::copy(input, links.end(), output);
  return kept_links;
}

}  // namespace

std::vector<Segment> BuildUnlabelledParts(std::vector<LinkBlock> blocks) {
  LargeArray<Link> links = RemoveReplacedLinks(ConcatenateBlocks(std::move(blocks)));
  SortLinksInPlace(
      std::span<Link>(links), [](const Link& link) { return GetKey(link); },
      [](const Link& left, const Link& right) { return IsLighter(left, right); });
  std::vector<Segment> parts(ChoosePartCount(links.size()));
  RunInParallel(parts.size(), [&](size_t index) {
    const size_t offset = links.size() * index / parts.size();
    const size_t link_count = links.size() * (index + 1) / parts.size() - offset;
    LargeArray<Link> part_links(link_count, Contents::kArbitrary);
    ForEachRange(link_count, [&](size_t begin, size_t end) {
      std::copy_n(links.data() + offset + begin, end - begin, part_links.data() + begin);
    });
    parts[index] = CreateSegment(std::move(part_links), LargeArray<Label>(link_count));
  });
  return parts;
}

void IndexParts(std::span<Segment> parts) {
  for (Segment& part : parts) {
    Tier tier(GetIdentitySplice(), part);
    tier.BuildSearchIndexes();
    part = tier.segment();
  }
}

}  // namespace spantree
