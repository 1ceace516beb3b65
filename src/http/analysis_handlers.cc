#include "format/fields.h"
#include "format/json_analysis.h"
#include "format/json_responses.h"
#include "http/handlers.h"
#include "http/site_names.h"

namespace spantree {
namespace {

constexpr size_t kMinBulkElementCount = 1024;
// A link and its JSON text.
constexpr size_t kBytesPerElement = 200;
constexpr auto kLongPathQueueTimeout = std::chrono::seconds(1);
constexpr auto kShortPathQueueTimeout = std::chrono::seconds(3);
// Like a write, a short path is dropped only after this wait, since its client may still read.
constexpr auto kShortPathGracePeriod = std::chrono::milliseconds(300);

// Raises max_link_count in steps. Each costs 16 to 60 times as much as the previous one, so it is
// computed only for a client that is still connected when it gets its permit.
Awaitable<Result<AnalysisResult>> FindPath(Connection& connection, PathQuery query,
                                           ReadPoint point) {
  const auto call_api = [&](uint64_t max_link_count) {
    query.max_link_count = max_link_count;
    return connection.CallApi<AnalysisResult>(&Api::AnswerAnalysis, AnalysisQuery(query), point);
  };
  Result<AnalysisResult> result = co_await call_api(kMaxForegroundPathLinkCount);
  while (!result && result.error().code == wire::TOO_LARGE &&
         query.max_link_count < kMaxPathLinkCount) {
    const bool is_short = query.max_link_count < kMaxShortPathLinkCount;
    const ServerContext& context = connection.context();
    PermitQueue& queue = is_short ? *context.short_path_queue : *context.long_path_queue;
    // A client that has shut down only its writes looks disconnected. An idle node serves it.
    const bool has_to_wait = !queue.HasFreePermit();
    const auto start_time = std::chrono::steady_clock::now();
    const auto acquire_permit = std::bind_front(&PermitQueue::AcquirePermit, &queue);
    const auto permit = co_await connection.event_loop().AwaitCallback<PermitQueue::Permit>(
        acquire_permit, start_time + (is_short ? kShortPathQueueTimeout : kLongPathQueueTimeout));
    const bool is_in_grace_period =
        is_short && std::chrono::steady_clock::now() < start_time + kShortPathGracePeriod;
    if (!permit || (has_to_wait && !is_in_grace_period && !connection.IsPeerConnected())) {
      co_return Error{wire::OVERLOADED,
                      fmt::format("the node has too many pending paths of over {} links",
                                  query.max_link_count)};
    }
    result = co_await call_api(is_short ? kMaxShortPathLinkCount : kMaxPathLinkCount);
  }
  co_return result;
}

Awaitable<Result<AnalysisResult>> RunAnalysis(Connection& connection, AnalysisQuery query,
                                              ReadOptions options) {
  const auto local_version = co_await ResolveLocalVersion(connection, options);
  if (!local_version) co_return local_version.error();
  const auto* path = std::get_if<PathQuery>(&query);
  auto read = path != nullptr
                  ? FindPath(connection, *path, *local_version)
                  : connection.CallApi<AnalysisResult>(&Api::AnswerAnalysis, query, *local_version);
  Result<AnalysisResult> result = co_await std::move(read);
  const bool has_version = !std::holds_alternative<NoOpsQuery>(query);
  if (result && has_version) connection.RaiseVersionFloor(result->version);
  co_return result;
}

HandlerResult AnswerAnalysis(Connection& connection, const Request& request, AnalysisQuery query,
                             std::function<std::string(const AnalysisResult&)> format_body) {
  const ReadOptions options = ParseReadOptions(request.target);
  const auto result = co_await RunAnalysis(connection, std::move(query), options);
  if (!result) co_return MakeErrorResponse(result.error());
  const size_t element_count =
      result->path.links.size() + result->links.size() + result->no_op_versions.size() +
      result->what_if.change.removed.size() + result->what_if.change.added.size() +
      result->what_if.no_op_indexes.size();
  if (const auto error = connection.ReserveBytes(element_count * kBytesPerElement)) {
    co_return MakeErrorResponse(*error);
  }
  auto body = co_await connection.RunWork<std::string>(element_count >= kMinBulkElementCount,
                                                       [&] { return format_body(*result); });
  co_return Response{std::move(*body)};
}

HandlerResult AnswerSingleLink(Connection& connection, const Request& request,
                               bool needs_tolerance) {
  const LinkId link_id(ParseUnsigned("link_id", request.path_argument));
  return AnswerAnalysis(
      connection, request, LinksQuery{{link_id}, needs_tolerance},
      [=](const AnalysisResult& result) { return FormatSingleLink(result, needs_tolerance); });
}

}  // namespace

HandlerResult HandleWhatIf(Connection& connection, Request& request) {
  const auto scenario = co_await ParseUpdatesBody(connection, request);
  if (!scenario) co_return MakeErrorResponse(scenario.error());
  const bool inserts_names = request.target.GetFlag("names") && !scenario->site_names.empty();
  // The router inserts only the stored names.
  const auto format_body = [&](const AnalysisResult& result) {
    if (!inserts_names) return FormatWhatIf(result.what_if);
    SiteNameTable names;
    names.AddLines(scenario->site_names);
    return InsertSiteNames(FormatWhatIf(result.what_if), names);
  };
  HandlerResult answer = AnswerAnalysis(
      connection, request, WhatIfQuery{DecodeUpdates(scenario->encoded_updates)}, format_body);
  co_return co_await std::move(answer);
}

HandlerResult HandlePath(Connection& connection, Request& request) {
  const auto sites = co_await ResolveSiteParameters(connection, request.target);
  if (!sites) co_return MakeErrorResponse(sites.error());
  HandlerResult answer =
      AnswerAnalysis(connection, request, PathQuery{(*sites)[0], (*sites)[1]}, FormatTreePath);
  co_return co_await std::move(answer);
}

HandlerResult HandleLink(Connection& connection, Request& request) {
  return AnswerSingleLink(connection, request, /*needs_tolerance=*/false);
}

HandlerResult HandleTolerance(Connection& connection, Request& request) {
  return AnswerSingleLink(connection, request, /*needs_tolerance=*/true);
}

HandlerResult HandleLinkQueries(Connection& connection, Request& request) {
  const bool needs_tolerance = request.target.GetFlag("tolerance");
  auto link_ids = co_await connection.RunWork<std::vector<LinkId>>(
      request.body.size() >= kMinBulkBodyBytes, [&] { return ParseLinkIds(request.body); });
  if (!link_ids) co_return MakeErrorResponse(link_ids.error());
  const size_t max_link_count = needs_tolerance ? kMaxTolerancesPerQuery : kMaxLinksPerQuery;
  if (link_ids->size() > max_link_count) {
    co_return MakeErrorResponse(
        {wire::TOO_LARGE, fmt::format("the request has more than {} links with tolerance={}",
                                      max_link_count, needs_tolerance)});
  }
  HandlerResult answer = AnswerAnalysis(
      connection, request, LinksQuery{std::move(*link_ids), needs_tolerance},
      [=](const AnalysisResult& result) { return FormatLinkBatch(result, needs_tolerance); });
  co_return co_await std::move(answer);
}

HandlerResult HandleNoOps(Connection& connection, Request& request) {
  const VersionRange versions{Version(request.target.GetUnsigned("first_version")),
                              Version(request.target.GetUnsigned("version"))};
  if (versions.first == Version(0) || versions.first > versions.last) {
    throw InputError(fmt::format("first_version {} is not between 1 and version {}", versions.first,
                                 versions.last));
  }
  if (versions.last - versions.first >= kMaxUpdatesPerRequest) {
    return ReturnResponse(MakeErrorResponse(
        {wire::TOO_LARGE, fmt::format("first_version {} to version {} are more than {} versions",
                                      versions.first, versions.last, kMaxUpdatesPerRequest)}));
  }
  return AnswerAnalysis(
      connection, request, NoOpsQuery{versions},
      [=](const AnalysisResult& result) { return FormatNoOps(result, versions); });
}

}  // namespace spantree
