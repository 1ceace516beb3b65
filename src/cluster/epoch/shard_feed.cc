#include "cluster/epoch/shard_feed.h"

#include <algorithm>

namespace spantree {
namespace {

// The current attempt, the last epoch, and the ranges of two lagging shards.
constexpr size_t kMaxPartitionCount = 4;

}  // namespace

bool ShardFeed::IsAhead(const wire::WorkRequest::Slot& replica) const {
  const ForestView& view = *forest_.GetShardView();
  // A competing delta can lead to the same tour at a higher version. The start of a restore raises
  // the version without an epoch.
  if (CanAdvance(replica)) return Version(replica.version()) > view.GetVersion();
  return Epoch(replica.label_epoch()) > forest_.view->GetEpoch();
}

bool ShardFeed::CanAdvance(const wire::WorkRequest::Slot& replica) const {
  const ForestView& view = *forest_.GetShardView();
  const Epoch epoch(replica.label_epoch());
  const Version version(replica.version());
  return version >= forest_.history.first_version() &&
         (epoch == view.GetEpoch()
              ? replica.tour_hash() == view.GetTourHash()
              : forest_.history.CanTranslate(epoch, replica.tour_hash(), version));
}

bool ShardFeed::NeedsAdvance(const wire::WorkRequest::Slot& replica, bool is_eager) const {
  return Epoch(replica.label_epoch()) < forest_.GetShardView()->GetEpoch() &&
         (is_eager || Version(replica.version()) <= forest_.history.first_version());
}

WorkOrder ShardFeed::MakeOrder(const wire::WorkRequest& request, const Attempt* attempt,
                               const TaskChooser& choose_task) {
  WorkOrder order = {.view = forest_.GetShardView()};
  const ForestView& view = *order.view;
  const Version version = view.GetVersion();
  Epoch oldest_epoch = view.GetEpoch();
  for (const wire::WorkRequest::Slot& replica : request.slots()) {
    const Task task = choose_task(replica);
    if (task == Task::kNone) continue;
    wire::WorkReply::Slot& work = *order.reply.add_slots();
    WorkOrder::SlotSources& sources = order.slot_sources.emplace_back();
    *work.mutable_from() = replica;
    if (task == Task::kReload || !CanAdvance(replica)) {
      work.set_must_reload(true);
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

  *order.reply.mutable_base() = DescribeSpliceRun(view, forest_.view->GetVersion());
  const bool is_cached = Epoch(request.cached_epoch()) == view.GetEpoch() &&
                         request.cached_tour_hash() == view.GetTourHash() &&
                         request.cached_splice_count() >= view.GetEpoch() - oldest_epoch;
  if (!is_cached && oldest_epoch < view.GetEpoch()) AddSplices(oldest_epoch, order);
  return order;
}

void ShardFeed::AddSplices(Epoch from_epoch, WorkOrder& order) const {
  order.splices = forest_.history.ListSplices(from_epoch);
  if (order.view != forest_.view) order.splices.push_back(forest_.pending->encoded->splice);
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
