// The sites and links of a tree as arrays in the tour order of the sites. Immutable once built.
#pragma once

#include <memory>
#include <mutex>
#include <span>

#include "forest/site_tokens.h"
#include "forest/tree_link.h"

namespace spantree {

// A site with the link to its parent. Node 0 is the virtual root and has no link.
struct BaseNode {
  SiteId site;
  LinkKey link_key;
  TourPosition position;
};

// A node without its link's key.
struct NodeRecord {
  SiteId site;
  TourPosition position;
  uint32_t packed_link;  // Decoded by BaseNodes::GetParentLink.
};

// The part of the nodes that a path index reads. It outlives the rest during a rebuild.
struct NodeKeys {
  SiteTokens tokens;
  UninitializedVector<LinkKey> link_keys;  // By node.

  size_t CountBytes() const { return tokens.CountBytes() + link_keys.size() * sizeof(LinkKey); }
};

// Where the link from a node to its parent lies in the tree and in the tour.
struct ParentLink {
  uint32_t parent : 31;
  uint32_t child_side : 1;
  TourPosition entry_token;
  TourPosition exit_token;
};

// A TreeLink without site ids, which its positions imply. Written to checkpoints as is.
struct LinkRecord {
  LinkKey key;
  TourPosition child_position;
  uint32_t parent_position : 31;
  uint32_t child_side : 1;
  TourPosition entry_token;
  TourPosition exit_token;

  // Exchanges child and parent if the tour reaches `exit_token` first.
  void OrientTowardRoot() {
    if (entry_token < exit_token) [[likely]] {
      return;
    }
    *this = {key,
             TourPosition(parent_position),
             child_position.value,
             child_side ^ 1U,
             exit_token,
             entry_token};
  }
};

constexpr uint32_t GetTourLength(uint64_t site_count) { return 3 * site_count + 1; }

class BaseNodes {
 public:
  // SetSites and SetLinks must follow for all sites and links, in any order and on any threads,
  // and then ShrinkToFit.
  explicit BaseNodes(SiteTokens tokens);
  void SetSites(std::span<const TreeSite> sites);
  void SetLinks(std::span<const LinkRecord> links);
  void ShrinkToFit() { overflow_links_.shrink_to_fit(); }

  uint32_t size() const { return records_.size(); }
  BaseNode operator[](uint32_t node) const {
    return {records_[node].site, keys_->link_keys[node], records_[node].position};
  }
  std::span<const NodeRecord> records() const { return records_; }
  const std::shared_ptr<NodeKeys>& keys() const { return keys_; }
  // Without keys().
  size_t CountBytes() const {
    return size() * sizeof(NodeRecord) + overflow_links_.size() * sizeof(ParentLink);
  }

  // For a loop over all nodes. The hardware prefetcher stops at the end of each page.
  [[gnu::always_inline]] BaseNode ScanNode(uint32_t node) const {
    PrefetchNode(std::min(node + 4 * kPrefetchDistance, size() - 1));
    return (*this)[node];
  }
  [[gnu::always_inline]] void PrefetchNode(uint32_t node) const {
    __builtin_prefetch(&records_[node]);
    __builtin_prefetch(&keys_->link_keys[node]);
  }

  // `position` must be the token of a site or of the root.
  uint32_t GetNodeAt(TourPosition position) const { return tokens().GetRank(position); }
  // Returns GetNodeAt(get_position(index)) for each index below `count`.
  template <class GetPosition>
  std::vector<uint32_t> ListNodesAt(size_t count, GetPosition get_position) const {
    const SiteTokens& site_tokens = tokens();
    std::vector<uint32_t> nodes(count);
    for (size_t index = 0; index < count; ++index) {
      site_tokens.PrefetchRank(get_position(std::min(index + kPrefetchDistance, count - 1)));
      nodes[index] = site_tokens.GetRank(get_position(index));
    }
    return nodes;
  }
  const SiteTokens& tokens() const { return keys_->tokens; }

  // Reads the node's record. Does nothing if `node` >= size().
  [[gnu::always_inline]] void PrefetchParentLink(size_t node) const {
    if (node >= size()) return;
    const uint32_t packed = records_[node].packed_link;
    __builtin_prefetch(overflow_links_.data() + size_t{packed >> 1} * (packed & 1));
  }
  ParentLink GetParentLink(uint32_t node) const {
    const uint32_t packed = records_[node].packed_link;
    if ((packed & 1) != 0) [[unlikely]] {
      return overflow_links_[packed >> 1];
    }
    const uint32_t position = records_[node].position.value;
    return {node + (static_cast<int32_t>(packed) >> kParentShift), packed >> 1 & 1,
            TourPosition(position - 1 - 3 * (packed >> kEntryShift & kMaxDescendantCount)),
            TourPosition(position + 1 + 3 * (packed >> kExitShift & kMaxDescendantCount))};
  }

  TreeLink GetLink(uint32_t node) const {
    const ParentLink link = GetParentLink(node);
    const NodeRecord& child = records_[node];
    const NodeRecord& parent = records_[link.parent];
    const auto [cost, id] = keys_->link_keys[node];
    if (link.child_side == 0) {
      return {{id, child.site, parent.site, cost},
              {child.position, parent.position},
              {link.entry_token, link.exit_token}};
    }
    return {{id, parent.site, child.site, cost},
            {parent.position, child.position},
            {link.exit_token, link.entry_token}};
  }

 private:
  // An odd packed_link is 2 * (index in overflow_links_) + 1. An even one holds, from bit 1:
  // child_side, the number of descendants before the node, the number after it, and the signed
  // offset of the parent. Each descendant has three tokens.
  static constexpr int kEntryShift = 2;
  static constexpr int kExitShift = 11;
  static constexpr int kParentShift = 20;
  static constexpr uint32_t kMaxDescendantCount = (1U << (kExitShift - kEntryShift)) - 1;
  static constexpr uint32_t kParentRange = 1U << (32 - kParentShift);

  std::shared_ptr<NodeKeys> keys_;
  UninitializedVector<NodeRecord> records_;
  LargeVector<ParentLink> overflow_links_;  // In arbitrary order.
  std::mutex overflow_mutex_;               // For SetLinks.
};

}  // namespace spantree
