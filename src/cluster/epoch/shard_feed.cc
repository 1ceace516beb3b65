#include "cluster/epoch/shard_feed.h"

#include <algorithm>

#include "cluster/topology/shard_lag.h"

namespace spantree {
namespace {

// The current attempt, the last epoch, and the ranges of two lagging shards.
constexpr size_t kMaxPartitionCount = 4;
// The slower replicas of a slot are normally this far behind.
constexpr uint64_t kNormalEpochLag = 2;

}  // namespace

bool ShardFeed::IsAhead(const wire::WorkRequest::Slot& replica) const {
  // The start of a restore raises the version without an epoch.
  return Epoch(replica.label_epoch()) > forest_.view->GetEpoch() ||
         Version(replica.version()) > forest_.view->GetVersion();
}

bool ShardFeed::IsLagging(const wire::WorkRequest::Slot& replica) const {
  return forest_.view->GetEpoch() - Epoch(replica.label_epoch()) > kNormalEpochLag;
}

bool ShardFeed::CanAdvance(const wire::WorkRequest::Slot& replica) const {
  const EpochHistory& history = forest_.history;
  const Epoch label_epoch(replica.label_epoch());
  return Version(replica.version()) >= history.first_version() &&
         history.CanTranslate(label_epoch, replica.tour_hash()) &&
         !(IsLagging(replica) && history.ExceedsSpliceLimit(label_epoch));
}

bool ShardFeed::ExceedsUpdateLimit(const wire::WorkRequest& request) const {
  uint64_t update_count = 0;
  for (const wire::WorkRequest::Slot& replica : request.slots()) {
    const Version version(replica.version());
    if (IsAhead(replica) || version < forest_.history.first_version()) continue;
    // The hash gives each slot an equal share of the updates.
    update_count += forest_.history.CountUpdates(version, forest_.view->GetVersion()) /
                    Slot(replica.slot()).count();
  }
  return update_count > std::max(kNormalEpochLag * max_epoch_updates_, kMinShardLagLimit);
}

bool ShardFeed::NeedsAdvance(const wire::WorkRequest::Slot& replica, bool is_eager) const {
  return Epoch(replica.label_epoch()) < forest_.view->GetEpoch() &&
         (is_eager || Version(replica.version()) <= forest_.history.first_version());
}

WorkOrder ShardFeed::MakeOrder(const wire::WorkRequest& request, const Attempt* attempt,
                               const TaskChooser& choose_task) {
  WorkOrder order = {.view = forest_.view};
  const ForestView& view = *order.view;
  const Version version = view.GetVersion();
  // Such a poll has waited until its timeout, so the other shards have had the time to advance too.
  if (attempt == nullptr && !request.slots().empty() &&
      std::ranges::all_of(request.slots(), [&](const wire::WorkRequest::Slot& replica) {
        return Epoch(replica.label_epoch()) == view.GetEpoch();
      })) {
    std::erase_if(recent_partitions_,
                  [&](const CachedPartition& cached) { return cached.bounds.second <= version; });
  }
  Epoch oldest_epoch = view.GetEpoch();
  for (const wire::WorkRequest::Slot& replica : request.slots()) {
    const Task task = choose_task(replica);
    if (task == Task::kNone) continue;
    wire::WorkReply::Slot& work = *order.reply.add_slots();
    WorkOrder::SlotSources& sources = order.slot_sources.emplace_back();
    *work.mutable_from() = replica;
    if (!CanAdvance(replica)) {
      work.set_must_reload(true);
      continue;
    }
    if (IsLagging(replica) && ExceedsUpdateLimit(request)) {
      work.set_must_read_log(true);
      continue;
    }
    oldest_epoch = std::min(oldest_epoch, Epoch(replica.label_epoch()));
    const Version from_version(replica.version());
    if (from_version < version) sources.base_updates = GetPartition(from_version, version);
    if (from_version == version || replica.attempt_version() != version.value) {
      work.set_committed_updates("");
    }
    if (task != Task::kSearch) continue;
    work.set_attempt_updates("");
    sources.attempt_updates = GetPartition(version, Version(attempt->id.version()));
    *order.reply.mutable_attempt() = attempt->id;
    order.fragments = attempt->encoded_fragments;
  }

  *order.reply.mutable_base() = DescribeSpliceRun(view);
  const bool is_cached = Epoch(request.cached_epoch()) == view.GetEpoch() &&
                         request.cached_tour_hash() == view.GetTourHash() &&
                         request.cached_splice_count() >= view.GetEpoch() - oldest_epoch;
  if (!is_cached && oldest_epoch < view.GetEpoch())
    order.splices = forest_.history.ListSplices(oldest_epoch);
  return order;
}

std::shared_ptr<UpdatePartition> ShardFeed::GetPartition(Version from_version, Version version) {
  const std::pair bounds(from_version, version);
  const auto cached = std::ranges::find(recent_partitions_, bounds, &CachedPartition::bounds);
  if (cached != recent_partitions_.end()) return cached->partition;
  if (recent_partitions_.size() == kMaxPartitionCount) recent_partitions_.pop_front();
  recent_partitions_.push_back({bounds, std::make_shared<UpdatePartition>(
                                            forest_.history.GetUpdates(from_version, version))});
  return recent_partitions_.back().partition;
}

}  // namespace spantree
