#include "verify/final_state.h"

#include <boost/algorithm/string/trim.hpp>

#include "format/fields.h"
#include "format/json_requests.h"
#include "format/json_responses.h"
#include "graph/check.h"

namespace spantree::verify {
namespace {

// The version and the checksum of the export follow on one line each, and then the answers.
constexpr std::string_view kFirstLine = "spantree final state, format 1";

std::string ReadLine(std::istream& input) {
  std::string line;
  std::getline(input, line);
  return line;
}

}  // namespace

std::string FormatAnswers(std::span<const Query> queries, const QueryResults& results) {
  return boost::trim_copy(FormatQueriesRequest(queries)) + '\n' + FormatBatchResults(results);
}

void ReadAnswers(std::istream& input, Observations& observations) {
  for (std::string request; std::getline(input, request);) {
    observations.AddAnswers(ParseQueriesRequest(request).queries,
                            ParseQueryResults(ReadLine(input)));
  }
}

std::string FormatFinalState(const Observations& observations) {
  uint64_t checksum = 0;
  for (const Link& link : observations.exported_links) checksum += HashLink(link);
  std::string text = fmt::format("{}\n{}\n{}\n", kFirstLine, observations.export_version, checksum);
  for (const auto& [version, answers] : observations.answers) {
    text += FormatAnswers(answers.queries, {version, answers.results});
  }
  return text;
}

void ReadFinalState(std::istream& input, Observations& observations) {
  if (ReadLine(input) != kFirstLine) {
    throw InputError(fmt::format("line 1 is not \"{}\"", kFirstLine));
  }
  observations.export_version = Version(ParseUnsigned("version", ReadLine(input)));
  observations.export_checksum = ParseUnsigned("checksum", ReadLine(input));
  ReadAnswers(input, observations);
}

}  // namespace spantree::verify
