// Lists of ids, keys and links as columns (graph/column_codec.h). Any order is preserved. A cost is
// stored as its difference from the previous one, so LinkKey order is the shortest.
#pragma once

#include <vector>

#include "graph/column_codec.h"
#include "graph/labelled_link.h"

namespace spantree {

// Element is LinkId, SiteId, LinkKey, Link or LabelledLink. The count is not stored.
template <class Element>
void WriteElements(std::span<const Element> elements, ColumnWriter& writer);
template <class Element>
void ReadElements(ColumnReader& reader, std::span<Element> elements);

template <class Element, class Allocator>
void WriteList(const std::vector<Element, Allocator>& elements, ColumnWriter& writer) {
  writer.WriteValue(elements.size());
  WriteElements<Element>(elements, writer);
}

template <class Vector>
void AppendList(ColumnReader& reader, Vector& output) {
  const size_t count = reader.ReadCount();
  output.resize(output.size() + count);
  ReadElements(reader, std::span(output).last(count));
}

template <class Element>
std::vector<Element> ReadList(ColumnReader& reader) {
  std::vector<Element> elements;
  AppendList(reader, elements);
  return elements;
}

// An empty list is an empty string.
template <class Element, class Allocator = std::allocator<Element>>
std::string EncodeList(const std::vector<Element, Allocator>& elements) {
  if (elements.empty()) return {};
  ColumnWriter writer;
  WriteList(elements, writer);
  return std::move(writer).TakeBytes();
}

template <class Vector>
void AppendDecodedList(std::string_view encoded, Vector& output) {
  if (encoded.empty()) return;
  ColumnReader reader(encoded);
  AppendList(reader, output);
}

template <class Element>
std::vector<Element> DecodeList(std::string_view encoded) {
  std::vector<Element> elements;
  AppendDecodedList(encoded, elements);
  return elements;
}

}  // namespace spantree
