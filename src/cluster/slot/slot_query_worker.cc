#include "cluster/slot/slot_query_worker.h"

#include "cluster/codec/slot_query.h"
#include "cluster/codec/tour_codec.h"
#include "graph/array_codec.h"

namespace spantree {
namespace {

// The origin chooses an epoch in less time than an epoch takes, unless its replica is behind.
constexpr size_t kMaxSnapshotEpochCount = 4;

bool CanRunTask(const wire::SlotTask& task, const LabelledStore& store) {
  if (task.epoch_id().empty()) return store.version() >= Version(task.last_version());
  return task.epoch_id() == EncodeEpochId(*store.label_epoch(), store.version(), store.tour_hash());
}

wire::SlotQueryResult::Slot ReadSlot(const wire::SlotTask& task,
                                     const wire::SlotTask::Slot& slot_task,
                                     const LabelledStore& store) {
  wire::SlotQueryResult::Slot slot;
  slot.set_slot(slot_task.slot());
  slot.set_links(EncodeArray(store.links().FindLinks(DecodeArray<LinkId>(slot_task.link_ids()))));
  if (task.epoch_id().empty()) {
    store.no_ops().FillResult({Version(task.first_version()), Version(task.last_version())}, slot);
  }
  return slot;
}

std::vector<Update> MakeDeletes(std::string_view encoded_link_ids) {
  std::vector<Update> deletes;
  std::ranges::transform(DecodeArray<LinkId>(encoded_link_ids), std::back_inserter(deletes),
                         Update::MakeDelete);
  return deletes;
}

}  // namespace

void SlotQueryWorker::HandleTask(NodeId cell, wire::SlotTask task) {
  ActiveQuery& query = queries_[task.origin()];
  if (query.task.query_id() != task.query_id()) query = {};
  if (query.task.is_search() && !task.is_search()) return;  // A delayed task of the first phase.
  query.cell = cell;
  query.task = std::move(task);
  query.deadline = runtime_.GetTime() + kSlotContactTimeout;
  if (query.task.is_search()) return RequestSearches(query);
  RunLookup(query);
}

void SlotQueryWorker::RunLookups() {
  for (auto& [origin, query] : queries_) RunLookup(query);
}

void SlotQueryWorker::ExpireQueries() {
  std::erase_if(queries_,
                [this](const auto& entry) { return entry.second.deadline < runtime_.GetTime(); });
}

void SlotQueryWorker::RunLookup(ActiveQuery& query) {
  const TimePoint start_time = runtime_.GetTime();
  wire::SlotTask& task = query.task;
  wire::SlotQueryResult result;
  for (auto slot = task.slots().begin(); slot != task.slots().end();) {
    const LabelledStore* store = find_store_(slot->slot());
    if (store == nullptr || !CanRunTask(task, *store)) {
      ++slot;
      continue;
    }
    *result.add_slots() = ReadSlot(task, *slot, *store);
    if (!task.fragments().empty()) PrepareSearch(query, *slot, store->links());
    slot = task.mutable_slots()->erase(slot);
  }
  if (result.slots().empty()) return;
  query.foreground_duration += runtime_.GetTime() - start_time;
  SendResult(query, std::move(result));
}

void SlotQueryWorker::PrepareSearch(ActiveQuery& query, const wire::SlotTask::Slot& slot_task,
                                    const LinkStore& links) {
  const wire::SlotTask& task = query.task;
  if (query.epochs.empty() || query.epochs.back().epoch_id != task.epoch_id()) {
    if (query.epochs.size() == kMaxSnapshotEpochCount) query.epochs.pop_front();
    query.epochs.push_back({task.epoch_id()});
  }
  query.epochs.back().by_slot[slot_task.slot()] = std::make_shared<Search>(
      Search{task.origin(), slot_task, task.fragments(), links.TakeSearchSnapshot()});
}

void SlotQueryWorker::RequestSearches(ActiveQuery& query) {
  wire::SlotTask& task = query.task;
  std::erase_if(query.epochs, [&](const auto& epoch) { return epoch.epoch_id != task.epoch_id(); });
  for (const wire::SlotTask::Slot& slot_task : task.slots()) {
    if (query.epochs.empty() || !query.epochs.front().by_slot.contains(slot_task.slot())) {
      ReportSearch({.origin = task.origin(),
                    .slot_task = slot_task,
                    .state = wire::SlotQueryResult::NO_SNAPSHOT});
      continue;
    }
    const std::shared_ptr<Search>& search = query.epochs.front().by_slot.at(slot_task.slot());
    if (search->state == wire::SlotQueryResult::NOT_REQUESTED) {
      search->state = wire::SlotQueryResult::PENDING;
      waiting_searches_.push_back(search);
    } else {
      ReportSearch(*search);
    }
  }
  task.clear_slots();
  StartNextSearch();
}

void SlotQueryWorker::StartNextSearch() {
  std::erase_if(waiting_searches_, [](const auto& search) { return search.expired(); });
  if (waiting_searches_.empty() || std::exchange(is_searching_, true)) return;
  const std::shared_ptr<Search> search = waiting_searches_.front().lock();
  waiting_searches_.pop_front();
  runtime_.RunInBackground(
      Lane::kQuery,
      [&runtime = runtime_, search] {
        const Fragments fragments = DecodeFragments(search->fragments);
        search->certificate =
            EncodeArray(search->snapshot(MakeDeletes(search->slot_task.cut_link_ids()), fragments));
        search->fragment_count = fragments.count;
        runtime.RecordComputation(Computation::kCutSearch, fragments.count - 1);
      },
      [this, search, query_id = queries_.at(search->origin).task.query_id()] {
        is_searching_ = false;
        search->snapshot = nullptr;
        search->state = wire::SlotQueryResult::FINISHED;
        const auto query = queries_.find(search->origin);
        if (query != queries_.end() && query->second.task.is_search() &&
            query->second.task.query_id() == query_id)
          ReportSearch(*search);
        StartNextSearch();
      });
}

void SlotQueryWorker::ReportSearch(const Search& search) {
  wire::SlotQueryResult result;
  wire::SlotQueryResult::Slot& slot = *result.add_slots();
  slot.set_slot(search.slot_task.slot());
  slot.set_search_state(search.state);
  if (search.state == wire::SlotQueryResult::FINISHED) {
    result.set_certificate(search.certificate);
    result.set_fragment_count(search.fragment_count);
  }
  SendResult(queries_.at(search.origin), std::move(result));
}

void SlotQueryWorker::SendResult(const ActiveQuery& query, wire::SlotQueryResult result) {
  for (auto& slot : *result.mutable_slots()) slot.set_node(runtime_.GetAddress().node);
  result.set_origin(query.task.origin());
  result.set_query_id(query.task.query_id());
  result.set_epoch_id(query.task.epoch_id());
  result.set_foreground_microseconds(query.foreground_duration.count());
  runtime_.Send({query.cell, ServiceKind::kForest}, MakeSlotQueryResultMessage(std::move(result)));
}

}  // namespace spantree
