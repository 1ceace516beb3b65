#include "cluster/forest_service.h"

#include "cluster/topology/placement.h"
#include "cluster/topology/sizing.h"
#include "io/disk_task.h"
#include "io/logging.h"
#include "io/memory_account.h"

namespace spantree {
namespace {

// Reads wait for a replica only if it has been current at its last progress, within this time.
constexpr Duration kCurrentReplicaTimeout = std::chrono::seconds(1);
// A checkpoint has one site record and one link record per site (docs/formats.md).
constexpr uint64_t kFileBytesPerSite = 12 + 32;

bool IsShardRequest(const wire::ClusterMessage& message) {
  return message.has_work_request() || message.has_label_request() ||
         message.has_run_updates_request();
}

std::string DescribeAbandonedRebuild(NodeId node, uint64_t limit_bytes) {
  return fmt::format(
      "node {} cannot recompute the tree, since the sites do not fit into its --memory-limit of {} "
      "MiB; restart it with more memory, or add a larger node with the role forest",
      node, limit_bytes >> 20);
}

}  // namespace

ForestService::Components::Components(ForestService& service, std::unique_ptr<Forest> forest,
                                      const LogBounds& start_bounds)
    : replica(service, *service.checkpointer_, std::move(forest), start_bounds,
              {.on_progress = [&service] { service.HandleProgress(); },
               .on_log_discontinued = [&service] { service.RecoverReplica(); },
               .can_catch_up = std::bind_front(&ForestService::CanCatchUp, &service)}),
      epochs(service, replica),
      label_server(service.rpc(), replica.pipeline().state()) {}

ForestService::ForestService(Runtime& runtime, NodeContext& context, PublishedView& published_view)
    : Member(runtime, context), published_view_(published_view) {}

ForestService::~ForestService() { published_view_.SetReplica({}); }

void ForestService::HandleReportReply(const wire::ReportReply& reply) {
  serving_site_count_ = reply.serving_site_count();
  serving_site_count_time_ = report_send_time();
  larger_node_state_ = FindLargerNodeState(reply);
  const bool is_assigned = FindReplica(placement().forest(), node()).has_value();
  if (is_assigned && !checkpointer_) {
    checkpointer_ = std::make_unique<Checkpointer>(
        *this, checkpoints(), std::string(kForestCheckpointName), std::nullopt);
    RecoverReplica();
  } else if (!is_assigned && checkpointer_) {
    StopReplica();
    checkpointer_.reset();
    rebuild_time_.reset();
  } else if (refused_site_count_ > 0
                 ? CanHoldSites(*runtime().GetMemoryAccount(), refused_site_count_)
                 : is_outgrown_ && larger_node_state_ == LargerNodeState::kNone) {
    RecoverReplica();
  }
  if (!components_) return;
  components_->epochs.UpdateTopology();
  // Otherwise the last epochs stay for the watches, whatever their size.
  if (reply.needs_free_memory() || is_memory_full_)
    components_->replica.pipeline().TrimHistory(Version(reply.min_slot_version()));
}

void ForestService::StopReplica() {
  lifetime_.Renew();
  published_view_.SetReplica({});
  components_.reset();
  rebuild_.reset();
  reserved_site_count_ = 0;
  base_site_count_ = 0;
  is_outgrown_ = false;
  refused_site_count_ = 0;
}

bool ForestService::ReserveSites(uint64_t site_count) {
  // A single epoch of the catch-up can add more sites than fit.
  site_count = std::max(site_count, serving_site_count_);
  if (site_count <= reserved_site_count_ || larger_node_state_ == LargerNodeState::kNone)
    return true;
  // The surplus covers the next read of the log, and saves a measurement in most epochs.
  const uint64_t surplus_count = runtime().GetMemoryLimitBytes() / 64 / kMemoryBytesPerNewSite;
  const uint64_t new_site_count = site_count - std::min(site_count, base_site_count_);
  if (runtime().GetMemoryAccount()->CanHoldArrays(
          ServiceKind::kForest, (site_count - new_site_count) * kMemoryBytesPerSite +
                                    (new_site_count + surplus_count) * kMemoryBytesPerNewSite)) {
    reserved_site_count_ = site_count + surplus_count;
    return true;
  }
  // This may be the last replica.
  if (components_ && larger_node_state_ == LargerNodeState::kUnreported) return false;
  if (std::exchange(is_outgrown_, true)) return false;
  LogWarning(runtime(),
             "stopping the replica, since {} sites do not fit into the --memory-limit of {} MiB; "
             "restart this node with more memory",
             site_count, runtime().GetMemoryLimitBytes() >> 20);
  // The caller may be a component.
  runtime().Schedule(Duration(0), lifetime_.Guard([this] {
    StopReplica();
    is_outgrown_ = true;
  }));
  return false;
}

bool ForestService::CanCatchUp(TimePoint outage_end_time) {
  return larger_node_state_ == LargerNodeState::kNone ||
         (serving_site_count_time_ >= outage_end_time &&
          ReserveSites(components_->replica.CountSites()));
}

ForestService::LargerNodeState ForestService::FindLargerNodeState(
    const wire::ReportReply& reply) const {
  const uint64_t limit_bytes = runtime().GetMemoryLimitBytes();
  LargerNodeState state = LargerNodeState::kNone;
  for (const NodeId other : placement().forest().nodes()) {
    // The memory of equal machines differs slightly.
    if (!IsForestServing(other) ||
        FindNode(placement(), other)->memory_bytes() <= limit_bytes + limit_bytes / 16) {
      continue;
    }
    if (std::ranges::count(reply.unreported_forests(), other) == 0)
      return LargerNodeState::kServing;
    state = LargerNodeState::kUnreported;
  }
  return state;
}

void ForestService::RecoverReplica() {
  StopReplica();
  checkpointer_->FindRecoveryPoint(lifetime_.Guard([this](const Result<RecoveryPoint>& point) {
    if (point) return RestoreCheckpoint(*point);
    if (!rebuild_time_) rebuild_time_ = runtime().GetTime() + timeouts().GetRebuildDelay();
    if (point.error().code == wire::NOT_FOUND && runtime().GetTime() >= *rebuild_time_) {
      return RebuildFromShards();
    }
    RetryRecovery(point.error());
  }));
}

void ForestService::RetryRecovery(const Error& cause) {
  LogWarning(runtime(), "recovery failed and is retried: {}", cause.message);
  runtime().Schedule(timeouts().GetRecoveryRetryDelay(),
                     lifetime_.Guard([this] { RecoverReplica(); }));
}

void ForestService::RestoreCheckpoint(const RecoveryPoint& point) {
  base_site_count_ = point.reader ? point.reader->file_bytes() / kFileBytesPerSite : 0;
  if (!ReserveSites(base_site_count_)) return;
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
        if (point.reader) {
          LogInfo(runtime(), "loaded the checkpoint at version {}; the log ends at version {}",
                  point.GetHeader().version, point.bounds.last_version);
        }
        rebuild_time_.reset();
        checkpointer_->ClaimRecoveryPoint(point);
        components_ = std::make_unique<Components>(*this, std::move(*forest), point.bounds);
      }));
}

void ForestService::RebuildFromShards() {
  LogWarning(runtime(), "no forest checkpoint is available; recomputing it from the shards");
  rebuild_time_.reset();
  rebuild_ = std::make_unique<ForestRebuild>(
      *this, checkpoints().source_speeds(), [this](Result<std::unique_ptr<Forest>> forest) {
        if (!forest && forest.error().code == wire::MEMORY_FULL) return AbandonRebuild();
        if (!forest) return RetryRecovery(forest.error());
        checkpointer_->MakeDue();
        components_ = std::make_unique<Components>(*this, std::move(*forest), rebuild_->bounds());
      });
}

void ForestService::AbandonRebuild() {
  const uint64_t site_count = rebuild_->GetRefusedSiteCount();
  StopReplica();
  is_outgrown_ = true;
  // The surplus keeps small changes of the node's other memory from restarting the rebuild.
  refused_site_count_ = site_count + site_count / 16;
  LogWarning(runtime(), "{}", DescribeAbandonedRebuild(node(), runtime().GetMemoryLimitBytes()));
}

void ForestService::PublishReplica() {
  ForestReplica& replica = components_->replica;
  const bool is_awaited = published_view_.SetReplica(
      {replica.view(), replica.history().committed_epochs(), components_->published_bounds,
       replica.IsCurrent() ? runtime().GetTime() + kCurrentReplicaTimeout : TimePoint::min(),
       replica.CanAnswerReads(), IsSlow(node()) && replica.pipeline().GetQueueLength() > 1});
  if (!is_awaited) return;
  wire::Message message;
  message.mutable_cluster()->mutable_view_published();
  runtime().Send({node(), ServiceKind::kQuery}, std::move(message));
}

void ForestService::HandleProgress() {
  const ForestReplica& replica = components_->replica;
  if (ReserveSites(replica.CountSites()) && replica.IsCurrent()) {
    // Only further sites can then stop it, whichever nodes start to serve.
    base_site_count_ = replica.CountSites();
    reserved_site_count_ = std::max(reserved_site_count_, base_site_count_);
  }
  PublishReplica();
  components_->epochs.HandleProgress();
}

std::optional<Error> ForestService::CheckAvailability(const wire::ClusterMessage& message) const {
  // A faster replica no longer has the part of the run that this one's shards lack.
  if (message.has_run_updates_request() && components_ && components_->replica.HasLogContact() &&
      components_->replica.bulk_follower().has_run()) {
    return std::nullopt;
  }
  // Shards leave a cell that does not follow the log.
  if (components_ && (!IsShardRequest(message) || components_->replica.IsCurrent()))
    return std::nullopt;
  return Error{wire::UNAVAILABLE,
               fmt::format("node {} has no forest replica that is caught up", node())};
}

void ForestService::HandleClusterMessage(const Caller& caller, wire::ClusterMessage& message) {
  if (const std::optional<Error> error = CheckAvailability(message)) {
    if (caller.request_id != 0) rpc().ReplyWithError(caller, *error);
    return;
  }
  BulkFollower& bulk_follower = components_->replica.bulk_follower();
  if (message.has_work_request() || message.has_label_request()) {
    bulk_follower.AnnounceRun(*components_->replica.view(), caller.address);
  }
  switch (message.body_case()) {
    case wire::ClusterMessage::kLabelRequest:
      components_->replica.pipeline().RetainSplices();
      return components_->label_server.HandleRequest(caller,
                                                     std::move(*message.mutable_label_request()));
    case wire::ClusterMessage::kStagingRequest:
      return bulk_follower.HandleStagingRequest(caller, message.staging_request());
    case wire::ClusterMessage::kRunUpdatesRequest:
      return bulk_follower.HandleRunUpdatesRequest(caller, message.run_updates_request(),
                                                   components_->replica.history().last_version());
    default:
      return components_->epochs.HandleMessage(caller, std::move(message));
  }
}

MemoryReserve ForestService::GetMemoryReserve() const {
  if (!components_ && base_site_count_ == 0) return {};
  // A rebuild holds two bases and the layers, and so does the replay of its epochs after a restart.
  const uint64_t site_count = components_ ? components_->replica.CountSites() : base_site_count_;
  // A larger node sets the pace of the epochs, so this one's layers grow further during a rebuild.
  const uint64_t bytes_per_site = larger_node_state_ == LargerNodeState::kServing
                                      ? kMemoryBytesPerNewSite
                                      : kMemoryBytesPerSite;
  // After a bulk run the history is empty, and the graph must not take its memory.
  const uint64_t history_bytes = components_
                                     ? components_->replica.history().GetUnusedBytes(site_count)
                                     : options().history_bytes;
  return {bytes_per_site * site_count + history_bytes +
          GetEpochReserveBytes(ServiceKind::kForest, runtime().GetMemoryLimitBytes())};
}

void ForestService::LimitSiteCount(wire::ServiceReport& report) const {
  const uint64_t site_count = components_->replica.CountSites();
  const uint64_t free_count =
      options().max_site_count - std::min(options().max_site_count, site_count);
  if (free_count == 0) report.set_is_memory_full(true);
  report.set_free_memory_bytes(
      std::min(report.free_memory_bytes(), free_count * kMemoryBytesPerNewSite));
}

void ForestService::FillReport(wire::ServiceReport& report) {
  if (!checkpointer_) return;
  // The steps of a recovery have their own timeouts, or compute for long without a measurable unit.
  // An outgrown replica stalls, so that it is replaced.
  if (components_ ? components_->replica.pipeline().IsAwaitingRebuild() : !is_outgrown_)
    checkpointer_->RecordProgress();
  wire::ReplicaReport& claim = *report.add_replicas();
  checkpointer_->FillClaim(claim);
  if (const auto are_replicated =
          published_view_.AreSnapshotsReplicated(placement().forest(), node()))
    claim.set_are_snapshots_replicated(*are_replicated);
  if (refused_site_count_ > 0)
    claim.set_wait_reason(DescribeAbandonedRebuild(node(), runtime().GetMemoryLimitBytes()));
  if (!components_) return;
  is_memory_full_ = report.is_memory_full();
  LimitSiteCount(report);
  components_->replica.FillReport(report);
  components_->epochs.FillReport(report);
}

}  // namespace spantree
