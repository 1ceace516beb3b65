#include "forest/base_tree.h"

namespace spantree {
namespace {

template <class Element, class GetId>
IdDirectory IndexNodes(std::span<const Element> elements, GetId get_id) {
  return {1, static_cast<uint32_t>(elements.size()), [=](uint32_t node) {
            // The hardware prefetcher stops at the end of each page.
            __builtin_prefetch(
                &elements[std::min<size_t>(node + 4 * kPrefetchDistance, elements.size() - 1)]);
            return get_id(elements[node]);
          }};
}

}  // namespace

// One directory after the other, because each has temporary arrays.
BaseTree::BaseTree(std::shared_ptr<const BaseNodes> nodes)
    : nodes_(std::move(nodes)),
      cost_blocks_(nodes_->keys()->link_keys),
      site_directory_(
          IndexNodes(nodes_->records(), [](const NodeRecord& record) { return record.site; })),
      link_directory_(IndexNodes<LinkKey>(nodes_->keys()->link_keys,
                                          [](LinkKey key) { return GetTreeLinkId(key); })) {}

size_t BaseTree::CountBytes() const {
  return nodes_->CountBytes() + cost_blocks_.CountBytes() + site_directory_.CountBytes() +
         link_directory_.CountBytes();
}

}  // namespace spantree
