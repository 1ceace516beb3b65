// The JSON bodies of the responses about parts of the tree.
#pragma once

#include <string>

#include "graph/analysis.h"
#include "io/result.h"

namespace spantree {

// Returns the body for the link at `index` of `query`, without a line feed, or why it has no
// subtree.
Result<std::string> FormatSubtree(const SubtreesQuery& query, const AnalysisResult& result,
                                  size_t index);
// The element for a link without a subtree has the form of an error response.
std::string FormatSubtreeBatch(const SubtreesQuery& query, const AnalysisResult& result);
std::string FormatConnectingSubtree(const AnalysisResult& result);

}  // namespace spantree
