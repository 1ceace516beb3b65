// Kruskal's algorithm over groups of fragments: one parallel pass over labels in LinkKey order,
// which sorts no stored link.
#pragma once

#include "shard/cut_search_result.h"
#include "shard/fragment_groups.h"
#include "shard/label_mapper.h"
#include "shard/link_bitmap.h"

namespace spantree {

// The links of a segment, or its lightest ones.
struct ScannedLinks {
  std::span<const Link> links;
  const Label* labels;
  const LinkBitmap* is_live;
  std::span<const uint32_t> excluded_indexes;  // Increasing. These live links are ignored too.
  std::shared_ptr<const LabelMapper> mapper;
  Label* translated_labels = nullptr;  // Unless it is null, it receives all translated labels.
};

// Every array is in LinkKey order.
struct ScanInput {
  std::vector<ScannedLinks> segments;
  std::vector<std::span<const CrossingLink>> extra_links;
  // A selected link with the key of one of these is omitted from the result.
  std::span<const CrossingLink> omitted_links;
};

// Returns the minimum spanning forest of `input` over `groups`, and unites them by it.
CutSearchResult RunKruskalScan(const ScanInput& input, FragmentGroups& groups);

}  // namespace spantree
