// Draws updates and queries on a small graph with ties, parallel links, self-loops and moves.
#pragma once

#include <vector>

#include "graph/analysis.h"
#include "graph/query.h"
#include "graph/update.h"
#include "sim_runtime/random.h"

namespace spantree::sim {

struct GraphShape {
  uint64_t site_count = 20;
  uint64_t link_count = 60;
  uint64_t cost_count = 20;  // Distinct costs, of either sign.
  uint64_t max_request_size = 8;
  double delete_probability = 0.2;
};

GraphShape DrawGraphShape(Random& random);

class GraphGenerator {
 public:
  GraphGenerator(Random& random, const GraphShape& shape) : random_(random), shape_(shape) {}

  std::vector<Update> DrawUpdates();
  // Puts every link once.
  std::vector<Update> DrawImport();
  // Each put replaces an earlier link with `replacement_probability`, and is otherwise new.
  std::vector<Update> DrawPuts(double replacement_probability);
  std::vector<Query> DrawQueries();
  // A query for no-ops ends at `max_version` or earlier.
  AnalysisQuery DrawAnalysisQuery(Version max_version);
  LinkSelection DrawLinkSelection();

 private:
  Update DrawUpdate();
  Link DrawLink(uint64_t index);
  LinkId DrawLinkId();
  SiteId DrawSite();
  Cost DrawCost();

  Random& random_;
  GraphShape shape_;
  uint64_t new_link_count_ = 0;  // From DrawPuts.
};

}  // namespace spantree::sim
