// A set of labelled links in LinkKey order, indexed by link id and optionally by position.
#pragma once

#include <memory>

#include "shard/id_index.h"
#include "shard/range_index.h"

namespace spantree {

struct LinkTable {
  LargeArray<Link> links;
  IdIndex id_index;
};

// Copies share the arrays, and no shared array is modified.
struct Segment {
  std::span<const Link> links() const { return table->links; }

  std::shared_ptr<const LinkTable> table = std::make_shared<LinkTable>();
  std::shared_ptr<LargeArray<Label>> labels = std::make_shared<LargeArray<Label>>();  // By link.
  std::shared_ptr<const RangeIndex> range_index;  // May be null.
};

struct SegmentEntry {
  const Link* link;
  Label label;
};

// Writes one element to `links` and to `labels` for each of `entries`.
void CopyEntries(std::span<const SegmentEntry> entries, Link* links, Label* labels);

// Both require distinct link ids, and build no range index. `links` are in LinkKey order.
Segment CreateSegment(LargeArray<Link> links, LargeArray<Label> labels);
Segment SortIntoSegment(std::span<SegmentEntry> entries);

}  // namespace spantree
