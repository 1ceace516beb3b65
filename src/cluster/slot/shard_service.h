// The shard role of one node: its slot replicas, and the loop that polls a cell for their work.
#pragma once

#include <map>
#include <memory>

#include "cluster/member/member.h"
#include "cluster/slot/merge_driver.h"
#include "cluster/slot/payload_cache.h"
#include "cluster/slot/search_queue.h"
#include "cluster/slot/slot_replica.h"
#include "cluster/slot/slot_snapshot.h"
#include "rpc/critical_path.h"

namespace spantree {

class ShardService : public Member {
 public:
  ShardService(Runtime& runtime, NodeContext& context, SnapshotOrders& snapshot_orders);

 private:
  void HandleClusterMessage(const Caller& caller, wire::ClusterMessage& message) override;
  void FillReport(wire::ServiceReport& report) override;
  MemoryReserve GetMemoryReserve() const override;
  void HandleReportReply(const wire::ReportReply& reply) override;

  LabelledStore* FindStore(Slot slot) const;
  void PollCell(bool has_missed_broadcast = false);
  // The next poll waits for the results of SearchSlot, since the cell would ask for them again.
  void FinishTask();
  void RunWork(Address cell, const wire::WorkReply& work);
  // Adds the search to the memory reserve, until the next report.
  void ReserveSearchMemory(uint64_t cut_count);
  void StartSearch(Address cell, const wire::WorkReply& work,
                   const wire::WorkReply::Slot& slot_work, const Fragments& fragments);
  // Both complete and send `result`, which names the slot and the attempt.
  void SearchSlot(Address cell, wire::SlotResult result, const std::vector<Update>& updates,
                  const Fragments& fragments, const wire::MergeMembers& merge_members,
                  bool splits_result);
  void SearchFork(Address cell, wire::SlotResult result, const std::vector<Update>& updates,
                  const Fragments& fragments);
  // Returns `path`, extended by a search from `start_time` until now.
  CriticalPath RecordSearch(CriticalPath path, TimePoint start_time, const SearchResult& found);
  void SendResult(Address cell, wire::SlotResult result);

  SnapshotOrders& snapshot_orders_;
  CellSelector cells_;
  CellSelector load_sources_;
  LoadOrder load_order_;
  std::map<Slot, std::unique_ptr<SlotReplica>> replicas_;
  std::vector<Slot> slot_order_;      // The primary first, so that each slot has an early result.
  uint32_t active_slot_count_ = 0;    // As of the last report.
  uint32_t previous_slot_count_ = 0;  // As of the report before that.
  PayloadCache payloads_{runtime()};
  MergeDriver merges_{runtime()};
  SearchQueue secondary_searches_{runtime()};
  CriticalPath work_path_;      // From the last work reply to the start of RunWork.
  size_t open_task_count_ = 0;  // RunWork, and its unfinished searches.
  SpliceRun last_run_{wire::SpliceRun()};
  size_t last_result_bytes_ = 0;
  Duration mean_search_duration_{};
  uint64_t search_count_ = 0;
  uint64_t examined_count_ = 0;
  uint64_t returned_link_count_ = 0;
  uint64_t received_message_count_ = 0;
  Duration work_duration_{};
  Duration advance_duration_{};
  Duration search_duration_{};
};

}  // namespace spantree
