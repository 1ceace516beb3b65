// The JSON bodies of responses. Each is one line that ends with a newline. A parser ignores unknown
// fields and throws an exception derived from std::exception for a malformed body.
#pragma once

#include <array>
#include <span>
#include <string>
#include <string_view>
#include <variant>

#include "graph/query.h"
#include "graph/tree_snapshot.h"
#include "graph/update.h"
#include "graph/what_if.h"
#include "io/result.h"

namespace boost::json {
class object;  // NOLINT(readability-identifier-naming)
}  // namespace boost::json

namespace spantree {

void AppendLinkJson(const Link& link, std::string& output);
// Removes the member `name` of `object`, which is absent, null, a link or an array of links.
std::vector<Link> TakeLinks(boost::json::object& object, std::string_view name);

std::string FormatSession(SessionId session);
SessionId ParseSession(std::string_view json);

std::string FormatVersionRange(VersionRange range);
std::string FormatStagedVersionRange(VersionRange range);
// Reads the result of either function.
VersionRange ParseVersionRange(std::string_view json);

// The response to a GET query; `results` has one element.
std::string FormatSingleResult(const QueryResults& results);
std::string FormatBatchResults(const QueryResults& results);
// Accepts both forms.
QueryResults ParseQueryResults(std::string_view json);

std::string FormatTreeChange(const TreeChange& change);

// The same line in parts, so that a large one is never in memory as a whole.
class TreeChangeFormatter {
 public:
  // With `max_link_count` it adds the counts, and lists at most that many links: those with the
  // lowest ids, so that a repriced link is in both lists or in neither. `change` must outlive it.
  TreeChangeFormatter(const TreeChange& change, std::optional<size_t> max_link_count);

  // Stops between two links once `output` has `max_bytes`. Returns true at the end of the line.
  bool AppendPart(size_t max_bytes, std::string& output);

 private:
  struct List {
    std::string_view opening;  // The text between the previous list's elements and this one's.
    std::span<const Link> remaining_links;
    bool has_only_ids = false;
  };

  const TreeChange& change_;
  std::optional<LinkId> first_omitted_id_;
  std::string prefix_;  // Precedes the first part.
  std::array<List, 5> lists_;
  bool needs_comma_ = false;
};

// A line of a watch is a change or the final error.
Result<TreeChange> ParseWatchLine(std::string_view json);

// The JSON arrays of the links that entered, left and were repriced; the last have an old_cost.
std::array<std::string, 3> FormatChangeArrays(const ChangeKinds& kinds);

// The lines of a diff: the header, any number of parts, and the counts or an error.
std::string FormatDiffHeader(const TreeDiffHeader& header);
std::string FormatDiffPart(const TreeDiffPart& part);
std::string FormatDiffCounts(const TreeDiffCounts& counts);
std::variant<TreeDiffHeader, TreeDiffPart, TreeDiffCounts, Error> ParseDiffLine(
    std::string_view json);

std::string FormatWhatIf(const WhatIfResult& result);
WhatIfResult ParseWhatIf(std::string_view json);

// The lower-case name, for example "invalid_argument".
std::string GetErrorCodeName(wire::ErrorCode code);
std::string FormatError(const Error& error);
Error ParseError(std::string_view json);

}  // namespace spantree
