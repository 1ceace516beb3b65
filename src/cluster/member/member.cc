#include "cluster/member/member.h"

#include "cluster/topology/placement.h"
#include "cluster/topology/sizing.h"
#include "io/disk_task.h"
#include "io/memory_account.h"

namespace spantree {

using std::chrono_literals::operator""ms;

Member::Member(Runtime& runtime, NodeContext& context)
    : ServiceContext(runtime, context), node_status_(context.status) {
  if (!IsGateway()) {
    node_status_.BeginCatchUp(runtime.GetAddress().service);
    rpc().SetForwarderChooser([this](const wire::Message& /*request*/) -> std::optional<Address> {
      if (layout().tree_position().parents.empty()) return std::nullopt;
      return Address{node(), ServiceKind::kGateway};
    });
    RunDiskTask<size_t>(
        runtime, wire::INTERNAL,
        [&files = runtime.GetFileSystem()] {
          RemoveIncompleteCheckpoints(files);
          return files.ListFiles().size();
        },
        [this](const Result<size_t>& count) { has_started_with_files_ = count && *count > 0; });
  }
  runtime.Schedule(0ms, [this] { SendReport(); });
}

void Member::HandleMessage(Address sender, wire::Message message) {
  if (rpc().HandleReply(message)) return;
  const Caller caller{sender, message.request_id()};
  if (message.has_log()) {
    if (message.has_forwarded_from()) sender = {message.forwarded_from(), ServiceKind::kLog};
    log().HandleMessage({sender, caller.request_id}, *message.mutable_log());
  } else if (message.has_checkpoint()) {
    checkpoints_.HandleTransferRequest(caller, message.checkpoint());
  } else if (message.cluster().has_boot_probe()) {
    ReplyToBootProbe(rpc(), caller,
                     has_reported_ || !IsServiceActive(placement(), runtime().GetAddress()));
  } else if (message.has_cluster()) {
    HandleClusterMessage(caller, *message.mutable_cluster());
  }
}

void Member::PublishStatus(const wire::ServiceReport& report) {
  const Address self = runtime().GetAddress();
  // The replicas are created only after the first reply of a leader.
  bool lacks_replica = false;
  VisitReplicaSets(placement(), [&](const wire::ReplicaSet& replicas, ServiceKind kind, Slot slot) {
    lacks_replica |= kind == self.service && FindReplica(replicas, self.node) &&
                     FindReplicaReport(report.replicas(), slot) == nullptr;
  });
  const bool is_serving =
      !lacks_replica && std::ranges::all_of(report.replicas(), &wire::ReplicaReport::is_serving);
  const char* state = !is_serving ? "recovering" : report.metrics().empty() ? "" : "serving";
  node_status_.SetServiceStatus(self, HasStalledReplica(report) ? "stalled" : state,
                                report.metrics());
}

void Member::FillResourceState(wire::ServiceReport& report) const {
  const MemoryReserve reserve = GetMemoryReserve();
  MemoryAccount& account = *runtime().GetMemoryAccount();
  account.SetPeakArrayBytes(runtime().GetAddress().service, reserve.peak_array_bytes);
  uint64_t max_bytes = account.threshold_bytes();
  max_bytes -= std::min(max_bytes, reserve.staged_bytes);
  // Free pages must neither make the node full, nor take the memory of the largest request.
  const uint64_t required_bytes =
      account.MeasureRequiredBytes(max_bytes - std::min(max_bytes, kMaxRequestMemoryBytes));
  report.set_required_memory_bytes(required_bytes + reserve.staged_bytes);
  report.set_is_memory_full(required_bytes > max_bytes);
  report.set_free_memory_bytes(max_bytes - std::min(max_bytes, required_bytes));
}

void Member::FillStorageState(wire::ServiceReport& report) {
  const TimePoint now = runtime().GetTime();
  const Duration timeout = options().replacement_timeout;
  const DiskActivity disk = runtime().GetFileSystem().GetActivity();
  checkpoints_.FillReport(disk, report);
  progress_monitor_.MarkStalledReplicas(*report.mutable_replicas(), now, disk);
  // A replica that moved back at once would hold the log again before any truncation.
  const auto has_recent_stall = [&] { return stall_time_ && now - *stall_time_ < timeout / 2; };
  for (const wire::ReplicaReport& replica : report.replicas()) {
    if (GetStallDuration(replica) > (has_recent_stall() ? Duration(0) : timeout)) stall_time_ = now;
  }
  report.set_has_recent_stall(has_recent_stall());
  node_status_.SetCheckpointReserve(runtime().GetAddress().service,
                                    ComputeCheckpointReserve(report.replicas()));
}

void Member::UpdateLogMembers() {
  const auto placement = node_context().map.GetPlacement();
  log().UpdateMembers(placement->log_members());
  uint64_t cache_bytes = UINT64_MAX;
  for (const NodeId member : ListLogMembers(log().members())) {
    cache_bytes = std::min(cache_bytes, GetMaxChunkCacheBytes(*placement, member));
  }
  log().SetMemberCacheBytes(cache_bytes);
}

void Member::SendReport() {
  UpdateLogMembers();
  if (!has_reported_ && !has_started_with_files_ &&
      !IsServiceActive(placement(), runtime().GetAddress())) {
    RefreshPlacement();
    return runtime().Schedule(250ms, [this] { SendReport(); });
  }
  wire::Message request;
  wire::ReportBatch& batch = *request.mutable_cluster()->mutable_report_batch();
  wire::ServiceReport& report = *batch.add_reports();
  report.set_node(node());
  report.set_service(static_cast<uint32_t>(runtime().GetAddress().service));
  report.set_placement_revision(placement().revision());
  if (has_reported_) *report.mutable_last_reply() = last_reply_stamp_;
  if (!IsGateway()) FillResourceState(report);
  FillReport(report);
  if (!IsGateway()) FillStorageState(report);
  if (!report.replicas().empty()) {
    AddResourceMetrics(*report.mutable_metrics(), runtime().GetResourceUsage());
    AddMetric(*report.mutable_metrics(), "has_storage_failure",
              report.has_storage_failure() ? 1 : 0);
    AddMetric(*report.mutable_metrics(), "free_disk_bytes",
              runtime().GetFileSystem().GetFreeBytes());
    AddMetric(*report.mutable_metrics(), "free_memory_bytes", report.free_memory_bytes());
    AddMetric(*report.mutable_metrics(), "corrupt_checkpoints_total",
              checkpoints_.corrupt_checkpoint_count());
  }
  PublishStatus(report);
  if (report.replicas().empty()) report.clear_metrics();
  batch.set_is_idle(has_reported_ && report.replicas().empty());

  report_send_time_ = runtime().GetTime();
  auto complete_report = std::bind_front(&Member::CompleteReport, this, report.replicas());
  rpc().Call({node(), ServiceKind::kGateway}, std::move(request), 2 * timeouts().call_timeout,
             std::move(complete_report));
}

void Member::CompleteReport(const ReplicaReports& replicas, const Result<wire::Message>& result) {
  runtime().Schedule(result ? GetReportInterval(placement()) : 50ms, [this] { SendReport(); });
  if (!result) return;
  has_reported_ = true;
  const wire::ReportReply& reply = result->cluster().report_reply();
  last_reply_stamp_ = reply.stamp();
  checkpoints_.RecordReply(reply);
  progress_monitor_.RecordReply(replicas, reply, runtime().GetTime(),
                                runtime().GetFileSystem().GetActivity(),
                                rpc().last_progress_time());
  if (reply.needs_free_memory() && !IsGateway()) {
    // A limit of 0 releases all free pages.
    runtime().GetMemoryAccount()->MeasureRequiredBytes(/*max_bytes=*/0);
  }
  UpdateClusterView(reply);
  HandleReportReply(reply);
  UpdateCatchUp(replicas, Version(reply.truncated_version()));
  if (!IsGateway()) checkpoints_.RemoveObsoleteCheckpoints(Version(reply.truncated_version()));
}

void Member::UpdateCatchUp(const ReplicaReports& replicas, Version truncated_version) {
  const Address self = runtime().GetAddress();
  if (IsGateway()) {
    // An inactive service sends no reports, so it cannot tell whether its map is current.
    for (const ServiceKind kind : {ServiceKind::kForest, ServiceKind::kShard}) {
      if (!IsServiceActive(placement(), {node(), kind})) node_status_.UpdateCatchUp(kind, {});
    }
    return;
  }
  const auto has_replica = [&](Slot slot) {
    const wire::ReplicaReport* report = FindReplicaReport(replicas, slot);
    return report != nullptr && report->is_serving() &&
           Version(report->checkpoint_version()) >= truncated_version;
  };
  if (!node_status_.GetRemainingWork(self.service)) return;
  node_status_.UpdateCatchUp(self.service, DescribeMissingReplica(placement(), self, has_replica));
}

}  // namespace spantree
