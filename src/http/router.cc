#include "http/router.h"

#include <fmt/ranges.h>

#include "format/fields.h"
#include "http/handlers.h"
#include "http/site_names.h"

namespace spantree {
namespace {

struct Route {
  std::string_view method;
  std::string_view path;  // One segment may be a {placeholder}.
  Access access;
  HandlerResult (*handle)(Connection&, Request&);
  std::array<std::string_view, 20> parameter_names;
};

constexpr auto kRoutes = std::to_array<Route>({
    {"GET",
     "/v1/tree/links/{link_id}",
     Access::kRead,
     HandleInTree,
     {"consistency", "min_version", "at_version"}},
    {"GET",
     "/v1/tree/path-max",
     Access::kRead,
     HandlePathMax,
     {"site_a", "site_b", "consistency", "min_version", "at_version", "names"}},
    {"GET", "/v1/tree", Access::kRead, HandleTotal, {"consistency", "min_version", "at_version"}},
    {"POST",
     "/v1/queries",
     Access::kRead,
     HandleQueries,
     {"consistency", "min_version", "at_version", "names"}},
    {"POST",
     "/v1/updates",
     Access::kWrite,
     HandleUpdates,
     {"session", "sequence", "decimal_separator", "bulk", "names", "name_bytes", "literal_names",
      "columns", "header", "delimiter", "encoding", "cost", "round_costs", "ignore_extra_columns",
      "row_names", "job_checksum", "check_appended_names", "offset"}},
    {"POST",
     "/v1/what-if",
     Access::kRead,
     HandleWhatIf,
     {"consistency", "min_version", "decimal_separator", "names", "name_bytes", "literal_names",
      "columns", "header", "delimiter", "encoding", "cost", "round_costs", "ignore_extra_columns",
      "row_names", "check_appended_names"}},
    {"GET",
     "/v1/tree/diff",
     Access::kRead,
     HandleDiff,
     {"from_version", "consistency", "min_version", "at_version", "names"}},
    {"POST", "/v1/snapshots", Access::kRead, HandleCreateSnapshot, {"id_prefix", "ttl_s"}},
    {"GET", "/v1/snapshots", Access::kRead, HandleListSnapshots},
    {"POST",
     "/v1/snapshots/{version}/renew",
     Access::kRead,
     HandleRenewSnapshot,
     {"snapshot_id", "ttl_s"}},
    {"DELETE", "/v1/snapshots/{version}", Access::kRead, HandleReleaseSnapshot, {"snapshot_id"}},
    {"POST", "/v1/sessions", Access::kWrite, HandleCreateSession},
    {"POST", "/v1/sessions/renew", Access::kWrite, HandleRenewSession, {"session"}},
    {"DELETE", "/v1/sessions/{session}", Access::kWrite, HandleCloseSession},
    {"POST", "/v1/jobs", Access::kWrite, HandleStartJob, {"key", "session", "restart"}},
    {"POST", "/v1/jobs/finish", Access::kWrite, HandleFinishJob, {"session"}},
    {"GET", "/v1/sources", Access::kRead, HandleListSources},
    {"GET", "/v1/sources/{name}", Access::kRead, HandleGetSource},
    {"POST", "/v1/sources/{name}", Access::kWrite, HandleOpenSource, {"session"}},
    {"DELETE", "/v1/sources/{name}", Access::kWrite, HandleDeleteSource, {"session"}},
    {"POST",
     "/v1/link-ids/guard",
     Access::kWrite,
     HandleGuardLinkIds,
     {"session", "first_link_id"}},
    {"GET", "/v1/sites", Access::kRead, HandleGetSites, {"site_ids", "consistency"}},
    {"POST", "/v1/sites/add", Access::kWrite, HandleAddSites, {"dry_run", "literal_names"}},
    {"GET",
     "/v1/tree/links",
     Access::kRead,
     HandleExport,
     {"order", "limit", "consistency", "min_version", "at_version", "names"}},
    {"GET",
     "/v1/tree/components",
     Access::kRead,
     HandleComponents,
     {"max_cost", "consistency", "min_version", "at_version", "names"}},
    {"GET",
     "/v1/tree/links/{link_id}/subtree",
     Access::kRead,
     HandleSubtree,
     {"root_site", "consistency", "min_version", "at_version"}},
    {"POST",
     "/v1/tree/subtrees",
     Access::kRead,
     HandleSubtrees,
     {"root_site", "consistency", "min_version", "at_version"}},
    {"POST",
     "/v1/tree/connecting-subtree",
     Access::kRead,
     HandleConnectingSubtree,
     {"consistency", "min_version", "at_version", "names"}},
    {"GET", "/v1/links", Access::kRead, HandleGraphExport, {"consistency", "min_version", "names"}},
    {"POST",
     "/v1/sites/links",
     Access::kRead,
     HandleSiteLinks,
     {"consistency", "min_version", "names"}},
    {"GET",
     "/v1/watch",
     Access::kRead,
     HandleWatch,
     {"from_version", "consistency", "min_version", "heartbeat", "max_links", "names"}},
    {"GET",
     "/v1/tree/path",
     Access::kRead,
     HandlePath,
     {"site_a", "site_b", "consistency", "min_version", "at_version", "names"}},
    {"GET",
     "/v1/links/{link_id}",
     Access::kRead,
     HandleLink,
     {"consistency", "min_version", "names"}},
    {"GET",
     "/v1/links/{link_id}/tolerance",
     Access::kRead,
     HandleTolerance,
     {"consistency", "min_version", "names"}},
    {"POST",
     "/v1/link-queries",
     Access::kRead,
     HandleLinkQueries,
     {"tolerance", "consistency", "min_version", "names"}},
    {"GET", "/v1/no-ops", Access::kRead, HandleNoOps, {"first_version", "version"}},
    {"POST", "/v1/admin/backup", Access::kAdmin, HandleBackup},
    {"GET", "/v1/status", Access::kRead, HandleStatus, {"detail"}},
    {"GET", "/v1/endpoints", Access::kRead, HandleEndpoints},
    {"GET", "/v1/cluster-id", Access::kPublic, HandleClusterId},
    {"POST",
     "/v1/admin/finalize-upgrade",
     Access::kAdmin,
     HandleFinalizeUpgrade,
     {"protocol_version"}},
    {"POST", "/v1/admin/init", Access::kAdmin, HandleInit, {"request_id"}},
    {"GET", "/v1/admin/nodes", Access::kAdmin, HandleListNodes},
    {"POST", "/v1/admin/nodes/drain", Access::kAdmin, HandleDrainNodes, {"nodes", "revision"}},
    {"POST", "/v1/admin/nodes/remove", Access::kAdmin, HandleRemoveNodes, {"nodes", "revision"}},
    {"POST",
     "/v1/admin/nodes/set-role",
     Access::kAdmin,
     HandleSetRole,
     {"nodes", "role", "revision"}},
    {"GET", "/", Access::kPublic, HandleConsole},
    {"GET", "/console/{file}", Access::kPublic, HandleConsole},
    {"GET", "/healthz", Access::kPublic, HandleHealth},
    {"GET", "/livez", Access::kPublic, HandleLiveness},
    {"GET", "/metrics", Access::kRead, HandleMetrics},
});

// Returns the segment of `path` for the placeholder of `pattern`, or nullopt if they do not match.
std::optional<std::string_view> MatchPath(std::string_view pattern, std::string_view path) {
  const size_t begin = pattern.find('{');
  if (begin == std::string_view::npos) return path == pattern ? std::optional("") : std::nullopt;
  if (!path.starts_with(pattern.substr(0, begin))) return std::nullopt;
  const size_t end = std::min(path.find('/', begin), path.size());
  if (path.substr(end) != pattern.substr(pattern.find('}') + 1)) return std::nullopt;
  return path.substr(begin, end - begin);
}

// HAProxy checks health with OPTIONS by default.
bool AcceptsMethod(const Route& route, std::string_view method) {
  const bool is_like_get =
      method == "HEAD" || (method == "OPTIONS" && route.access == Access::kPublic);
  return route.method == (is_like_get ? "GET" : method);
}

RequestClass ClassifyRoute(const Route& route) {
  constexpr std::array kStreamHandlers = {HandleDiff,      HandleExport,     HandleGraphExport,
                                          HandleSiteLinks, HandleComponents, HandleWatch};
  if (std::ranges::count(kStreamHandlers, route.handle) > 0) return RequestClass::kStream;
  return route.access == Access::kWrite ? RequestClass::kWrite : RequestClass::kQuery;
}

// Returns a route with another method only if the path has none with `method`.
const Route* FindRoute(std::string_view method, std::string_view path) {
  const Route* other_route = nullptr;
  for (const Route& route : kRoutes) {
    if (!MatchPath(route.path, path)) continue;
    if (AcceptsMethod(route, method)) return &route;
    if (other_route == nullptr) other_route = &route;
  }
  return other_route;
}

Response DescribeUnknownPath(std::string_view path) {
  std::string message = fmt::format("path {} is unknown; the routes are", QuoteValue(path));
  for (const Route& route : kRoutes) {
    message += fmt::format(" {} {},", route.method, route.path);
  }
  message.pop_back();
  return MakeErrorResponse({wire::NOT_FOUND, message});
}

Response DescribeWrongMethod(const Route& route, std::string_view method) {
  std::vector<std::string_view> methods;
  for (const Route& other : kRoutes) {
    if (other.path == route.path) methods.push_back(other.method);
  }
  Response response = MakeErrorResponse(
      {wire::INVALID_ARGUMENT, fmt::format("{} needs method {}, not {}", route.path,
                                           fmt::join(methods, " or "), QuoteValue(method))});
  response.status = 405;
  response.extra_headers = fmt::format("Allow: {}\r\n", fmt::join(methods, ", "));
  return response;
}

}  // namespace

HandlerResult ReturnResponse(Response response) { co_return response; }

RoutePolicy GetRoutePolicy(std::string_view method, const RequestTarget& target) {
  const Route* route = FindRoute(method, target.path());
  if (route == nullptr) return {};
  return {route->access, ClassifyRoute(*route),
          route->handle == HandleUpdates || route->handle == HandleWhatIf};
}

std::vector<RouteName> ListRoutes() {
  std::vector<RouteName> names;
  names.reserve(kRoutes.size());
  for (const Route& route : kRoutes) names.push_back({route.method, route.path});
  return names;
}

HandlerResult RouteRequest(Connection& connection, std::string_view method, Request& request) {
  const Route* route = FindRoute(method, request.target.path());
  if (route == nullptr) return ReturnResponse(DescribeUnknownPath(request.target.path()));
  if (!AcceptsMethod(*route, method)) return ReturnResponse(DescribeWrongMethod(*route, method));
  request.route_index = route - kRoutes.data();
  request.target.CheckParameters(route->parameter_names);
  request.path_argument = *MatchPath(route->path, request.target.path());
  if (!request.target.GetFlag("names")) return route->handle(connection, request);
  return InsertNamesInResponse(connection, route->handle(connection, request));
}

}  // namespace spantree
