#include "graph/link_codec.h"

#include <functional>
#include <utility>

namespace spantree {
namespace {

// Both directions have the same methods, so that TransferColumns states each layout once.
template <class Element>
struct ListWriter {
  const std::vector<Element>& elements;
  ColumnWriter& writer;

  void TransferIds(auto get_id) const {
    writer.WriteColumn(elements.size(),
                       [&](size_t index) { return get_id(elements[index]).value; });
  }
  void TransferCosts(auto get_link) const {
    writer.WriteColumn(elements.size(), [&, previous_key = uint64_t{0}](size_t index) mutable {
      const auto key = static_cast<uint64_t>(get_link(elements[index]).cost.key());
      return EncodeZigZag(key - std::exchange(previous_key, key));
    });
  }
  void TransferFragments() const { WriteFragmentColumns(elements, writer); }
};

template <class Element>
struct ListReader {
  std::vector<Element>& elements;
  ColumnReader& reader;

  void TransferIds(auto get_id) const {
    reader.ReadColumn(elements.size(),
                      [&](size_t index, uint64_t value) { get_id(elements[index]).value = value; });
  }
  void TransferCosts(auto get_link) const {
    reader.ReadColumn(elements.size(),
                      [&, key = uint64_t{0}](size_t index, uint64_t value) mutable {
                        key += DecodeZigZag(value);
                        get_link(elements[index]).cost = Cost::FromKey(static_cast<int64_t>(key));
                      });
  }
  void TransferFragments() const { ReadFragmentColumns(reader, elements); }
};

void TransferKeys(const auto& list, auto get_key) {
  list.TransferIds([&](auto& element) -> auto& { return get_key(element).id; });
  list.TransferCosts(get_key);
}

void TransferLinks(const auto& list, auto get_link) {
  TransferKeys(list, get_link);
  list.TransferIds([&](auto& element) -> auto& { return get_link(element).site_a; });
  list.TransferIds([&](auto& element) -> auto& { return get_link(element).site_b; });
}

template <class Element>
void TransferColumns(const auto& list) {
  if constexpr (std::is_same_v<Element, CrossingLink>) {
    TransferLinks(list, std::mem_fn(&CrossingLink::link));
    list.TransferFragments();
  } else if constexpr (std::is_same_v<Element, Link>) {
    TransferLinks(list, std::identity());
  } else if constexpr (std::is_same_v<Element, LinkKey>) {
    TransferKeys(list, std::identity());
  } else {
    list.TransferIds(std::identity());
  }
}

}  // namespace

void WriteFragmentColumns(std::span<const CrossingLink> links, ColumnWriter& writer) {
  writer.WriteColumn(links.size(), [&](size_t index) { return links[index].fragment_a; });
  writer.WriteColumn(links.size(), [&](size_t index) {
    return EncodeZigZag(uint64_t{links[index].fragment_b} - links[index].fragment_a);
  });
}

void ReadFragmentColumns(ColumnReader& reader, std::span<CrossingLink> links) {
  reader.ReadColumn(links.size(),
                    [&](size_t index, uint64_t value) { links[index].fragment_a = value; });
  reader.ReadColumn(links.size(), [&](size_t index, uint64_t value) {
    links[index].fragment_b = links[index].fragment_a + DecodeZigZag(value);
  });
}

template <class Element>
void WriteList(const std::vector<Element>& elements, ColumnWriter& writer) {
  writer.WriteValue(elements.size());
  TransferColumns<Element>(ListWriter<Element>{elements, writer});
}

template <class Element>
std::vector<Element> ReadList(ColumnReader& reader) {
  std::vector<Element> elements(reader.ReadValue());
  TransferColumns<Element>(ListReader<Element>{elements, reader});
  return elements;
}

template void WriteList(const std::vector<LinkId>&, ColumnWriter&);
template void WriteList(const std::vector<SiteId>&, ColumnWriter&);
template void WriteList(const std::vector<LinkKey>&, ColumnWriter&);
template void WriteList(const std::vector<Link>&, ColumnWriter&);
template void WriteList(const std::vector<CrossingLink>&, ColumnWriter&);
template std::vector<LinkId> ReadList(ColumnReader&);
template std::vector<SiteId> ReadList(ColumnReader&);
template std::vector<LinkKey> ReadList(ColumnReader&);
template std::vector<Link> ReadList(ColumnReader&);
template std::vector<CrossingLink> ReadList(ColumnReader&);

}  // namespace spantree
