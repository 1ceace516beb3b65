// The specification: the graph at every request boundary, and its forest by Kruskal's algorithm.
// It shares no graph algorithm with the service.
#pragma once

#include <map>
#include <span>

#include "graph/query.h"
#include "graph/update.h"

namespace spantree::sim {

using LinkMap = std::map<LinkId, Link>;

class ModelForest {
 public:
  explicit ModelForest(std::vector<Link> graph_links);

  const std::vector<Link>& graph_links() const { return graph_links_; }
  const LinkMap& links() const { return links_; }
  const TreeSummary& summary() const { return summary_; }
  QueryResult AnswerQuery(const Query& query) const;

 private:
  // Union by size without path compression: the heaviest `link` on the path between two sites here
  // is the heaviest link on their path in the forest.
  struct Vertex {
    std::optional<SiteId> parent;
    Link link;
    size_t size = 1;
  };

  SiteId FindRoot(SiteId site) const;
  PathMaxResult FindPathMax(SiteId site_a, SiteId site_b) const;

  std::vector<Link> graph_links_;
  LinkMap links_;
  std::map<SiteId, Vertex> vertices_;
  TreeSummary summary_;
};

class Model {
 public:
  Model() { boundaries_[Version(0)]; }

  Version GetLastVersion() const { return boundaries_.rbegin()->first; }
  void AppendRequest(std::span<const Update> updates);
  // The graph stays the same up to `version`, as after an offline recovery.
  void SkipVersions(Version version);
  // Throws InvariantViolation unless `version` is 0 or the last version of a request.
  const ModelForest& GetForest(Version version);
  const std::vector<Version>& no_op_versions() const { return no_op_versions_; }

 private:
  struct Boundary {
    std::vector<Link> graph_links;  // Moved into `forest` on first use.
    std::optional<ModelForest> forest;
  };

  LinkMap graph_;
  std::vector<Version> no_op_versions_;
  std::map<Version, Boundary> boundaries_;
};

// The links of `left` that `right` lacks or has with other fields.
LinkMap SubtractLinks(const LinkMap& left, const LinkMap& right);

}  // namespace spantree::sim
