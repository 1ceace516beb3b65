// The gateway's part in queries, exports and watches.
#include "cluster/codec/analysis_codec.h"
#include "cluster/codec/query_codec.h"
#include "cluster/gateway/gateway.h"
#include "io/map_result.h"
#include "io/struct_codec.h"

namespace spantree {
namespace {

ExportPage DecodeExportPage(const ForestReply& reply) {
  const wire::ExportReply& encoded = reply.message.export_reply();
  ExportPage page{Version(encoded.version()), DecodeArray<Link>(encoded.links())};
  page.link_count = encoded.link_count();
  if (encoded.has_diff()) {
    const wire::ExportReply::Diff& diff = encoded.diff();
    page.diff_header = DecodeStruct<TreeDiffHeader>(diff.header());
    page.diff = {DecodeArray<Link>(diff.entered()), DecodeArray<Link>(diff.left()),
                 DecodeArray<Link>(diff.repriced()),
                 DecodeArray<Link>(diff.repriced_at_old_costs())};
  }
  page.components = DecodeArray<SiteComponent>(encoded.components());
  if (encoded.has_next())
    page.next = {reply.node, encoded.next().export_id(), encoded.next().offset()};
  return page;
}

std::vector<TreeChange> DecodeChanges(const ForestReply& reply) {
  std::vector<TreeChange> changes;
  for (const wire::ChangesReply::Change& change : reply.message.changes_reply().changes()) {
    changes.push_back({Version(change.from_version()), Version(change.version()),
                       DecodeArray<Link>(change.removed()), DecodeArray<Link>(change.added()),
                       DecodeStruct<TotalCost>(change.total_cost())});
  }
  return changes;
}

}  // namespace

std::optional<QueryResults> TryAnswerLocally(const PublishedView& published_view,
                                             std::span<const Query> queries, ReadPoint point,
                                             TimePoint now) {
  const auto view = published_view.FindReadyView(queries, point, now);
  return view ? std::optional(view->AnswerQueries(queries)) : std::nullopt;
}

void Gateway::ReadForest(wire::ForestRequest request, ReadPoint point,
                         Callback<ForestReply> callback) {
  ResolveMinVersion(
      point.local_version,
      [this, point, request = std::move(request), arrival_time = runtime().GetTime(),
       callback = std::move(callback)](const Result<Version>& version) mutable {
        if (!version) return callback(version.error());
        point.local_version = *version;
        if (request.has_queries() && request.queries().size() < kMinBulkQueryBytes) {
          if (const auto results = TryAnswerLocally(
                  published_view_, DecodeQueries(request.queries()), point, runtime().GetTime())) {
            ForestReply reply{node()};
            *reply.message.mutable_query_reply() = EncodeQueryResults(*results);
            return callback(std::move(reply));
          }
        }
        request.set_min_version(version->value);
        request.set_is_at_snapshot(point.is_snapshot);
        RouteRead(std::move(request), arrival_time, std::move(callback));
      });
}

void Gateway::RouteRead(wire::ForestRequest request, TimePoint arrival_time,
                        Callback<ForestReply> callback) {
  std::vector<Version> versions;
  if (request.is_at_snapshot()) versions.emplace_back(request.min_version());
  if (request.export_cursor().has_diff_from_version())
    versions.emplace_back(request.export_cursor().diff_from_version());
  if (versions.empty()) return router_.Read(std::move(request), arrival_time, std::move(callback));
  const auto repeater =
      snapshots_.MakeRepeater([=, this] { RouteRead(request, arrival_time, callback); });
  router_.Read(std::move(request), arrival_time, [=, this](Result<ForestReply> reply) {
    if (reply || reply.error().code != wire::SNAPSHOT_EXPIRED) return callback(std::move(reply));
    ExplainMissingSnapshot(versions, repeater, callback);
  });
}

void Gateway::ExplainMissingSnapshot(std::vector<Version> versions,
                                     const TreeSnapshotClient::Repeater& repeater,
                                     const Callback<ForestReply>& callback) {
  const Version version = versions.back();
  versions.pop_back();
  snapshots_.ExplainAbsence(version, std::nullopt, repeater, [=, this](Error error) {
    if (error.code == wire::SNAPSHOT_EXPIRED || versions.empty()) return callback(std::move(error));
    ExplainMissingSnapshot(versions, repeater, callback);
  });
}

void Gateway::AnswerQueries(std::vector<Query> queries, ReadPoint point,
                            Callback<QueryResults> callback) {
  wire::ForestRequest request;
  request.set_queries(EncodeQueries(queries));
  ReadForest(std::move(request), point,
             MapResult<ForestReply>(std::move(callback), [](const ForestReply& reply) {
               return DecodeQueryResults(reply.message.query_reply());
             }));
}

void Gateway::AnswerAnalysis(const AnalysisQuery& query, ReadPoint point,
                             Callback<AnalysisResult> callback) {
  if (const auto* no_ops = std::get_if<NoOpsQuery>(&query)) point = no_ops->versions.last;
  wire::ForestRequest request;
  *request.mutable_analysis() = EncodeAnalysisQuery(query);
  ReadForest(std::move(request), point,
             MapResult<ForestReply>(std::move(callback), [](const ForestReply& reply) {
               return DecodeAnalysisResult(reply.message.analysis_reply());
             }));
}

Callback<ForestReply> Gateway::ForwardFirstPage(Callback<ExportPage> callback, bool reads_slots) {
  return MapResult<ForestReply>(std::move(callback), [this, reads_slots](const ForestReply& page) {
    export_spooler_.AddExport(page, reads_slots);
    return DecodeExportPage(page);
  });
}

void Gateway::StartExport(ReadPoint point, Callback<ExportPage> callback) {
  ReadForest(EncodeExportCursor({}), point, ForwardFirstPage(std::move(callback)));
}

// A forest replica only chooses the version. This node's query service reads the links.
void Gateway::StartLinkExport(const LinkSelection& selection, ReadPoint point,
                              Callback<ExportPage> callback) {
  wire::ForestRequest request;
  wire::LinkSelection& encoded = *request.mutable_link_selection();
  if (selection.sites) encoded.set_sites(EncodeArray(*selection.sites));
  ReadForest(std::move(request), point,
             [this, callback = std::move(callback)](const Result<ForestReply>& reply) {
               if (!reply) return callback(reply.error());
               wire::ForestRequest local_request;
               *local_request.mutable_link_export() = reply->message.pinned_snapshots();
               router_.ReadAt(node(), std::move(local_request), timeouts().GetExportPageTimeout(),
                              ForwardFirstPage(callback, /*reads_slots=*/true));
             });
}

void Gateway::StartDiff(Version from_version, ReadPoint point, Callback<ExportPage> callback) {
  wire::ForestRequest request;
  request.mutable_export_cursor()->set_diff_from_version(from_version.value);
  ReadForest(std::move(request), point, ForwardFirstPage(std::move(callback)));
}

void Gateway::StartComponentExport(std::optional<Cost> max_cost, ReadPoint point,
                                   Callback<ExportPage> callback) {
  wire::ForestRequest request = EncodeExportCursor({});
  request.mutable_export_cursor()->set_component_max_cost(max_cost.value_or(kVirtualCost).key());
  ReadForest(std::move(request), point, ForwardFirstPage(std::move(callback)));
}

void Gateway::ContinueExport(ExportCursor cursor, Callback<ExportPage> callback) {
  export_spooler_.ReadPage(cursor, MapResult<ForestReply>(std::move(callback), DecodeExportPage));
}

void Gateway::SpoolExports(const Caller& caller) {
  if (export_spooler_.SpoolExports(caller.address.node)) return rpc().Reply(caller, {});
  rpc().ReplyWithError(
      caller, {wire::NOT_FOUND, fmt::format("no export reads from node {}", caller.address.node)});
}

void Gateway::ReadChanges(Version from_version, Callback<std::vector<TreeChange>> callback) {
  wire::ForestRequest request;
  request.set_changes_from_version(from_version.value);
  const Version local_version = std::max(from_version, from_version + 1);  // Without overflow.
  ReadForest(std::move(request), local_version,
             MapResult<ForestReply>(std::move(callback), DecodeChanges));
}

}  // namespace spantree
