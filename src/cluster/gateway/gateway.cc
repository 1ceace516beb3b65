#include "cluster/gateway/gateway.h"

#include <ranges>

#include "cluster/control/founder_table.h"
#include "io/logging.h"
#include "io/map_result.h"
#include "io/struct_codec.h"
#include "log/catalog.h"

namespace spantree {
namespace {

constexpr int kMaxNodesWithShardMetrics = 64;  // It bounds the size of a standard status.

ClusterStatus DecodeStatus(const wire::Message& message, const wire::Placement& placement) {
  const wire::StatusReply& reply = message.cluster().status_reply();
  ClusterStatus status{.leader = reply.leader(),
                       .is_available = reply.is_available(),
                       .is_healthy = reply.is_healthy(),
                       .bounds = DecodeStruct<LogBounds>(reply.bounds())};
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
}

}  // namespace

Gateway::Gateway(Runtime& runtime, NodeContext& context, PublishedView& published_view)
    : Member(runtime, context),
      published_view_(published_view),
      status_(context.status),
      software_version_(context.identity.node().software_version()),
      router_(*this, published_view),
      membership_(*this, context),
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
  AddResourceMetrics(metrics, runtime().GetResourceUsage());
}

void Gateway::HandleClusterMessage(const Caller& caller, wire::ClusterMessage& message) {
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
  wire::Message message;
  *AddMembership(message).mutable_admin_request() = request;
  const bool is_read = request.action() == wire::AdminRequest::LIST;
  log().CallLeader(std::move(message), is_read ? CallKind::kRepeatable : CallKind::kIdempotentWrite,
                   MapResult<wire::Message>(std::move(callback), [](const wire::Message& reply) {
                     return reply.cluster().membership().node_list();
                   }));
}

void Gateway::CreateSession(Callback<SessionId> callback) {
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

void Gateway::ResolveMinVersion(std::optional<Version> min_version, Callback<Version> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  if (min_version) return callback(*min_version);
  log().ReadBounds(MapResult<LogBounds>(
      std::move(callback), [](const LogBounds& bounds) { return bounds.observable_version; }));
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
  rpc().Call(service, MakeBootProbe(), timeouts().GetBootProbeTimeout(),
             [callback = std::move(callback)](const auto& reply) { callback(reply.has_value()); });
}

void Gateway::FetchStatus(StatusDetail detail, Callback<ClusterStatus> callback) {
  if (const auto refusal = witness().GetRefusal()) return callback(*refusal);
  wire::Message request;
  wire::StatusRequest& filter = *request.mutable_cluster()->mutable_status_request();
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
