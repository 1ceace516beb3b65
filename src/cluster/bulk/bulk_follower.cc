#include "cluster/bulk/bulk_follower.h"

#include "io/logging.h"
#include "io/struct_codec.h"
#include "log/bulk_admission.h"

namespace spantree {
namespace {

// A slot that falls behind the feed makes a log member decode the whole run for it.
constexpr uint64_t kFeedBytesPerQueuedPut = 16;
// Of a run that ordinary epochs apply, whose length the log has not limited.
constexpr uint64_t kMaxReadAheadEpochCount = 5;

std::string EncodeBulkDelta(const Forest& forest) {
  return kBulkDeltaMarker + std::string(GetStructBytes(forest.GetView()->GetTourHash()));
}

}  // namespace

bool IsBulkDelta(const DeltaRecord& delta) { return delta.payload.starts_with(kBulkDeltaMarker); }

BulkFollower::ActiveRun::ActiveRun(ServiceContext& service, Version base_version,
                                   std::optional<Version> committed_version)
    : run(service, base_version, committed_version), feed(base_version, service.slot_count()) {}

void BulkFollower::LimitRead(const ForestView& view, ReadRequest& request) const {
  if (active_) {
    request.prefer_leader = false;  // The leader's bandwidth limits a run.
    request.rotates_followers = true;
    request.after_version = active_->run.version();
    if (!active_->run.NeedsRecords()) request.through_version = request.after_version;
    return;
  }
  const ClusterOptions& options = service_.options();
  if (has_unlimited_backlog_ && request.after_version >= required_version_ &&
      request.after_version - view.GetVersion() >
          kMaxReadAheadEpochCount * options.max_epoch_updates) {
    request.through_version = request.after_version;
  }
}

bool BulkFollower::FilterRecords(const std::shared_ptr<const ForestView>& view,
                                 Version history_version, ReadResult& records) {
  const bool had_deltas = !records.deltas.empty();
  FilterUpdates(history_version, records.updates);
  if (!records.updates.empty()) history_version = records.updates.back().version;
  FilterDeltas(*view, history_version, records.deltas);
  if (active_ && records.deltas.empty()) AdvanceRun(view, records.bounds);
  return !had_deltas || !records.deltas.empty();
}

void BulkFollower::FilterUpdates(Version history_version, std::vector<UpdateRecord>& updates) {
  // The run may have been shortened since the read was sent.
  const Version next_version = active_ ? active_->run.version() : history_version;
  if (!updates.empty() && updates.front().from_version != next_version) updates.clear();

  size_t kept_count = 0;
  for (UpdateRecord& record : updates) {
    if (!active_ && record.bulk_role == BulkRole::kStart &&
        record.from_version != abandoned_base_version_) {
      active_.emplace(service_, record.from_version, std::nullopt);
    }
    if (!active_) {
      has_unlimited_backlog_ = record.bulk_role != BulkRole::kNone;
      ++kept_count;
    } else if (active_->run.IncludesRecord(record)) {
      active_->feed.AddRecord(record,
                              std::max(service_.options().history_bytes / 2,
                                       kFeedBytesPerQueuedPut * active_->run.GetMaxQueueSize()));
      active_->run.AddRecord(std::move(record));
    } else {
      active_->run.EndRun();
    }
  }
  updates.resize(kept_count);
}

void BulkFollower::FilterDeltas(const ForestView& view, Version history_version,
                                std::vector<DeltaRecord>& deltas) {
  if (!deltas.empty() && IsBulkDelta(deltas.front())) {
    return deltas.resize(PrepareForest(view, deltas.front()) ? 1 : 0);
  }
  const auto end = std::ranges::find_if(deltas, [&](const DeltaRecord& delta) {
    return IsBulkDelta(delta) || delta.version > history_version;
  });
  if (end != deltas.end() && !IsBulkDelta(*end)) {
    required_version_ = end->version;
    if (active_) AbandonRun();
  }
  deltas.erase(end, deltas.end());
}

bool BulkFollower::PrepareForest(const ForestView& view, const DeltaRecord& delta) {
  const bool can_reach_version =
      active_ && active_->run.base_version() == view.GetVersion() &&
      (active_->run.version() == delta.version ||
       (active_->run.version() < delta.version && !active_->run.has_ended()));
  if (!can_reach_version) {
    LogInfo(service_.runtime(), "reading the bulk run of versions ({}, {}] again",
            view.GetVersion(), delta.version);
    active_.emplace(service_, view.GetVersion(), delta.version);
  }
  if (active_->run.version() != delta.version) return false;
  active_->run.EndRun();
  return active_->run.FindForest(delta.epoch) != nullptr;
}

void BulkFollower::AdvanceRun(const std::shared_ptr<const ForestView>& view,
                              const LogBounds& bounds) {
  BulkRun& run = active_->run;
  if (run.has_ended() && run.version() == run.base_version()) return AbandonRun();
  if (view->GetVersion() != run.base_version()) return;
  const bool is_idle = bounds.last_version == run.version() && run.HasIdleTimeoutExpired();
  run.StartJobIfDue(view, is_idle);
  std::optional<BulkCommitter>& committer = active_->committer;
  if (bounds.last_epoch > view->GetEpoch()) return committer.reset();

  wire::StagingRequest request;
  request.set_base_version(run.base_version().value);
  request.set_version(run.version().value);
  staging_relay_.RecordRun(request);
  const Epoch epoch = view->GetEpoch() + 1;
  const Forest* forest = run.FindForest(epoch);
  if (forest == nullptr || !(run.has_ended() || is_idle)) return committer.reset();
  if (committer && committer->version() == run.version()) return;
  committer.emplace(service_, request,
                    DeltaRecord{epoch, run.version(), service_.node(), EncodeBulkDelta(*forest)});
}

void BulkFollower::AbandonRun() {
  abandoned_base_version_ = active_->run.base_version();
  active_.reset();
}

std::unique_ptr<Forest> BulkFollower::TakeForest(const DeltaRecord& delta) {
  std::unique_ptr<Forest> forest = active_->run.TakeForest();
  SPANTREE_CHECK(EncodeBulkDelta(*forest) == delta.payload,
                 "the tree of a bulk run differs from the committed one: epoch={} version={}",
                 delta.epoch, delta.version);
  LogInfo(service_.runtime(), "applied the bulk run of versions ({}, {}]: {}",
          active_->run.base_version(), delta.version, active_->run.DescribePhases());
  active_.reset();
  return forest;
}

void BulkFollower::AnnounceRun(const ForestView& view, Address shard) const {
  const wire::StagingRequest* request = staging_relay_.FindAnnouncement(view.GetVersion());
  if (request == nullptr) return;
  wire::Message message;
  *message.mutable_cluster()->mutable_staging_request() = *request;
  service_.runtime().Send(shard, std::move(message));
}

void BulkFollower::HandleStagingRequest(const Caller& caller, const wire::StagingRequest& request) {
  staging_relay_.RecordRun(request);
  wire::Message reply;
  *reply.mutable_cluster()->mutable_staging_reply() = staging_relay_.ListStagedSlots();
  service_.rpc().Reply(caller, std::move(reply));
}

void BulkFollower::HandleRunUpdatesRequest(const Caller& caller,
                                           const wire::RunUpdatesRequest& request,
                                           Version history_version) {
  staging_relay_.RecordProgress(request);
  Result<wire::RunUpdatesReply> updates = GetRunUpdates(request, history_version);
  if (!updates) return service_.rpc().ReplyWithError(caller, updates.error());
  wire::Message reply;
  *reply.mutable_cluster()->mutable_run_updates_reply() = std::move(*updates);
  service_.rpc().Reply(caller, std::move(reply));
}

Result<wire::RunUpdatesReply> BulkFollower::GetRunUpdates(const wire::RunUpdatesRequest& request,
                                                          Version history_version) const {
  const Version base_version(request.base_version());
  wire::RunUpdatesReply reply;
  if (active_ && active_->run.base_version() == base_version) {
    // After a restart this replica reads the run again, and its shards must not wait for that.
    if (!active_->run.has_ended() && active_->run.version() < Version(request.after_version())) {
      return Error{wire::UNAVAILABLE,
                   fmt::format("the bulk run is read up to version {}", active_->run.version())};
    }
    reply = active_->feed.GetUpdates(Slot(request.slot()), Version(request.after_version()));
    // The run of the replica that commits can be longer.
    if (active_->run.has_ended() && reply.version() == request.after_version()) {
      reply.set_is_missing(true);
    }
  } else if (history_version > base_version) {
    reply.set_is_missing(true);
  } else {
    reply.set_version(request.after_version());
  }
  return reply;
}

}  // namespace spantree
