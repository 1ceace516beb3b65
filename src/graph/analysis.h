// The queries that need more than a lookup in the forest's indexes, and their results.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "graph/update.h"
#include "graph/what_if.h"

namespace spantree {

inline constexpr size_t kMaxPathLinkCount = 250'000;
// Short paths have their own queue, so that long ones cannot starve them.
inline constexpr size_t kMaxShortPathLinkCount = 4096;
// A longer path would delay epochs, so it is computed on a lane.
inline constexpr size_t kMaxForegroundPathLinkCount = 256;
inline constexpr size_t kMaxConnectingLinkCount = 1'000'000;
inline constexpr size_t kMaxHeaviestLinkCount = 250'000;
inline constexpr size_t kMaxLinksPerQuery = 10'000;
// The search for 10,000 replacements would delay epochs (journal/slot-queries.md).
inline constexpr size_t kMaxTolerancesPerQuery = 1000;
inline constexpr size_t kMaxSitesPerQuery = 100'000;

// The links with an end in `sites`, which may have duplicates. Without `sites`, all links.
struct LinkSelection {
  std::optional<std::vector<SiteId>> sites;
};

struct PathQuery {
  SiteId site_a;
  SiteId site_b;
  uint64_t max_link_count = kMaxPathLinkCount;  // A longer path is TOO_LARGE.
};
struct LinksQuery {
  std::vector<LinkId> link_ids;  // Within the limits above; duplicates are allowed.
  bool needs_tolerance = false;
};
// A no-op is a delete or a reprice of an absent link.
struct NoOpsQuery {
  VersionRange versions;  // From 1 to kMaxUpdatesPerRequest versions, none of them 0.
};
// For each tree link, the part of its component that it separates from `root_site`.
struct SubtreesQuery {
  SiteId root_site;
  std::vector<LinkId> link_ids;  // At most kMaxLinksPerQuery; duplicates are allowed.
};
struct HeaviestLinksQuery {
  uint64_t limit = 0;  // At most kMaxHeaviestLinkCount.
};
// The union of the tree paths between `sites`.
struct ConnectingSubtreeQuery {
  std::vector<SiteId> sites;  // At most kMaxSitesPerQuery; duplicates are allowed.
  uint64_t max_link_count = kMaxConnectingLinkCount;  // A larger subtree is TOO_LARGE.
};
using AnalysisQuery = std::variant<PathQuery, LinksQuery, NoOpsQuery, WhatIfQuery, SubtreesQuery,
                                   HeaviestLinksQuery, ConnectingSubtreeQuery>;

struct TreePath {
  bool connected = false;   // As in PathMaxResult.
  std::vector<Link> links;  // From site_a to site_b.

  friend bool operator==(const TreePath&, const TreePath&) = default;
};

struct LinkDetails {
  std::optional<Link> link;
  bool in_tree = false;
  // With needs_tolerance: the link that swaps with `link` when their keys change order. For a tree
  // link it is the lightest other link across its cut, and a bridge has none. For another link it
  // is the heaviest on the tree path between its sites, and a self-loop has none.
  std::optional<Link> swap_link;

  friend bool operator==(const LinkDetails&, const LinkDetails&) = default;
};

// Sent between nodes as is, so it has no padding.
struct Subtree {
  enum class Status : uint32_t { kFound, kNotInTree, kOtherComponent };

  TotalCost total_cost;  // Without the separating link.
  uint32_t site_count = 0;
  Status status = Status::kFound;

  friend bool operator==(const Subtree&, const Subtree&) = default;
};

struct ConnectingSubtree {
  uint64_t component_count = 0;  // Of the components that contain one of the sites.
  std::vector<Link> links;       // By ascending link id.

  friend bool operator==(const ConnectingSubtree&, const ConnectingSubtree&) = default;
};

// A row of the export of components.
struct SiteComponent {
  SiteId site;
  SiteId component;  // The lowest site id of the component.

  friend auto operator<=>(const SiteComponent&, const SiteComponent&) = default;
};

// Only the field for the query's type is set, or else `absent_site`.
struct AnalysisResult {
  Version version;
  TreePath path;
  std::vector<LinkDetails> links;       // One per link id.
  std::vector<Version> no_op_versions;  // Ascending.
  WhatIfResult what_if;
  std::vector<Subtree> subtrees;     // One per link id.
  std::vector<Link> heaviest_links;  // By descending LinkKey.
  ConnectingSubtree connecting_subtree;
  // A site of a SubtreesQuery or a ConnectingSubtreeQuery that the forest lacks.
  std::optional<SiteId> absent_site;

  friend bool operator==(const AnalysisResult&, const AnalysisResult&) = default;
};

}  // namespace spantree
