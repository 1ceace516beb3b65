// The sites and links of a tree as one array, in the tour order of the sites. Immutable once built.
#pragma once

#include <atomic>
#include <span>

#include "forest/site_tokens.h"
#include "forest/tree_link.h"

namespace spantree {

// A site with the link to its parent. Node 0 is the virtual root and has no link.
struct BaseNode {
  SiteId site;
  LinkKey link_key;
  TourPosition position;
  uint32_t packed_link;  // Decoded by BaseNodes::GetParentLink.
};
static_assert(sizeof(BaseNode) == 32);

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
  // SetSite and SetLink must follow for all sites and links, in any order and on any threads,
  // and then ShrinkToFit.
  explicit BaseNodes(SiteTokens tokens);
  void SetSite(const TreeSite& site) {
    BaseNode& node = nodes_[GetNodeAt(site.position)];
    node.site = site.id;
    node.position = site.position;
  }
  void SetLink(const LinkRecord& link) {
    const uint32_t node = GetNodeAt(link.child_position);
    nodes_[node].link_key = link.key;
    nodes_[node].packed_link = PackLink(node, link);
  }
  void ShrinkToFit();

  // Prefetches in two stages, for a loop that is at get_position(index) of `count` positions.
  template <class GetPosition>
  [[gnu::always_inline]] void PrefetchNodes(size_t index, size_t count,
                                            GetPosition get_position) const {
    if (index + 2 * kPrefetchDistance >= count) return;
    tokens_.PrefetchRank(get_position(index + 2 * kPrefetchDistance));
    __builtin_prefetch(data() + GetNodeAt(get_position(index + kPrefetchDistance)));
  }

  uint32_t size() const { return nodes_.size(); }
  const BaseNode* data() const { return nodes_.data(); }
  const BaseNode& operator[](uint32_t node) const { return nodes_[node]; }

  // For a loop over all nodes. The hardware prefetcher stops at the end of each page.
  const BaseNode& ScanNode(uint32_t node) const {
    __builtin_prefetch(data() + std::min(node + 4 * kPrefetchDistance, size()));
    return nodes_[node];
  }

  // `position` must be the token of a site or of the root.
  uint32_t GetNodeAt(TourPosition position) const { return tokens_.GetRank(position); }
  const SiteTokens& tokens() const { return tokens_; }

  // Reads the node. Does nothing if `node` >= size().
  [[gnu::always_inline]] void PrefetchParentLink(size_t node) const {
    if (node >= size()) return;
    const uint32_t packed = nodes_[node].packed_link;
    __builtin_prefetch(overflow_links_.data() + size_t{packed >> 1} * (packed & 1));
  }
  ParentLink GetParentLink(uint32_t node) const {
    const uint32_t packed = nodes_[node].packed_link;
    if ((packed & 1) != 0) [[unlikely]] {
      return overflow_links_[packed >> 1];
    }
    const uint32_t position = nodes_[node].position.value;
    return {node + (static_cast<int32_t>(packed) >> kParentShift), packed >> 1 & 1,
            TourPosition(position - 1 - 3 * (packed >> kEntryShift & kMaxDescendantCount)),
            TourPosition(position + 1 + 3 * (packed >> kExitShift & kMaxDescendantCount))};
  }

  TreeLink GetLink(uint32_t node) const {
    const ParentLink link = GetParentLink(node);
    const BaseNode& child = nodes_[node];
    const BaseNode& parent = nodes_[link.parent];
    const auto [cost, id] = child.link_key;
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

  uint32_t PackLink(uint32_t node, const LinkRecord& link) {
    const uint32_t parent = GetNodeAt(TourPosition(link.parent_position));
    const uint32_t before_count = (link.child_position.value - link.entry_token.value) / 3;
    const uint32_t after_count = (link.exit_token.value - link.child_position.value) / 3;
    const uint32_t child_side = link.child_side;
    if ((before_count | after_count) <= kMaxDescendantCount &&
        parent - node + kParentRange / 2 < kParentRange) [[likely]] {
      return child_side << 1 | before_count << kEntryShift | after_count << kExitShift |
             (parent - node) << kParentShift;
    }
    const uint32_t index = std::atomic_ref(overflow_count_).fetch_add(1, std::memory_order_relaxed);
    overflow_links_[index] = {parent, child_side, link.entry_token, link.exit_token};
    return 2 * index + 1;
  }

  SiteTokens tokens_;
  LargeArray<BaseNode> nodes_;
  LargeArray<ParentLink> overflow_links_;  // In arbitrary order.
  uint32_t overflow_count_ = 0;
};

}  // namespace spantree
