#include "graph/link_codec.h"

#include <functional>
#include <utility>

namespace spantree {
namespace {

// Orders signed differences. Unlike EncodeZigZag, it preserves their common divisor.
constexpr uint64_t kCostBias = uint64_t{1} << 63;

uint64_t GetBits(const auto& id) { return id.value; }
uint64_t GetBits(uint16_t hash) { return hash; }
void SetBits(auto& id, uint64_t bits) { id.value = bits; }
void SetBits(uint16_t& hash, uint64_t bits) { hash = bits; }

// Both directions have the same methods, so that TransferColumns states each layout once.
template <class Element>
struct ListWriter {
  std::span<const Element> elements;
  ColumnWriter& writer;

  void TransferField(auto get_field) const {
    writer.WriteColumn(elements.size(),
                       [&](size_t index) { return GetBits(get_field(elements[index])); });
  }
  void TransferDifference(auto get_field, auto get_base) const {
    writer.WriteColumn(elements.size(), [&](size_t index) {
      return EncodeZigZag(GetBits(get_field(elements[index])) - GetBits(get_base(elements[index])));
    });
  }
  void TransferCosts(auto get_key) const {
    if (elements.empty()) return;
    auto previous_key = static_cast<uint64_t>(get_key(elements[0]).cost.key());
    writer.WriteValue(previous_key);
    writer.WriteColumn(elements.size(), [&](size_t index) {
      const auto key = static_cast<uint64_t>(get_key(elements[index]).cost.key());
      return key - std::exchange(previous_key, key) + kCostBias;
    });
  }
};

template <class Element>
struct ListReader {
  std::span<Element> elements;
  ColumnReader& reader;

  void TransferField(auto get_field) const {
    reader.ReadColumn(elements.size(), [&](size_t index, uint64_t value) {
      SetBits(get_field(elements[index]), value);
    });
  }
  void TransferDifference(auto get_field, auto get_base) const {
    reader.ReadColumn(elements.size(), [&](size_t index, uint64_t value) {
      SetBits(get_field(elements[index]), GetBits(get_base(elements[index])) + DecodeZigZag(value));
    });
  }
  void TransferCosts(auto get_key) const {
    if (elements.empty()) return;
    uint64_t key = reader.ReadValue();
    reader.ReadColumn(elements.size(), [&](size_t index, uint64_t value) {
      key += value - kCostBias;
      get_key(elements[index]).cost = Cost::FromKey(static_cast<int64_t>(key));
    });
  }
};

void TransferKeys(const auto& list, auto get_key) {
  list.TransferField([&](auto& element) -> auto& { return get_key(element).id; });
  list.TransferCosts(get_key);
}

void TransferEnds(const auto& list, auto get_end_a, auto get_end_b) {
  list.TransferField(get_end_a);
  list.TransferDifference(get_end_b, get_end_a);
}

template <class Element>
void TransferColumns(const auto& list) {
  if constexpr (std::is_same_v<Element, LabelledLink>) {
    TransferKeys(list, std::mem_fn(&LabelledLink::key));
    TransferEnds(
        list, [](auto& link) -> auto& { return link.positions[0]; },
        [](auto& link) -> auto& { return link.positions[1]; });
    list.TransferField(std::mem_fn(&LabelledLink::site_hash));
  } else if constexpr (std::is_same_v<Element, Link>) {
    TransferKeys(list, std::identity());
    TransferEnds(list, std::mem_fn(&Link::site_a), std::mem_fn(&Link::site_b));
  } else if constexpr (std::is_same_v<Element, LinkKey>) {
    TransferKeys(list, std::identity());
  } else {
    list.TransferField(std::identity());
  }
}

}  // namespace

template <class Element>
void WriteElements(std::span<const Element> elements, ColumnWriter& writer) {
  writer.WriteChunks(elements.size(), [&](size_t begin, size_t end, ColumnWriter& chunk) {
    TransferColumns<Element>(ListWriter<Element>{elements.subspan(begin, end - begin), chunk});
  });
}

template <class Element>
void ReadElements(ColumnReader& reader, std::span<Element> elements) {
  reader.ReadChunks(elements.size(), [&](size_t begin, size_t end, ColumnReader& chunk) {
    TransferColumns<Element>(ListReader<Element>{elements.subspan(begin, end - begin), chunk});
  });
}

template void WriteElements(std::span<const LinkId>, ColumnWriter&);
template void WriteElements(std::span<const SiteId>, ColumnWriter&);
template void WriteElements(std::span<const LinkKey>, ColumnWriter&);
template void WriteElements(std::span<const Link>, ColumnWriter&);
template void WriteElements(std::span<const LabelledLink>, ColumnWriter&);
template void ReadElements(ColumnReader&, std::span<LinkId>);
template void ReadElements(ColumnReader&, std::span<SiteId>);
template void ReadElements(ColumnReader&, std::span<LinkKey>);
template void ReadElements(ColumnReader&, std::span<Link>);
template void ReadElements(ColumnReader&, std::span<LabelledLink>);

}  // namespace spantree
