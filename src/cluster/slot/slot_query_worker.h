// A shard node's part in slot queries. Between two epochs it looks up links and takes snapshots.
// Searches run on the query lane, one at a time.
#pragma once

#include <deque>
#include <map>

#include "cluster/slot/labelled_store.h"

namespace spantree {

class SlotQueryWorker {
 public:
  // Returns null unless this node has loaded the slot.
  using StoreLookup = std::function<const LabelledStore*(Slot)>;

  SlotQueryWorker(Runtime& runtime, StoreLookup find_store)
      : runtime_(runtime), find_store_(std::move(find_store)) {}

  // A task of another query replaces the previous query of the same origin.
  void HandleTask(NodeId cell, wire::SlotTask task);
  // Reports the slots that have reached the epoch of a task. Call it when replicas have advanced.
  void RunLookups();
  // Releases the snapshots of abandoned queries. Call it periodically.
  void ExpireQueries();

 private:
  // While it runs, the lane owns `certificate` and `fragment_count`.
  struct Search {
    NodeId origin = 0;
    wire::SlotTask::Slot slot_task;
    std::string fragments;
    SearchSnapshot snapshot;  // Null once the search has finished.
    wire::SlotQueryResult::SearchState state = wire::SlotQueryResult::NOT_REQUESTED;
    std::string certificate;
    uint32_t fragment_count = 0;
  };
  struct EpochSearches {
    std::string epoch_id;
    std::map<Slot, std::shared_ptr<Search>> by_slot;
  };
  struct ActiveQuery {
    NodeId cell = 0;
    wire::SlotTask task;  // The latest, with only the slots that have not been reported.
    TimePoint deadline;
    std::deque<EpochSearches> epochs;  // Oldest first.
    Duration foreground_duration{};
  };

  void RunLookup(ActiveQuery& query);
  static void PrepareSearch(ActiveQuery& query, const wire::SlotTask::Slot& slot_task,
                            const LinkStore& links);
  void RequestSearches(ActiveQuery& query);
  void StartNextSearch();
  void ReportSearch(const Search& search);
  void SendResult(const ActiveQuery& query, wire::SlotQueryResult result);

  Runtime& runtime_;
  const StoreLookup find_store_;
  std::map<NodeId, ActiveQuery> queries_;  // By origin.
  std::deque<std::weak_ptr<Search>> waiting_searches_;
  bool is_searching_ = false;
};

}  // namespace spantree
