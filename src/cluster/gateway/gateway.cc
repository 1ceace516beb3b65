#include "cluster/gateway/gateway.h"

#include "cluster/codec/analysis_codec.h"
#include "cluster/codec/query_codec.h"
#include "cluster/control/founder_table.h"
#include "io/logging.h"
#include "io/struct_codec.h"
#include "log/catalog.h"

namespace spantree {
namespace {

constexpr Duration kExportPageTimeout = std::chrono::seconds(4);
constexpr Duration kBootProbeTimeout = std::chrono::milliseconds(500);

// Returns a callback that passes errors on to `callback`, and values through `convert`.
template <class Input, class Output, class Convert>
Callback<Input> MapResult(Callback<Output> callback, Convert convert) {
  return [callback = std::move(callback), convert](Result<Input> input) {
    if (!input) return callback(input.error());
    callback(convert(*input));
  };
}

ExportPage DecodeExportPage(const ForestReply& reply) {
  const wire::ExportReply& encoded = reply.message.export_reply();
  ExportPage page{Version(encoded.version()), DecodeArray<Link>(encoded.links())};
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

ClusterStatus DecodeStatus(const wire::Message& message) {
  const wire::StatusReply& reply = message.cluster().status_reply();
  ClusterStatus status{.leader = reply.leader(),
                       .is_available = reply.is_available(),
                       .is_healthy = reply.is_healthy(),
                       .bounds = DecodeStruct<LogBounds>(reply.bounds())};
  if (reply.has_coordinator()) status.coordinator = reply.coordinator();
  for (const wire::StatusReply::Service& service : reply.services()) {
    status.services.push_back(
        {service.node(), service.role(), service.state(), DecodeMetrics(service.metrics())});
  }
  return status;
}

Error MakeCatchUpError(std::string_view role, NodeId node) {
  return {wire::UNAVAILABLE, fmt::format("the {} role of node {} has not caught up", role, node)};
}

Result<Version> GetReadiness(const ClusterStatus& status, NodeId node) {
  if (!status.is_available) {
    return Error{wire::UNAVAILABLE, "the forest or a slot has no serving replica"};
  }
  for (const ServiceStatus& service : status.services) {
    if (service.node == node && (service.state == "recovering" || service.state == "unreachable")) {
      return MakeCatchUpError(service.role, node);
    }
  }
  return status.bounds.last_epoch_version;
}

}  // namespace

std::optional<QueryResults> TryAnswerLocally(const PublishedView& published_view,
                                             std::span<const Query> queries, Version min_version,
                                             TimePoint now) {
  const std::shared_ptr<const ForestView> view = published_view.GetView(now);
  if (!view || view->GetVersion() < min_version) return std::nullopt;
  if (published_view.PrecedesRestore(min_version)) return std::nullopt;
  return view->AnswerQueries(queries);
}

Gateway::Gateway(Runtime& runtime, NodeContext& context, PublishedView& published_view)
    : Member(runtime, context),
      published_view_(published_view),
      status_(context.status),
      silence_detector_(rpc(), std::bind_front(&Gateway::HandleSilentNode, this)),
      router_(*this, published_view, silence_detector_),
      membership_(*this, context),
      hubs_(*this, [this] { HandleSilentHub(); }),
      report_relay_(*this, context.map, hubs_),
      log_forwarder_(rpc()),
      read_lease_renewer_(*this, published_view),
      starting_services_(kServiceKinds) {
  std::erase(starting_services_, ServiceKind::kGateway);
  rpc().SetForwarderChooser(std::bind_front(&Gateway::ChooseForwarder, this));
}

// Only one node at a time sends a bulk run, and a hub is busy merging it.
std::optional<Address> Gateway::ChooseForwarder(const wire::Message& request) {
  if (!layout().is_large() || request.log().proposal().write().bulk_role() != 0)
    return std::nullopt;
  const std::optional<Address> hub = hubs_.UseHub();
  // Otherwise all nodes of a hub would leave it when their slots load and saturate its link.
  if (hub && HasRecentClientCall()) silence_detector_.ExpectMessage(hub->node);
  return hub;
}

void Gateway::RecordClientCall() {
  client_call_deadline_ = runtime().GetTime() + kLeaderCallTimeout;
}

bool Gateway::HasRecentClientCall() { return runtime().GetTime() < client_call_deadline_; }

void Gateway::HandleSilentNode(NodeId silent_node) {
  hubs_.RecordSilence(silent_node);
  router_.RerouteReads(silent_node);
}

void Gateway::HandleSilentHub() {
  report_relay_.FailOpenBatches();
  if (layout().is_large() && HasRecentClientCall()) log().ResendCalls();
}

void Gateway::HandleMessage(Address sender, wire::Message message) {
  hubs_.RecordMessage(sender.node);
  silence_detector_.RecordMessage(sender.node);
  if (message.has_broadcast_stripe()) {
    return broadcast_relay_.HandleStripe(std::move(*message.mutable_broadcast_stripe()));
  }
  if (message.log().has_leader_hint()) {
    log_forwarder_.AnnounceLeader(
        message.has_forwarded_from() ? message.forwarded_from() : sender.node,
        message.log().leader_hint());
  }
  if (sender.node != node() && (message.has_forward_to() || message.cluster().has_report_batch())) {
    hubs_.RecordUseAsHub();
  }
  if (!message.has_forward_to()) return Member::HandleMessage(sender, std::move(message));
  const Caller caller{sender, message.request_id()};
  log_forwarder_.ForwardRequest(caller, std::move(message));
}

void Gateway::FillReport(wire::ServiceReport& report) {
  membership_.store().FillReport(report);
  auto& metrics = *report.mutable_metrics();
  const uint64_t limit_bytes = runtime().GetMemoryLimitBytes();
  AddMetric(metrics, "resident_bytes", runtime().GetMemoryUtilization() * limit_bytes);
  AddMetric(metrics, "memory_limit_bytes", limit_bytes);
  AddMetric(metrics, "free_disk_bytes", runtime().GetFileSystem().GetFreeBytes());
  AddResourceMetrics(metrics, runtime().GetResourceUsage());
}

void Gateway::HandleClusterMessage(const Caller& caller, wire::ClusterMessage& message) {
  if (!message.has_report_batch()) return membership_.HandleMessage(caller, message.membership());
  report_relay_.HandleBatch(caller, std::move(*message.mutable_report_batch()));
}

void Gateway::FoundCluster(uint32_t request_id, Callback<uint64_t> callback) {
  callback(CheckFoundingRequestId(placement().cluster_id(), request_id));
}

void Gateway::AdministerNodes(const wire::AdminRequest& request,
                              Callback<wire::NodeList> callback) {
  wire::Message message;
  *AddMembership(message).mutable_admin_request() = request;
  log().CallLeader(std::move(message),
                   MapResult<wire::Message>(std::move(callback), [](const wire::Message& reply) {
                     return reply.cluster().membership().node_list();
                   }));
}

void Gateway::CreateSession(Callback<SessionId> callback) {
  RecordClientCall();
  log().CreateSession(std::move(callback));
}

void Gateway::CallCatalog(wire::CatalogRequest request, Callback<wire::CatalogReply> callback) {
  wire::CatalogReply cached;
  if (AppendSiteNames(cached_site_names_, request.find_site_names(),
                      *cached.mutable_site_names())) {
    return callback(std::move(cached));
  }
  log().CallCatalog(
      std::move(request), [this, callback = std::move(callback)](Result<wire::CatalogReply> reply) {
        try {
          if (reply) cached_site_names_.AddLines(reply->site_names());
        } catch (const InputError&) {
          cached_site_names_ = {};  // It had names that a forced recovery has dropped.
        }
        callback(std::move(reply));
      });
}

void Gateway::Write(WriteRequest request, Callback<VersionRange> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  if (request.bulk_role == BulkRole::kNone) {
    RecordClientCall();
    // A failed node that delays this write's epoch would otherwise delay the next read as well.
    router_.MonitorPreferredForest();
  }
  log().Write(std::move(request), std::move(callback));
}

void Gateway::ResolveMinVersion(std::optional<Version> min_version, Callback<Version> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  if (min_version) return callback(*min_version);
  RecordClientCall();
  log().ReadBounds(MapResult<LogBounds>(
      std::move(callback), [](const LogBounds& bounds) { return bounds.observable_version; }));
}

void Gateway::AnswerQueries(std::vector<Query> queries, std::optional<Version> min_version,
                            Callback<QueryResults> callback) {
  ResolveMinVersion(min_version, [this, queries = std::move(queries),
                                  arrival_time = runtime().GetTime(),
                                  callback = std::move(callback)](const Result<Version>& version) {
    if (!version) return callback(version.error());
    if (auto results = TryAnswerLocally(published_view_, queries, *version, runtime().GetTime())) {
      return callback(std::move(*results));
    }
    wire::ForestRequest request;
    request.set_min_version(version->value);
    request.set_queries(EncodeQueries(queries));
    router_.Read(std::move(request), arrival_time,
                 MapResult<ForestReply>(callback, [](const ForestReply& reply) {
                   return DecodeQueryResults(reply.message.query_reply());
                 }));
  });
}

void Gateway::AnswerAnalysis(const AnalysisQuery& query, std::optional<Version> min_version,
                             Callback<AnalysisResult> callback) {
  if (const auto* no_ops = std::get_if<NoOpsQuery>(&query)) min_version = no_ops->versions.last;
  ResolveMinVersion(min_version, [this, query, arrival_time = runtime().GetTime(),
                                  callback](const Result<Version>& version) {
    if (!version) return callback(version.error());
    wire::ForestRequest request;
    request.set_min_version(version->value);
    *request.mutable_analysis() = EncodeAnalysisQuery(query);
    router_.Read(std::move(request), arrival_time,
                 MapResult<ForestReply>(callback, [](const ForestReply& reply) {
                   return DecodeAnalysisResult(reply.message.analysis_reply());
                 }));
  });
}

void Gateway::StartExport(std::optional<Version> min_version, Callback<ExportPage> callback) {
  ResolveMinVersion(min_version, [this, arrival_time = runtime().GetTime(),
                                  callback = std::move(callback)](const Result<Version>& version) {
    if (!version) return callback(version.error());
    wire::ForestRequest request;
    request.set_min_version(version->value);
    request.mutable_export_cursor();
    router_.Read(std::move(request), arrival_time,
                 MapResult<ForestReply>(callback, DecodeExportPage));
  });
}

void Gateway::ContinueExport(ExportCursor cursor, Callback<ExportPage> callback) {
  wire::ForestRequest request;
  request.mutable_export_cursor()->set_export_id(cursor.export_id);
  request.mutable_export_cursor()->set_offset(cursor.offset);
  router_.ReadAt(cursor.node, std::move(request), kExportPageTimeout,
                 MapResult<ForestReply>(std::move(callback), DecodeExportPage));
}

void Gateway::ReadChanges(Version from_version, Callback<std::vector<TreeChange>> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  wire::ForestRequest request;
  request.set_min_version(std::max(from_version, from_version + 1).value);  // Without overflow.
  request.set_changes_from_version(from_version.value);
  router_.Read(std::move(request), runtime().GetTime(),
               MapResult<ForestReply>(std::move(callback), DecodeChanges));
}

void Gateway::GetStatus(StatusDetail detail, Callback<ClusterStatus> callback) {
  FetchStatus(detail, [this, callback = std::move(callback)](Result<ClusterStatus> status) {
    if (!status || !status->is_healthy) return callback(std::move(status));
    ConfirmLogMembers(std::move(*status), callback);
  });
}

// The leader notices a failure late, and stopping the next log member on that basis can stop the
// log.
void Gateway::ConfirmLogMembers(ClusterStatus status, const Callback<ClusterStatus>& callback) {
  const auto result = std::make_shared<ClusterStatus>(std::move(status));
  const auto pending_count = std::make_shared<size_t>(GetLogMembers(placement()).size());
  for (const NodeId member : GetLogMembers(placement())) {
    ProbeService({member, ServiceKind::kLog}, [result, pending_count, callback](bool is_known) {
      result->is_healthy &= is_known;
      if (--*pending_count == 0) callback(std::move(*result));
    });
  }
}

void Gateway::ProbeService(Address service, std::function<void(bool)> callback) {
  rpc().Call(service, MakeBootProbe(), kBootProbeTimeout,
             [callback = std::move(callback)](const auto& reply) { callback(reply.has_value()); });
}

void Gateway::FetchStatus(StatusDetail detail, Callback<ClusterStatus> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  wire::Message request;
  wire::StatusRequest& filter = *request.mutable_cluster()->mutable_status_request();
  if (detail == StatusDetail::kNode) filter.set_node(node());
  filter.set_omits_shard_metrics(detail == StatusDetail::kStandard && layout().is_large());
  log().CallLeader(std::move(request), MapResult<wire::Message>(std::move(callback), DecodeStatus));
}

void Gateway::GetEndpoints(Callback<ClusterEndpoints> callback) {
  ClusterEndpoints endpoints{.cluster_id = placement().cluster_id()};
  for (const wire::NodeInfo& info : placement().nodes()) {
    if (info.id() == node()) endpoints.own_url = info.http_url();
    if (info.state() == wire::NodeInfo::ACTIVE) endpoints.active_urls.push_back(info.http_url());
  }
  callback(std::move(endpoints));
}

void Gateway::CheckReadiness(Callback<Version> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  if (!starting_services_.empty()) {
    const ServiceKind kind = starting_services_.front();
    return ProbeService({node(), kind}, [this, kind, callback](bool is_known) {
      if (!is_known) {
        // Without a leader, the error of the status says what the log waits for.
        return FetchStatus(StatusDetail::kNode,
                           MapResult<ClusterStatus>(callback, [this, kind](const ClusterStatus&) {
                             return MakeCatchUpError(GetServiceName(kind), node());
                           }));
      }
      std::erase(starting_services_, kind);
      CheckReadiness(callback);
    });
  }
  FetchStatus(StatusDetail::kNode,
              MapResult<ClusterStatus>(std::move(callback),
                                       [this](const ClusterStatus& status) -> Result<Version> {
                                         if (!membership_.store().HasStoredMap())
                                           return MakeCatchUpError("gateway", node());
                                         return GetReadiness(status, node());
                                       }));
}

}  // namespace spantree
