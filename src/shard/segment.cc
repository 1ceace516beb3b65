#include "shard/segment.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "graph/packed_key.h"

namespace spantree {

void CopyEntries(std::span<const SegmentEntry> entries, Link* links, Label* labels) {
  for (const auto [link, label] : entries) {
    *links++ = *link;
    *labels++ = label;
  }
}

Segment CreateSegment(LargeArray<Link> links, LargeArray<Label> labels) {
  if (links.size() == 0) return {};
  IdIndex id_index(links);
  return {std::make_shared<LinkTable>(LinkTable{std::move(links), std::move(id_index)}),
          std::make_shared<LargeArray<Label>>(std::move(labels))};
}

Segment SortIntoSegment(std::span<SegmentEntry> entries) {
  boost::sort::pdqsort_branchless(
      entries.begin(), entries.end(), [](const SegmentEntry& left, const SegmentEntry& right) {
        return PackKey(GetKey(*left.link)) < PackKey(GetKey(*right.link));
      });
  LargeArray<Link> links(entries.size(), Contents::kArbitrary);
  LargeArray<Label> labels(entries.size(), Contents::kArbitrary);
  CopyEntries(entries, links.data(), labels.data());
  return CreateSegment(std::move(links), std::move(labels));
}

}  // namespace spantree
