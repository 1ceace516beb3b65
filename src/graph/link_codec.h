// Lists of ids, keys and links as columns (graph/column_codec.h). Any order is preserved. A cost is
// stored as its difference from the previous one, so LinkKey order is the shortest.
#pragma once

#include <vector>

#include "graph/column_codec.h"
#include "graph/fragments.h"

namespace spantree {

// Only fragment_a and fragment_b of each link.
void WriteFragmentColumns(std::span<const CrossingLink> links, ColumnWriter& writer);
void ReadFragmentColumns(ColumnReader& reader, std::span<CrossingLink> links);

// Element is LinkId, SiteId, LinkKey, Link or CrossingLink.
template <class Element>
void WriteList(const std::vector<Element>& elements, ColumnWriter& writer);
template <class Element>
std::vector<Element> ReadList(ColumnReader& reader);

// An empty list is an empty string.
template <class Element>
std::string EncodeList(const std::vector<Element>& elements) {
  if (elements.empty()) return {};
  ColumnWriter writer;
  WriteList(elements, writer);
  return std::move(writer).TakeBytes();
}

template <class Element>
std::vector<Element> DecodeList(std::string_view encoded) {
  if (encoded.empty()) return {};
  ColumnReader reader(encoded);
  return ReadList<Element>(reader);
}

}  // namespace spantree
