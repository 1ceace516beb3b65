#include "cluster/epoch/shard_feed.h"

#include <algorithm>

namespace spantree {
namespace {

<<<<<<< HEAD
// The current attempt, the last epoch, and the range of one lagging shard.
constexpr size_t kMaxPartitionCount = 3;
// The slower replicas of a slot are normally this far behind.
constexpr uint64_t kNormalEpochLag = 2;
// A reply with this many updates is small, even if max_epoch_updates is smaller.
constexpr uint64_t kMinUpdateLimit = 2000;
// Ids are hashed to slots, so a sample of this size misses a slot with probability e^-16.
constexpr size_t kSampledLinksPerSlot = 16;

std::optional<LinkId> FindTreeLink(const ForestView& view, Slot slot, uint32_t slot_count) {
  std::vector<Link> links;
  view.ReadLinks(/*cursor=*/0, kSampledLinksPerSlot * slot_count, links);
  for (const Link& link : links) {
    if (GetSlot(link.id, slot_count) == slot) return link.id;
  }
  return std::nullopt;
}
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
// The current attempt, the last epoch, and the range of one lagging shard.
constexpr size_t kMaxPartitionCount = 3;
=======
// The current attempt, the last epoch, and the ranges of two lagging shards.
constexpr size_t kMaxPartitionCount = 4;
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)

}  // namespace

bool ShardFeed::IsAhead(const wire::WorkRequest::Slot& replica) const {
  const ForestView& view = *forest_.GetShardView();
  // A competing delta can lead to the same tour at a higher version. The start of a restore raises
  // the version without an epoch.
  if (CanAdvance(replica)) return Version(replica.version()) > view.GetVersion();
  return Epoch(replica.label_epoch()) > forest_.view->GetEpoch();
}

<<<<<<< HEAD
bool ShardFeed::ExceedsUpdateLimit(const wire::WorkRequest& request) const {
  uint64_t lag_sum = 0;
  for (const wire::WorkRequest::Slot& state : request.slots()) {
    const Version version(state.version());
    if (!IsAhead(state) && version >= replica_.history().first_retained_version()) {
      lag_sum += replica_.view()->GetVersion() - version;
    }
  }
  // The hash gives each slot an equal share of the updates.
  return lag_sum / slot_count_ > std::max(kNormalEpochLag * max_epoch_updates_, kMinUpdateLimit);
}

bool ShardFeed::NeedsSearch(const wire::WorkRequest& request, const Attempt* attempt) const {
  return attempt != nullptr && std::ranges::any_of(request.slots(), [&](const auto& state) {
           return !IsAhead(state) && attempt->NeedsSearch(state);
         });
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
bool ShardFeed::NeedsSearch(const wire::WorkRequest& request, const Attempt* attempt) const {
  return attempt != nullptr && std::ranges::any_of(request.slots(), [&](const auto& state) {
           return !IsAhead(state) && attempt->NeedsSearch(state);
         });
=======
bool ShardFeed::CanAdvance(const wire::WorkRequest::Slot& replica) const {
  const ForestView& view = *forest_.GetShardView();
  const Epoch epoch(replica.label_epoch());
  const Version version(replica.version());
  return version >= forest_.history.first_version() &&
         (epoch == view.GetEpoch()
              ? replica.tour_hash() == view.GetTourHash()
              : forest_.history.CanTranslate(epoch, replica.tour_hash(), version));
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

<<<<<<< HEAD
bool ShardFeed::NeedsAdvance(const wire::WorkRequest& request, bool is_eager) const {
  return std::ranges::any_of(request.slots(), [&](const auto& state) {
    return Epoch(state.label_epoch()) < replica_.view()->GetEpoch() &&
           (is_eager || Version(state.version()) <= replica_.history().first_retained_version());
  });
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
bool ShardFeed::NeedsAdvance(const wire::WorkRequest& request, bool is_eager) const {
  return std::ranges::any_of(request.slots(), [&](const auto& state) {
    return Epoch(state.label_epoch()) < replica_.view()->GetEpoch() &&
           (is_eager || Version(state.version()) <= replica_.history().first_version());
  });
=======
bool ShardFeed::NeedsAdvance(const wire::WorkRequest::Slot& replica, bool is_eager) const {
  return Epoch(replica.label_epoch()) < forest_.GetShardView()->GetEpoch() &&
         (is_eager || Version(replica.version()) <= forest_.history.first_version());
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

WorkOrder ShardFeed::MakeOrder(const wire::WorkRequest& request, const Attempt* attempt,
                               const TaskChooser& choose_task) {
  WorkOrder order = {.view = forest_.GetShardView()};
  const ForestView& view = *order.view;
  const Version version = view.GetVersion();
  Epoch oldest_epoch = view.GetEpoch();
<<<<<<< HEAD
  bool needs_search = false;
  const bool exceeds_update_limit = ExceedsUpdateLimit(request);

  for (const wire::WorkRequest::Slot& state : request.slots()) {
    if (IsAhead(state)) continue;
    wire::WorkReply::Slot& work = *reply.add_slots();
    *work.mutable_from() = state;
    const Version from_version(state.version());
    const Epoch label_epoch(state.label_epoch());
    const bool is_lagging = view.GetEpoch() - label_epoch > kNormalEpochLag;
    if (from_version < history.first_retained_version() ||
        !history.CanTranslate(label_epoch, state.tour_hash()) ||
        (is_lagging && history.ExceedsSpliceLimit(label_epoch))) {
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  bool needs_search = false;

  for (const wire::WorkRequest::Slot& state : request.slots()) {
    if (IsAhead(state)) continue;
    wire::WorkReply::Slot& work = *reply.add_slots();
    *work.mutable_from() = state;
    const Version from_version(state.version());
    if (from_version < history.first_version() ||
        !history.CanTranslate(Epoch(state.label_epoch()), state.tour_hash())) {
=======
  for (const wire::WorkRequest::Slot& replica : request.slots()) {
    const Task task = choose_task(replica);
    if (task == Task::kNone) continue;
    wire::WorkReply::Slot& work = *order.reply.add_slots();
    WorkOrder::SlotSources& sources = order.slot_sources.emplace_back();
    *work.mutable_from() = replica;
    if (task == Task::kReload || !CanAdvance(replica)) {
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
      work.set_must_reload(true);
      continue;
    }
<<<<<<< HEAD
    if (is_lagging && exceeds_update_limit) {
      work.set_must_read_log(true);
      continue;
    }
    oldest_epoch = std::min(oldest_epoch, label_epoch);
    if (from_version < version) {
      const SlotUpdates& committed = GetSlotUpdates(state.slot(), from_version, version);
      if (state.attempt_version() != version.value) {
        work.set_committed_updates(committed.encoded_updates);
      }
      const StageTimer timer(runtime_, label_duration_);
      work.set_labels(EncodeArray(view.GetPositions(committed.put_sites)));
    } else {
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
    oldest_epoch = std::min(oldest_epoch, Epoch(state.label_epoch()));
    if (from_version < version) {
      const SlotUpdates& committed = GetSlotUpdates(state.slot(), from_version, version);
      if (state.attempt_version() != version.value) {
        work.set_committed_updates(committed.encoded_updates);
      }
      const StageTimer timer(runtime_, label_duration_);
      work.set_labels(EncodeArray(view.GetPositions(committed.put_sites)));
    } else {
=======
    oldest_epoch = std::min(oldest_epoch, Epoch(replica.label_epoch()));
    const Version from_version(replica.version());
    if (from_version < version) sources.base_updates = GetPartition(from_version, version);
    if (from_version == version || replica.attempt_version() != version.value) {
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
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

<<<<<<< HEAD
const ShardFeed::SlotUpdates& ShardFeed::GetSlotUpdates(Slot slot, Version from_version,
                                                        Version version) {
  for (const Partition& partition : recent_partitions_) {
    if (partition.from_version == from_version && partition.version == version) {
      return partition.slots[slot];
    }
  }
  AddPartition(from_version, version, replica_.history().GetUpdates(from_version, version));
  return recent_partitions_.back().slots[slot];
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
const ShardFeed::SlotUpdates& ShardFeed::GetSlotUpdates(Slot slot, Version from_version,
                                                        Version version) {
  for (const Partition& partition : recent_partitions_) {
    if (partition.from_version == from_version && partition.version == version) {
      return partition.slots[slot];
    }
  }
  AddPartition(from_version, replica_.history().GetUpdates(from_version, version));
  return recent_partitions_.back().slots[slot];
=======
void ShardFeed::AddSplices(Epoch from_epoch, WorkOrder& order) const {
  order.splices = forest_.history.ListSplices(from_epoch);
  if (order.view != forest_.view) order.splices.push_back(forest_.pending->encoded->splice);
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

<<<<<<< HEAD
void ShardFeed::AddPartition(Version from_version, Version version,
                             std::span<const Update> updates) {
  const StageTimer timer(runtime_, route_duration_);
  // The oldest partition's buffers are reused, which saves their growth and their page faults.
  std::vector<SlotUpdates> slots(slot_count_);
  if (recent_partitions_.size() == kMaxPartitionCount) {
    slots = std::move(recent_partitions_.front().slots);
    recent_partitions_.pop_front();
  }
  for (SlotUpdates& target : slots) {
    target.encoded_updates.clear();
    target.put_sites.clear();
  }
  for (const Update& update : updates) {
    SlotUpdates& target = slots[GetSlot(update.link.id, slot_count_)];
    AppendEncodedUpdate(update, target.encoded_updates);
    AppendPutSites(update, target.put_sites);
  }
  recent_partitions_.push_back({from_version, version, std::move(slots)});
}

Result<wire::LabelReply> ShardFeed::GetLabels(const wire::LabelRequest& request) const {
  const ForestView& view = *replica_.view();
  const EpochHistory& history = replica_.history();
  const Epoch label_epoch =
      request.has_label_epoch() ? Epoch(request.label_epoch()) : view.GetEpoch();
  if (label_epoch > view.GetEpoch() || Version(request.min_version()) > view.GetVersion()) {
    return Error{wire::UNAVAILABLE, fmt::format("the forest is at epoch {}", view.GetEpoch())};
  }
  if (request.has_label_epoch() && !history.CanTranslate(label_epoch, request.tour_hash())) {
    return Error{wire::HISTORY_TRUNCATED, fmt::format("no splices from epoch {}", label_epoch)};
  }
  wire::LabelReply reply;
  history.FillSpliceRun(label_epoch, *reply.mutable_committed());
  reply.set_labels(EncodeArray(view.GetPositions(DecodeArray<SiteId>(request.sites()))));
  reply.set_history_version(history.first_retained_version().value);
  if (request.has_tree_link_slot()) {
    const std::optional<LinkId> link_id = FindTreeLink(view, request.tree_link_slot(), slot_count_);
    if (link_id) reply.set_tree_link_id(link_id->value);
  }
  return reply;
}

void ShardFeed::FillReport(wire::ServiceReport& report) const {
  AddMetric(*report.mutable_metrics(), "route_microseconds_total", route_duration_.count());
  AddMetric(*report.mutable_metrics(), "label_microseconds_total", label_duration_.count());
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
void ShardFeed::AddPartition(Version from_version, std::span<const Update> updates) {
  const StageTimer timer(runtime_, route_duration_);
  // The oldest partition's buffers are reused, which saves their growth and their page faults.
  std::vector<SlotUpdates> slots(slot_count_);
  if (recent_partitions_.size() == kMaxPartitionCount) {
    slots = std::move(recent_partitions_.front().slots);
    recent_partitions_.pop_front();
  }
  for (SlotUpdates& target : slots) {
    target.encoded_updates.clear();
    target.put_sites.clear();
  }
  for (const Update& update : updates) {
    SlotUpdates& target = slots[GetSlot(update.link.id, slot_count_)];
    AppendEncodedUpdate(update, target.encoded_updates);
    AppendPutSites(update, target.put_sites);
  }
  recent_partitions_.push_back({from_version, from_version + updates.size(), std::move(slots)});
}

Result<wire::LabelReply> ShardFeed::GetLabels(const wire::LabelRequest& request) const {
  const ForestView& view = *replica_.view();
  const EpochHistory& history = replica_.history();
  const Epoch label_epoch =
      request.has_label_epoch() ? Epoch(request.label_epoch()) : view.GetEpoch();
  if (label_epoch > view.GetEpoch() || Version(request.min_version()) > view.GetVersion()) {
    return Error{wire::UNAVAILABLE, fmt::format("the forest is at epoch {}", view.GetEpoch())};
  }
  if (request.has_label_epoch() && !history.CanTranslate(label_epoch, request.tour_hash())) {
    return Error{wire::HISTORY_TRUNCATED, fmt::format("no splices from epoch {}", label_epoch)};
  }
  wire::LabelReply reply;
  history.FillSpliceRun(label_epoch, *reply.mutable_committed());
  reply.set_labels(EncodeArray(view.GetPositions(DecodeArray<SiteId>(request.sites()))));
  reply.set_history_version(history.first_version().value);
  return reply;
}

void ShardFeed::FillReport(wire::ServiceReport& report) const {
  AddMetric(*report.mutable_metrics(), "route_microseconds_total", route_duration_.count());
  AddMetric(*report.mutable_metrics(), "label_microseconds_total", label_duration_.count());
=======
std::shared_ptr<UpdatePartition> ShardFeed::GetPartition(Version from_version, Version version) {
  const std::pair bounds(from_version, version);
  const auto cached = std::ranges::find(recent_partitions_, bounds, &CachedPartition::bounds);
  if (cached != recent_partitions_.end()) return cached->partition;
  if (recent_partitions_.size() == kMaxPartitionCount) recent_partitions_.pop_front();
  recent_partitions_.push_back({bounds, std::make_shared<UpdatePartition>(
                                            forest_.history.GetUpdates(from_version, version))});
  return recent_partitions_.back().partition;
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

}  // namespace spantree
