// Lists of ids, keys and links as columns (graph/column_codec.h). Any order is preserved. A cost is
// stored as its difference from the previous one, so LinkKey order is the shortest.
#pragma once

#include <vector>

#include "graph/column_codec.h"
#include "graph/labelled_link.h"

namespace spantree {

// Element is LinkId, SiteId, LinkKey, Link or LabelledLink.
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
