#include "cluster/query/tree_snapshot_server.h"

#include <ranges>

#include "cluster/codec/query_codec.h"
#include "io/logging.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr Duration kMaintenanceInterval = 100ms;
constexpr Duration kPollInterval = 1s;
constexpr size_t kPolledReplicaCount = 2;
// The gateway waits for the other replicas and for the read index between PREPARE and PIN.
constexpr Duration kPreparationTimeout = 3s;
constexpr Duration kPinTimeout = 3 * kMaxReadWait;
// After a copy has not fitted into the memory, or kMaxFailedCopyCount consecutive ones have failed.
constexpr Duration kCopyRetryDelay = 10s;
constexpr int kMaxFailedCopyCount = 8;
// Snapshots are dropped within this margin below the threshold at which the node refuses puts.
constexpr uint64_t kThresholdBytesPerMarginByte = 64;

}  // namespace

TreeSnapshotServer::~TreeSnapshotServer() {
  published_view_.SetSnapshots({});
  published_view_.SetRecordingStart(std::nullopt);
}

void TreeSnapshotServer::HandleRequest(const Caller& caller,
                                       const wire::TreeSnapshotRequest& request) {
  table_.RemoveExpiredSnapshots(GetTime());
  const wire::TreeSnapshot& snapshot = request.snapshot();
  switch (request.action()) {
    case wire::TreeSnapshotRequest::PREPARE:
      if (const auto error = PrepareSnapshot(snapshot.snapshot_id()))
        return context_.SendAnswer(caller, *error);
      return context_.SendAnswer(caller, wire::ClusterMessage());
    case wire::TreeSnapshotRequest::PIN:
      return PinSnapshot(caller, snapshot);
    case wire::TreeSnapshotRequest::RENEW:
      return RenewSnapshots(caller, snapshot);
    case wire::TreeSnapshotRequest::RELEASE:
      return ReleaseSnapshot(caller, snapshot.snapshot_id());
    case wire::TreeSnapshotRequest::FIND:
      return FindSnapshots(caller, snapshot);
    default:
      return ListSnapshots(caller, request);
  }
}

std::optional<Error> TreeSnapshotServer::PrepareSnapshot(uint64_t snapshot_id) {
  if (preparations_.contains(snapshot_id)) return std::nullopt;
  const Result<PublishedReplica> replica = views_.GetReplica(Version(0));
  if (!replica) return replica.error();
  if (table_.snapshots().size() + preparations_.size() >= TreeSnapshotTable::kMaxSnapshotCount) {
    return Error{
        wire::OVERLOADED,
        fmt::format("node {} has {} snapshots, which is the limit; release some",
                    context_.runtime.GetAddress().node, TreeSnapshotTable::kMaxSnapshotCount)};
  }
  preparations_[snapshot_id] = {replica->view->GetVersion(), GetTime() + kPreparationTimeout};
  PublishSnapshots();
  return std::nullopt;
}

void TreeSnapshotServer::PinSnapshot(const Caller& caller, const wire::TreeSnapshot& request) {
  // The PREPARE may have been lost or refused.
  if (const auto error = PrepareSnapshot(request.snapshot_id()))
    return context_.SendAnswer(caller, *error);
  const auto send_result = [this, caller, id = request.snapshot_id()](std::optional<Error> error) {
    preparations_.erase(id);
    PublishSnapshots();
    if (error) return context_.SendAnswer(caller, std::move(*error));
    context_.SendAnswer(caller, EncodeSnapshots({&id, 1}));
  };
  const Version version(request.version());
  views_.WaitForVersion(version, kPinTimeout, [this, request, version, send_result] {
    const SharedView view = published_view_.FindRecordedView(version);
    if (!view) {
      return send_result(Error{
          wire::UNAVAILABLE, fmt::format("the forest replica on node {} has no view at version {}",
                                         context_.runtime.GetAddress().node, version)});
    }
    views_.WaitForIndex(view, [=, this] { send_result(AddSnapshot(request, view)); });
  });
}

std::optional<Error> TreeSnapshotServer::AddSnapshot(const wire::TreeSnapshot& request,
                                                     const SharedView& view) {
  SharedView reserved_view = view->CreateReservedView();
  if (!table_.HasView(view->GetVersion())) {
    if (auto error = ReserveMemory(*reserved_view)) return error;
  }
  const TimePoint expiry_time = GetTime() + Duration(request.ttl_us());
  if (!table_.MergeSnapshot(request.snapshot_id(), {view->GetVersion(), expiry_time})) {
    return Error{wire::UNAVAILABLE,
                 "the snapshot was released or the table became full during its creation"};
  }
  table_.SetView(std::move(reserved_view));
  return std::nullopt;
}

std::vector<uint64_t> TreeSnapshotServer::ListMatchingIds(const wire::TreeSnapshot& request) const {
  std::vector<uint64_t> ids;
  for (const auto& [id, snapshot] : table_.snapshots()) {
    if (snapshot.version == Version(request.version()) &&
        (request.snapshot_id() == 0 || request.snapshot_id() == id))
      ids.push_back(id);
  }
  return ids;
}

void TreeSnapshotServer::FindSnapshots(const Caller& caller, const wire::TreeSnapshot& request) {
  const Version version(request.version());
  wire::ClusterMessage answer;
  wire::TreeSnapshotReply& reply = *answer.mutable_tree_snapshot_reply();
  // Unlike other replies, it includes the snapshots that are being copied.
  for (const uint64_t id : ListMatchingIds(request)) reply.add_snapshots()->set_snapshot_id(id);
  const PublishedReplica replica = published_view_.GetReplica();
  reply.set_precedes_version(replica.view && replica.start_bounds->last_version < version);
  context_.SendAnswer(caller, std::move(answer));
}

void TreeSnapshotServer::RenewSnapshots(const Caller& caller, const wire::TreeSnapshot& request) {
  const Version version(request.version());
  const std::vector<uint64_t> renewed_ids = ListMatchingIds(request);
  for (const uint64_t id : renewed_ids)
    table_.MergeSnapshot(id, {version, GetTime() + Duration(request.ttl_us())});
  PublishSnapshots();
  context_.SendAnswer(caller, EncodeSnapshots(renewed_ids));
}

void TreeSnapshotServer::ReleaseSnapshot(const Caller& caller, uint64_t snapshot_id) {
  wire::ClusterMessage answer = EncodeSnapshots({&snapshot_id, 1});
  preparations_.erase(snapshot_id);
  table_.ReleaseSnapshot(snapshot_id);
  PublishSnapshots();
  context_.SendAnswer(caller, std::move(answer));
}

void TreeSnapshotServer::ListSnapshots(const Caller& caller,
                                       const wire::TreeSnapshotRequest& request) {
  wire::ClusterMessage answer = EncodeSnapshots(ListHeldIds());
  for (const uint64_t id : request.held_ids()) {
    if (table_.IsReleased(id)) answer.mutable_tree_snapshot_reply()->add_released_ids(id);
  }
  answer.mutable_tree_snapshot_reply()->set_accepts_copies(
      GetTime() >= next_copy_time_ &&
      table_.snapshots().size() < TreeSnapshotTable::kMaxSnapshotCount);
  context_.SendAnswer(caller, std::move(answer));
  const auto is_unknown = [this](uint64_t id) {
    return !table_.IsReleased(id) && !table_.snapshots().contains(id);
  };
  // Without ids, this poll causes no further one.
  if (std::ranges::any_of(request.held_ids(), is_unknown)) PollReplica(caller.address.node, {});
}

wire::ClusterMessage TreeSnapshotServer::EncodeSnapshots(
    std::span<const uint64_t> snapshot_ids) const {
  wire::ClusterMessage answer;
  for (const uint64_t id : snapshot_ids) {
    const auto entry = table_.snapshots().find(id);
    if (entry == table_.snapshots().end() || !table_.HasView(entry->second.version)) continue;
    wire::TreeSnapshot& encoded = *answer.mutable_tree_snapshot_reply()->add_snapshots();
    encoded.set_version(entry->second.version.value);
    encoded.set_snapshot_id(id);
    encoded.set_ttl_us((entry->second.expiry_time - GetTime()).count());
  }
  return answer;
}

std::vector<uint64_t> TreeSnapshotServer::ListHeldIds() const {
  std::vector<uint64_t> ids;
  for (const auto& [id, snapshot] : table_.snapshots()) {
    if (table_.HasView(snapshot.version)) ids.push_back(id);
  }
  return ids;
}

// A node that has lost its forest replica still offers its snapshots to the new replicas.
void TreeSnapshotServer::PollNextReplicas() {
  const NodeId self = context_.runtime.GetAddress().node;
  const auto placement = context_.node.map.GetPlacement();
  std::vector<NodeId> nodes(placement->forest().nodes().begin(), placement->forest().nodes().end());
  std::erase(nodes, self);
  std::ranges::sort(nodes, {}, [self](NodeId node) { return static_cast<NodeId>(node - self); });
  std::erase_if(synchronized_nodes_,
                [&](NodeId node) { return std::ranges::count(nodes, node) == 0; });
  const bool may_leave =
      context_.is_stopping || std::ranges::count(placement->forest().home_nodes(), self) == 0;
  size_t reachable_count = 0;
  for (const NodeId node : nodes) {
    if (reachable_count == kPolledReplicaCount && !may_leave) break;
    PollReplica(node, ListHeldIds());
    if (!context_.node.failure_monitor.IsFailed(node)) ++reachable_count;
  }
}

void TreeSnapshotServer::PollReplica(NodeId node, std::vector<uint64_t> held_ids) {
  wire::Message message;
  auto& request = *message.mutable_cluster()->mutable_forest_request()->mutable_tree_snapshot();
  request.mutable_held_ids()->Assign(held_ids.begin(), held_ids.end());
  context_.rpc.Call({node, ServiceKind::kQuery}, std::move(message),
                    context_.node.options.timeouts.call_timeout,
                    [this, node, held_ids = std::move(held_ids),
                     request_time = GetTime()](const Result<wire::Message>& reply) {
                      if (reply)
                        MergeReply(node, request_time, reply->cluster().tree_snapshot_reply());
                      if (!held_ids.empty()) RecordPollResult(node, held_ids, reply);
                      PublishSnapshots();
                    });
}

// A snapshot that was created after the request does not count, since it may be newer than the
// reply. Its creation pins it on all replicas.
void TreeSnapshotServer::RecordPollResult(NodeId node, std::span<const uint64_t> held_ids,
                                          const Result<wire::Message>& reply) {
  synchronized_nodes_.erase(node);
  if (!reply) {
    if (context_.node.failure_monitor.IsFailed(node)) synchronized_nodes_.insert(node);
    return;
  }
  const wire::TreeSnapshotReply& list = reply->cluster().tree_snapshot_reply();
  std::set<uint64_t> listed_ids;
  for (const auto& snapshot : list.snapshots()) listed_ids.insert(snapshot.snapshot_id());
  const auto is_missing = [&](uint64_t id) {
    return table_.snapshots().contains(id) && !listed_ids.contains(id);
  };
  if (!list.accepts_copies() || std::ranges::none_of(held_ids, is_missing))
    synchronized_nodes_.insert(node);
}

void TreeSnapshotServer::RestartPolling() {
  synchronized_nodes_.clear();
  next_poll_time_ = TimePoint::min();
  PublishSnapshots();
}

bool TreeSnapshotServer::IsAwaitingCopies() const {
  return !published_view_
              .AreSnapshotsReplicated(context_.node.map.GetPlacement()->forest(),
                                      context_.runtime.GetAddress().node)
              .value_or(true);
}

// A remaining time counts from `request_time`, so no delay of a message extends a snapshot.
void TreeSnapshotServer::MergeReply(NodeId node, TimePoint request_time,
                                    const wire::TreeSnapshotReply& reply) {
  for (const uint64_t id : reply.released_ids()) table_.ReleaseSnapshot(id);
  // Each copy can then start from the previous one.
  std::vector<wire::TreeSnapshot> snapshots(reply.snapshots().begin(), reply.snapshots().end());
  std::ranges::stable_sort(snapshots, {}, &wire::TreeSnapshot::version);
  for (const wire::TreeSnapshot& snapshot : snapshots) {
    const Version version(snapshot.version());
    const TimePoint expiry_time = request_time + Duration(snapshot.ttl_us());
    const bool is_new_version = !table_.views().contains(version);
    if (expiry_time <= GetTime() || preparations_.contains(snapshot.snapshot_id()) ||
        (is_new_version && !CanStartCopy())) {
      continue;
    }
    if (table_.MergeSnapshot(snapshot.snapshot_id(), {version, expiry_time}) && is_new_version)
      StartCopy(node, version);
  }
}

// A copy does not compete with the recovery of the replica.
bool TreeSnapshotServer::CanStartCopy() const {
  return !copy_ && GetTime() >= next_copy_time_ && views_.GetReplica(Version(0)).has_value();
}

void TreeSnapshotServer::StartCopy(NodeId source, Version version) {
  const SharedView current_view = published_view_.GetReplica().view;
  if (current_view && current_view->GetVersion() == version && current_view->IsIndexed())
    return FinishCopy(context_.runtime.GetAddress().node, version,
                      current_view->CreateReservedView());
  const auto entry = table_.views().find(version);
  SharedView base_view = entry == table_.views().begin() ? nullptr : std::prev(entry)->second;
  copy_ = std::make_unique<TreeSnapshotCopy>(context_, source, version, std::move(base_view),
                                             [this, source, version](Result<SharedView> view) {
                                               copy_.reset();
                                               FinishCopy(source, version, std::move(view));
                                               PublishSnapshots();
                                               // The reply starts the next copy.
                                               if (table_.HasView(version)) PollReplica(source, {});
                                             });
}

void TreeSnapshotServer::FinishCopy(NodeId source, Version version, Result<SharedView> view) {
  const std::optional<Error> error = view ? ReserveMemory(**view) : view.error();
  if (!error) {
    LogInfo(context_.runtime, "copied the snapshot at version {} from node {}", version, source);
    failed_copy_count_ = 0;
    return table_.SetView(std::move(*view));
  }
  LogWarning(context_.runtime, "cannot copy the snapshot at version {} from node {}: {}", version,
             source, error->message);
  if (error->code == wire::MEMORY_FULL || ++failed_copy_count_ >= kMaxFailedCopyCount)
    next_copy_time_ = GetTime() + kCopyRetryDelay;
  table_.RemoveVersion(version);
}

// A new view shares its memory with the current tree, but will not after the next rebuild. The
// reservation stays unallocated, because the account takes a retained base for a part of the
// forest's reserve for that rebuild.
std::optional<Error> TreeSnapshotServer::ReserveMemory(const ForestView& view) {
  const uint64_t byte_count = table_.CountBytes(&view);
  const uint64_t budget_bytes = context_.budgets.tree_snapshot_bytes;
  // Like every budget, it admits one request of any size.
  const bool is_over_budget = byte_count > budget_bytes && reservation_.byte_count() > 0;
  // The second margin keeps a new snapshot from being dropped at once.
  if (!is_over_budget && !reservation_.TryResize(byte_count) && HasMemoryMargins(2))
    return std::nullopt;
  ShrinkReservation();
  return Error{wire::MEMORY_FULL,
               fmt::format("the snapshots would take {} bytes on node {}, more than {}; release "
                           "one, raise --memory-limit, or export the tree instead",
                           byte_count, context_.runtime.GetAddress().node,
                           is_over_budget ? fmt::format("their budget of {}", budget_bytes)
                                          : "its free memory"),
               /*is_size_refusal=*/false};
}

void TreeSnapshotServer::ShrinkReservation() {
  std::ignore = reservation_.TryResize(std::min(table_.CountBytes(), reservation_.byte_count()));
}

bool TreeSnapshotServer::HasMemoryMargins(uint64_t margin_count) const {
  const MemoryAccount& account = *context_.runtime.GetMemoryAccount();
  const uint64_t margin_bytes = account.threshold_bytes() / kThresholdBytesPerMarginByte;
  const uint64_t max_bytes = account.threshold_bytes() - margin_count * margin_bytes;
  return account.MeasureRequiredBytes(max_bytes) <= max_bytes;
}

void TreeSnapshotServer::DropOldestVersionIfMemoryIsShort() {
  if (table_.views().empty() || HasMemoryMargins(1)) return;
  const Version version = copy_ ? copy_->version() : table_.views().begin()->first;
  LogWarning(context_.runtime, "dropping the snapshot at version {} for lack of memory", version);
  table_.RemoveVersion(version);
  next_copy_time_ = GetTime() + kCopyRetryDelay;
}

void TreeSnapshotServer::PublishSnapshots() {
  table_.RemoveExpiredSnapshots(GetTime());
  if (copy_ && (!table_.views().contains(copy_->version()) || table_.HasView(copy_->version())))
    std::exchange(copy_, nullptr)->CancelExport();
  ShrinkReservation();
  if (table_.snapshots().empty()) synchronized_nodes_.clear();
  published_view_.SetSnapshots(
      {table_.ListVersions(), reservation_.byte_count(), reset_count_, synchronized_nodes_});

  std::erase_if(preparations_,
                [&](const auto& entry) { return entry.second.deadline < GetTime(); });
  std::optional<Version> start_version;
  for (const Preparation& preparation : preparations_ | std::views::values) {
    if (!start_version || preparation.start_version < *start_version)
      start_version = preparation.start_version;
  }
  std::vector<SharedView> unused_views = published_view_.SetRecordingStart(start_version);
  std::ranges::move(table_.TakeUnusedViews(), std::back_inserter(unused_views));
  if (!unused_views.empty()) {
    context_.runtime.RunInBackground(
        Lane::kExport, [views = std::move(unused_views)]() mutable { views.clear(); }, [] {});
  }
  ScheduleMaintenance();
}

void TreeSnapshotServer::ScheduleMaintenance() {
  if (table_.snapshots().empty() && preparations_.empty()) return;
  if (std::exchange(is_maintenance_scheduled_, true)) return;
  context_.runtime.Schedule(kMaintenanceInterval, [this] {
    is_maintenance_scheduled_ = false;
    DropOldestVersionIfMemoryIsShort();
    PublishSnapshots();
    if (table_.snapshots().empty() || GetTime() < next_poll_time_) return;
    next_poll_time_ = GetTime() + kPollInterval;
    PollNextReplicas();
  });
}

}  // namespace spantree
