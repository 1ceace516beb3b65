#include "format/fields.h"
#include "format/json_requests.h"
#include "format/json_responses.h"
#include "http/handlers.h"
#include "http/site_names.h"

namespace spantree {
namespace {

constexpr size_t kMinBulkQueryCount = 1024;
// A query, its result and the text of that.
constexpr size_t kBytesPerQuery = sizeof(Query) + sizeof(QueryResult) + 128;

std::optional<QueryResults> TryAnswerLocally(Connection& connection, std::span<const Query> queries,
                                             std::optional<Version> min_version) {
  ServerContext& context = connection.context();
  if (!min_version || !context.try_answer_locally) return std::nullopt;
  std::optional<QueryResults> results = context.try_answer_locally(queries, *min_version);
  if (!results || results->version < connection.version_floor().GetFloor(results->version))
    return std::nullopt;
  connection.RaiseVersionFloor(results->version);
  context.counters.local_query_count += queries.size();
  return results;
}

// Repeats the read at the version floor if its answer is below that. Only the first read can show
// that a restore has lost the client's min_version.
Awaitable<Result<QueryResults>> ForwardQueries(Connection& connection, QueriesRequest batch) {
  connection.context().counters.forwarded_query_count += batch.queries.size();
  const auto read = [&](std::optional<Version> min_version) {
    return connection.CallApi<QueryResults>(&Api::AnswerQueries, batch.queries, min_version);
  };
  VersionFloor& floor = connection.version_floor();
  Result<QueryResults> results = co_await read(batch.min_version);
  while (results && batch.min_version) {
    const Version floor_version = floor.GetFloor(results->version);
    if (std::max(*batch.min_version, results->version) >= floor_version) break;
    const bool is_binding = floor_version == floor.connection_floor();
    Result<QueryResults> repeated = co_await read(floor_version);
    const bool is_floor_unreadable = !repeated && repeated.error().code != wire::OVERLOADED;
    if (is_floor_unreadable) floor.WaiveNodeFloor(results->version);
    if (is_floor_unreadable && !is_binding) continue;
    if (is_binding) connection.RecordReadAtVersionFloor();
    results = std::move(repeated);
    break;
  }
  if (results) connection.RaiseVersionFloor(results->version);
  co_return results;
}

HandlerResult AnswerSingleQuery(Connection& connection, const Request& request, Query query) {
  const auto min_version = request.target.FindUnsigned<Version>("min_version");
  if (const auto results = TryAnswerLocally(connection, {&query, 1}, min_version)) {
    co_return Response{FormatSingleResult(*results)};
  }
  QueriesRequest batch{min_version, {query}};
  const auto results = co_await ForwardQueries(connection, std::move(batch));
  if (!results) co_return MakeErrorResponse(results.error());
  co_return Response{FormatSingleResult(*results)};
}

Result<QueriesRequest> ParseBatch(const Request& request, SiteResolver& resolver) {
  QueriesRequest batch = ParseQueriesRequest(request.body, &resolver);
  if (batch.queries.size() > kMaxQueriesPerRequest) {
    return Error{wire::TOO_LARGE,
                 fmt::format("the request has more than {} queries", kMaxQueriesPerRequest)};
  }
  batch.min_version = MergeParameter(request.target, "min_version", batch.min_version);
  return batch;
}

}  // namespace

Awaitable<Result<Version>> ReadVersion(Connection& connection, std::optional<Version> min_version) {
  if (const auto results = TryAnswerLocally(connection, {}, min_version))
    co_return results->version;
  QueriesRequest empty_batch{min_version};
  const auto results = co_await ForwardQueries(connection, std::move(empty_batch));
  if (!results) co_return results.error();
  co_return results->version;
}

Awaitable<Result<std::optional<Version>>> RaiseMinVersion(Connection& connection,
                                                          std::optional<Version> min_version) {
  if (!min_version || *min_version >= connection.version_floor().GetHighestFloor())
    co_return min_version;
  const Result<Version> version = co_await ReadVersion(connection, min_version);
  if (!version) co_return version.error();
  co_return std::optional(*version);
}

HandlerResult HandleTotal(Connection& connection, Request& request) {
  return AnswerSingleQuery(connection, request, TotalQuery{});
}

HandlerResult HandleInTree(Connection& connection, Request& request) {
  const LinkId link_id(ParseUnsigned("link_id", request.path_argument));
  return AnswerSingleQuery(connection, request, InTreeQuery{link_id});
}

HandlerResult HandlePathMax(Connection& connection, Request& request) {
  const auto sites = co_await ResolveSiteParameters(connection, request.target);
  if (!sites) co_return MakeErrorResponse(sites.error());
  const PathMaxQuery query{(*sites)[0], (*sites)[1]};
  co_return co_await AnswerSingleQuery(connection, request, query);
}

HandlerResult HandleQueries(Connection& connection, Request& request) {
  auto batch = co_await ParseWithSiteNames<QueriesRequest>(
      connection, request.body.size() >= kMinBulkBodyBytes,
      [&](SiteResolver& resolver) { return ParseBatch(request, resolver); });
  if (!batch) co_return MakeErrorResponse(batch.error());
  if (const auto error = connection.ReserveBytes(batch->queries.size() * kBytesPerQuery)) {
    co_return MakeErrorResponse(*error);
  }
  const bool is_bulk = batch->queries.size() >= kMinBulkQueryCount;
  if (is_bulk &&
      (!batch->min_version || *batch->min_version < connection.version_floor().GetHighestFloor())) {
    // The gateway would answer on its own thread, for which this node's writes and probes wait. It
    // only supplies the version.
    const Result<Version> version = co_await ReadVersion(connection, batch->min_version);
    if (!version) co_return MakeErrorResponse(version.error());
    batch->min_version = *version;
  }

  auto results = co_await connection.RunWork<QueryResults>(is_bulk, [&]() -> Result<QueryResults> {
    auto local = TryAnswerLocally(connection, batch->queries, batch->min_version);
    if (!local) return Error{wire::UNAVAILABLE};
    return std::move(*local);
  });
  if (!results) results = co_await ForwardQueries(connection, std::move(*batch));
  if (!results) co_return MakeErrorResponse(results.error());

  auto body = co_await connection.RunWork<std::string>(
      is_bulk, [&] { return FormatBatchResults(*results); });
  co_return Response{std::move(*body)};
}

}  // namespace spantree
