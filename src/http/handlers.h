// One handler per route of docs/api.md.
#pragma once

#include "format/read_options.h"
#include "http/connection.h"
#include "http/router.h"

namespace spantree {

// A body of this size takes about 0.2 ms to parse.
inline constexpr size_t kMinBulkBodyBytes = 64 << 10;

// update_handlers.cc
HandlerResult HandleCreateSession(Connection& connection, Request& request);
HandlerResult HandleRenewSession(Connection& connection, Request& request);
HandlerResult HandleCloseSession(Connection& connection, Request& request);
HandlerResult HandleUpdates(Connection& connection, Request& request);
// Consumes the body of `request`, which has updates in any encoding.
Awaitable<Result<WriteRequest>> ParseUpdatesBody(Connection& connection, Request& request);

// catalog_handlers.cc
HandlerResult HandleGetSites(Connection& connection, Request& request);
HandlerResult HandleAddSites(Connection& connection, Request& request);
HandlerResult HandleStartJob(Connection& connection, Request& request);
HandlerResult HandleFinishJob(Connection& connection, Request& request);
HandlerResult HandleGuardLinkIds(Connection& connection, Request& request);

// source_handlers.cc
HandlerResult HandleListSources(Connection& connection, Request& request);
HandlerResult HandleGetSource(Connection& connection, Request& request);
HandlerResult HandleOpenSource(Connection& connection, Request& request);
HandlerResult HandleDeleteSource(Connection& connection, Request& request);

// query_handlers.cc
// Throws InputError.
ReadOptions ParseReadOptions(const RequestTarget& target);
// Returns the point with which a read of the Api satisfies `options` and the version
// floor. It is for reads that are too expensive to repeat.
Awaitable<Result<ReadPoint>> ResolveLocalVersion(Connection& connection, ReadOptions options);
// Returns the version of the answer to an empty batch of queries.
Awaitable<Result<Version>> ReadVersion(Connection& connection, ReadOptions options);
HandlerResult HandleTotal(Connection& connection, Request& request);
HandlerResult HandleInTree(Connection& connection, Request& request);
HandlerResult HandlePathMax(Connection& connection, Request& request);
HandlerResult HandleQueries(Connection& connection, Request& request);

// console_handler.cc
HandlerResult HandleConsole(Connection& connection, Request& request);

// analysis_handlers.cc
HandlerResult HandleWhatIf(Connection& connection, Request& request);
HandlerResult HandlePath(Connection& connection, Request& request);
HandlerResult HandleLink(Connection& connection, Request& request);
HandlerResult HandleTolerance(Connection& connection, Request& request);
HandlerResult HandleLinkQueries(Connection& connection, Request& request);
HandlerResult HandleNoOps(Connection& connection, Request& request);

// subtree_handlers.cc
HandlerResult HandleSubtree(Connection& connection, Request& request);
HandlerResult HandleSubtrees(Connection& connection, Request& request);
HandlerResult HandleConnectingSubtree(Connection& connection, Request& request);

// diff_handler.cc
HandlerResult HandleDiff(Connection& connection, Request& request);

// export_handler.cc
// Frees the capacity of an export that has further pages.
void CancelExport(ServerContext& context, ExportCursor cursor);
HandlerResult HandleComponents(Connection& connection, Request& request);
HandlerResult HandleExport(Connection& connection, Request& request);
HandlerResult HandleGraphExport(Connection& connection, Request& request);
HandlerResult HandleSiteLinks(Connection& connection, Request& request);

// snapshot_handlers.cc
HandlerResult HandleCreateSnapshot(Connection& connection, Request& request);
HandlerResult HandleListSnapshots(Connection& connection, Request& request);
HandlerResult HandleRenewSnapshot(Connection& connection, Request& request);
HandlerResult HandleReleaseSnapshot(Connection& connection, Request& request);

// stream_handlers.cc
HandlerResult HandleWatch(Connection& connection, Request& request);

// admin_handlers.cc
HandlerResult HandleInit(Connection& connection, Request& request);
HandlerResult HandleListNodes(Connection& connection, Request& request);
HandlerResult HandleDrainNodes(Connection& connection, Request& request);
HandlerResult HandleRemoveNodes(Connection& connection, Request& request);
HandlerResult HandleSetRole(Connection& connection, Request& request);
HandlerResult HandleFinalizeUpgrade(Connection& connection, Request& request);
HandlerResult HandleBackup(Connection& connection, Request& request);

// status_handlers.cc
HandlerResult HandleStatus(Connection& connection, Request& request);
HandlerResult HandleEndpoints(Connection& connection, Request& request);
HandlerResult HandleClusterId(Connection& connection, Request& request);
HandlerResult HandleHealth(Connection& connection, Request& request);
HandlerResult HandleLiveness(Connection& connection, Request& request);
HandlerResult HandleMetrics(Connection& connection, Request& request);

inline auto CallCatalog(Connection& connection, wire::CatalogRequest request) {
  return connection.CallApi<wire::CatalogReply>(&Api::CallCatalog, std::move(request));
}

// Combines a field of the body with the URL parameter of the same name.
template <class Integer>
std::optional<Integer> MergeParameter(const RequestTarget& target, std::string_view name,
                                      std::optional<Integer> body_value) {
  const auto url_value = target.FindUnsigned<Integer>(name);
  if (url_value && body_value && *url_value != *body_value) {
    throw InputError(
        fmt::format("{} is {} in the URL but {} in the body", name, *url_value, *body_value));
  }
  return url_value ? url_value : body_value;
}

}  // namespace spantree
