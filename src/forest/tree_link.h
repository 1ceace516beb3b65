// Sites and tree links with their tour positions, and the requests that path indexes answer.
//
// A virtual link joins each component to the virtual root, so the forest is always one tree. The
// tour has one token per site and two per tree link; position 0 is the root's token.
#pragma once

#include <array>
#include <limits>
#include <span>

#include "graph/large_vector.h"
#include "graph/packed_key.h"
#include "graph/splice.h"

namespace spantree {

inline constexpr Cost kVirtualCost = Cost::FromKey(std::numeric_limits<int64_t>::max());
// The maximum of an empty path: lighter than every link.
inline constexpr LinkKey kEmptyPathKey = {Cost::FromKey(std::numeric_limits<int64_t>::min()), {}};

// The high 32 bits of a cost, with the same order.
constexpr uint32_t GetCostBits(Cost cost) {
  return (static_cast<uint64_t>(cost.key()) ^ (uint64_t{1} << 63)) >> 32;
}

// The virtual link of a site has that site's id. Its site_b stands for the root.
constexpr Link MakeVirtualLink(SiteId site) { return {LinkId(site.value), site, {}, kVirtualCost}; }
constexpr bool IsVirtual(const Link& link) { return link.cost == kVirtualCost; }

// Real and virtual links have separate id spaces.
struct TreeLinkId {
  LinkId id;
  bool is_virtual = false;

  friend bool operator==(TreeLinkId, TreeLinkId) = default;
  friend size_t hash_value(TreeLinkId link) { return hash_value(link.id); }
};

constexpr TreeLinkId GetTreeLinkId(LinkKey key) { return {key.id, key.cost == kVirtualCost}; }
constexpr TreeLinkId GetTreeLinkId(const Link& link) { return GetTreeLinkId(GetKey(link)); }

struct TreeSite {
  using Id = SiteId;

  SiteId id;
  TourPosition position;  // 0 if the site is absent.

  static TreeSite MakeAbsent(SiteId id) { return {id, {}}; }
  Id GetId() const { return id; }
  bool IsPresent() const { return position.value != 0; }
};

// The side of a link that is farther from the root: the tour crosses toward it first.
constexpr int GetChildSide(const std::array<TourPosition, 2>& tokens) {
  return tokens[1] < tokens[0] ? 1 : 0;
}

// Both arrays are indexed by side: 0 for site_a, 1 for site_b.
struct TreeLink {
  using Id = TreeLinkId;

  Link link;
  std::array<TourPosition, 2> site_positions;
  // Where the tour crosses the link toward that side. Both are 0 if the link is absent.
  std::array<TourPosition, 2> tokens;

  static TreeLink MakeAbsent(TreeLinkId id) {
    return {.link = {.id = id.id, .cost = id.is_virtual ? kVirtualCost : Cost()}};
  }
  Id GetId() const { return GetTreeLinkId(link); }
  bool IsPresent() const { return tokens[0].value != 0; }
  int GetChildSide() const { return spantree::GetChildSide(tokens); }
};

inline void ApplySplice(const Splice& splice, std::span<TreeSite> sites) {
  splice.TranslateAll(sites.size(), [&](size_t index) -> auto& { return sites[index].position; });
}

inline void ApplySplice(const Splice& splice, std::span<TreeLink> links) {
  splice.TranslateAll(4 * links.size(), [&](size_t index) -> auto& {
    TreeLink& link = links[index / 4];
    return (index % 4 < 2 ? link.site_positions : link.tokens)[index % 2];
  });
}

constexpr SiteId GetSite(const Link& link, int side) {
  return side == 0 ? link.site_a : link.site_b;
}

// The tree path between two sites, whose maximum contributes to the result at `result_index`.
struct PathSegment {
  TourPosition from;
  TourPosition to;
  uint32_t result_index;
};

// A site that a compressed path tree must contain, as node `node`. Each group gets its own tree.
struct Terminal {
  uint32_t group;
  TourPosition position;
  uint32_t node;
};

// A forest over nodes that preserves the path maximum between any two terminals of one group. Each
// edge has the key of a distinct tree link, or kEmptyPathKey if its nodes are the same site.
struct CompressedPaths {
  struct Edge {
    LinkKey key;
    uint32_t node_a;
    uint32_t node_b;
  };

  uint32_t node_count = 0;
  UninitializedVector<Edge> edges;
};

}  // namespace spantree
