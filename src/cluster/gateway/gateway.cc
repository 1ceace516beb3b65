#include "cluster/gateway/gateway.h"

#include "cluster/codec/analysis_codec.h"
#include "cluster/codec/query_codec.h"
#include "cluster/control/founder_table.h"
#include "cluster/control/health_prober.h"
#include "cluster/topology/placement.h"
#include "io/logging.h"
#include "io/struct_codec.h"
#include "log/members.h"
#include "log/version_gap.h"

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
  page.tree_link_count = encoded.tree_link_count();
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
                       .bounds = DecodeStruct<LogBounds>(reply.bounds()),
                       .outage_cause = reply.outage_cause()};
  if (reply.has_coordinator()) status.coordinator = reply.coordinator();
  for (const wire::StatusReply::Service& service : reply.services()) {
    status.services.push_back(
        {service.node(), service.role(), service.state(), DecodeMetrics(service.metrics())});
  }
  return status;
}

Error MakeCatchUpError(ServiceKind service, NodeId node, std::string_view cause) {
  return {wire::UNAVAILABLE, fmt::format("the {} role of node {} has not caught up: {}",
                                         GetServiceName(service), node, cause)};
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
      read_lease_renewer_(*this, published_view) {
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
  ProbeNearbyForests();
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
  AddMetric(metrics, "reserved_disk_bytes",
            options().log.min_free_disk_bytes + status_.GetCheckpointReserve());
  AddResourceMetrics(metrics, runtime().GetResourceUsage());
}

void Gateway::HandleReportReply(const wire::ReportReply& reply) {
  membership_.RecordReportReply(reply);
  // The leader of a large cluster cannot send up to 8 MiB to every node.
  if (!layout().is_large() || FindReplica(placement().forest(), node()))
    site_names_.PrefetchNames(reply.site_name_bytes());
}

void Gateway::HandleClusterMessage(const Caller& caller, wire::ClusterMessage& message) {
  if (message.has_health_probe()) return HandleHealthProbe(caller, message.health_probe());
  if (!message.has_report_batch()) return membership_.HandleMessage(caller, message.membership());
  report_relay_.HandleBatch(caller, std::move(*message.mutable_report_batch()));
}

void Gateway::FoundCluster(uint32_t request_id, Callback<uint64_t> callback) {
  callback(CheckFoundingRequestId(placement().cluster_id(), request_id));
}

void Gateway::AdministerNodes(const wire::AdminRequest& request,
                              Callback<wire::NodeList> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  wire::Message message;
  *AddMembership(message).mutable_admin_request() = request;
  log().CallLeader(std::move(message),
                   MapResult<wire::Message>(std::move(callback), [](const wire::Message& reply) {
                     return reply.cluster().membership().node_list();
                   }));
}

void Gateway::CreateSession(Callback<SessionId> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  RecordClientCall();
  log().CreateSession(std::move(callback));
}

void Gateway::CallCatalog(wire::CatalogRequest request, Callback<wire::CatalogReply> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  if (request.has_find_site_names())
    return site_names_.FindNames(request.find_site_names(), std::move(callback));
  log().CallCatalog(std::move(request), std::move(callback));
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

void Gateway::ResolveMinVersion(std::optional<Version> local_version, Callback<Version> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  if (local_version) return callback(*local_version);
  RecordClientCall();
  log().ReadBounds(MapResult<LogBounds>(
      std::move(callback), [](const LogBounds& bounds) { return bounds.observable_version; }));
}

void Gateway::AnswerQueries(std::vector<Query> queries, std::optional<Version> local_version,
                            Callback<QueryResults> callback) {
  ResolveMinVersion(
      local_version, [this, queries = std::move(queries), arrival_time = runtime().GetTime(),
                      callback = std::move(callback)](const Result<Version>& version) {
        if (!version) return callback(version.error());
        if (auto results =
                TryAnswerLocally(published_view_, queries, *version, runtime().GetTime())) {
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

void Gateway::AnswerAnalysis(const AnalysisQuery& query, std::optional<Version> local_version,
                             Callback<AnalysisResult> callback) {
  if (const auto* no_ops = std::get_if<NoOpsQuery>(&query)) local_version = no_ops->versions.last;
  ResolveMinVersion(local_version, [this, query, arrival_time = runtime().GetTime(),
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

void Gateway::StartExport(std::optional<Version> local_version, Callback<ExportPage> callback) {
  ResolveMinVersion(local_version,
                    [this, arrival_time = runtime().GetTime(),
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
  request.mutable_export_cursor()->set_keeps_view(cursor.keeps_view);
  request.mutable_export_cursor()->set_cancels(cursor.cancels);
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
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  wire::Message request;
  wire::StatusRequest& filter = *request.mutable_cluster()->mutable_status_request();
  filter.set_skips_probes(detail == StatusDetail::kUnprobed);
  if (detail == StatusDetail::kNode || filter.skips_probes()) filter.set_node(node());
  filter.set_omits_shard_metrics(detail == StatusDetail::kStandard && layout().is_large());
  log().CallLeader(std::move(request), MapResult<wire::Message>(std::move(callback), DecodeStatus));
}

void Gateway::GetEndpoints(Callback<ClusterEndpoints> callback) {
  ClusterEndpoints endpoints{.cluster_id = placement().cluster_id()};
  for (const wire::NodeInfo& info : placement().nodes()) {
    const NodeUrl url(info.id(), info.http_url());
    if (info.id() == node()) endpoints.own_url = url;
    if (info.state() == wire::NodeInfo::ACTIVE) endpoints.active_urls.push_back(url);
  }
  callback(std::move(endpoints));
}

std::optional<Error> Gateway::CheckCatchUp() {
  if (!membership_.store().HasStoredMap()) {
    return MakeCatchUpError(ServiceKind::kGateway, node(), "it has not stored the cluster map");
  }
  for (const ServiceKind kind : {ServiceKind::kForest, ServiceKind::kShard}) {
    if (const auto remaining_work = status_.GetRemainingWork(kind)) {
      return MakeCatchUpError(kind, node(), *remaining_work);
    }
  }
  return std::nullopt;
}

void Gateway::HandleHealthProbe(const Caller& caller, const wire::HealthProbe& probe) {
  if (probe.hub_clients().empty()) {
    if (const auto error = CheckCatchUp()) return rpc().ReplyWithError(caller, *error);
    if (!read_lease_renewer_.PermitsStaleReads()) return rpc().Reply(caller, {});
    return rpc().ReplyWithError(caller, {wire::UNAVAILABLE, "the node gets no read leases"});
  }
  ProbeTargets targets;
  for (const NodeId client : probe.hub_clients()) {
    targets.services.insert({client, ServiceKind::kGateway});
  }
  ProbeHealth(rpc(), targets, [this, caller](const wire::HealthReply& result) {
    wire::Message reply;
    *reply.mutable_cluster()->mutable_health_reply() = result;
    rpc().Reply(caller, std::move(reply));
  });
}

bool Gateway::HasLogCaughtUp(const ClusterStatus& status, bool is_log_started) const {
  const wire::NodeInfo* info = FindNode(placement(), node());
  const bool awaits_membership =
      info != nullptr && GetRoles(*info).log && !IsVoter(placement().log_members(), node());
  return is_log_started && !awaits_membership &&
         std::ranges::none_of(status.services, [this](const ServiceStatus& service) {
           return service.node == node() && service.role == GetServiceName(ServiceKind::kLog) &&
                  service.state == "unreachable";
         });
}

void Gateway::CheckReadiness(Callback<Version> callback) {
  // The status comes first: without a leader, its error says what the log waits for.
  const auto check_status = [this, callback = std::move(callback)](bool is_log_started) {
    const auto get_readiness = [this,
                                is_log_started](const ClusterStatus& status) -> Result<Version> {
      if (!status.is_available) return Error{wire::UNAVAILABLE, status.outage_cause};
      if (const auto error = CheckCatchUp()) return *error;
      has_log_caught_up_ = has_log_caught_up_ || HasLogCaughtUp(status, is_log_started);
      if (has_log_caught_up_) return GetVisibleVersion(status.bounds);
      return MakeCatchUpError(ServiceKind::kLog, node(), "it is not an active voter yet");
    };
    GetStatus(StatusDetail::kUnprobed, MapResult<ClusterStatus>(callback, get_readiness));
  };
  if (has_log_caught_up_) return check_status(true);
  // The leader may still know the log member only from its previous boot.
  rpc().Call(
      {node(), ServiceKind::kLog}, MakeBootProbe(), kBootProbeTimeout,
      [check_status](const Result<wire::Message>& reply) { check_status(reply.has_value()); });
}

}  // namespace spantree
