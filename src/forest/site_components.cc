#include "forest/site_components.h"

#include <numeric>

namespace spantree {
namespace {

// Uniting that many links takes about as long as formatting one row.
constexpr size_t kLinksPerRow = 16;

}  // namespace

uint64_t SiteComponents::EstimateBytes(const ForestView& forest) {
  constexpr uint64_t kBytesPerAddedSite = 64;
  const LayeredTree& tree = forest.lookup_tree();
  uint64_t byte_count = uint64_t{tree.base->nodes().size()} * (8 * sizeof(Element) + 2) / 8;
  for (const auto& layer : tree.layers) {
    byte_count += layer->change().sites.entries().size() * kBytesPerAddedSite;
  }
  return byte_count;
}

std::optional<uint64_t> SiteComponents::ReadRows(uint64_t cursor, size_t max_row_count,
                                                 std::vector<SiteComponent>& output) {
  if (parents_.empty()) CreateElements();
  UniteLinks(std::min(max_row_count, SIZE_MAX / kLinksPerRow) * kLinksPerRow);
  if (level_ > 0 || remaining_count_ > 0) return cursor;
  for (size_t row_count = 0; cursor < parents_.size(); ++cursor) {
    if (is_site_absent_[cursor]) continue;
    if (row_count++ == max_row_count) return cursor;
    output.push_back({GetSite(cursor), GetSite(FindRoot(cursor))});
  }
  return std::nullopt;
}

void SiteComponents::CreateElements() {
  const LayeredTree& tree = GetTree();
  const uint32_t node_count = tree.base->nodes().size();
  is_site_absent_.resize(node_count);
  for (const auto& layer : tree.layers) {
    const ChangeTable<TreeSite>& sites = layer->change().sites;
    const std::vector<SiteId> ids = sites.ListIds(0, sites.entries().size());
    std::vector<Element> elements = FindElements(ids);
    for (size_t index = 0; index < ids.size(); ++index) {
      if (elements[index] == 0) {
        elements[index] = added_elements_[ids[index]] = is_site_absent_.size();
        added_sites_.push_back(ids[index]);
        is_site_absent_.push_back(false);
      }
      is_site_absent_[elements[index]] = !sites.entries()[index].IsPresent();
    }
  }
  is_site_absent_[0] = true;  // The root is neither a site nor a link.
  is_link_overridden_.resize(node_count);
  is_link_overridden_[0] = true;
  parents_.resize(is_site_absent_.size());
  std::iota(parents_.begin(), parents_.end(), 0);
  level_ = tree.layers.size() + 1;
}

// The layers come first, because they override links of the base.
void SiteComponents::UniteLinks(size_t max_link_count) {
  const LayeredTree& tree = GetTree();
  while (max_link_count > 0 && (level_ > 0 || remaining_count_ > 0)) {
    if (remaining_count_ == 0) {
      --level_;
      remaining_count_ = level_ == 0 ? tree.base->nodes().size()
                                     : tree.layers[level_ - 1]->change().links.entries().size();
    }
    const size_t count = std::min({remaining_count_, max_link_count, kMaxLookupBatchSize});
    max_link_count -= count;
    remaining_count_ -= count;
    if (level_ == 0) {
      const size_t end = tree.base->nodes().size() - remaining_count_;
      UniteBaseLinks(end - count, end);
    } else {
      UniteLayerLinks(level_, remaining_count_, remaining_count_ + count);
    }
  }
}

void SiteComponents::UniteLayerLinks(uint32_t level, size_t begin, size_t end) {
  const LayeredTree& tree = GetTree();
  const ChangeTable<TreeLink>& table = tree.layers[level - 1]->change().links;
  tree.base->FindNodes(table.ListIds(begin, end),
                       [&](size_t, uint32_t node) { is_link_overridden_[node] = true; });
  std::vector<SiteId> sites;
  for (const TreeLink& entry : table.entries().subspan(begin, end - begin)) {
    const auto overrides_entry = [&](const auto& layer) {
      return layer->change().links.Contains(entry.GetId());
    };
    if (entry.IsPresent() && !IsVirtual(entry.link) && entry.link.cost <= max_cost_ &&
        std::ranges::none_of(std::span(tree.layers).subspan(level), overrides_entry)) {
      sites.insert(sites.end(), {entry.link.site_a, entry.link.site_b});
    }
  }
  const std::vector<Element> elements = FindElements(sites);
  for (size_t index = 0; index < elements.size(); index += 2) {
    UniteElements(elements[index], elements[index + 1]);
  }
}

void SiteComponents::UniteBaseLinks(size_t begin, size_t end) {
  const BaseNodes& nodes = GetTree().base->nodes();
  for (uint32_t node = begin; node < end; ++node) {
    nodes.PrefetchParentLink(node + kPrefetchDistance);
    const Cost cost = nodes.ScanNode(node).link_key.cost;
    if (is_link_overridden_[node] || cost > max_cost_ || cost == kVirtualCost) continue;
    UniteElements(node, nodes.GetParentLink(node).parent);
  }
}

void SiteComponents::UniteElements(Element left, Element right) {
  left = FindRoot(left);
  right = FindRoot(right);
  if (GetSite(right) < GetSite(left)) std::swap(left, right);
  parents_[right] = left;
}

SiteComponents::Element SiteComponents::FindRoot(Element element) {
  while (parents_[element] != element) element = parents_[element] = parents_[parents_[element]];
  return element;
}

// The element of an unknown site is 0.
std::vector<SiteComponents::Element> SiteComponents::FindElements(
    std::span<const SiteId> sites) const {
  std::vector<Element> elements(sites.size());
  GetTree().base->FindNodes(sites, [&](size_t index, uint32_t node) { elements[index] = node; });
  for (size_t index = 0; index < sites.size(); ++index) {
    if (elements[index] != 0) continue;
    const auto entry = added_elements_.find(sites[index]);
    if (entry != added_elements_.end()) elements[index] = entry->second;
  }
  return elements;
}

SiteId SiteComponents::GetSite(Element element) const {
  const BaseNodes& nodes = GetTree().base->nodes();
  return element < nodes.size() ? nodes[element].site : added_sites_[element - nodes.size()];
}

}  // namespace spantree
