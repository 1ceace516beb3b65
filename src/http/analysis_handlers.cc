#include "http/analysis_handlers.h"

#include <algorithm>
#include <ranges>

#include "format/fields.h"
#include "format/json_analysis.h"
#include "format/json_responses.h"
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

// Computes `query` only if its client is still connected when it gets its permit.
Awaitable<Result<AnalysisResult>> CallWithPathPermit(Connection& connection, AnalysisQuery query,
                                                     ReadPoint point, bool is_short) {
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
                                is_short ? kMaxForegroundPathLinkCount : kMaxShortPathLinkCount)};
  }
  co_return co_await connection.CallApi<AnalysisResult>(&Api::AnswerAnalysis, std::move(query),
                                                        point);
}

// Raises max_link_count in steps, each of which costs at least 16 times as much as the previous
// one. It skips the steps below `site_count`. Query is a PathQuery or a ConnectingSubtreeQuery.
template <class Query>
Awaitable<Result<AnalysisResult>> FindPaths(Connection& connection, Query query, size_t site_count,
                                            ReadPoint point) {
  const std::array<uint64_t, 3> steps = {kMaxForegroundPathLinkCount, kMaxShortPathLinkCount,
                                         query.max_link_count};
  Result<AnalysisResult> result = Error{wire::TOO_LARGE};
  for (const uint64_t max_link_count : steps) {
    if (result || result.error().code != wire::TOO_LARGE) break;
    if (max_link_count < site_count) continue;
    query.max_link_count = max_link_count;
    auto call =
        max_link_count == kMaxForegroundPathLinkCount
            ? connection.CallApi<AnalysisResult>(&Api::AnswerAnalysis, AnalysisQuery(query), point)
            : CallWithPathPermit(connection, query, point,
                                 /*is_short=*/max_link_count == kMaxShortPathLinkCount);
    result = co_await std::move(call);
  }
  co_return result;
}

Awaitable<Result<AnalysisResult>> CallAnalysis(Connection& connection, AnalysisQuery query,
                                               ReadPoint point) {
  if (const auto* path = std::get_if<PathQuery>(&query)) {
    return FindPaths(connection, *path, /*site_count=*/2, point);
  }
  if (const auto* connecting = std::get_if<ConnectingSubtreeQuery>(&query)) {
    return FindPaths(connection, *connecting, connecting->sites.size(), point);
  }
  if (std::holds_alternative<HeaviestLinksQuery>(query)) {
    return CallWithPathPermit(connection, query, point, /*is_short=*/false);
  }
  return connection.CallApi<AnalysisResult>(&Api::AnswerAnalysis, std::move(query), point);
}

Awaitable<Error> DescribeAbsentSite(Connection& connection, SiteId site, Version version) {
  std::vector<SiteId> named_sites;
  if (MayHaveName(site)) named_sites.push_back(site);
  const auto names = co_await FetchSiteNames(connection, std::move(named_sites));
  const std::string_view name = names ? names->FindName(site) : "";
  co_return Error{
      wire::NOT_FOUND,
      fmt::format("site {} does not exist at version {}: no link joins it to another site",
                  name.empty() ? std::to_string(site.value) : QuoteValue(name), version)};
}

HandlerResult AnswerSingleLink(Connection& connection, const Request& request,
                               bool needs_tolerance) {
  const LinkId link_id(ParseUnsigned("link_id", request.path_argument));
  return AnswerAnalysis(
      connection, request, LinksQuery{{link_id}, needs_tolerance},
      [=](const AnalysisResult& result) { return FormatSingleLink(result, needs_tolerance); });
}

}  // namespace

Awaitable<Result<AnalysisResult>> RunAnalysis(Connection& connection, AnalysisQuery query,
                                              ReadOptions options) {
  const auto point = co_await ResolveLocalVersion(connection, options);
  if (!point) co_return point.error();
  const bool has_version = !std::holds_alternative<NoOpsQuery>(query);
  auto call = CallAnalysis(connection, std::move(query), *point);
  Result<AnalysisResult> result = co_await std::move(call);
  if (result && has_version) connection.RaiseVersionFloor(result->version);
  if (result && result->absent_site) {
    co_return co_await DescribeAbsentSite(connection, *result->absent_site, result->version);
  }
  co_return result;
}

HandlerResult AnswerAnalysis(
    Connection& connection, const Request& request, AnalysisQuery query,
    std::function<Result<std::string>(const AnalysisResult&)> format_body) {
  const ReadOptions options = ParseReadOptions(request.target);
  const auto result = co_await RunAnalysis(connection, std::move(query), options);
  if (!result) co_return MakeErrorResponse(result.error());
  const size_t element_count =
      result->path.links.size() + result->links.size() + result->no_op_versions.size() +
      result->what_if.change.removed.size() + result->what_if.change.added.size() +
      result->what_if.no_op_indexes.size() + result->subtrees.size() +
      result->connecting_subtree.links.size();
  if (const auto error = connection.ReserveBytes(element_count * kBytesPerElement)) {
    co_return MakeErrorResponse(*error);
  }
  auto body = co_await connection.RunWork<std::string>(element_count >= kMinBulkElementCount,
                                                       [&] { return format_body(*result); });
  if (!body) co_return MakeErrorResponse(body.error());
  co_return Response{std::move(*body)};
}

HandlerResult HandleWhatIf(Connection& connection, Request& request) {
  auto scenario = co_await ParseUpdatesBody(connection, request);
  if (!scenario) co_return MakeErrorResponse(scenario.error());
  const bool inserts_names = request.target.GetFlag("names") && !scenario->site_names.empty();
  // The router inserts only the stored names.
  const auto format_body = [&](const AnalysisResult& result) {
    if (!inserts_names) return FormatWhatIf(result.what_if);
    const std::string json = FormatWhatIf(result.what_if);
    std::vector<SiteId> ids = FindNamedSites(json);
    std::ranges::sort(ids);
    // The reservation now covers only the result, and not a table of all names.
    SiteNameTable names;
    for (const auto line : std::views::split(scenario->site_names, '\n')) {
      const std::string_view name(line.begin(), line.end());
      if (!name.empty() && std::ranges::binary_search(ids, HashSiteName(name))) names.AddName(name);
    }
    return InsertSiteNames(json, names);
  };
  HandlerResult answer =
      AnswerAnalysis(connection, request,
                     WhatIfQuery{scenario->update_count, std::move(scenario->encoded_updates),
                                 connection.GetReservedMemoryBytes()},
                     format_body);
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
