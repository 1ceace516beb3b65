// The three queries and their results.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "graph/link.h"

namespace spantree {

inline constexpr size_t kMaxQueriesPerRequest = 100'000;

struct TotalQuery {};
struct InTreeQuery {
  LinkId link_id;
};
struct PathMaxQuery {
  SiteId site_a;
  SiteId site_b;
};
using Query = std::variant<TotalQuery, InTreeQuery, PathMaxQuery>;

struct TreeSummary {
  TotalCost total_cost;
  uint64_t link_count = 0;  // Tree links.
  uint64_t site_count = 0;  // Sites with a link that is not a self-loop.
  uint64_t component_count = 0;

  friend bool operator==(const TreeSummary&, const TreeSummary&) = default;
};
struct InTreeResult {
  bool in_tree = false;

  friend bool operator==(const InTreeResult&, const InTreeResult&) = default;
};
// A site is connected to itself if it counts in site_count. `link` is absent for disconnected,
// unknown or equal sites.
struct PathMaxResult {
  bool connected = false;
  std::optional<Link> link;

  friend bool operator==(const PathMaxResult&, const PathMaxResult&) = default;
};
using QueryResult = std::variant<TreeSummary, InTreeResult, PathMaxResult>;

struct QueryResults {
  Version version;
  std::vector<QueryResult> results;
};

// The difference between the trees at two versions. A repriced or moved tree link is in `removed`
// with its old fields and in `added` with its new ones.
struct TreeChange {
  Version from_version;
  Version version;
  std::vector<Link> removed;
  std::vector<Link> added;
  TotalCost total_cost;

  friend bool operator==(const TreeChange&, const TreeChange&) = default;
};

}  // namespace spantree
