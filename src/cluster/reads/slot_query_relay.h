// A cell's part in slot queries: it passes each active query to the shards that poll it, in the
// first phase once per epoch, and merges their results. An origin has at most one active query.
#pragma once

#include "cluster/codec/slot_query.h"
#include "cluster/epoch/forest_replica.h"

namespace spantree {

class SlotQueryRelay {
 public:
  // `advance_shards` brings idle shards to the replica's epoch.
  SlotQueryRelay(Member& member, const ForestReplica& replica, Task advance_shards)
      : member_(member), replica_(replica), advance_shards_(std::move(advance_shards)) {}

  void RecordPoll(NodeId shard) { poll_times_[shard] = member_.runtime().GetTime(); }
  void FillReport(wire::ServiceReport& report) const;
  void HandleQuery(NodeId origin, wire::SlotQuery query);
  void HandleShardResult(const wire::SlotQueryResult& result);
  // The replica may have a new epoch.
  void HandleProgress();

 private:
  struct ActiveQuery {
    wire::SlotQuery query;
    TimePoint deadline;
    std::string epoch_id;  // Of the last tasks.
    int awaited_slot_count = 0;
    Duration planning_duration{};
    std::optional<wire::SlotQueryResult> unsent_result;
  };

  void SendLookupTasks(NodeId origin, ActiveQuery& active);
  void SendSearchTasks(NodeId origin, ActiveQuery& active);
  void SendTasks(NodeId origin, ActiveQuery& active,
                 std::map<NodeId, wire::SlotTask> tasks_by_shard);
  void ForwardResult(NodeId origin);

  Member& member_;
  const ForestReplica& replica_;
  const Task advance_shards_;
  std::map<NodeId, TimePoint> poll_times_;   // By shard.
  std::map<NodeId, TimePoint> query_times_;  // By origin.
  std::map<NodeId, ActiveQuery> queries_;    // By origin.
  Lifetime lifetime_;
};

}  // namespace spantree
