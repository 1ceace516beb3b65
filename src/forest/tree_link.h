// Sites and tree links with their tour positions, and the requests for their paths.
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
  friend size_t hash_value(TreeLinkId link) { return link.id.value; }
};

constexpr TreeLinkId GetTreeLinkId(LinkKey key) { return {key.id, key.cost == kVirtualCost}; }
constexpr TreeLinkId GetTreeLinkId(const Link& link) { return GetTreeLinkId(GetKey(link)); }

struct TreeSite {
  SiteId id;
  TourPosition position;
};

constexpr uint32_t GetTourLength(uint64_t site_count) { return 3 * site_count + 1; }

// The side of a link that is farther from the root: the tour crosses toward it first.
constexpr int GetChildSide(const std::array<TourPosition, 2>& tokens) {
  return tokens[1] < tokens[0] ? 1 : 0;
}

// Both arrays are indexed by side: 0 for site_a, 1 for site_b.
struct TreeLink {
  Link link;
  std::array<TourPosition, 2> site_positions;
  // Where the tour crosses the link toward that side.
  std::array<TourPosition, 2> tokens;

  TreeLinkId GetId() const { return GetTreeLinkId(link); }
  int GetChildSide() const { return spantree::GetChildSide(tokens); }
};

// A TreeLink without site ids, which its positions imply. Written to checkpoints as is.
struct LinkRecord {
  LinkKey key;
  TourPosition child_position;
  uint32_t parent_position : 31;
  uint32_t child_side : 1;
  TourPosition entry_token;
  TourPosition exit_token;
};

struct TourRange {
  uint32_t begin;
  uint32_t end;

  uint32_t size() const { return end - begin; }
};

// Old positions that stay together. In the new tour it is number `rank`, from position `target`.
struct TourInterval {
  TourRange source;
  uint32_t target;
  uint32_t rank;
};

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
// edge has the key of a distinct tree link.
struct CompressedPaths {
  struct Edge {
    LinkKey key;
    uint32_t node_a;
    uint32_t node_b;
  };

  uint32_t node_count = 0;
  UninitializedVector<Edge> edges;
  UninitializedVector<std::array<uint32_t, 2>> equal_nodes;  // Pairs that are the same site.
};

}  // namespace spantree
