// An alternative to the chunked tree: Sleator and Tarjan's link-cut tree, with a node per site and
// per link. Each operation takes O(log sites) amortized. Queries write, and it keeps no tour.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "forest/tree_link.h"
#include "graph/query.h"

namespace spantree {

class LinkCutForest {
 public:
  // Sites are never reclaimed.
  explicit LinkCutForest(std::span<const Link> links) {
    nodes_.reserve(links.size() * 9 / 4 + 16);
    nodes_.emplace_back();
    links_.emplace_back();
    for (const Link& link : links) AddLink(link);
  }

  void ApplyChange(const TreeChange& change) {
    boost::unordered_flat_map<LinkId, Link> added;
    for (const Link& link : change.added) added.emplace(link.id, link);
    for (const Link& link : change.removed) {
      const auto entry = added.find(link.id);
      if (entry != added.end() && entry->second.site_a == link.site_a &&
          entry->second.site_b == link.site_b) {
        SetLink(link_nodes_.at(link.id), entry->second);
        added.erase(entry);
      } else {
        RemoveLink(link);
      }
    }
    for (const auto& [id, link] : added) AddLink(link);
  }

  // The heaviest link between two sites; nullopt if they are equal or not connected.
  std::optional<Link> FindPathMax(SiteId site_a, SiteId site_b) {
    const auto entry_a = site_nodes_.find(site_a);
    const auto entry_b = site_nodes_.find(site_b);
    if (entry_a == site_nodes_.end() || entry_b == site_nodes_.end() || site_a == site_b) return {};
    MakeRoot(entry_a->second);
    ExposePath(entry_b->second);
    // In another tree, the first site is still the root of its splay tree, without a parent.
    if (nodes_[entry_a->second].parent == 0) return {};
    return links_[static_cast<uint32_t>(nodes_[entry_b->second].maximum)];
  }

  size_t CountBytes() const {
    constexpr size_t kBytesPerBucket = 17;
    return nodes_.size() * sizeof(Node) + links_.size() * sizeof(Link) +
           (site_nodes_.bucket_count() + link_nodes_.bucket_count()) * kBytesPerBucket;
  }

 private:
  // The high 32 bits of a link's cost, then its index in links_. 0 for a site.
  using Weight = uint64_t;
  template <class Id>
  using NodeMap = boost::unordered_flat_map<Id, uint32_t, boost::hash<Id>, std::equal_to<Id>,
                                            HugePageAllocator<std::pair<const Id, uint32_t>>>;

  // Node 0 is null.
  struct alignas(32) Node {
    std::array<uint32_t, 2> children;
    uint32_t parent;   // In the splay tree; for its root, the parent of the path.
    bool is_reversed;  // Whether the children have yet to be exchanged.
    Weight weight;
    Weight maximum;
  };

  Weight GetHeavier(Weight left, Weight right) const {
    if ((left ^ right) - 1 >= UINT32_MAX) return std::max(left, right);
    return IsLighter(links_[static_cast<uint32_t>(left)], links_[static_cast<uint32_t>(right)])
               ? right
               : left;
  }

  void UpdateMaximum(uint32_t index) {
    Node& node = nodes_[index];
    node.maximum = GetHeavier(node.weight, GetHeavier(nodes_[node.children[0]].maximum,
                                                      nodes_[node.children[1]].maximum));
  }

  void PushReversal(uint32_t index) {
    Node& node = nodes_[index];
    if (!std::exchange(node.is_reversed, false)) return;
    std::swap(node.children[0], node.children[1]);
    for (const uint32_t child : node.children) nodes_[child].is_reversed ^= true;
  }

  bool IsSplayRoot(uint32_t index) const {
    const auto [left, right] = nodes_[nodes_[index].parent].children;
    return left != index && right != index;
  }
  int GetSide(uint32_t index) const { return nodes_[nodes_[index].parent].children[1] == index; }

  void RotateUp(uint32_t index) {
    const uint32_t parent = nodes_[index].parent;
    const uint32_t grandparent = nodes_[parent].parent;
    const int side = GetSide(index);
    if (!IsSplayRoot(parent)) nodes_[grandparent].children[GetSide(parent)] = index;
    const uint32_t moved = std::exchange(nodes_[index].children[1 - side], parent);
    nodes_[parent].children[side] = moved;
    nodes_[moved].parent = parent;
    nodes_[parent].parent = index;
    nodes_[index].parent = grandparent;
    UpdateMaximum(parent);
  }

  // The caller updates the node's maximum.
  void SplayNode(uint32_t index) {
    PushReversal(index);
    while (!IsSplayRoot(index)) {
      const uint32_t parent = nodes_[index].parent;
      const bool has_grandparent = !IsSplayRoot(parent);
      if (has_grandparent) PushReversal(nodes_[parent].parent);
      PushReversal(parent);
      PushReversal(index);
      if (has_grandparent) RotateUp(GetSide(index) == GetSide(parent) ? parent : index);
      RotateUp(index);
    }
  }

  // Makes the path from the root to the node one splay tree, with that node at its top.
  void ExposePath(uint32_t index) {
    for (uint32_t below = 0, top = index; top != 0; below = top, top = nodes_[top].parent) {
      SplayNode(top);
      nodes_[top].children[1] = below;
      UpdateMaximum(top);
    }
    SplayNode(index);
    UpdateMaximum(index);
  }

  void MakeRoot(uint32_t index) {
    ExposePath(index);
    nodes_[index].is_reversed ^= true;
  }

  uint32_t GetSiteNode(SiteId site) {
    const auto [entry, is_new] = site_nodes_.try_emplace(site, nodes_.size());
    if (is_new) nodes_.emplace_back();
    return entry->second;
  }

  void SetLink(uint32_t index, const Link& link) {
    SplayNode(index);
    const auto link_index = static_cast<uint32_t>(nodes_[index].weight);
    links_[link_index] = link;
    nodes_[index].weight = Weight{GetCostBits(link.cost)} << 32 | link_index;
    UpdateMaximum(index);
  }

  void AddLink(const Link& link) {
    if (free_link_nodes_.empty()) {
      free_link_nodes_.push_back(nodes_.size());
      nodes_.push_back({.weight = links_.size()});
      links_.emplace_back();
    }
    const uint32_t index = link_nodes_[link.id] = free_link_nodes_.back();
    free_link_nodes_.pop_back();
    SetLink(index, link);
    const uint32_t node_a = GetSiteNode(link.site_a);
    const uint32_t node_b = GetSiteNode(link.site_b);
    MakeRoot(node_a);
    nodes_[node_a].parent = index;
    nodes_[index].parent = node_b;
  }

  // Splits the path at the link's node, after exposing it with the site below it.
  void RemoveLink(const Link& link) {
    const uint32_t index = link_nodes_.at(link.id);
    link_nodes_.erase(link.id);
    MakeRoot(site_nodes_.at(link.site_a));
    ExposePath(site_nodes_.at(link.site_b));
    SplayNode(index);
    for (const uint32_t child : nodes_[index].children) nodes_[child].parent = 0;
    nodes_[index] = {.weight = nodes_[index].weight};
    free_link_nodes_.push_back(index);
  }

  LargeVector<Node> nodes_;
  LargeVector<Link> links_;
  std::vector<uint32_t> free_link_nodes_;
  NodeMap<SiteId> site_nodes_;
  NodeMap<LinkId> link_nodes_;
};

}  // namespace spantree
