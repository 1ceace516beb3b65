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

// Throws InputError.
ReadOptions CheckReadOptions(ReadOptions options) {
  if (options.at_version && options.min_version > options.at_version) {
    throw InputError(fmt::format("min_version {} is above at_version {}", *options.min_version,
                                 *options.at_version));
  }
  return options;
}

// Whether one read of the Api satisfies `options`: it is linearizable, has a lower bound, or reads
// a snapshot.
bool IsSingleRead(const ReadOptions& options) {
  return options.at_version || options.consistency == Consistency::kLocal || !options.min_version;
}

// The argument of that read.
ReadPoint GetReadPoint(const ReadOptions& options) {
  if (options.at_version) return ReadPoint::SelectSnapshot(*options.at_version);
  if (options.consistency != Consistency::kLocal) return {};
  return options.min_version.value_or(Version(0));
}

std::optional<QueryResults> TryAnswerLocally(Connection& connection, std::span<const Query> queries,
                                             const ReadOptions& options) {
  ServerContext& context = connection.context();
  const ReadPoint point = GetReadPoint(options);
  if (!point.local_version || !context.try_answer_locally) return std::nullopt;
  std::optional<QueryResults> results = context.try_answer_locally(queries, point);
  if (!results) return std::nullopt;
  if (!point.is_snapshot &&
      results->version < connection.version_floor().GetFloor(results->version))
    return std::nullopt;
  connection.RaiseVersionFloor(results->version);
  context.counters.local_query_count += queries.size();
  return results;
}

// Repeats the read at the version floor if its answer is below that. Only the first read can show
// that a restore has lost the client's min_version.
Awaitable<Result<QueryResults>> ForwardQueries(Connection& connection, std::vector<Query> queries,
                                               ReadPoint point) {
  connection.context().counters.forwarded_query_count += queries.size();
  const auto read = [&](ReadPoint read_point) {
    return connection.CallApi<QueryResults>(&Api::AnswerQueries, queries, read_point);
  };
  VersionFloor& floor = connection.version_floor();
  Result<QueryResults> results = co_await read(point);
  while (results && point.local_version && !point.is_snapshot) {
    const Version floor_version = floor.GetFloor(results->version);
    if (std::max(*point.local_version, results->version) >= floor_version) break;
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

// Whether any answer to a local read with `options` satisfies the version floor, which does not
// apply to a snapshot.
bool CoversVersionFloor(Connection& connection, const ReadOptions& options) {
  return options.at_version ||
         GetReadPoint(options).local_version >= connection.version_floor().GetHighestFloor();
}

// Requires IsSingleRead(options).
Awaitable<Result<Version>> ReadVersionOnce(Connection& connection, ReadOptions options) {
  if (const auto results = TryAnswerLocally(connection, {}, options)) co_return results->version;
  const auto results = co_await ForwardQueries(connection, {}, GetReadPoint(options));
  if (!results) co_return results.error();
  co_return results->version;
}

Awaitable<Result<QueryResults>> AnswerThroughApi(Connection& connection, std::vector<Query> queries,
                                                 ReadOptions options) {
  ReadPoint point = GetReadPoint(options);
  if (!IsSingleRead(options)) {
    const Result<Version> version = co_await ReadVersion(connection, options);
    if (!version) co_return version.error();
    point = *version;
  }
  co_return co_await ForwardQueries(connection, std::move(queries), point);
}

// The query service has only one lane for batches, so this node's pool answers if it can.
Awaitable<Result<QueryResults>> AnswerBatch(Connection& connection, std::vector<Query> queries,
                                            ReadOptions options, bool is_bulk) {
  if (is_bulk && !CoversVersionFloor(connection, options)) {
    const Result<Version> version = co_await ReadVersion(connection, options);
    if (!version) co_return version.error();
    options = {*version, Consistency::kLocal};
  }
  const auto answer_locally = [&]() -> Result<QueryResults> {
    auto local = TryAnswerLocally(connection, queries, options);
    if (!local) return Error{wire::UNAVAILABLE};
    return std::move(*local);
  };
  auto results = co_await connection.RunWork<QueryResults>(is_bulk, answer_locally);
  if (!results && is_bulk && TryAnswerLocally(connection, {}, options)) {
    // The local view lacks only its path index, for which this query waits.
    std::vector<Query> probe = {PathMaxQuery{}};
    results = co_await AnswerThroughApi(connection, std::move(probe), options);
    if (!results) co_return results;
    results = co_await connection.RunWork<QueryResults>(is_bulk, answer_locally);
  }
  if (!results) results = co_await AnswerThroughApi(connection, std::move(queries), options);
  co_return results;
}

HandlerResult AnswerSingleQuery(Connection& connection, const Request& request, Query query) {
  const ReadOptions options = ParseReadOptions(request.target);
  if (const auto results = TryAnswerLocally(connection, {&query, 1}, options)) {
    co_return Response{FormatSingleResult(*results)};
  }
  std::vector<Query> queries = {query};
  const auto results = co_await AnswerThroughApi(connection, std::move(queries), options);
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
  batch.at_version = MergeParameter(request.target, "at_version", batch.at_version);
  if (const auto text = request.target.FindParameter("consistency")) {
    const Consistency consistency = ParseConsistency(*text);
    if (batch.consistency.value_or(consistency) != consistency) {
      throw InputError(fmt::format("consistency is {} in the URL but not in the body", *text));
    }
    batch.consistency = consistency;
  }
  return batch;
}

}  // namespace

ReadOptions ParseReadOptions(const RequestTarget& target) {
  ReadOptions options{target.FindUnsigned<Version>("min_version")};
  if (const auto text = target.FindParameter("consistency")) {
    options.consistency = ParseConsistency(*text);
  }
  options.at_version = target.FindUnsigned<Version>("at_version");
  return CheckReadOptions(options);
}

Awaitable<Result<Version>> ReadVersion(Connection& connection, ReadOptions options) {
  if (IsSingleRead(options)) co_return co_await ReadVersionOnce(connection, options);
  const Result<Version> current_version = co_await ReadVersionOnce(connection, ReadOptions());
  if (!current_version) {
    Error error = ConvertToPublicError(current_version.error());
    if (error.code == wire::UNAVAILABLE) {
      error.message +=
          "; a read with min_version is linearizable and needs the log's majority, unless it has "
          "consistency=local";
    }
    co_return error;
  }
  // Waits for a future min_version, and refuses a lost one even if current_version exceeds it.
  options.consistency = Consistency::kLocal;
  const Result<Version> version = co_await ReadVersionOnce(connection, options);
  if (!version) co_return version.error();
  co_return std::max(*version, *current_version);
}

Awaitable<Result<ReadPoint>> ResolveLocalVersion(Connection& connection, ReadOptions options) {
  if (options == ReadOptions() || CoversVersionFloor(connection, options)) {
    co_return GetReadPoint(options);
  }
  const Result<Version> version = co_await ReadVersion(connection, options);
  if (!version) co_return version.error();
  co_return ReadPoint(*version);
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
  const ReadOptions options =
      CheckReadOptions({batch->min_version, batch->consistency.value_or(Consistency::kLinearizable),
                        batch->at_version});
  const auto results =
      co_await AnswerBatch(connection, std::move(batch->queries), options, is_bulk);
  if (!results) co_return MakeErrorResponse(results.error());

  auto body = co_await connection.RunWork<std::string>(
      is_bulk, [&] { return FormatBatchResults(*results); });
  co_return Response{std::move(*body)};
}

}  // namespace spantree
