// The JSON bodies of responses. Each is one line that ends with a newline. A parser ignores unknown
// fields and throws an exception derived from std::exception for a malformed body.
#pragma once

#include <string>
#include <string_view>
#include <variant>

#include "graph/query.h"
#include "graph/update.h"
#include "io/result.h"

namespace spantree {

void AppendLinkJson(const Link& link, std::string& output);

std::string FormatSession(SessionId session);
SessionId ParseSession(std::string_view json);

std::string FormatVersionRange(VersionRange range);
VersionRange ParseVersionRange(std::string_view json);

// The response to a GET query; `results` has one element.
std::string FormatSingleResult(const QueryResults& results);
std::string FormatBatchResults(const QueryResults& results);
// Accepts both forms.
QueryResults ParseQueryResults(std::string_view json);

std::string FormatTreeChange(const TreeChange& change);
// Adds the counts, and lists at most `max_link_count` links: those with the lowest ids, so that a
// repriced link is in both lists or in neither.
std::string FormatTreeChangeSample(TreeChange change, size_t max_link_count);
// A line of a watch is a change or the final error.
Result<TreeChange> ParseWatchLine(std::string_view json);

// The lower-case name, for example "invalid_argument".
std::string GetErrorCodeName(wire::ErrorCode code);
std::string FormatError(const Error& error);
Error ParseError(std::string_view json);

}  // namespace spantree
