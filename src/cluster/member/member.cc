#include "cluster/member/member.h"

#include <ranges>
#include <span>

#include "cluster/member/checkpointer.h"
#include "cluster/topology/placement.h"
#include "cluster/topology/sizing.h"
#include "io/disk_task.h"
#include "io/logging.h"
#include "io/memory_account.h"
#include "io/temporary_file.h"

namespace spantree {

using std::chrono_literals::operator""ms;

Duration GetReportInterval(const wire::Placement& placement) {
  const int node_count = placement.nodes_size();
  return std::clamp<Duration>(2ms * node_count, std::clamp(8ms * node_count, 250ms, 500ms), 1000ms);
}

void AddResourceMetrics(google::protobuf::RepeatedPtrField<wire::Metric>& metrics,
                        const ResourceUsage& usage) {
  AddMetric(metrics, "process_cpu_microseconds_total", usage.process_cpu_time.count());
  AddMetric(metrics, "peak_resident_bytes", usage.peak_resident_bytes);
  AddMetric(metrics, "recent_peers", usage.recent_peer_count);
  AddMetric(metrics, "network_sent_bytes_total", usage.network.sent_bytes);
  AddMetric(metrics, "network_received_bytes_total", usage.network.received_bytes);
  AddMetric(metrics, "network_sent_messages_total", usage.network.sent_messages);
}

wire::Message MakeBootProbe() {
  wire::Message probe;
  probe.mutable_cluster()->mutable_boot_probe();
  return probe;
}

void ReplyToBootProbe(Rpc& rpc, const Caller& caller, bool is_known_to_leader) {
  if (is_known_to_leader) return rpc.Reply(caller, {});
  rpc.ReplyWithError(caller, {wire::UNAVAILABLE, "the service is starting"});
}

const wire::ReplicaReport* FindReplicaReport(const ReplicaReports& replicas, Slot slot) {
  const auto found =
      std::partition_point(replicas.begin(), replicas.end(),
                           [slot](const auto& each) { return Slot(each.slot()) < slot; });
  return found != replicas.end() && Slot(found->slot()) == slot ? &*found : nullptr;
}

RelayOptions GetRelayOptions(NodeContext& context, NodeId node) {
  RelayOptions options = context.options.log.relay;
  options.max_cache_bytes =
      std::min(options.max_cache_bytes, GetMaxChunkCacheBytes(*context.map.GetPlacement(), node));
  return options;
}

Member::Member(Runtime& runtime, NodeContext& context)
    : context_(context),
      rpc_(runtime),
      log_(rpc_, context.failure_monitor, context.map.GetPlacement()->log_members(),
           GetRelayOptions(context, runtime.GetAddress().node)),
      checkpoint_server_(rpc_, std::bind_front(CanOfferCheckpoint, std::cref(context))),
      placement_(context.map.GetPlacement()),
      layout_(*placement_, context.options, node()) {
  if (runtime.GetAddress().service != ServiceKind::kGateway) {
    context.status.BeginCatchUp(runtime.GetAddress().service);
    rpc_.SetForwarderChooser([this](const wire::Message& /*request*/) -> std::optional<Address> {
      if (layout_.tree_position().parents.empty()) return std::nullopt;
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
  if (rpc_.HandleReply(message)) return;
  const Caller caller{sender, message.request_id()};
  if (message.has_log()) {
    if (message.has_forwarded_from()) sender = {message.forwarded_from(), ServiceKind::kLog};
    log_.HandleMessage({sender, caller.request_id}, *message.mutable_log());
  } else if (message.has_checkpoint()) {
    checkpoint_server_.HandleRequest(caller, message.checkpoint());
  } else if (message.cluster().has_boot_probe()) {
    ReplyToBootProbe(rpc_, caller,
                     has_reported_ || !IsServiceActive(*placement_, runtime().GetAddress()));
  } else if (message.has_cluster()) {
    HandleClusterMessage(caller, *message.mutable_cluster());
  }
}

void Member::RecordStorageFailure(std::string_view cause) {
  LogWarning(runtime(), "cannot store a checkpoint: {}", cause);
  storage_failure_time_ = runtime().GetTime();
}

std::optional<wire::History> Member::GetOwnHistory() const {
  wire::History history = witness().GetHistory();
  if (reset_count_ != witness().reset_count()) return std::nullopt;
  return history;
}

bool Member::IsForestServing(NodeId node) const { return serving_forests_.contains(node); }

std::vector<NodeId> Member::ListNearbyForests(size_t count) const {
  std::vector<NodeId> forests = layout_.preferred_forests();
  const auto further = std::span(forests).subspan(std::min<size_t>(2, forests.size()));
  std::ranges::stable_partition(further, std::bind_front(&Member::IsForestServing, this));
  forests.resize(std::min(count, forests.size()));
  return forests;
}

void Member::RefreshPlacement() {
  const std::shared_ptr<const wire::Placement> placement = context_.map.GetPlacement();
  if (std::exchange(placement_, placement) == placement) return;
  layout_ = {*placement, options(), node()};
  slots_ = ListSlots(*placement);
}

void Member::PublishStatus(const wire::ServiceReport& report) {
  const Address self = runtime().GetAddress();
  // The replicas are created only after the first reply of a leader.
  bool lacks_replica = false;
  VisitReplicaSets(*placement_, [&](const wire::ReplicaSet& replicas, ServiceKind kind, Slot slot) {
    lacks_replica |= kind == self.service && FindReplica(replicas, self.node) &&
                     FindReplicaReport(report.replicas(), slot) == nullptr;
  });
  const bool is_serving =
      !lacks_replica && std::ranges::all_of(report.replicas(), &wire::ReplicaReport::is_serving);
  const char* state = !is_serving ? "recovering" : report.metrics().empty() ? "" : "serving";
  context_.status.SetServiceStatus(self, HasStalledReplica(report) ? "stalled" : state,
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
  FileSystem& files = runtime().GetFileSystem();
  const DiskActivity disk = files.GetActivity();
  if (!std::exchange(is_disk_stalled_, disk.IsStalled()) && is_disk_stalled_) {
    LogWarning(runtime(), "a disk operation has not returned for {} s",
               DiskActivity::kStallTimeout.count());
  }
  // One failure is reported for less than the replacement timeout, so it replaces nothing.
  const bool has_recent_failure =
      storage_failure_time_ && now - *storage_failure_time_ < timeout / 2;
  const uint64_t free_bytes = files.GetFreeBytes();
  report.set_has_storage_failure(is_disk_stalled_ || has_recent_failure ||
                                 free_bytes < GetCheckpointMarginBytes(options()));
  report.set_free_disk_bytes(free_bytes - std::min(free_bytes, options().log.min_free_disk_bytes));
  if (has_recent_failure && now >= next_probe_time_) ProbeStorage();

  progress_monitor_.MarkStalledReplicas(*report.mutable_replicas(), now, disk);
  for (const wire::ReplicaReport& replica : report.replicas()) {
    if (GetStallDuration(replica) > timeout) stall_time_ = now;
  }
  // A replica that moved back at once would hold the log again before any truncation.
  report.set_has_recent_stall(stall_time_ && now - *stall_time_ < timeout / 2);
  context_.status.SetCheckpointReserve(runtime().GetAddress().service,
                                       ComputeCheckpointReserve(report.replicas()));
}

// A service whose replicas have been replaced writes no checkpoint. Its failure would then lapse,
// and the replicas would move back to a disk that still fails.
void Member::ProbeStorage() {
  next_probe_time_ = TimePoint::max();
  RunDiskTask<std::monostate>(
      runtime(), wire::INTERNAL,
      [&files = runtime().GetFileSystem()] {
        TemporaryFile file(files, "probe.checkpoint");
        // With this suffix, the next start removes the file after a crash.
        const std::string name = fmt::format("probe{}", TemporaryFile::kSuffix);
        try {
          file.Write(0, "probe");
          file.Commit(name);
        } catch (const IoError&) {
          file.Discard();
          throw;
        }
        files.RemoveFile(name);
        return std::monostate();
      },
      [this](const Result<std::monostate>& result) {
        next_probe_time_ = runtime().GetTime() + options().replacement_timeout / 8;
        if (!result) storage_failure_time_ = runtime().GetTime();
      });
}

void Member::UpdateLogMembers() {
  const auto placement = context_.map.GetPlacement();
  log_.UpdateMembers(placement->log_members());
  uint64_t cache_bytes = UINT64_MAX;
  for (const NodeId member : ListLogMembers(log_.members())) {
    cache_bytes = std::min(cache_bytes, GetMaxChunkCacheBytes(*placement, member));
  }
  log_.SetMemberCacheBytes(cache_bytes);
}

void Member::SendReport() {
  UpdateLogMembers();
  if (!has_reported_ && !has_started_with_files_ &&
      !IsServiceActive(*placement_, runtime().GetAddress())) {
    RefreshPlacement();
    return runtime().Schedule(250ms, [this] { SendReport(); });
  }
  wire::Message request;
  wire::ReportBatch& batch = *request.mutable_cluster()->mutable_report_batch();
  wire::ServiceReport& report = *batch.add_reports();
  report.set_node(node());
  report.set_service(static_cast<uint32_t>(runtime().GetAddress().service));
  report.set_placement_revision(placement_->revision());
  if (has_reported_) *report.mutable_last_reply() = last_reply_stamp_;
  if (runtime().GetAddress().service != ServiceKind::kGateway) FillResourceState(report);
  FillReport(report);
  if (runtime().GetAddress().service != ServiceKind::kGateway) FillStorageState(report);
  if (!report.replicas().empty()) {
    AddResourceMetrics(*report.mutable_metrics(), runtime().GetResourceUsage());
    AddMetric(*report.mutable_metrics(), "has_storage_failure",
              report.has_storage_failure() ? 1 : 0);
    AddMetric(*report.mutable_metrics(), "free_disk_bytes",
              runtime().GetFileSystem().GetFreeBytes());
    AddMetric(*report.mutable_metrics(), "free_memory_bytes", report.free_memory_bytes());
    AddMetric(*report.mutable_metrics(), "corrupt_checkpoints_total", corrupt_checkpoint_count_);
  }
  PublishStatus(report);
  if (report.replicas().empty()) report.clear_metrics();
  batch.set_is_idle(has_reported_ && report.replicas().empty());

  report_send_time_ = runtime().GetTime();
  auto complete_report = std::bind_front(&Member::CompleteReport, this, report.replicas());
  rpc_.Call({node(), ServiceKind::kGateway}, std::move(request), 2 * timeouts().call_timeout,
            std::move(complete_report));
}

void Member::CompleteReport(const ReplicaReports& replicas, const Result<wire::Message>& result) {
  runtime().Schedule(result ? GetReportInterval(*placement_) : 50ms, [this] { SendReport(); });
  if (!result) return;
  has_reported_ = true;
  const wire::ReportReply& reply = result->cluster().report_reply();
  last_reply_stamp_ = reply.stamp();
  is_log_full_ = reply.is_log_full();
  wait_reason_ = reply.wait_reason();
  required_checkpoint_version_ = Version(reply.required_checkpoint_version());
  progress_monitor_.RecordReply(replicas, reply, runtime().GetTime(),
                                runtime().GetFileSystem().GetActivity(), rpc_.last_progress_time());
  if (reply.needs_free_memory() && runtime().GetAddress().service != ServiceKind::kGateway) {
    // A limit of 0 releases all free pages.
    runtime().GetMemoryAccount()->MeasureRequiredBytes(/*max_bytes=*/0);
  }
  serving_forests_ = {reply.serving_forests().begin(), reply.serving_forests().end()};
  RefreshPlacement();
  HandleReportReply(reply);
  UpdateCatchUp(replicas, Version(reply.truncated_version()));
  RemoveObsoleteCheckpoints(Version(reply.truncated_version()));
}

void Member::UpdateCatchUp(const ReplicaReports& replicas, Version truncated_version) {
  const Address self = runtime().GetAddress();
  if (self.service == ServiceKind::kGateway) {
    // An inactive service sends no reports, so it cannot tell whether its map is current.
    for (const ServiceKind kind : {ServiceKind::kForest, ServiceKind::kShard}) {
      if (!IsServiceActive(*placement_, {node(), kind})) context_.status.UpdateCatchUp(kind, {});
    }
    return;
  }
  const auto has_replica = [&](Slot slot) {
    const wire::ReplicaReport* report = FindReplicaReport(replicas, slot);
    return report != nullptr && report->is_serving() &&
           Version(report->checkpoint_version()) >= truncated_version;
  };
  if (!context_.status.GetRemainingWork(self.service)) return;
  context_.status.UpdateCatchUp(self.service,
                                DescribeMissingReplica(*placement_, self, has_replica));
}

// The checkpoint of a replica that has moved away is kept until the log no longer continues it.
// Deleting it on a placement change alone would trust a reply that may come from a deposed leader.
// An assigned replica keeps even an outdated file until it has a newer one: it may be the last
// copy.
void Member::RemoveObsoleteCheckpoints(Version truncated_version) {
  if (runtime().GetAddress().service == ServiceKind::kGateway) return;
  if (truncated_version <= truncated_version_) return;
  truncated_version_ = truncated_version;
  std::set<std::string> assigned_names;
  if (FindReplica(placement_->forest(), node())) assigned_names.emplace(kForestCheckpointName);
  VisitAssignedSlots(*placement_, [&](const wire::ReplicaSet& replicas, Slot slot) {
    if (FindReplica(replicas, node()))
      assigned_names.insert(GetSlotCheckpointName(*placement_, slot));
  });
  runtime().RunInBackground(
      Lane::kBulkDisk,
      [&files = runtime().GetFileSystem(), truncated_version, assigned_names,
       &witness = witness()] {
        RemoveCheckpointsBefore(files, truncated_version, assigned_names, witness);
      },
      [] {});
}

}  // namespace spantree
