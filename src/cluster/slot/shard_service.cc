#include "cluster/slot/shard_service.h"

#include <algorithm>

#include "cluster/codec/tour_codec.h"
#include "cluster/member/stage_timer.h"
#include "cluster/topology/epoch_memory.h"
#include "cluster/topology/placement.h"
#include "cluster/topology/primary_choice.h"
#include "cluster/topology/sizing.h"
#include "graph/link_codec.h"
#include "graph/parallel_for.h"
#include "io/memory_account.h"

namespace spantree {
namespace {

constexpr Duration kIdlePollDelay = std::chrono::milliseconds(50);
// While searches and their results are below these limits, the second replica of each slot is
// eager. That doubles the node's searches and its cell's input, and shortens a hedge to one round
// trip between coordinator and cell.
constexpr size_t kMaxEagerResultBytes = 16 << 10;
constexpr Duration kMaxEagerSearchDuration = std::chrono::milliseconds(5);
constexpr int kSmoothingSearchCount = 8;
constexpr int kMergeTimeoutPerSearch = 3;

}  // namespace

ShardService::ShardService(Runtime& runtime, NodeContext& context, SnapshotOrders& snapshot_orders)
    : Member(runtime, context),
      snapshot_orders_(snapshot_orders),
      cells_(*this, CellSelector::Homes::kCells, [this] { return HasStagedRun(); }),
      // No epoch waits for a load.
      load_sources_(*this, CellSelector::Homes::kAllForests, [] { return true; }) {
  PollCell();
}

void ShardService::HandleClusterMessage(const Caller& caller, wire::ClusterMessage& message) {
  if (message.has_take_snapshots()) {
    snapshot_orders_.TakeSnapshots(std::bind_front(&ShardService::FindStore, this));
    return rpc().Reply(caller, {});
  }
  if (message.has_merge()) {
    const Slot slot(message.merge().slot());
    const bool is_primary = FindStore(slot) != nullptr && FindReplicaRank(slot) == 0;
    return merges_.HandleMessage(caller.address.node, std::move(*message.mutable_merge()),
                                 is_primary);
  }
  if (message.has_shared_payload()) {
    return payloads_.AddPayload(std::move(*message.mutable_shared_payload()));
  }
  if (message.has_shared_labels()) {
    const auto entry = replicas_.find(Slot(message.shared_labels().slot()));
    if (entry == replicas_.end()) return;
    return entry->second->ReceiveLabels(std::move(*message.mutable_shared_labels()));
  }
  if (!message.has_staging_request()) return;
  for (const auto& [slot, replica] : replicas_) replica->StageRun(message.staging_request());
}

std::optional<size_t> ShardService::FindReplicaIndex(Slot slot) const {
  return FindReplica(FindSlotReplicas(placement(), slot), node());
}

std::vector<NodeId> ShardService::ListRankedReplicas(Slot slot) const {
  const auto& assigned_nodes = FindSlotReplicas(placement(), slot).nodes();
  std::vector<NodeId> nodes(assigned_nodes.begin(), assigned_nodes.end());
  if (nodes.empty()) return {};
  const NodeId primary =
      substitute_primaries_.contains(slot) ? substitute_primaries_.at(slot) : nodes[0];
  std::ranges::stable_sort(nodes, {},
                           [&](NodeId each) { return std::pair(each != primary, IsSlow(each)); });
  return nodes;
}

std::optional<size_t> ShardService::FindReplicaRank(Slot slot) const {
  const std::vector<NodeId> nodes = ListRankedReplicas(slot);
  const auto position = std::ranges::find(nodes, node());
  return position == nodes.end() ? std::nullopt : std::optional<size_t>(position - nodes.begin());
}

void ShardService::HandleReportReply(const wire::ReportReply& reply) {
  substitute_primaries_ = ChooseSubstitutePrimaries(placement(), slow_nodes());
  previous_slot_count_ = std::exchange(active_slot_count_, slot_count());
  std::erase_if(replicas_, [&](const auto& entry) { return !FindReplicaIndex(entry.first); });
  slot_order_.clear();
  VisitAssignedSlots(placement(), [&](const wire::ReplicaSet& replicas, Slot slot) {
    if (!FindReplica(replicas, node())) return;
    slot_order_.push_back(slot);
    if (!replicas_.contains(slot)) {
      replicas_[slot] =
          std::make_unique<SlotReplica>(*this, checkpoints(), load_sources_, load_order_, slot);
    }
    replicas_[slot]->SetGraphSize(reply.link_count());
  });
  // A slow node's slot comes first; see JoinsNextSearch.
  std::ranges::stable_sort(slot_order_, {}, [&](Slot slot) {
    return std::tuple(!IsActiveSlot(placement(), slot), FindReplicaRank(slot),
                      FindReplicaIndex(slot) == 0);
  });
  cells_.ProbeHomeCell();
  load_sources_.ProbeHomeCell();
}

void ShardService::PollCell(bool has_missed_broadcast) {
  wire::Message message;
  wire::WorkRequest& request = *message.mutable_cluster()->mutable_work_request();
  for (const Slot slot : slot_order_) replicas_.at(slot)->AddState(request);
  for (wire::WorkRequest::Slot& state : *request.mutable_slots()) {
    const Slot slot(state.slot());
    // A retired slot keeps its primary for one report, by when the other nodes have the new map.
    const bool has_primary =
        IsActiveSlot(placement(), slot) || slot.count() == previous_slot_count_;
    const std::optional<size_t> rank = has_primary ? FindReplicaRank(slot) : std::nullopt;
    state.set_is_secondary(rank != 0);
    if (rank > 0) {
      const NodeId primary = ListRankedReplicas(slot).front();
      state.set_lacks_primary(
          watched_primaries_.contains(primary) &&
          (failure_monitor().IsFailed(primary) || failure_monitor().LacksPrimarySlot(primary)));
    }
    // A slow node still searches its own slot, so that the controller notices its recovery.
    state.set_is_eager(rank > 0 && (FindReplicaIndex(slot) == 0 ||
                                    (rank == 1 && last_result_bytes_ < kMaxEagerResultBytes &&
                                     mean_search_duration_ < kMaxEagerSearchDuration)));
    if (const wire::AttemptId* attempt = secondary_searches_.FindAttempt(slot)) {
      *state.mutable_searched_attempt() = *attempt;
    }
  }
  failure_monitor().SetLacksPrimarySlot(LacksPrimarySlot());
  request.set_has_missed_broadcast(has_missed_broadcast);
  request.set_cached_splice_count(last_run_.splices.size());
  request.set_cached_epoch(last_run_.epoch.value);
  request.set_cached_tour_hash(last_run_.tour_hash);
  if (request.slots().empty()) return runtime().Schedule(kIdlePollDelay, [this] { PollCell(); });

  cells_.Call(std::move(message), [this](Result<CellReply> reply) {
    if (!reply) return PollCell();
    WatchNodes(reply->cell.node, reply->message.cluster().work_reply());
    work_path_ = CriticalPath(runtime().GetTime());
    const auto run_work = [this, cell = reply->cell](const wire::WorkReply* work) {
      if (work == nullptr) return PollCell(/*has_missed_broadcast=*/true);
      ++open_task_count_;
      work_path_.EndStage(PathStage::kBroadcastWait, runtime().GetTime());
      RunWork(cell, *work);
      AbandonFailedWaits(cell.node);
      FinishTask();
    };
    payloads_.CompleteWork(std::move(*reply->message.mutable_cluster()->mutable_work_reply()),
                           run_work);
  });
}

// A cell that refuses may be about to finish that run, of which a faster cell has dropped a part.
bool ShardService::HasStagedRun() const {
  return std::ranges::any_of(replicas_,
                             [](const auto& entry) { return entry.second->HasStagedRun(); });
}

// The replicas are created after the first report.
bool ShardService::LacksPrimarySlot() const {
  return active_slot_count_ == 0 || std::ranges::any_of(slot_order_, [this](Slot slot) {
           return FindStore(slot) == nullptr && IsActiveSlot(placement(), slot) &&
                  FindReplicaRank(slot) == 0;
         });
}

void ShardService::WatchNodes(NodeId cell, const wire::WorkReply& work) {
  // A node's silence counts only while it is watched, so the new watches overlap the old ones.
  const std::list<NodeWatch> old_watches = std::exchange(watches_, {});
  watched_primaries_.clear();
  if (!work.is_long_epoch_pending()) return;
  const Task abandon_waits = [this, cell] { AbandonFailedWaits(cell); };
  watches_.emplace_back(failure_monitor(), cell, runtime(), abandon_waits);
  for (const wire::WorkReply::Slot& slot_work : work.slots()) {
    for (const NodeId member : slot_work.merge_members().nodes()) {
      watches_.emplace_back(failure_monitor(), member, runtime(), abandon_waits);
    }
  }
  for (const Slot slot : slot_order_) {
    const std::vector<NodeId> replicas = ListRankedReplicas(slot);
    if (replicas.empty() || !watched_primaries_.insert(replicas.front()).second) continue;
    watches_.emplace_back(failure_monitor(), replicas.front());
  }
}

void ShardService::AbandonFailedWaits(NodeId cell) {
  for (const NodeWatch& watch : watches_) {
    if (!watch.HasFailed()) continue;
    // The cell may have sent the work, or a payload, to only some of its shards.
    merges_.AbandonMerges(watch.node() == cell ? std::nullopt : std::optional(watch.node()));
    if (watch.node() == cell) payloads_.AbandonWork();
  }
}

LabelledStore* ShardService::FindStore(Slot slot) const {
  const auto entry = replicas_.find(slot);
  return entry == replicas_.end() ? nullptr : entry->second->store();
}

void ShardService::FinishTask() {
  if (--open_task_count_ == 0) PollCell();
}

void ShardService::RunWork(Address cell, const wire::WorkReply& work) {
  const StageTimer work_timer(runtime(), work_duration_);
  ++received_message_count_;
  sent_results_.DropResultsBefore(Epoch(work.base().epoch()));
  SpliceRun run(work.base());
  if (run.splices.empty() && run.epoch == last_run_.epoch && run.tour_hash == last_run_.tour_hash) {
    run.splices = std::move(last_run_.splices);
  }
  if (work.has_attempt()) ReserveSearchMemory(DecodeCutCount(work.fragments()));
  const Fragments fragments = work.has_attempt() ? DecodeFragments(work.fragments()) : Fragments();

  std::vector<SlotSearch> searches;
  for (int index = 0; index < work.slots_size(); ++index) {
    const wire::WorkReply::Slot& slot_work = work.slots(index);
    if (AdvanceReplica(run, slot_work) && slot_work.has_attempt_updates()) {
      SlotSearch search = PrepareSearch(work.attempt(), slot_work);
      if (!ResendResults(cell, search)) searches.push_back(std::move(search));
    }
    if (searches.empty() || (searches.size() == 1 && JoinsNextSearch(work, index, fragments)))
      continue;
    SearchSlots(cell, std::exchange(searches, {}), fragments, work.splits_results());
  }
  last_run_ = std::move(run);
}

bool ShardService::AdvanceReplica(const SpliceRun& run, const wire::WorkReply::Slot& work) {
  const auto entry = replicas_.find(Slot(work.from().slot()));
  const TimePoint start_time = runtime().GetTime();
  if (entry == replicas_.end() || !entry->second->Advance(run, work)) return false;
  const TimePoint end_time = runtime().GetTime();
  advance_duration_ += end_time - start_time;
  if (Epoch(work.from().label_epoch()) < run.epoch)
    advance_time_.AddSample(end_time - start_time, end_time);
  return true;
}

// A primary in place of a slow node's would otherwise double this node's time in every epoch.
bool ShardService::JoinsNextSearch(const wire::WorkReply& work, int index,
                                   const Fragments& fragments) const {
  return index + 1 < work.slots_size() && !work.slots(index + 1).from().is_secondary() &&
         FindReplicaIndex(Slot(work.slots(index).from().slot())) != 0 &&
         fragments.count <= kMaxConcurrentSearchCutCount && secondary_searches_.IsEmpty();
}

// This thread measures nothing during the search, so the node must release its free pages before.
void ShardService::ReserveSearchMemory(uint64_t cut_count) {
  if (cut_count <= kUpdatesPerBatch) return;
  MemoryAccount& account = *runtime().GetMemoryAccount();
  account.SetPeakArrayBytes(
      ServiceKind::kShard,
      GetMemoryReserve().peak_array_bytes + ComputeSearchBytes(cut_count, cut_count / slot_count(),
                                                               cut_count, GetComputeThreadCount()));
  account.MeasureRequiredBytes(account.limit_bytes());
}

ShardService::SlotSearch ShardService::PrepareSearch(const wire::AttemptId& attempt,
                                                     const wire::WorkReply::Slot& work) {
  SlotReplica& replica = *replicas_.at(Slot(work.from().slot()));
  SlotSearch search{work, replica.StartAttempt(work.attempt_updates(), Version(attempt.version()))};
  *search.result.mutable_attempt() = attempt;
  search.result.set_slot(work.from().slot());
  search.result.set_is_from_secondary(work.from().is_secondary());
  return search;
}

bool ShardService::ResendResults(Address cell, const SlotSearch& search) {
  // The other members of a merge wait for this one's search.
  if (search.work.has_merge_members() || search.result.is_from_secondary()) return false;
  std::vector<wire::SlotResult> results = sent_results_.TakeResults(search.result, cell.node);
  for (wire::SlotResult& result : results) {
    result.clear_path();
    SendResult(cell, std::move(result));
  }
  return !results.empty();
}

void ShardService::SearchFork(Address cell, wire::SlotResult result,
                              const std::vector<Update>& updates, const Fragments& fragments) {
  const Slot slot(result.slot());
  const auto output = std::make_shared<std::pair<wire::SlotResult, SearchResult>>(std::move(result),
                                                                                  SearchResult());
  auto search = [&runtime = runtime(), links = std::shared_ptr(FindStore(slot)->links().Fork()),
                 updates, fragments, mode = options().search_mode, output] {
    auto& [result, found] = *output;
    runtime.RecordComputation(Computation::kCutSearch, fragments.count - 1);
    found = links->Search(updates, fragments, mode);
    result.set_changed_links(EncodeList(found.changed_links));
    result.set_certificate(EncodeList(links->LabelCertificate(found.certificate)));
  };
  auto send_links = [this, cell, slot, output, path = work_path_,
                     start_time = runtime().GetTime()] {
    auto& [result, found] = *output;
    if (LabelledStore* store = FindStore(slot)) store->links().RecordSearch(found);
    returned_link_count_ += found.certificate.size();
    RecordSearch(path, start_time, found).Encode(*result.mutable_path());
    SendResult(cell, std::move(result));
  };
  secondary_searches_.AddSearch(slot, output->first.attempt(),
                                {std::move(search), std::move(send_links)});
}

CriticalPath ShardService::RecordSearch(CriticalPath path, TimePoint start_time,
                                        const SearchResult& found) {
  const Duration duration = runtime().GetTime() - start_time;
  search_duration_ += duration;
  mean_search_duration_ += (duration - mean_search_duration_) / kSmoothingSearchCount;
  ++search_count_;
  examined_count_ += found.examined_count;
  path.EndStage(PathStage::kAdvance, start_time);
  path.EndStage(PathStage::kSearch, start_time + duration);
  return path;
}

void ShardService::SearchSlots(Address cell, std::vector<SlotSearch> searches,
                               const Fragments& fragments, bool splits_results) {
  SlotSearch& first = searches.front();
  const Slot first_slot(first.result.slot());
  const bool is_secondary = first.result.is_from_secondary();
  // The search of a node's own slot is comparable between nodes, also on one that is slow.
  const bool is_measured = searches.size() == 1 && FindReplicaIndex(first_slot) == 0;
  if (is_secondary && searches.size() == 1 && !is_measured && !first.work.has_merge_members() &&
      !FindStore(first_slot)->links().IsEager() &&
      fragments.count <= kMaxConcurrentSearchCutCount) {
    return SearchFork(cell, std::move(first.result), first.updates, fragments);
  }
  ChangedLinksSink sink;  // Only this thread may send.
  if (splits_results && searches.size() == 1 && !is_secondary && fragments.count > 1) {
    first.result.set_part(wire::SlotResult::CERTIFICATE);
    sink = [&](const std::vector<Link>& changed_links) {
      wire::SlotResult first_part = first.result;
      first_part.set_part(wire::SlotResult::CHANGED_LINKS);
      first_part.set_changed_links(EncodeList(changed_links));
      SendResult(cell, std::move(first_part));
    };
  }

  const TimePoint start_time = runtime().GetTime();
  runtime().RecordComputation(Computation::kCutSearch, fragments.count - 1);
  RunInParallel(searches.size(), [&](size_t index) {
    SlotSearch& search = searches[index];
    search.found = FindStore(Slot(search.result.slot()))
                       ->links()
                       .Search(search.updates, fragments, options().search_mode, sink);
    search.result.set_changed_links(EncodeList(search.found.changed_links));
  });
  const TimePoint end_time = runtime().GetTime();
  if (is_measured) search_time_.AddSample(end_time - start_time, end_time);
  for (SlotSearch& search : searches)
    MergeResult(cell, std::move(search), fragments.count, start_time);
}

void ShardService::MergeResult(Address cell, SlotSearch search, uint32_t fragment_count,
                               TimePoint start_time) {
  const Slot slot(search.result.slot());
  const wire::AttemptId attempt = search.result.attempt();
  const Duration duration = runtime().GetTime() - start_time;
  CriticalPath path = RecordSearch(work_path_, start_time, search.found);

  ++open_task_count_;
  auto send_links = [this, cell, path, result = std::move(search.result)](
                        const std::vector<CrossingLink>& links) mutable {
    // The replica may have been dropped, or even loaded again, during the merge.
    const LabelledStore* store = FindStore(Slot(result.slot()));
    if (store != nullptr && store->version() == Version(result.attempt().base_version()) &&
        store->tour_hash() == result.attempt().tour_hash() &&
        store->label_epoch() == Epoch(result.attempt().base_epoch())) {
      returned_link_count_ += links.size();
      result.set_certificate(EncodeList(store->links().LabelCertificate(links)));
      path.EndStage(PathStage::kShardMerge, runtime().GetTime());
      path.Encode(*result.mutable_path());
      SendResult(cell, std::move(result));
    }
    FinishTask();
  };
  merges_.MergeCertificate(attempt, search.work.merge_members(), slot, fragment_count,
                           std::move(search.found.certificate),
                           timeouts().GetMinMergeTimeout() + kMergeTimeoutPerSearch * duration,
                           std::move(send_links));
}

void ShardService::SendResult(Address cell, wire::SlotResult result) {
  if (!result.is_from_secondary()) sent_results_.AddResult(result, cell.node);
  wire::Message message;
  *message.mutable_cluster()->mutable_slot_result() = std::move(result);
  last_result_bytes_ = message.ByteSizeLong();
  runtime().Send(cell, std::move(message));
}

// One slot at a time is rebuilt.
MemoryReserve ShardService::GetMemoryReserve() const {
  MemoryReserve reserve;
  uint64_t max_link_count = 0;
  uint64_t max_loaded_count = 0;
  uint64_t staged_count = 0;
  for (const auto& [slot, replica] : replicas_) {
    const uint64_t link_count = replica->GetReservedLinkCount();
    max_link_count = std::max(max_link_count, link_count);
    reserve.peak_array_bytes += link_count * kArrayBytesPerLink;
    // Staged puts are large arrays too, which would otherwise count toward the other reserves.
    const uint64_t put_count = replica->GetStagedPutCount();
    reserve.peak_array_bytes += put_count * sizeof(Link);
    staged_count += put_count;
    max_loaded_count = std::max(max_loaded_count, link_count + put_count);
  }
  // While they are loaded, or else afterwards, which is more on a node with one or two slots.
  reserve.staged_bytes =
      std::max(staged_count * (kMemoryBytesPerLink - sizeof(Link)),
               staged_count * (kArrayBytesPerLink - sizeof(Link)) +
                   (max_loaded_count - max_link_count) * kCompactionBytesPerLink);
  reserve.peak_array_bytes += max_link_count * kCompactionBytesPerLink;
  // The epoch reserve of a forest replica covers the slots of its node too.
  if (!FindReplica(placement().forest(), node())) {
    reserve.peak_array_bytes +=
        GetEpochReserveBytes(ServiceKind::kShard, runtime().GetMemoryLimitBytes());
  }
  return reserve;
}

void ShardService::FillReport(wire::ServiceReport& report) {
  uint64_t link_count = 0;
  std::optional<Version> min_version;
  for (const auto& [slot, replica] : replicas_) {
    replica->FillReport(*report.add_replicas());
    link_count += replica->GetLinkCount();
    const Version version = replica->store() != nullptr ? replica->store()->version() : Version(0);
    min_version = std::min(min_version.value_or(version), version);
  }
  auto& metrics = *report.mutable_metrics();
  AddMetric(metrics, "slots", replicas_.size());
  if (min_version) AddMetric(metrics, "version", min_version->value);
  AddMetric(metrics, "links", link_count);
  AddMetric(metrics, "searches_total", search_count_);
  AddMetric(metrics, "examined_links_total", examined_count_);
  AddMetric(metrics, "returned_links_total", returned_link_count_);
  AddMetric(metrics, "received_messages_total", received_message_count_);
  AddMetric(metrics, "advance_microseconds_total", advance_duration_.count());
  AddMetric(metrics, "search_microseconds_total", search_duration_.count());
  AddMetric(metrics, "work_microseconds_total", work_duration_.count());
  advance_time_.FillReport(runtime().GetTime(), report);
  search_time_.FillReport(runtime().GetTime(), report);
  payloads_.FillReport(report);
  merges_.FillReport(report);
}

}  // namespace spantree
