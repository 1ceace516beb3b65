// How the handlers run an AnalysisQuery.
#pragma once

#include "http/handlers.h"

namespace spantree {

// Fails with NOT_FOUND instead of returning a result with an absent_site.
Awaitable<Result<AnalysisResult>> RunAnalysis(Connection& connection, AnalysisQuery query,
                                              ReadOptions options);
// Runs `query` with the read options of `request`, and reserves the memory of the response.
HandlerResult AnswerAnalysis(Connection& connection, const Request& request, AnalysisQuery query,
                             std::function<Result<std::string>(const AnalysisResult&)> format_body);

}  // namespace spantree
