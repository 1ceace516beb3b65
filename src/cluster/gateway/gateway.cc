#include "cluster/gateway/gateway.h"

#include <ranges>

#include "cluster/control/founder_table.h"
#include "cluster/control/health_prober.h"
#include "cluster/member/status_bounds.h"
#include "cluster/topology/placement.h"
#include "cluster/topology/protocol_upgrade.h"
#include "io/logging.h"
#include "io/map_result.h"
#include "log/version_gap.h"
#include "raft/members.h"

namespace spantree {
namespace {

constexpr int kMaxNodesWithShardMetrics = 64;  // It bounds the size of a standard status.

ClusterStatus DecodeStatus(const wire::Message& message, const wire::Placement& placement) {
  const wire::StatusReply& reply = message.cluster().status_reply();
  ClusterStatus status{.leader = reply.leader(),
                       .is_available = reply.is_available(),
                       .is_healthy = reply.is_healthy(),
                       .awaits_only_restore = reply.awaits_only_restore(),
                       .bounds = DecodeStatusBounds(reply.bounds()),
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

Error MakeCatchUpError(ServiceKind service, NodeId node, std::string_view cause) {
  return {wire::UNAVAILABLE, fmt::format("the {} role of node {} has not caught up: {}",
                                         GetServiceName(service), node, cause)};
}

}  // namespace

Gateway::Gateway(Runtime& runtime, NodeContext& context, PublishedView& published_view)
    : Member(runtime, context),
      published_view_(published_view),
      status_(context.status),
      software_version_(context.identity.node().software_version()),
      router_(*this, published_view),
      snapshots_(*this,
                 [this, &context, &runtime](const wire::Placement& newer_placement) {
                   if (newer_placement.revision() > placement().revision())
                     context.map.Update(runtime, newer_placement);
                   RefreshPlacement();
                 }),
      membership_(*this, context),
      map_transfer_(context.map),
      routing_tree_(rpc(), failure_monitor(), tree_position_,
                    [this](wire::Message request, Callback<wire::Message> callback) {
                      log().CallLeader(std::move(request), CallKind::kRepeatable,
                                       std::move(callback));
                    }),
      read_lease_renewer_(*this, published_view) {
  rpc().SetForwarderChooser([this, is_importing = false](const wire::Message& request) mutable {
    // A parent is busy merging the bulk run. Chunks take the route of the last write.
    const wire::LogMessage& body = request.log();
    if (body.proposal().has_write()) is_importing = body.proposal().write().bulk_role() != 0;
    const bool is_direct = is_importing && (body.proposal().has_write() || body.has_chunk());
    return is_direct ? std::nullopt : routing_tree_.ChooseParent();
  });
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
  report.set_has_corrupt_log(status_.HasCorruptLog());
  for (const NodeId peer : status_.ListSupersededPeers(runtime().GetTime())) {
    report.add_superseded_nodes(peer);
  }
  // Only a reply counts, since that shows who runs at the node's address.
  for (const auto& [peer, generation_id] : status_.ListSuccessorPeers(runtime().GetTime())) {
    for (const wire::NodeInfo& node : placement().nodes()) {
      if (peer != GetAliasId(node.address()) && peer != node.id()) continue;
      wire::RecoveredNode& entry = *report.add_recovered_nodes();
      entry.set_node(node.id());
      entry.set_generation_id(generation_id);
    }
  }
  if (const auto generation_id = status_.FindCompetingGeneration(runtime().GetTime())) {
    report.set_competing_generation_id(*generation_id);
  }
  wire::StepTime& lateness = *report.add_step_times();
  lateness.set_step(wire::StepTime::TIMER);
  lateness.set_duration_us(failure_monitor().GetTimerLateness().count());
  auto& metrics = *report.mutable_metrics();
  AddMetric(metrics, "is_slow", IsSlow(node()) ? 1 : 0);
  const uint64_t limit_bytes = runtime().GetMemoryLimitBytes();
  AddMetric(metrics, "resident_bytes", runtime().GetMemoryUtilization() * limit_bytes);
  AddMetric(metrics, "memory_limit_bytes", limit_bytes);
  AddMetric(metrics, "snapshot_bytes", published_view_.GetSnapshotBytes());
  AddMetric(metrics, "has_storage_failure", report.has_storage_failure() ? 1 : 0);
  AddMetric(metrics, "relayed_peers", failure_monitor().CountRelayedPeers());
  const uint64_t free_bytes = runtime().GetFileSystem().GetFreeBytes();
  const uint64_t reserved_bytes =
      options().log.min_free_disk_bytes + status_.GetCheckpointReserve();
  // At least 1, since 0 is the value of release 0.2.0, whose gateways do not report it.
  report.set_free_disk_bytes(std::max(free_bytes, reserved_bytes + 1) - reserved_bytes);
  AddMetric(metrics, "free_disk_bytes", free_bytes);
  AddMetric(metrics, "reserved_disk_bytes", reserved_bytes);
  AddResourceMetrics(metrics, runtime().GetResourceUsage());
}

void Gateway::HandleReportReply(const wire::ReportReply& reply) {
  membership_.RecordReportReply(reply, report_send_time());
  unavailability_cause_ = reply.unavailability_cause();
  tree_position_ = layout().tree_position();
  // This node monitors only its current parent, so a dead successor would cost a second timeout.
  std::ranges::stable_partition(tree_position_.parents | std::views::drop(1),
                                std::bind_front(&Gateway::IsForestServing, this));
  // The leader of a large cluster cannot send up to 8 MiB to every node.
  if (tree_position_.parents.empty() || FindReplica(placement().forest(), node()))
    site_names_.PrefetchNames(reply.site_name_bytes());
}

void Gateway::HandleClusterMessage(const Caller& caller, wire::ClusterMessage& message) {
  if (message.has_health_probe()) return HandleHealthProbe(caller, message.health_probe());
  if (message.has_spool_exports()) return SpoolExports(caller);
  if (!message.has_report_batch()) return membership_.HandleMessage(caller, message.membership());
  ForwardReports(caller, std::move(*message.mutable_report_batch()));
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
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  log().CreateSession(std::move(callback));
}

void Gateway::CallCatalog(wire::CatalogRequest request, Callback<wire::CatalogReply> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  if (request.has_find_site_names())
    return site_names_.FindNames(request.find_site_names(), std::move(callback));
  log().CallCatalog(std::move(request), std::move(callback));
}

void Gateway::CallSnapshots(const SnapshotCall& call,
                            Callback<std::vector<SnapshotInfo>> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  snapshots_.Call(call, std::move(callback));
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
  if (local_version) return callback(*local_version);
  log().ReadBounds(MapResult<LogBounds>(
      std::move(callback), [](const LogBounds& bounds) { return bounds.observable_version; }));
}

void Gateway::GetStatus(StatusDetail detail, Callback<ClusterStatus> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  wire::Message request;
  wire::StatusRequest& filter = *request.mutable_cluster()->mutable_status_request();
  filter.set_skips_probes(detail == StatusDetail::kUnprobed);
  if (detail == StatusDetail::kNode || filter.skips_probes()) filter.set_node(node());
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
  // The finalization of an upgrade relies on that entry.
  if (const wire::NodeInfo* entry = FindNode(placement(), node());
      entry != nullptr && GetProtocols(*entry) != protocol().supported()) {
    return MakeCatchUpError(ServiceKind::kGateway, node(),
                            "the cluster map has the protocol versions of its previous program");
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
      // A load balancer that dropped all nodes would keep the restore from completing.
      if (!status.is_available && !status.awaits_only_restore) {
        return Error{wire::UNAVAILABLE, status.outage_cause};
      }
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
      {node(), ServiceKind::kLog}, MakeBootProbe(), timeouts().GetBootProbeTimeout(),
      [check_status](const Result<wire::Message>& reply) { check_status(reply.has_value()); });
}

}  // namespace spantree
