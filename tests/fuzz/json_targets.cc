#include "format/json_requests.h"
#include "format/json_responses.h"
#include "format/random_updates.h"
#include "fuzz/fuzz_target.h"
#include "graph/check.h"

namespace spantree::fuzz {
namespace {

// Also checks that the error response, which quotes the input, is valid JSON and UTF-8.
template <class Parse>
auto TryParseRequest(Parse parse) -> std::optional<decltype(parse())> {
  try {
    return parse();
  } catch (const InputError& error) {
    FUZZ_EXPECT(ParseError(FormatError({wire::INVALID_ARGUMENT, error.what()})).message ==
                error.what());
    return std::nullopt;
  }
}

std::string GenerateUpdatesRequest(Random& random) {
  return FormatUpdatesRequest({SessionId(random()), random(), GenerateUpdates(3, random())});
}

bool CheckUpdatesRequest(std::string_view input) {
  const auto request = TryParseRequest([&] { return ParseUpdatesRequest(input); });
  if (!request) return false;
  const UpdatesRequest copy = ParseUpdatesRequest(FormatUpdatesRequest(*request));
  FUZZ_EXPECT(copy.session == request->session && copy.sequence == request->sequence);
  FUZZ_EXPECT(copy.updates == request->updates);
  FUZZ_EXPECT(ValidateEncodedUpdates(EncodeUpdates(copy.updates)) == copy.updates.size());
  return true;
}

std::string GenerateQueriesRequest(Random& random) {
  return FormatQueriesRequest(std::vector<Query>{TotalQuery{}, InTreeQuery{LinkId(random())},
                                                 PathMaxQuery{SiteId(random()), SiteId(random())}});
}

bool CheckQueriesRequest(std::string_view input) {
  const auto request = TryParseRequest([&] { return ParseQueriesRequest(input); });
  if (!request) return false;
  const std::string text = FormatQueriesRequest(request->queries);
  FUZZ_EXPECT(FormatQueriesRequest(ParseQueriesRequest(text).queries) == text);
  return true;
}

std::string GenerateResponse(Random& random) {
  const Link link = GenerateUpdates(1, random())[0].link;
  TreeSummary summary{.link_count = random()};
  summary.total_cost.Add(link.cost);
  if (random() % 2 == 0) {
    return FormatTreeChange({Version(1), Version(random()), {link}, {link}, summary.total_cost});
  }
  return FormatBatchResults(
      {Version(random()), {summary, InTreeResult{true}, PathMaxResult{true, link}}});
}

bool CheckResponse(std::string_view input) {
  const auto results = TryParse<std::exception>([&] { return ParseQueryResults(input); });
  if (results) {
    // One at a time, because the formatter relies on all totals of a batch being equal.
    for (const QueryResult& result : results->results) {
      const QueryResults batch{results->version, {result}};
      FUZZ_EXPECT(ParseQueryResults(FormatBatchResults(batch)).results == batch.results);
    }
  }
  const auto change = TryParse<std::exception>([&] { return ParseWatchLine(input); });
  if (change && *change) {
    const std::string line = FormatTreeChange(**change);
    FUZZ_EXPECT(FormatTreeChange(*ParseWatchLine(line)) == line);
  }
  return results || change;
}

}  // namespace

std::vector<Target> GetJsonTargets() {
  return {{"json_updates", GenerateUpdatesRequest, CheckUpdatesRequest},
          {"json_queries", GenerateQueriesRequest, CheckQueriesRequest},
          {"json_responses", GenerateResponse, CheckResponse}};
}

}  // namespace spantree::fuzz
