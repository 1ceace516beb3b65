// The subtrees behind links, and the subtree that connects some sites.
#include "format/fields.h"
#include "format/json_analysis.h"
#include "format/json_subtrees.h"
#include "http/analysis_handlers.h"
#include "http/site_names.h"

namespace spantree {
namespace {

HandlerResult AnswerSubtrees(Connection& connection, const Request& request,
                             std::vector<LinkId> link_ids, bool is_batch) {
  const auto resolve_root = [&](SiteResolver& resolver) {
    return resolver.ResolveSite("root_site",
                                request.target.FindParameter("root_site").value_or(""));
  };
  const auto root_site = co_await ParseWithSiteNames<SiteId>(connection, false, resolve_root);
  if (!root_site) co_return MakeErrorResponse(root_site.error());
  const SubtreesQuery query{*root_site, std::move(link_ids)};
  const auto format_body = [&](const AnalysisResult& result) -> Result<std::string> {
    if (is_batch) return FormatSubtreeBatch(query, result);
    Result<std::string> body = FormatSubtree(query, result, 0);
    if (body) *body += '\n';
    return body;
  };
  HandlerResult answer = AnswerAnalysis(connection, request, query, format_body);
  co_return co_await std::move(answer);
}

}  // namespace

HandlerResult HandleSubtree(Connection& connection, Request& request) {
  const LinkId link_id(ParseUnsigned("link_id", request.path_argument));
  return AnswerSubtrees(connection, request, {link_id}, /*is_batch=*/false);
}

HandlerResult HandleSubtrees(Connection& connection, Request& request) {
  auto link_ids = co_await connection.RunWork<std::vector<LinkId>>(
      request.body.size() >= kMinBulkBodyBytes, [&] { return ParseLinkIds(request.body); });
  if (!link_ids) co_return MakeErrorResponse(link_ids.error());
  if (link_ids->size() > kMaxLinksPerQuery) {
    co_return MakeErrorResponse(
        {wire::TOO_LARGE, fmt::format("the request has more than {} links", kMaxLinksPerQuery)});
  }
  HandlerResult answer =
      AnswerSubtrees(connection, request, std::move(*link_ids), /*is_batch=*/true);
  co_return co_await std::move(answer);
}

HandlerResult HandleConnectingSubtree(Connection& connection, Request& request) {
  auto sites = co_await ParseSitesBody(connection, request);
  if (!sites) co_return MakeErrorResponse(sites.error());
  HandlerResult answer = AnswerAnalysis(
      connection, request, ConnectingSubtreeQuery{std::move(*sites)}, FormatConnectingSubtree);
  co_return co_await std::move(answer);
}

}  // namespace spantree
