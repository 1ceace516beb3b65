#include "cluster/forest_service.h"

#include "cluster/topology/placement.h"
#include "cluster/topology/sizing.h"
#include "io/disk_task.h"
#include "io/logging.h"

namespace spantree {
namespace {

constexpr Duration kRecoveryRetryDelay = std::chrono::milliseconds(500);
// A rebuild makes every slot replica reload, so peers get this long to offer a checkpoint.
constexpr Duration kRebuildDelay = std::chrono::seconds(3);

bool IsShardRequest(const wire::ClusterMessage& message) {
  return message.has_work_request() || message.has_label_request() ||
         message.has_run_updates_request();
}

}  // namespace

ForestService::Components::Components(ForestService& service, std::unique_ptr<Forest> forest,
                                      const LogBounds& start_bounds)
    : replica(service, *service.checkpointer_, std::move(forest), start_bounds,
              {.on_progress = [&service] { service.HandleProgress(); },
               .on_log_discontinued = [&service] { service.RecoverReplica(); }}),
      relay(service, replica),
      cell(service, replica, [this] { coordinator.HandleCoverage(); }),
      coordinator(service, replica, cell, relay),
      read_server(service, replica, service.published_view_),
      slot_query_relay(service, replica, [this] { cell.AdvanceIdleShards(); }) {}

ForestService::ForestService(Runtime& runtime, NodeContext& context, PublishedView& published_view)
    : Member(runtime, context), published_view_(published_view) {}

ForestService::~ForestService() { published_view_.SetView(nullptr); }

void ForestService::HandleReportReply(const wire::ReportReply& /*reply*/) {
  const bool is_assigned = FindReplica(placement().forest(), node()).has_value();
  if (is_assigned && !checkpointer_) {
    checkpointer_ =
        std::make_unique<Checkpointer>(*this, std::string(kForestCheckpointName), std::nullopt);
    RecoverReplica();
  } else if (!is_assigned && checkpointer_) {
    StopReplica();
    checkpointer_.reset();
    rebuild_time_.reset();
  }
}

void ForestService::StopReplica() {
  lifetime_.Renew();
  published_view_.SetView(nullptr);
  components_.reset();
  rebuild_.reset();
}

void ForestService::RecoverReplica() {
  StopReplica();
  checkpointer_->FindRecoveryPoint(lifetime_.Guard([this](const Result<RecoveryPoint>& point) {
    if (point) return RestoreCheckpoint(*point);
    if (!rebuild_time_) rebuild_time_ = runtime().GetTime() + kRebuildDelay;
    if (point.error().code == wire::NOT_FOUND && runtime().GetTime() >= *rebuild_time_) {
      return RebuildFromShards();
    }
    RetryRecovery(point.error());
  }));
}

void ForestService::RetryRecovery(const Error& cause) {
  LogWarning(runtime(), "recovery failed and is retried: {}", cause.message);
  runtime().Schedule(kRecoveryRetryDelay, lifetime_.Guard([this] { RecoverReplica(); }));
}

void ForestService::RestoreCheckpoint(const RecoveryPoint& point) {
  RunDiskTask<std::unique_ptr<Forest>>(
      runtime(), wire::INTERNAL,
      [reader = point.reader, header = point.GetHeader()] {
        return reader ? Forest::Restore([&] { return reader->ReadBlock(); })
                      : Forest::Build({}, header.epoch, header.version);
      },
      lifetime_.Guard([this, point](Result<std::unique_ptr<Forest>> forest) {
        if (!forest) {
          checkpointer_->RejectRecoveryPoint(forest.error().message);
          return RecoverReplica();
        }
        rebuild_time_.reset();
        checkpointer_->ClaimRecoveryPoint(point);
        components_ = std::make_unique<Components>(*this, std::move(*forest), point.bounds);
      }));
}

void ForestService::RebuildFromShards() {
  LogWarning(runtime(), "no forest checkpoint is available; recomputing it from the shards");
  rebuild_time_.reset();
  rebuild_ = std::make_unique<ForestRebuild>(*this, [this](Result<std::unique_ptr<Forest>> forest) {
    if (!forest) return RetryRecovery(forest.error());
    checkpointer_->MakeDue();
    components_ = std::make_unique<Components>(*this, std::move(*forest), rebuild_->bounds());
  });
}

void ForestService::HandleProgress() {
  const ForestReplica& replica = components_->replica;
  published_view_.SetBaseVersion(replica.restored_version());
  published_view_.SetView(replica.CanAnswerReads() ? replica.view() : nullptr);
  components_->cell.HandleProgress();
  components_->coordinator.HandleProgress();
  components_->slot_query_relay.HandleProgress();
  components_->read_server.HandleProgress();
}

// Its shards then wait for it. At a faster cell they would have missed a part of the run, and a
// large cluster has too many of them to read that from the log.
bool ForestService::IsFinishingBulkRun() const {
  if (!layout().is_large() || !components_) return false;
  const ForestReplica& replica = components_->replica;
  return !replica.IsCurrent() && replica.HasLogContact() && replica.bulk_follower().has_run();
}

std::optional<Error> ForestService::CheckAvailability(const wire::ClusterMessage& message) const {
  if (message.has_run_updates_request() && IsFinishingBulkRun()) return std::nullopt;
  if (message.has_label_request() && IsFinishingBulkRun()) {
    return Error{wire::OVERLOADED, "the forest is being rebuilt"};
  }
  // Shards leave a cell that does not follow the log.
  if (components_ && (!IsShardRequest(message) || components_->replica.IsCurrent()))
    return std::nullopt;
  return Error{wire::UNAVAILABLE,
               fmt::format("node {} has no forest replica that is caught up", node())};
}

void ForestService::HandleClusterMessage(const Caller& caller, wire::ClusterMessage& message) {
  if (IsShardRequest(message)) staging_relay_.RecordShardRequest(caller.address.node);
  if (const std::optional<Error> error = CheckAvailability(message)) {
    if (caller.request_id != 0) rpc().ReplyWithError(caller, *error);
    return;
  }
  Cell& cell = components_->cell;
  switch (message.body_case()) {
    case wire::ClusterMessage::kEpochRequest:
      cell.HandleEpochRequest(caller.address.node, message.epoch_request());
      components_->replica.ConfirmPreparedDelta(caller.address.node, message.epoch_request());
      return components_->coordinator.HandleRival(
          caller.address.node, Epoch(message.epoch_request().attempt().base_epoch()));
    case wire::ClusterMessage::kDeltaProposal:
      return components_->relay.HandleProposal(std::move(*message.mutable_delta_proposal()));
    case wire::ClusterMessage::kCellResult:
      return components_->coordinator.HandleCellResult(caller.address.node, message.cell_result());
    case wire::ClusterMessage::kWorkRequest:
      components_->slot_query_relay.RecordPoll(caller.address.node);
      return cell.HandleWorkRequest(caller, std::move(*message.mutable_work_request()));
    case wire::ClusterMessage::kSlotResult:
      return cell.HandleSlotResult(caller.address.node, message.slot_result());
    case wire::ClusterMessage::kLabelRequest:
      components_->replica.RecordLabelRequest();
      return cell.HandleLabelRequest(caller, message.label_request());
    case wire::ClusterMessage::kStagingRequest:
      return staging_relay_.HandleRequest(caller, message.staging_request());
    case wire::ClusterMessage::kRunUpdatesRequest:
      return HandleRunUpdatesRequest(caller, message.run_updates_request());
    case wire::ClusterMessage::kSlotQuery:
      return components_->slot_query_relay.HandleQuery(caller.address.node, message.slot_query());
    case wire::ClusterMessage::kSlotQueryResult:
      if (caller.address.service == ServiceKind::kShard) {
        return components_->slot_query_relay.HandleShardResult(message.slot_query_result());
      }
      return components_->read_server.analysis_server().HandleCellResult(
          message.slot_query_result());
    case wire::ClusterMessage::kForestRequest:
      return components_->read_server.HandleRequest(caller,
                                                    std::move(*message.mutable_forest_request()));
    default:
      return;
  }
}

void ForestService::HandleRunUpdatesRequest(const Caller& caller,
                                            const wire::RunUpdatesRequest& request) {
  const ForestReplica& replica = components_->replica;
  wire::Message reply;
  *reply.mutable_cluster()->mutable_run_updates_reply() =
      replica.bulk_follower().GetRunUpdates(request, replica.history().last_version());
  rpc().Reply(caller, std::move(reply));
}

MemoryReserve ForestService::GetMemoryReserve() const {
  if (!components_) return {};
  // A rebuild holds two bases and the layers, and so does the replay of its epochs after a restart.
  const ForestReplica& replica = components_->replica;
  const uint64_t site_count = replica.CountSites();
  // After a bulk run the history is empty, and the graph must not take its memory.
  return {kMemoryBytesPerSite * site_count + replica.history().GetUnusedBytes(site_count) +
          GetEpochReserveBytes(ServiceKind::kForest, runtime().GetMemoryLimitBytes())};
}

void ForestService::LimitSiteCount(wire::ServiceReport& report) const {
  const uint64_t site_count = components_->replica.CountSites();
  const uint64_t free_count =
      options().max_site_count - std::min(options().max_site_count, site_count);
  if (free_count == 0) report.set_is_memory_full(true);
  report.set_free_memory_bytes(
      std::min(report.free_memory_bytes(), free_count * kMemoryBytesPerSite));
}

void ForestService::FillReport(wire::ServiceReport& report) {
  if (!checkpointer_) return;
  // The steps of a recovery have their own timeouts, or compute for long without a measurable unit.
  if (!components_) checkpointer_->RecordProgress();
  checkpointer_->FillClaim(*report.add_replicas());
  if (!components_) return;
  // Otherwise a slow or abandoned export would make the cluster refuse puts.
  if (report.is_memory_full()) components_->read_server.ExpireSupersededExports();
  LimitSiteCount(report);
  components_->replica.FillReport(report);
  components_->cell.FillReport(report);
  components_->coordinator.FillReport(report);
  components_->slot_query_relay.FillReport(report);
}

}  // namespace spantree
