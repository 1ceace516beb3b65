#include "cluster/reads/slot_query_relay.h"

#include "cluster/codec/tour_codec.h"
#include "cluster/member/stage_timer.h"

namespace spantree {
namespace {

// A result waits this long for those of the cell's other shards.
constexpr Duration kForwardingDelay = std::chrono::milliseconds(2);
constexpr Duration kPeerTimeout = std::chrono::seconds(2);
// Below the leader's report timeout, so that it does not prolong the detection of a dead shard.
constexpr Duration kMaxReportedPollAge = std::chrono::seconds(1);

void ExpirePeers(std::map<NodeId, TimePoint>& contact_times, TimePoint now) {
  std::erase_if(contact_times,
                [&](const auto& entry) { return now - entry.second > kPeerTimeout; });
}

}  // namespace

void SlotQueryRelay::FillReport(wire::ServiceReport& report) const {
  const TimePoint now = member_.runtime().GetTime();
  for (const auto& [shard, poll_time] : poll_times_) {
    if (now - poll_time < kMaxReportedPollAge) report.add_polling_shards(shard);
  }
}

void SlotQueryRelay::HandleQuery(NodeId origin, wire::SlotQuery query) {
  ActiveQuery& active = queries_[origin];
  const bool is_known = active.query.id() == query.id();
  const bool is_cancellation = query.link_ids().empty() && query.last_version() == 0;
  if (is_cancellation) {
    if (is_known || active.query.id() == 0) queries_.erase(origin);
    return;
  }
  if (!is_known) active = {};
  active.query = std::move(query);
  query_times_[origin] = member_.runtime().GetTime();
  active.deadline = query_times_[origin] + kSlotContactTimeout;
  ExpirePeers(poll_times_, query_times_[origin]);
  if (!active.query.searches().empty()) return SendSearchTasks(origin, active);
  SendLookupTasks(origin, active);
  advance_shards_();
}

void SlotQueryRelay::HandleProgress() {
  std::erase_if(queries_, [this](const auto& entry) {
    return entry.second.deadline < member_.runtime().GetTime();
  });
  bool has_lookup = false;
  for (auto& [origin, active] : queries_) {
    if (!active.query.searches().empty()) continue;
    has_lookup = true;
    if (active.epoch_id != GetEpochId(active.query, *replica_.view()))
      SendLookupTasks(origin, active);
  }
  // Deferred, because an attempt that starts now advances the shards without another round trip.
  if (has_lookup) member_.runtime().Schedule(Duration(0), lifetime_.Guard(advance_shards_));
}

void SlotQueryRelay::SendLookupTasks(NodeId origin, ActiveQuery& active) {
  const wire::SlotQuery& query = active.query;
  active.epoch_id = GetEpochId(query, *replica_.view());
  if (poll_times_.empty()) return;

  const StageTimer timer(member_.runtime(), active.planning_duration);
  const SlotQueryPlan plan(query, replica_.view(), member_.slot_count());
  wire::SlotTask common;
  common.set_first_version(query.first_version());
  common.set_last_version(query.last_version());
  const EpochCuts& cuts = plan.analysis.cuts();
  if (!cuts.links.empty()) common.set_fragments(EncodeFragments(cuts.fragments));

  std::map<NodeId, wire::SlotTask> tasks;
  for (const auto& [slot, slot_task] : plan.tasks) {
    for (const NodeId shard : member_.placement().slots(static_cast<int>(slot)).nodes()) {
      if (poll_times_.contains(shard)) {
        *tasks.try_emplace(shard, common).first->second.add_slots() = slot_task;
      }
      if (!std::ranges::binary_search(query.hedged_slots(), slot)) break;
    }
  }
  SendTasks(origin, active, std::move(tasks));
}

void SlotQueryRelay::SendSearchTasks(NodeId origin, ActiveQuery& active) {
  active.epoch_id = active.query.search_epoch_id();
  std::map<NodeId, wire::SlotTask> tasks;
  for (const wire::SlotQuery::Search& search : active.query.searches()) {
    if (!poll_times_.contains(search.node())) continue;
    tasks[search.node()].set_is_search(true);
    tasks[search.node()].add_slots()->set_slot(search.slot());
  }
  SendTasks(origin, active, std::move(tasks));
}

void SlotQueryRelay::SendTasks(NodeId origin, ActiveQuery& active,
                               std::map<NodeId, wire::SlotTask> tasks_by_shard) {
  active.awaited_slot_count = 0;
  for (auto& [shard, task] : tasks_by_shard) {
    active.awaited_slot_count += task.slots_size();
    task.set_origin(origin);
    task.set_query_id(active.query.id());
    task.set_epoch_id(active.epoch_id);
    wire::Message message;
    *message.mutable_cluster()->mutable_slot_task() = std::move(task);
    member_.runtime().Send({shard, ServiceKind::kShard}, std::move(message));
  }
}

void SlotQueryRelay::HandleShardResult(const wire::SlotQueryResult& result) {
  const NodeId origin = result.origin();
  const auto entry = queries_.find(origin);
  if (entry == queries_.end() || entry->second.query.id() != result.query_id()) return;
  ActiveQuery& active = entry->second;
  if (active.unsent_result && active.unsent_result->epoch_id() != result.epoch_id()) {
    ForwardResult(origin);
  }
  if (!active.unsent_result) {
    active.unsent_result.emplace();
    member_.runtime().Schedule(kForwardingDelay,
                               lifetime_.Guard([this, origin] { ForwardResult(origin); }));
  }
  MergeSlotQueryResults(result, *active.unsent_result);
  if (result.epoch_id() == active.epoch_id) active.awaited_slot_count -= result.slots_size();
  if (active.awaited_slot_count <= 0) ForwardResult(origin);
}

void SlotQueryRelay::ForwardResult(NodeId origin) {
  const auto entry = queries_.find(origin);
  if (entry == queries_.end() || !entry->second.unsent_result) return;
  wire::SlotQueryResult result = *std::exchange(entry->second.unsent_result, std::nullopt);
  // An origin pauses in proportion to this time, so all origins together keep to one share.
  ExpirePeers(query_times_, member_.runtime().GetTime());
  result.set_foreground_microseconds(
      (result.foreground_microseconds() + entry->second.planning_duration.count()) *
      query_times_.size());
  member_.rpc().Send({origin, ServiceKind::kForest}, MakeSlotQueryResultMessage(std::move(result)));
}

}  // namespace spantree
