// The shard role of one node: its slot replicas, and the loop that polls a cell for their work.
#pragma once

#include <list>
#include <map>
#include <memory>

#include "cluster/member/member.h"
#include "cluster/member/step_time.h"
#include "cluster/slot/merge_driver.h"
#include "cluster/slot/payload_cache.h"
#include "cluster/slot/search_queue.h"
#include "cluster/slot/sent_results.h"
#include "cluster/slot/slot_replica.h"
#include "cluster/slot/slot_snapshot.h"
#include "rpc/critical_path.h"

namespace spantree {

class ShardService : public Member {
 public:
  ShardService(Runtime& runtime, NodeContext& context, SnapshotOrders& snapshot_orders);

 private:
  struct SlotSearch {
    const wire::WorkReply::Slot& work;
    const std::vector<Update>& updates;
    wire::SlotResult result;  // Names the slot and the attempt.
    SearchResult found;
  };

  void HandleClusterMessage(const Caller& caller, wire::ClusterMessage& message) override;
  void FillReport(wire::ServiceReport& report) override;
  MemoryReserve GetMemoryReserve() const override;
  void HandleReportReply(const wire::ReportReply& reply) override;

  LabelledStore* FindStore(Slot slot) const;
  // The index of this node among the replicas of `slot` in the map.
  std::optional<size_t> FindReplicaIndex(Slot slot) const;
  // Those replicas, with the primary moved to the start and the other slow nodes to the end.
  std::vector<NodeId> ListRankedReplicas(Slot slot) const;
  // The index of this node among them.
  std::optional<size_t> FindReplicaRank(Slot slot) const;
  void PollCell(bool has_missed_broadcast = false);
  bool HasStagedRun() const;
  bool LacksPrimarySlot() const;
  // Monitors the nodes for which this one or its slots wait, until the next work reply.
  void WatchNodes(NodeId cell, const wire::WorkReply& work);
  // Ends the merges, and the wait for a payload, that depend on a watched node which has failed.
  void AbandonFailedWaits(NodeId cell);
  // The next poll waits for the results of SearchSlots, since the cell would ask for them again.
  void FinishTask();
  void RunWork(Address cell, const wire::WorkReply& work);
  // Adds the search to the memory reserve, until the next report.
  void ReserveSearchMemory(uint64_t cut_count);
  bool AdvanceReplica(const SpliceRun& run, const wire::WorkReply::Slot& work);
  // Whether the slot at `index` is searched concurrently with the next one.
  bool JoinsNextSearch(const wire::WorkReply& work, int index, const Fragments& fragments) const;
  SlotSearch PrepareSearch(const wire::AttemptId& attempt, const wire::WorkReply::Slot& work);
  // Returns false unless another cell has had the results of `search`.
  bool ResendResults(Address cell, const SlotSearch& search);
  // These three complete and send the results.
  void SearchSlots(Address cell, std::vector<SlotSearch> searches, const Fragments& fragments,
                   bool splits_results);
  void SearchFork(Address cell, wire::SlotResult result, const std::vector<Update>& updates,
                  const Fragments& fragments);
  void MergeResult(Address cell, SlotSearch search, uint32_t fragment_count, TimePoint start_time);
  // Returns `path`, extended by a search from `start_time` until now.
  CriticalPath RecordSearch(CriticalPath path, TimePoint start_time, const SearchResult& found);
  void SendResult(Address cell, wire::SlotResult result);

  SnapshotOrders& snapshot_orders_;
  CellSelector cells_;
  CellSelector load_sources_;
  LoadOrder load_order_;
  std::map<Slot, std::unique_ptr<SlotReplica>> replicas_;
  std::vector<Slot> slot_order_;  // The primary first, so that each slot has an early result.
  std::map<Slot, NodeId> substitute_primaries_;
  uint32_t active_slot_count_ = 0;    // As of the last report.
  uint32_t previous_slot_count_ = 0;  // As of the report before that.
  PayloadCache payloads_{runtime()};
  MergeDriver merges_{runtime(), protocol()};
  SearchQueue secondary_searches_{runtime()};
  SentResults sent_results_{runtime().GetMemoryLimitBytes()};
  std::list<NodeWatch> watches_;
  std::set<NodeId> watched_primaries_;
  CriticalPath work_path_;      // From the last work reply to the start of RunWork.
  size_t open_task_count_ = 0;  // RunWork, and its unfinished searches.
  SpliceRun last_run_{wire::SpliceRun()};
  size_t last_result_bytes_ = 0;
  Duration mean_search_duration_{};
  StepTime advance_time_{wire::StepTime::ADVANCE};
  StepTime search_time_{wire::StepTime::SEARCH};
  uint64_t search_count_ = 0;
  uint64_t examined_count_ = 0;
  uint64_t returned_link_count_ = 0;
  uint64_t received_message_count_ = 0;
  Duration work_duration_{};
  Duration advance_duration_{};
  Duration search_duration_{};
};

}  // namespace spantree
