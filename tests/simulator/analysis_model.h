// The specification of the analysis queries: a path by depth-first search, and a tolerance by
// changing the link and running Kruskal's algorithm again.
#pragma once

#include "graph/analysis.h"
#include "simulator/model.h"

namespace spantree::sim {

AnalysisResult AnswerAnalysisByModel(Model& model, const AnalysisQuery& query, Version version);

}  // namespace spantree::sim
