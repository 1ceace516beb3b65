#include "shard/segment_builder.h"

#include "graph/link_sort.h"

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

Segment BuildUnlabelledSegment(std::vector<LinkBlock> blocks) {
  LargeArray<Link> links = RemoveReplacedLinks(ConcatenateBlocks(std::move(blocks)));
  SortLinksInPlace(
      std::span<Link>(links), [](const Link& link) { return GetKey(link); },
      [](const Link& left, const Link& right) { return IsLighter(left, right); });
  LargeArray<Label> labels(links.size());
  return CreateSegment(std::move(links), std::move(labels));
}

}  // namespace spantree
