#include "cluster/gateway/gateway.h"

#include <ranges>

#include "cluster/control/founder_table.h"
#include "cluster/control/health_prober.h"
#include "cluster/topology/placement.h"
#include "io/logging.h"
#include "io/map_result.h"
#include "io/struct_codec.h"
#include "log/members.h"
#include "log/version_gap.h"

namespace spantree {
namespace {

constexpr int kMaxNodesWithShardMetrics = 64;  // It bounds the size of a standard status.

<<<<<<< HEAD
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
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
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
=======
ClusterStatus DecodeStatus(const wire::Message& message, const wire::Placement& placement) {
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  const wire::StatusReply& reply = message.cluster().status_reply();
  ClusterStatus status{.leader = reply.leader(),
                       .is_available = reply.is_available(),
                       .is_healthy = reply.is_healthy(),
                       .bounds = DecodeStruct<LogBounds>(reply.bounds()),
                       .outage_cause = reply.outage_cause()};
  if (reply.has_coordinator()) status.coordinator = reply.coordinator();
  for (const wire::StatusReply::Service& service : reply.services()) {
    const wire::NodeInfo* node = FindNode(placement, service.node());
    status.services.push_back({service.node(), service.role(), service.state(),
                               DecodeMetrics(service.metrics()),
                               node != nullptr ? node->software_version() : ""});
  }
  status.problems.assign(reply.problems().begin(), reply.problems().end());
  return status;
}

<<<<<<< HEAD
Error MakeCatchUpError(ServiceKind service, NodeId node, std::string_view cause) {
  return {wire::UNAVAILABLE, fmt::format("the {} role of node {} has not caught up: {}",
                                         GetServiceName(service), node, cause)};
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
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
=======
Error MakeCatchUpError(std::string_view role, NodeId node) {
  return {wire::UNAVAILABLE, fmt::format("the {} role of node {} has not caught up", role, node)};
}

Result<Version> GetReadiness(const ClusterStatus& status, NodeId node) {
  if (!status.is_available) return Error{wire::UNAVAILABLE, status.problems.at(0)};
  for (const ServiceStatus& service : status.services) {
    if (service.node == node && (service.state == "recovering" || service.state == "unreachable")) {
      return MakeCatchUpError(service.role, node);
    }
  }
  return status.bounds.last_epoch_version;
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

}  // namespace

Gateway::Gateway(Runtime& runtime, NodeContext& context, PublishedView& published_view)
    : Member(runtime, context),
      published_view_(published_view),
      status_(context.status),
      software_version_(context.identity.node().software_version()),
      router_(*this, published_view),
      membership_(*this, context),
<<<<<<< HEAD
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
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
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
=======
      map_transfer_(context.map),
      routing_tree_(rpc(), failure_monitor(), tree_position_,
                    [this](wire::Message request, Callback<wire::Message> callback) {
                      log().CallLeader(std::move(request), CallKind::kRepeatable,
                                       std::move(callback));
                    }),
      read_lease_renewer_(*this, published_view),
      starting_services_(kServiceKinds) {
  std::erase(starting_services_, ServiceKind::kGateway);
  rpc().SetForwarderChooser([this, is_importing = false](const wire::Message& request) mutable {
    // A parent is busy merging the bulk run. Chunks take the route of the last write.
    const wire::LogMessage& body = request.log();
    if (body.proposal().has_write()) is_importing = body.proposal().write().bulk_role() != 0;
    const bool is_direct = is_importing && (body.proposal().has_write() || body.has_chunk());
    return is_direct ? std::nullopt : routing_tree_.ChooseParent();
  });
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

void Gateway::HandleMessage(Address sender, wire::Message message) {
  if (message.has_broadcast_stripe()) {
    return broadcast_relay_.HandleStripe(std::move(*message.mutable_broadcast_stripe()));
  }
  if (!routing_tree_.HandleMessage(sender, message))
    Member::HandleMessage(sender, std::move(message));
}

void Gateway::FillReport(wire::ServiceReport& report) {
  membership_.store().FillReport(report);
  for (const NodeId peer : status_.ListSupersededPeers(runtime().GetTime())) {
    report.add_superseded_nodes(peer);
  }
  auto& metrics = *report.mutable_metrics();
  const uint64_t limit_bytes = runtime().GetMemoryLimitBytes();
  AddMetric(metrics, "resident_bytes", runtime().GetMemoryUtilization() * limit_bytes);
  AddMetric(metrics, "memory_limit_bytes", limit_bytes);
  AddMetric(metrics, "relayed_peers", failure_monitor().CountRelayedPeers());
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
  ForwardReports(caller, std::move(*message.mutable_report_batch()));
}

// This node monitors only its current parent, so a dead successor would cost a second timeout.
void Gateway::HandleReportReply(const wire::ReportReply& reply) {
  membership_.RecordReportReply();
  unavailability_cause_ = reply.unavailability_cause();
  tree_position_ = layout().tree_position();
  std::ranges::stable_partition(tree_position_.parents | std::views::drop(1),
                                std::bind_front(&Gateway::IsForestServing, this));
}

// Each node names its own map to its parent, so the leader sends a new one only to its children.
void Gateway::ForwardReports(const Caller& caller, wire::ReportBatch batch) {
  wire::Message request;
  wire::ReportBatch& own_batch = *request.mutable_cluster()->mutable_report_batch();
  own_batch.mutable_reports()->Swap(batch.mutable_reports());
  auto send_reply = [this, caller, batch,
                     map = map_transfer_.FillBatch(own_batch)](Result<wire::Message>& reply) {
    if (!reply) return rpc().ReplyWithError(caller, reply.error());
    map_transfer_.TakeMap(runtime(), *map, *reply->mutable_cluster()->mutable_report_reply());
    wire::Message copy = *reply;
    if (caller.address.node != node()) {
      map_transfer_.FillReply(batch, *copy.mutable_cluster()->mutable_report_reply());
    }
    rpc().Reply(caller, std::move(copy));
  };
  const Duration interval = GetReportInterval(placement());
  routing_tree_.AddToBatch(request, batch.is_idle() ? 2 * interval : interval / 2,
                           std::move(send_reply));
}

void Gateway::FoundCluster(uint32_t request_id, Callback<uint64_t> callback) {
  callback(CheckFoundingRequestId(placement().cluster_id(), request_id));
}

void Gateway::AdministerNodes(const wire::AdminRequest& request,
                              Callback<wire::NodeList> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  wire::Message message;
  *AddMembership(message).mutable_admin_request() = request;
  const bool is_read = request.action() == wire::AdminRequest::LIST;
  log().CallLeader(std::move(message), is_read ? CallKind::kRepeatable : CallKind::kIdempotentWrite,
                   MapResult<wire::Message>(std::move(callback), [](const wire::Message& reply) {
                     return reply.cluster().membership().node_list();
                   }));
}

void Gateway::CreateSession(Callback<SessionId> callback) {
<<<<<<< HEAD
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  RecordClientCall();
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  RecordClientCall();
=======
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  log().CreateSession(std::move(callback));
}

void Gateway::CallCatalog(wire::CatalogRequest request, Callback<wire::CatalogReply> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  if (request.has_find_site_names())
    return site_names_.FindNames(request.find_site_names(), std::move(callback));
  log().CallCatalog(std::move(request), std::move(callback));
}

void Gateway::ExplainErrors(Callback<VersionRange>& callback) const {
  if (unavailability_cause_.empty()) return;
  callback = [this, respond = std::move(callback)](Result<VersionRange> result) {
    if (result || unavailability_cause_.empty()) return respond(std::move(result));
    Error error = result.error();
    error.message += "; " + unavailability_cause_;
    respond(std::move(error));
  };
}

void Gateway::Write(WriteRequest request, Callback<VersionRange> callback) {
  ExplainErrors(callback);
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  if (request.bulk_role == BulkRole::kNone) {
    // A failed node that delays this write's epoch would otherwise delay the next read as well.
    router_.MonitorPreferredForest();
  }
  log().Write(std::move(request), std::move(callback));
}

void Gateway::ResolveMinVersion(std::optional<Version> local_version, Callback<Version> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
<<<<<<< HEAD
  if (local_version) return callback(*local_version);
  RecordClientCall();
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  if (min_version) return callback(*min_version);
  RecordClientCall();
=======
  if (min_version) return callback(*min_version);
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  log().ReadBounds(MapResult<LogBounds>(
      std::move(callback), [](const LogBounds& bounds) { return bounds.observable_version; }));
}

<<<<<<< HEAD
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

||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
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

=======
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
void Gateway::GetStatus(StatusDetail detail, Callback<ClusterStatus> callback) {
<<<<<<< HEAD
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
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
=======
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
  rpc().Call(service, MakeBootProbe(), timeouts().GetBootProbeTimeout(),
             [callback = std::move(callback)](const auto& reply) { callback(reply.has_value()); });
}

void Gateway::FetchStatus(StatusDetail detail, Callback<ClusterStatus> callback) {
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  wire::Message request;
  wire::StatusRequest& filter = *request.mutable_cluster()->mutable_status_request();
<<<<<<< HEAD
  filter.set_skips_probes(detail == StatusDetail::kUnprobed);
  if (detail == StatusDetail::kNode || filter.skips_probes()) filter.set_node(node());
  filter.set_omits_shard_metrics(detail == StatusDetail::kStandard && layout().is_large());
  log().CallLeader(std::move(request), MapResult<wire::Message>(std::move(callback), DecodeStatus));
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  if (detail == StatusDetail::kNode) filter.set_node(node());
  filter.set_omits_shard_metrics(detail == StatusDetail::kStandard && layout().is_large());
  log().CallLeader(std::move(request), MapResult<wire::Message>(std::move(callback), DecodeStatus));
=======
  if (detail == StatusDetail::kNode) filter.set_node(node());
  filter.set_omits_shard_metrics(detail == StatusDetail::kStandard &&
                                 placement().nodes_size() > kMaxNodesWithShardMetrics);
  log().CallLeader(
      std::move(request), CallKind::kRepeatable,
      MapResult<wire::Message>(std::move(callback), [this](const wire::Message& reply) {
        return DecodeStatus(reply, placement());
      }));
}

void Gateway::GetNodeStatus(Callback<NodeStatus> callback) {
  NodeStatus status = status_.GetStatus();
  status.software_version = software_version_;
  callback(std::move(status));
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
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
